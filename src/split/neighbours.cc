#include "split/neighbours.h"

#include <algorithm>

#include "bounds/bound.h"

namespace needlepoint::split {
namespace {

// The largest ratio of two rows' numbers.
double Unlikeness(const query::Table& table, uint32_t one, uint32_t other) {
  double most = 1;
  for (uint32_t column = table.key_count(); column < table.columns().size(); ++column) {
    const auto [low, high] = std::minmax(table.At(column, one), table.At(column, other));
    const auto* least = std::get_if<int64_t>(&low);
    if (least == nullptr || *least <= 0) continue;
    most =
        std::max(most, static_cast<double>(std::get<int64_t>(high)) / static_cast<double>(*least));
  }
  return most;
}

}  // namespace

std::map<uint32_t, Prefix> PairNeighbours(const query::Table& table, size_t most,
                                          const SampledIn& sampled_in) {
  if (table.size() <= most || table.size() > 2 * most) return {};
  const auto prefix = [&](uint32_t row) { return std::get<Prefix>(table.At(0, row)); };
  std::vector<std::tuple<double, uint32_t, Prefix>> pairs;  // With their costs.
  for (uint32_t row = 0; row + 1 < table.size(); ++row) {
    const std::optional<Prefix> both = bounds::CommonPrefix(prefix(row), prefix(row + 1));
    if (!both || (row > 0 && both->Contains(prefix(row - 1))) ||
        (row + 2 < table.size() && both->Contains(prefix(row + 2)))) {
      continue;
    }
    const size_t own = sampled_in(prefix(row)) + sampled_in(prefix(row + 1));
    const size_t between = std::max(sampled_in(*both), own) - own;
    pairs.emplace_back(static_cast<double>(1 + between) * Unlikeness(table, row, row + 1), row,
                       *both);
  }
  const size_t excess = table.size() - most;
  if (pairs.size() < excess) return {};
  std::ranges::sort(pairs);
  std::map<uint32_t, Prefix> chosen;
  for (const auto& [cost, row, both] : std::span(pairs).first(excess)) chosen.emplace(row, both);
  return chosen;
}

}  // namespace needlepoint::split
