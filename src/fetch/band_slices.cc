#include "fetch/band_slices.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <optional>

#include "fetch/reader.h"
#include "program/slices.h"

namespace needlepoint::fetch {
namespace {

// Training's price of a band can be five times off, and its neighbours' mostly err the same way. So
// a price counts by its root, and a slice has keys from so many places among the bands. Each more
// takes another question to every switch. See journal/customers-at-full-size.md.
constexpr int64_t kPlacesInSlice = 4;

int64_t LengthOfBand(int64_t price) {
  return std::llround(std::sqrt(static_cast<double>(std::max<int64_t>(price, 1))));
}

}  // namespace

BandSlices::BandSlices(const RunSetup& setup) {
  const Layout& layout = setup.layouts[0];
  const bounds::SplitQuery& query = *layout.query;
  std::vector<double> cells(query.bands.size());
  std::vector<size_t> used(query.bands.size(), 1);
  for (size_t band = 0; band < used.size() && layout.program && setup.HasLocalBounds(); ++band) {
    const auto& views = layout.program->views;
    const auto view = std::ranges::find(views, query.leaves[band].view, &program::View::id);
    if (view == views.end()) continue;
    const program::Table& table = layout.program->tables[view->table];
    cells[band] = CellsOf(table, *view);
    size_t all = 0;
    for (const program::RegionSlices& region : program::CutIntoSlices(table, *view))
      all += region.count();
    used[band] = std::clamp<size_t>(all, 1, program::kSlices);
  }
  if (query.band_prices && query.band_prices->size() == used.size()) {
    ShareByPrice(*query.band_prices, used);
  } else {
    ShareByCells(cells, used);
  }
}

BandSlices::BandSlices(std::span<const int64_t> prices, std::span<const size_t> used) {
  ShareByPrice(prices, used);
}

// The bands lie end to end. That line is cut into equal pieces, which go to the slices in turn.
void BandSlices::ShareByPrice(std::span<const int64_t> prices, std::span<const size_t> used) {
  constexpr auto kCount = static_cast<int64_t>(program::kSlices);
  int64_t all = 0;
  for (const int64_t price : prices) all += LengthOfBand(price);
  std::array<std::optional<uint8_t>, program::kSlices> numbers;  // So that none is left empty.
  int64_t before = 0;
  for (size_t band = 0; band < prices.size(); ++band) {
    auto& places = places_.emplace_back();
    const int64_t length = LengthOfBand(prices[band]);
    const auto halves = static_cast<int64_t>(2 * used[band]);
    for (int64_t own = 0; own < kCount; ++own) {
      const int64_t middle = before * halves + length * std::min(2 * own + 1, halves - 1);
      auto& number = numbers[middle * kPlacesInSlice * kCount / (all * halves) % kCount];
      if (!number) number = count_++;
      places[own] = *number;
    }
    before += length;
  }
}

// For plans below level 3: one slice for each band, and the rest for those with most cells.
void BandSlices::ShareByCells(std::span<const double> cells, std::span<const size_t> used) {
  std::vector<std::pair<double, size_t>> further;  // The cells in a slice before it, and the band.
  for (size_t band = 0; band < cells.size(); ++band) {
    for (size_t n = 1; n < used[band]; ++n)
      further.emplace_back(cells[band] / static_cast<double>(n), band);
  }
  std::ranges::sort(further, std::greater());
  further.resize(std::min(further.size(), program::kSlices - cells.size()));
  std::vector<size_t> counts(cells.size(), 1);
  for (const auto& [each, band] : further) ++counts[band];
  for (const size_t count : counts) {
    auto& places = places_.emplace_back();
    for (size_t own = 0; own < program::kSlices; ++own) places[own] = count_ + own % count;
    count_ += count;
  }
}

program::Slices BandSlices::Within(program::Slices slices, size_t band) const {
  program::Slices within = 0;
  for (size_t own = 0; own < program::kSlices; ++own) {
    if ((slices & program::SliceOf(places_[band][own])) != 0) within |= program::SliceOf(own);
  }
  return within;
}

}  // namespace needlepoint::fetch
