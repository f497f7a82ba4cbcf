// Reads a result's key as a person types it.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/status.h"
#include "query/query.h"

namespace needlepoint::delivery {

inline constexpr size_t kMaxTypedKeyBytes = 16'384;
inline constexpr int kMaxTypedKeyCommas = 64;

absl::Status CheckSizeOfKey(const std::string& text);

// For when the columns are not known. It refuses a text that is empty or too large, has a mistyped
// address, or gives a field a value that it cannot hold.
absl::Status CheckKeyOfAnyQuery(const std::string& text);

// Every key that the text can mean, at least one, with its values spelled as a result's are. In a
// text column, a comma, a backslash, `name=` or a space at either end may be a part of the value.
// A text that is no whole key gives keys that lack columns. Those come last.
absl::StatusOr<std::vector<nlohmann::ordered_json>> ReadingsOfKey(
    const std::vector<query::Column>& columns, const std::string& text);

}  // namespace needlepoint::delivery
