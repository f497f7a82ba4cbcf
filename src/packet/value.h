// What a field or a column holds.
#pragma once

#include <cstdint>
#include <string>
#include <variant>

#include "packet/prefix.h"

namespace needlepoint {

// Conditions are numbers: 1 or 0.
enum class Type : uint8_t { kNumber, kAddress, kPrefix, kText };

using Absent = std::monostate;
using Value = std::variant<Absent, int64_t, Prefix, std::string>;

inline bool IsAbsent(const Value& value) { return std::holds_alternative<Absent>(value); }

// A prefix that holds several addresses.
inline bool IsNetwork(const Value& value) {
  const auto* prefix = std::get_if<Prefix>(&value);
  return prefix != nullptr && !prefix->IsAddress();
}

}  // namespace needlepoint
