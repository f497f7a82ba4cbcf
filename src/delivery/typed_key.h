// Reads a result's key as a person types it.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/status.h"
#include "query/query.h"

namespace needlepoint::delivery {

// Every key that the text can mean, at least one, with its values spelled as a result's are. In a
// text column, a comma, a backslash, `name=` or a space at either end may be a part of the value.
absl::StatusOr<std::vector<nlohmann::ordered_json>> ReadingsOfKey(
    const std::vector<query::Column>& columns, const std::string& text);

}  // namespace needlepoint::delivery
