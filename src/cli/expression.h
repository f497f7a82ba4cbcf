// What `query run -e` takes: a query, its body, or a template call.
#pragma once

#include <string>

namespace needlepoint::cli {

// The source of a query named `name`. Even a whole query is renamed, so that a standing one is
// never replaced by accident.
std::string WrapExpression(const std::string& name, const std::string& expression);

}  // namespace needlepoint::cli
