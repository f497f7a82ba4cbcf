#include "split/bands.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "program/key.h"
#include "program/readout.h"
#include "query/table.h"
#include "split/expressions.h"
#include "split/match.h"

namespace needlepoint::split {
namespace {

using query::Op;

constexpr size_t kMostBandsOfIpVersion = 16;
static_assert(2 * kMostBandsOfIpVersion <= program::kSlices, "each band takes a slice");
constexpr double kLeastBandRatio = 1.4;  // Of one band's bound to that of the one below.
// A band costs about as much as this share of the rows. A row costs in proportion to its own bound
// over its band's, as thresholds are set by the usual traffic.
constexpr double kRowsWorthABand = 1.0 / 48;
// Bands begin only at fixed steps, so that the edit of one row leaves the other bands as they are,
// with their pins.
constexpr double kStepsPerDoubling = 8;
constexpr double kWorthStep = 1.25;  // By which that is raised while the bands are too many.

// A key's bound is at least that of the longest of these prefixes that holds it.
using BoundRoutes = std::vector<std::pair<int64_t, Prefix>>;

// Of each prefix of the scope, and each row inside one, unless it never passes. By prefix.
BoundRoutes RoutesWithin(const std::vector<Prefix>& scope, const program::Operand& key,
                         const RowBounds& rows, const std::map<uint32_t, Prefix>& pairs) {
  const query::Table& table = *rows.table;
  BoundRoutes routes;
  const auto bound_around = [&](const Prefix& prefix) {
    const std::optional<uint32_t> row = table.Find(std::vector<Value>{prefix});
    return row ? rows.bounds[*row] : rows.unmatched;
  };
  const auto can_route = [&](const Prefix& prefix) {
    const auto after = std::ranges::lower_bound(scope, prefix);
    return after != scope.begin() && std::prev(after)->Contains(prefix) &&
           prefix.length <= (prefix.v6 ? key.v6_bits : key.v4_bits);
  };
  routes.reserve(scope.size() + table.size());
  auto outer = scope.begin();
  const auto add = [&](int64_t bound, const Prefix& prefix) {
    for (; outer != scope.end() && *outer < prefix; ++outer)
      routes.emplace_back(bound_around(*outer), *outer);
    routes.emplace_back(bound, prefix);
  };
  for (uint32_t row = 0; row < table.size(); ++row) {
    if (const auto pair = pairs.find(row); pair != pairs.end() && can_route(pair->second)) {
      add(std::min({rows.bounds[row], rows.bounds[row + 1], bound_around(pair->second)}),
          pair->second);
      ++row;
    } else if (const auto& prefix = std::get<Prefix>(table.At(0, row)); can_route(prefix)) {
      add(rows.bounds[row], prefix);
    }
  }
  for (; outer != scope.end(); ++outer) routes.emplace_back(bound_around(*outer), *outer);
  std::erase_if(routes, [](const auto& route) { return route.first == kNeverPasses; });
  return routes;
}

// The scope's own prefixes take the place of the routes in the middle, with the lowest of their
// bounds. Takes time in proportion to the routes, which may be a million.
BoundRoutes LimitRoutes(const std::vector<Prefix>& scope, size_t most, BoundRoutes routes) {
  if (routes.size() <= most) return routes;
  std::vector<int64_t> bounds(routes.size());
  std::ranges::transform(routes, bounds.begin(), &BoundRoutes::value_type::first);
  const auto nth_lowest = [&](size_t n) {
    std::ranges::nth_element(bounds, bounds.begin() + static_cast<ptrdiff_t>(n));
    return bounds[n];
  };
  const int64_t least = nth_lowest(most);
  const size_t lower = std::ranges::count_if(bounds, [&](int64_t one) { return one < least; });
  const int64_t last = nth_lowest(lower + routes.size() - most - 1);
  const auto stays = [&](const auto& route) { return route.first < least || route.first > last; };
  BoundRoutes staying;
  std::ranges::copy_if(routes, std::back_inserter(staying), stays);
  std::erase_if(routes, stays);
  const auto holds_dropped = [&](const Prefix& prefix) {
    const auto next =
        std::ranges::lower_bound(routes, prefix, {}, &BoundRoutes::value_type::second);
    return next != routes.end() && prefix.Contains(next->second);
  };
  std::map<Prefix, int64_t> kept;
  for (const auto& [own, prefix] : staying) {
    // A higher one would give a dropped route's keys too high a bound.
    if (own < least || !holds_dropped(prefix)) kept.emplace(prefix, own);
  }
  for (const Prefix& prefix : scope) {
    if (holds_dropped(prefix)) kept.emplace(prefix, least);
  }
  staying.clear();
  for (const auto& [prefix, own] : kept) staying.emplace_back(own, prefix);
  return staying;
}

struct Band {
  int64_t bound = 0;
  std::vector<Prefix> routes;
};

void AddBands(BoundRoutes routes, bool v6, std::vector<Band>& bands) {
  std::erase_if(routes, [&](const auto& route) { return route.second.v6 != v6; });
  if (routes.empty()) return;
  const auto ratio = [](int64_t high, int64_t low) {
    return static_cast<double>(high) / static_cast<double>(std::max<int64_t>(low, 1));
  };
  const size_t others = bands.size();
  for (double worth = kRowsWorthABand * static_cast<double>(routes.size());; worth *= kWorthStep) {
    bands.resize(others);
    bands.push_back({routes[0].first});
    double waste = 0;
    int last_step = 0;
    for (const auto& [bound, prefix] : routes) {
      const auto step =
          static_cast<int>(kStepsPerDoubling * std::log2(ratio(std::max<int64_t>(bound, 1), 1)));
      const bool may_begin = std::exchange(last_step, step) != step;
      const double over = ratio(bound, bands.back().bound);
      waste += std::max(over - 1, 0.0);
      if (may_begin && over >= kLeastBandRatio && waste >= worth) {
        bands.push_back({bound});
        waste = 0;
      }
      bands.back().routes.push_back(prefix);
    }
    if (bands.size() - others <= kMostBandsOfIpVersion) return;
  }
}

// A leaf also counts the other bands' prefixes inside its own. If there are any, this tells each
// key's band.
query::TableRef TableOfBands(const std::vector<Band>& bands) {
  std::map<Prefix, uint32_t> band_of;
  std::vector<query::TableColumn> columns = {{"prefix", Type::kPrefix, {Value()}},
                                             {"band", Type::kNumber, {Value()}}};
  for (uint32_t i = 0; i < bands.size(); ++i) {
    for (const Prefix& route : bands[i].routes) band_of[route] = i;
    columns[1].values.emplace_back(int64_t{i});
  }
  const auto nests = [](const auto& one, const auto& next) {
    return one.first.Contains(next.first);
  };
  if (std::ranges::adjacent_find(band_of, nests) == band_of.end()) return {};
  for (const auto& [prefix, band] : band_of) {
    columns[0].codes.push_back(columns[0].values.size());
    columns[0].values.emplace_back(prefix);
    columns[1].codes.push_back(band + 1);
  }
  return query::Table::Make(std::move(columns), 1);
}

}  // namespace

std::optional<Split> InBands(const Split& split, const RowBounds& rows, size_t most_routes,
                             const SampledIn& sampled_in) {
  const std::optional<Source> source = ScopedByKey(split.sources[0], rows.key);
  if (!source) return std::nullopt;
  BoundRoutes routes =
      LimitRoutes(source->scope, most_routes,
                  RoutesWithin(source->scope, source->shape.keys[rows.key], rows,
                               PairNeighbours(*rows.table, most_routes, sampled_in)));
  std::ranges::sort(routes);
  std::vector<Band> bands;
  for (const bool v6 : {false, true}) AddBands(routes, v6, bands);
  const auto is_of_scope = [&](const auto& route) {
    return std::ranges::binary_search(source->scope, route.second);
  };
  if (bands.size() <= 2 && std::ranges::all_of(routes, is_of_scope)) return std::nullopt;
  const auto reads_all = [&](const auto& route) { return route.first < 0 && is_of_scope(route); };
  if (std::ranges::any_of(routes, reads_all)) return std::nullopt;

  const std::vector<query::Column>& columns = split.query.steps[0].columns;
  const query::Expr measure =
      ColumnExpr(columns[split.query.leaves[0].key_count + rows.measure].name, Type::kNumber);
  const query::Expr band_of_key{
      .op = Op::kLookup,
      .literals = {"bands", "band", Value()},
      .args = {ColumnExpr(columns[rows.key].name, columns[rows.key].type)},
      .table = TableOfBands(bands)};
  Split banded{split.query};
  banded.query.leaves.assign(bands.size(), split.query.leaves[0]);
  if (!band_of_key.table.empty()) banded.query.tables.push_back(band_of_key.table);
  for (Band& band : bands) {
    query::Expr test =
        band.bound < 0 ? NumberExpr(1) : Apply(Op::kGreater, measure, NumberExpr(band.bound));
    if (!band_of_key.table.empty()) {
      test = Apply(Op::kAnd, std::move(test),
                   Apply(Op::kEqual, band_of_key, NumberExpr(std::ssize(banded.sources))));
    }
    banded.query.bands.push_back(std::move(test));
    banded.sources.push_back(WithScope(*source, program::Outermost(std::move(band.routes))));
  }
  return banded;
}

}  // namespace needlepoint::split
