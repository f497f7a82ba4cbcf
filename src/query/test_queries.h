// For tests: queries from text that is known to be valid.
#pragma once

#include <string>
#include <vector>

#include "base/must.h"
#include "query/compile.h"

namespace needlepoint::query {

inline std::vector<Query> CompileText(const std::string& text) {
  return Must(Compile({{"test.npq", text}}));
}

inline Query CompileBody(const std::string& body, const std::string& name = "q") {
  return CompileText(fmt::format("query {} {{ {} }}", name, body)).front();
}

}  // namespace needlepoint::query
