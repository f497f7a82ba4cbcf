#include "fetch/kept_rows.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>

#include "base/wire.h"
#include "bounds/totals.h"

namespace needlepoint::fetch {
namespace {

constexpr int64_t kMostRowsOfAllWindows = 4'000'000;
constexpr int64_t kMostRowsOfWindow = 5'000;

// Makes it the row that a result would list for it. False if there is none.
bool CutToKnown(const std::vector<query::Column>& columns, bounds::Row& row) {
  row.most = row.fewest;
  for (size_t i = 0; i < columns.size(); ++i) {
    bounds::Bound& cell = row.cells[i];
    if (cell.IsExact()) continue;
    if (!columns[i].is_value) return false;
    if (cell.IsNumber() && !cell.MayBeAbsent() && cell.low() != bounds::kLowest)
      cell = bounds::Bound::Of(cell.low());
  }
  return row.fewest > 0;
}

}  // namespace

int64_t KeptWindow::Tuples() const {
  return 1 + std::ranges::distance(rows | std::views::join) +
         std::ranges::distance(reported | std::views::join);
}

void KeptWindow::Abridge(size_t most_rows) {
  for (auto* lists : {&rows, &reported}) {
    for (std::vector<bounds::Row>& list : *lists) {
      if (list.size() > most_rows) reason = query::Reason::kOverflow;
      bounds::MergeExcess(list, most_rows);
    }
  }
}

int64_t WindowsKept(const bounds::SplitQuery& query) {
  int64_t furthest = 0;
  for (const query::Step& step : query.steps) furthest = std::max(furthest, step.reach.furthest);
  return furthest * query.period.windows;
}

size_t MostKeptRows(const bounds::SplitQuery& query) {
  const int64_t lists = std::ranges::count(query.steps, query::StepKind::kKeep, &query::Step::kind);
  const int64_t windows = WindowsKept(query) / query.period.windows;
  return std::max<int64_t>(std::min(kMostRowsOfAllWindows / windows, kMostRowsOfWindow) / lists, 1);
}

KeptRows::KeptRows(const bounds::SplitQuery& query, Timeline timeline, Window first)
    : period_(query.period), timeline_(std::move(timeline)), first_(first) {
  std::ranges::copy_if(query.steps, std::back_inserter(steps_), [](const query::Step& step) {
    return step.kind == query::StepKind::kEarlier;
  });
  std::ranges::sort(steps_, {}, &query::Step::limit);
  totals_.resize(steps_.size());
  for (const query::Step& keep : query.steps) {
    if (keep.kind != query::StepKind::kKeep) continue;
    const query::Reach& reach = steps_[keep.limit].reach;
    for (const auto& [column, each] :
         bounds::TotalsOf(query::StepsLeadingTo(keep.inputs[1], query.steps), query)) {
      const int64_t total = bounds::MultiplyCounts(each, reach.furthest - reach.nearest + 1);
      if (total != bounds::kUncounted) totals_[keep.limit][column] = total;
    }
  }
}

bool KeptRows::Fits(const std::vector<std::vector<bounds::Row>>& lists) const {
  return std::ranges::equal(lists, steps_, [](const auto& list, const query::Step& step) {
    return std::ranges::all_of(
        list, [&](const bounds::Row& row) { return row.cells.size() == step.columns.size(); });
  });
}

void KeptRows::Add(Window window, const KeptWindow* kept, std::vector<uint32_t> drained) {
  Forget(window);
  Held& held = windows_[window] = {.reason = kLostPast};
  if (kept == nullptr) return;
  const auto& reported = kept->reported.empty() ? kept->rows : kept->reported;
  if (!Fits(kept->rows) || !Fits(reported)) return;
  held = {.rows = Share(kept->rows), .missing = kept->missing, .reason = kept->reason};
  held.drained = std::move(drained);
  bool in_doubt = !held.missing.empty() ||
                  !std::ranges::all_of(kept->rows | std::views::join, &bounds::Row::IsExact);
  for (size_t i = 0; i < steps_.size(); ++i) {
    if (held.rows[i].size() == kept->rows[i].size()) continue;
    const bounds::Row any = bounds::AnyRow(steps_[i].columns);
    held.rows[i].push_back(Share(any, wire::Encode(any.cells)));
    held.reason = query::Reason::kOverflow;
    in_doubt = true;
  }
  if (!in_doubt) return;
  std::vector<std::vector<bounds::Row>> known(steps_.size());
  for (size_t i = 0; i < steps_.size(); ++i) {
    for (bounds::Row row : reported[i]) {
      if (CutToKnown(steps_[i].columns, row)) known[i].push_back(std::move(row));
    }
  }
  held.known = Share(known);
}

auto KeptRows::Share(const bounds::Row& row, std::string encoded) -> Use {
  const auto entry = shared_.try_emplace(std::move(encoded), Shared{row.cells}).first;
  ++entry->second.uses;
  return {&*entry, row.fewest, row.most};
}

auto KeptRows::Share(const std::vector<std::vector<bounds::Row>>& lists) -> Lists {
  Lists shared(lists.size());
  for (size_t i = 0; i < lists.size(); ++i) {
    for (const bounds::Row& row : lists[i]) {
      std::string encoded = wire::Encode(row.cells);
      if (shared_.size() < kMostDifferentRows || shared_.contains(encoded))
        shared[i].push_back(Share(row, std::move(encoded)));
    }
  }
  return shared;
}

void KeptRows::Release(const Held& held) {
  for (const Lists* lists : {&held.rows, &held.known}) {
    for (const Use& use : *lists | std::views::join) {
      if (--use.row->second.uses == 0) shared_.erase(shared_.find(use.row->first));
    }
  }
}

void KeptRows::Forget(Window window) {
  if (const auto held = windows_.extract(window)) Release(held.mapped());
}

void KeptRows::ForgetBefore(Window window) {
  while (!windows_.empty() && windows_.begin()->first < window) Forget(windows_.begin()->first);
}

std::vector<Window> KeptRows::WindowsOf(const query::Step& step, Window result) const {
  std::vector<Window> windows;
  for (int64_t back = step.reach.nearest; back <= step.reach.furthest; ++back) {
    const Window window = result - back * period_.windows;
    if (window < first_) break;
    if (!timeline_.IsEmpty(period_.FirstOf(window), window)) windows.push_back(window);
  }
  return windows;
}

std::set<Window> KeptRows::Lacking(Window result) const {
  std::set<Window> lacking;
  for (const query::Step& step : steps_) {
    for (const Window window : WindowsOf(step, result)) {
      if (!windows_.contains(window) && timeline_.Contains(window)) lacking.insert(window);
    }
  }
  return lacking;
}

// Equal rows become one, with the sum of their counts.
bounds::Relation KeptRows::Gather(const query::Step& step, Window result, bool known) const {
  bounds::Relation all{.columns = step.columns, .totals = totals_[step.limit]};
  absl::flat_hash_map<const void*, size_t> places;
  bool any = false;
  for (const Window window : WindowsOf(step, result)) {
    const auto held = windows_.find(window);
    if (held == windows_.end() || held->second.rows.empty()) {
      any = true;
      continue;
    }
    const bool differs = known && !held->second.known.empty();
    for (const Use& use : (differs ? held->second.known : held->second.rows)[step.limit]) {
      const auto [place, is_new] = places.try_emplace(use.row, all.rows.size());
      if (is_new) all.rows.push_back({use.row->second.cells, 0, 0});
      bounds::Row& row = all.rows[place->second];
      row.fewest = bounds::AddCounts(row.fewest, use.fewest);
      row.most = bounds::AddCounts(row.most, use.most);
    }
  }
  if (any && !known) all.rows.push_back(bounds::AnyRow(step.columns));
  return all;
}

void KeptRows::NoteDrains(const query::Step& step, Window result, Earlier& earlier) const {
  int64_t windows = 0;
  absl::flat_hash_map<uint32_t, int64_t> drained;  // By switch, in how many of them.
  for (const Window window : WindowsOf(step, result)) {
    const auto held = windows_.find(window);
    if (held == windows_.end() || held->second.rows.empty()) continue;
    ++windows;
    for (const uint32_t s : held->second.drained) ++drained[s];
  }
  for (const auto& [s, count] : drained) {
    earlier.drained.insert(s);
    if (count == windows) earlier.always_drained.insert(s);
  }
}

Earlier KeptRows::Recall(Window result) const {
  Earlier earlier;
  bool in_doubt = false;
  for (const query::Step& step : steps_) {
    earlier.rows.push_back(Gather(step, result, false));
    NoteDrains(step, result, earlier);
    for (const Window window : WindowsOf(step, result)) {
      const auto held = windows_.find(window);
      if (held == windows_.end()) {
        earlier.reason = timeline_.Contains(window) ? query::Reason::kThrottled : kLostPast;
        in_doubt = true;
        continue;
      }
      const bool has_doubt = held->second.rows.empty() || !held->second.known.empty();
      const bool sampled = held->second.reason == query::Reason::kSampled;
      in_doubt |= has_doubt;
      earlier.sampled |= sampled;
      earlier.missing.insert(held->second.missing.begin(), held->second.missing.end());
      if (!earlier.reason && (has_doubt || !sampled)) earlier.reason = held->second.reason;
    }
  }
  if (!in_doubt) return earlier;
  for (const query::Step& step : steps_) earlier.known.push_back(Gather(step, result, true));
  return earlier;
}

}  // namespace needlepoint::fetch
