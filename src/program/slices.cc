#include "program/slices.h"

#include <algorithm>

namespace needlepoint::program {
namespace {

// A switch searches for each run that it is asked about, which shorter ones would not repay.
constexpr size_t kFewestCellsInRun = 16;

}  // namespace

std::vector<RegionSlices> CutIntoSlices(const Table& table, const View& view) {
  const bool hashed = !table.keys.empty() && table.zoom_levels.empty();
  std::vector<RegionSlices> cut;
  cut.reserve(view.regions.size());
  size_t first = 0;
  for (const uint32_t region : view.regions) {
    const uint32_t cells = table.regions[region].cells;
    // A view of few regions needs short runs, to have as many slices as it can.
    const size_t runs =
        std::max(cells / kFewestCellsInRun, std::min<size_t>(cells, kSlices / view.regions.size()));
    const size_t count = hashed ? std::clamp<size_t>(runs, 1, kSlices) : 1;
    cut.emplace_back(first, count, cells);
    first = (first + count) % kSlices;
  }
  return cut;
}

}  // namespace needlepoint::program
