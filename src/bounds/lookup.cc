#include "bounds/lookup.h"

#include <algorithm>

namespace needlepoint::bounds {
namespace {

constexpr int64_t kTableRowsPerWork = 4;
constexpr int64_t kMostWorkOfExtent = 512;

// Its last address, which sorts after all else in it.
Prefix LastIn(const Prefix& prefix) {
  const Prefix ones = prefix.v6 ? Prefix::V6(~0ULL, ~0ULL) : Prefix::V4(~0U);
  const Prefix mask = ones.Truncated(prefix.length);
  return {prefix.v6, prefix.high | (ones.high ^ mask.high), prefix.low | (ones.low ^ mask.low),
          ones.length};
}

}  // namespace

TableMatches::TableMatches(const query::Table& table, std::span<const Bound> keys)
    : table_(table), rows_{0, table.size()} {
  if (!std::ranges::all_of(keys, &Bound::MayBePresent)) rows_ = {};
  certain_ = std::ranges::none_of(keys, &Bound::MayBeAbsent);
  for (const uint32_t column : table.sort_order()) {
    const Bound& key = keys[column];
    const std::optional<Prefix> prefix = key.enclosing();
    const bool by_prefix = table.columns()[column].type == Type::kPrefix;
    if (by_prefix && prefix) holding_ = table.LongestHolding(rows_, *prefix);
    if (key.IsSingle()) {
      const Value value = key.value();
      rows_ = by_prefix ? query::Table::Rows{} : table.Between(rows_, column, value, value);
      continue;
    }
    if (prefix) rows_ = table.Between(rows_, column, *prefix, LastIn(*prefix));
    if (key.IsNumber()) rows_ = table.Between(rows_, column, key.low(), key.high());
    certain_ &= holding_.has_value();
    return;  // These rows are not sorted by the later keys.
  }
  certain_ &= holding_ || !rows_.empty();
}

Truth TableMatches::Exist() const {
  if (certain_) return Truth::kTrue;
  return holding_ || !rows_.empty() ? Truth::kMaybe : Truth::kFalse;
}

Bound TableMatches::ValueOf(uint32_t column, const Bound& unmatched, Work& work) const {
  std::optional<Bound> all;
  const auto add = [&](const Bound& one) { all ? all->Widen(one) : void(all = one); };
  if (!certain_) add(unmatched);
  if (holding_) add(Bound::Of(table_.At(column, *holding_)));
  work.Spend(std::min((rows_.end - rows_.first) / kTableRowsPerWork, kMostWorkOfExtent));
  const auto [lowest, highest, absent] = table_.ExtentOf(column, rows_);
  const std::vector<Value>& values = table_.columns()[column].values;
  if (absent) add({});
  if (lowest <= highest) add(Bound::Of(values[lowest]));
  if (lowest < highest) add(Bound::Of(values[highest]));
  return *std::move(all);
}

}  // namespace needlepoint::bounds
