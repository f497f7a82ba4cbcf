#include "fetch/kept_order.h"

#include <absl/strings/numbers.h>

#include <algorithm>

namespace needlepoint::fetch {
namespace {

std::map<size_t, std::vector<std::string>> ColumnsByList(const bounds::SplitQuery& query) {
  std::map<size_t, std::vector<std::string>> lists;
  for (const query::Step& step : query.steps) {
    if (step.kind != query::StepKind::kEarlier) continue;
    for (const query::Column& column : step.columns) lists[step.limit].push_back(column.name);
  }
  return lists;
}

bounds::ColumnSet PlacesOfNames(std::span<const std::string> names,
                                std::span<const std::string> among) {
  bounds::ColumnSet places;
  for (const std::string& name : names)
    places.push_back(std::ranges::find(among, name) - among.begin());
  return places;
}

template <typename List>
void Rearrange(const bounds::ColumnSet& places, List& list) {
  List arranged;
  for (const uint32_t place : places) arranged.push_back(std::move(list[place]));
  list = std::move(arranged);
}

// A text that is no number matches nothing in a column of numbers, as an absent value does.
void ConvertCell(Type type, bounds::Bound& cell) {
  if (!cell.MayBePresent() || cell.IsNumber() == (type == Type::kNumber)) return;
  bounds::Bound converted;
  if (!cell.IsSingle()) {
    converted = bounds::Bound::Any(type);
  } else if (cell.IsNumber()) {
    converted = bounds::Bound::Of(std::to_string(cell.low()));
  } else if (int64_t number = 0; cell.IsText() && absl::SimpleAtoi(cell.text(), &number) &&
                                 std::to_string(number) == cell.text()) {
    converted = bounds::Bound::Of(number);
  }
  cell = converted.OrAbsent(cell.MayBeAbsent());
}

}  // namespace

std::vector<std::string> KeptColumns(const bounds::SplitQuery& query) {
  std::vector<std::string> all;
  for (const auto& [list, names] : ColumnsByList(query))
    all.insert(all.end(), names.begin(), names.end());
  return all;
}

KeptOrder::KeptOrder(const bounds::SplitQuery& query, std::span<const std::string> stored) {
  for (const query::Step& step : query.steps) {
    if (step.kind == query::StepKind::kEarlier) own_[step.limit] = step.columns;
  }
  for (const auto& [list, own] : ColumnsByList(query)) {
    if (stored.size() < own.size()) return;
    const auto names = std::exchange(stored, stored.subspan(own.size())).first(own.size());
    if (std::ranges::equal(names, own) || !std::ranges::is_permutation(names, own)) continue;
    in_own_[list] = PlacesOfNames(names, own);
    in_stored_[list] = PlacesOfNames(own, names);
  }
}

bounds::SplitQuery KeptOrder::Stored(bounds::SplitQuery query) const {
  for (query::Step& step : query.steps) {
    if (step.kind == query::StepKind::kEarlier && in_own_.contains(step.limit))
      Rearrange(in_own_.at(step.limit), step.columns);
  }
  return query;
}

KeptWindow KeptOrder::Stored(KeptWindow kept) const {
  for (const auto& [list, places] : in_own_) {
    for (auto* lists : {&kept.rows, &kept.reported}) {
      if (list >= lists->size()) continue;
      for (bounds::Row& row : (*lists)[list]) Rearrange(places, row.cells);
    }
  }
  return kept;
}

Earlier KeptOrder::Own(Earlier earlier) const {
  for (auto* lists : {&earlier.rows, &earlier.known}) {
    for (size_t list = 0; list < lists->size(); ++list) {
      const std::vector<query::Column>& columns = (*lists)[list].columns = own_.at(list);
      const auto places = in_stored_.find(list);
      for (bounds::Row& row : (*lists)[list].rows) {
        if (places != in_stored_.end()) Rearrange(places->second, row.cells);
        for (size_t i = 0; i < columns.size(); ++i) ConvertCell(columns[i].type, row.cells[i]);
      }
    }
  }
  return earlier;
}

}  // namespace needlepoint::fetch
