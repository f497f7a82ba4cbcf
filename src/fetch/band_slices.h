// Which slices of a query with bands hold which of each band's own slices.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "fetch/query_run.h"

namespace needlepoint::fetch {

// All nodes that run the parts of a result must find the same, whatever their release.
class BandSlices {
 public:
  explicit BandSlices(const RunSetup& setup);

  // By band: its price, and how many of its own slices hold keys.
  BandSlices(std::span<const int64_t> prices, std::span<const size_t> used);

  size_t count() const { return count_; }  // Of the query's slices that hold keys.

  // The band's own slices that lie in these of the query's.
  program::Slices Within(program::Slices slices, size_t band) const;

 private:
  void ShareByPrice(std::span<const int64_t> prices, std::span<const size_t> used);
  void ShareByCells(std::span<const double> cells, std::span<const size_t> used);

  std::vector<std::array<uint8_t, program::kSlices>> places_;  // By band, and by its own slice.
  size_t count_ = 0;
};

}  // namespace needlepoint::fetch
