#include "bounds/member_set.h"

#include <algorithm>

namespace needlepoint::bounds {

MemberSet::MemberSet(const std::vector<Value>& members) {
  std::vector<Value> sorted = members;
  std::ranges::sort(sorted);
  for (Value& member : sorted) {
    if (const auto* number = std::get_if<int64_t>(&member)) numbers_.push_back(*number);
    if (auto* text = std::get_if<std::string>(&member)) texts_.push_back(std::move(*text));
    const auto* prefix = std::get_if<Prefix>(&member);
    if (prefix != nullptr && (prefixes_.empty() || !prefixes_.back().Contains(*prefix)))
      prefixes_.push_back(*prefix);
  }
}

Truth MemberSet::Has(const Bound& value) const {
  if (!value.MayBePresent()) return Truth::kFalse;
  if (value.IsNumber()) {
    const auto next = std::ranges::lower_bound(numbers_, value.low());
    if (next == numbers_.end() || *next > value.high()) return Truth::kFalse;
    return value.IsSingle() ? Truth::kTrue : Truth::kMaybe;
  }
  if (const std::optional<Prefix> enclosing = value.enclosing()) {
    const auto next = std::ranges::upper_bound(prefixes_, *enclosing);
    if (next != prefixes_.begin() && std::prev(next)->Contains(*enclosing)) return Truth::kTrue;
    const bool holds_one = next != prefixes_.end() && enclosing->Contains(*next);
    return holds_one && !value.IsSingle() ? Truth::kMaybe : Truth::kFalse;
  }
  if (value.IsSingle())
    return std::ranges::binary_search(texts_, value.text()) ? Truth::kTrue : Truth::kFalse;
  return numbers_.empty() && prefixes_.empty() && texts_.empty() ? Truth::kFalse : Truth::kMaybe;
}

}  // namespace needlepoint::bounds
