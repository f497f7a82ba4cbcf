// The right side of `in`.
#pragma once

#include <vector>

#include "bounds/bound.h"

namespace needlepoint::bounds {

enum class Truth : uint8_t { kFalse, kMaybe, kTrue };

class MemberSet {
 public:
  explicit MemberSet(const std::vector<Value>& members);

  // Whether the value, if it is present, is a member or lies in one that is a prefix.
  Truth Has(const Bound& value) const;

 private:
  std::vector<int64_t> numbers_;  // All three are sorted.
  std::vector<Prefix> prefixes_;  // None lies in another.
  std::vector<std::string> texts_;
};

}  // namespace needlepoint::bounds
