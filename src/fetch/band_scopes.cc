#include "fetch/band_scopes.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "fetch/band_slices.h"
#include "fetch/reader_set.h"
#include "fetch/view_map.h"

namespace needlepoint::fetch {
namespace {

constexpr size_t kMostNamedPrefixes = 16'384;
constexpr size_t kSparedDivisor = 8;  // To spare less of an IP version is not worth a long result.

// Where the last step has this column of the first. None if a step drops or changes it.
std::optional<uint32_t> LastPlaceOf(uint32_t column, const std::vector<query::Step>& steps) {
  std::string name = steps[0].columns[column].name;
  for (const query::Step& step : std::span(steps).subspan(1)) {
    const auto copy = std::ranges::find_if(step.items, [&](const query::Item& item) {
      return item.expr.op == query::Op::kColumn && item.expr.column == name;
    });
    const bool keeps = step.kind == query::StepKind::kFilter ||
                       (step.kind == query::StepKind::kLookup &&
                        std::ranges::count(step.items, name, &query::Item::name) == 0);
    if (keeps) continue;
    if (step.kind != query::StepKind::kMap || copy == step.items.end()) return std::nullopt;
    name = copy->name;
  }
  const std::vector<query::Column>& columns = steps.back().columns;
  const auto found = std::ranges::find(columns, name, &query::Column::name);
  return found != columns.end() ? std::optional<uint32_t>(found - columns.begin()) : std::nullopt;
}

class Narrowing {
 public:
  explicit Narrowing(const RunSetup& setup) : setup_(setup), query_(*setup.layouts[0].query) {}

  std::optional<std::vector<bounds::Row>> Run(std::span<const RowsOfPart> parts, size_t most) {
    if (!FindViews()) return std::nullopt;
    const std::vector<std::pair<const bounds::Row*, uint32_t>> wide = WideRows(parts);
    if (wide.empty()) return std::nullopt;
    const std::array<size_t, 2> all = CountRoutes();
    const auto spares_few = [&](size_t v6) {
      return named_[v6] > all[v6] - all[v6] / kSparedDivisor;
    };
    for (const auto& [row, band] : wide) {
      Spread(*row, ScopeOf(band));
      if (by_prefix_.size() > most || spares_few(0) || spares_few(1)) return std::nullopt;
    }
    std::vector<bounds::Row> rows;
    for (const RowsOfPart& part : parts) {
      std::ranges::copy_if(part.rows, std::back_inserter(rows),
                           [this](const bounds::Row& row) { return !IsWide(row); });
    }
    for (auto& [prefix, row] : by_prefix_) rows.push_back(std::move(row));
    return rows;
  }

 private:
  // False unless one column of the answer tells every band's prefix.
  bool FindViews() {
    const auto& program = setup_.layouts[0].program;
    if (query_.bands.empty() || !program) return false;
    for (const bounds::Leaf& leaf : query_.leaves) {
      const auto view = std::ranges::find(program->views, leaf.view, &program::View::id);
      if (view == program->views.end() || !leaf.origins.empty()) return false;
      const std::optional<uint32_t> key = program::RoutedKey(program->tables[view->table]);
      const std::optional<uint32_t> column = key ? LastPlaceOf(*key, query_.steps) : std::nullopt;
      if (!column || (!views_.empty() && *column != column_)) return false;
      column_ = *column;
      views_.push_back(&*view);
    }
    return true;
  }

  // Of IPv4, and of IPv6.
  std::array<size_t, 2> CountRoutes() const {
    std::set<uint32_t> tables;
    for (const program::View* view : views_) tables.insert(view->table);
    std::array<size_t, 2> counts = {};
    for (const uint32_t table : tables) {
      for (const program::Route& route : setup_.layouts[0].program->tables[table].routes)
        ++counts[route.prefix.v6 ? 1 : 0];
    }
    return counts;
  }

  bool IsWide(const bounds::Row& row) const {
    return row.most > 0 && !row.cells[column_].IsSingle();
  }

  // Each with every band that it may be of: that of its mark, or else all of its part's.
  std::vector<std::pair<const bounds::Row*, uint32_t>> WideRows(
      std::span<const RowsOfPart> parts) const {
    const BandSlices shared(setup_);
    std::vector<std::pair<const bounds::Row*, uint32_t>> wide;
    for (const RowsOfPart& part : parts) {
      for (const bounds::Row& row : part.rows) {
        if (!IsWide(row)) continue;
        const Doubt mark = row.doubts.size() > 1 ? Doubt::Unpack(row.doubts.back()) : Doubt{};
        const bool is_marked = mark.about == Doubt::About::kBand && mark.index < views_.size();
        for (uint32_t band = 0; band < views_.size(); ++band) {
          if (is_marked ? band == mark.index : shared.Within(part.slices, band) != 0)
            wide.emplace_back(&row, band);
        }
      }
    }
    return wide;
  }

  const std::vector<Prefix>& ScopeOf(uint32_t band) {
    const auto [entry, is_new] = scopes_.try_emplace(band);
    if (is_new)
      entry->second = ViewMap(*setup_.layouts[0].program, *views_[band], *setup_.topology).Scope();
    return entry->second;
  }

  void Spread(const bounds::Row& row, const std::vector<Prefix>& scope) {
    const std::optional<Prefix> within = row.cells[column_].enclosing();
    for (const Prefix& prefix : within ? program::Overlap(*within, scope) : scope) {
      const auto [entry, is_new] = by_prefix_.try_emplace(prefix, row);
      bounds::Row& own = entry->second;
      for (size_t i = 0; !is_new && i < own.cells.size(); ++i) own.cells[i].Widen(row.cells[i]);
      own.cells[column_] = bounds::Bound::Within(prefix);
      own.fewest = 0;
      named_[prefix.v6 ? 1 : 0] += is_new ? 1 : 0;
      if (!is_new) own.most = bounds::AddCounts(own.most, row.most);
    }
  }

  const RunSetup& setup_;
  const bounds::SplitQuery& query_;
  std::vector<const program::View*> views_;  // By band, like the next.
  std::map<uint32_t, std::vector<Prefix>> scopes_;
  uint32_t column_ = 0;
  std::map<Prefix, bounds::Row> by_prefix_;
  std::array<size_t, 2> named_ = {};  // How many of those are of each IP version.
};

}  // namespace

// A mark is never a row's first doubt, which is the one that a merger of several rows keeps.
void MarkBand(uint32_t leaf, std::vector<bounds::Row>& rows) {
  for (bounds::Row& row : rows) {
    if (ReaderSet::HasOverflow(row))
      row.doubts.push_back(Doubt{.about = Doubt::About::kBand, .index = leaf}.Pack());
  }
}

std::vector<bounds::Row> WithinTheirBands(const RunSetup& setup, std::span<const RowsOfPart> parts,
                                          size_t max_rows) {
  size_t rows = 0;
  for (const RowsOfPart& part : parts) rows += part.rows.size();
  const size_t room = std::min(max_rows - std::min(rows, max_rows), kMostNamedPrefixes);
  if (auto narrow = Narrowing(setup).Run(parts, room)) return *std::move(narrow);
  std::vector<bounds::Row> all;
  all.reserve(rows);
  for (const RowsOfPart& part : parts) all.insert(all.end(), part.rows.begin(), part.rows.end());
  return all;
}

}  // namespace needlepoint::fetch
