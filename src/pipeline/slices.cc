#include "pipeline/slices.h"

#include <algorithm>

namespace needlepoint::pipeline {
namespace {

// A region of a few heavy keys has few cells, so each also weighs this part of the mean region.
constexpr uint64_t kOwnWeightDivisor = 4;

}  // namespace

std::vector<RegionSlices> CutIntoSlices(const Table& table, const View& view) {
  const bool hashed = !table.keys.empty() && table.zoom_levels.empty();
  uint64_t cells = 0;
  for (const uint32_t region : view.regions) cells += table.regions[region].cells;
  const uint64_t regions = view.regions.size();
  const uint64_t own = cells / kOwnWeightDivisor / std::max<uint64_t>(regions, 1);
  const uint64_t all = cells + own * regions;
  const auto slice_at = [all](uint64_t weight) { return (weight * kSlices + all / 2) / all; };
  std::vector<RegionSlices> cut;
  cut.reserve(regions);
  uint64_t weight = 0;
  for (const uint32_t region : view.regions) {
    const size_t first = std::min(slice_at(weight), kSlices - 1);
    weight += own + table.regions[region].cells;
    const size_t count = hashed ? std::max(slice_at(weight), first + 1) - first : 1;
    cut.emplace_back(first, count, table.regions[region].cells);
  }
  return cut;
}

}  // namespace needlepoint::pipeline
