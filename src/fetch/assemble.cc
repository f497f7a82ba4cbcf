#include "fetch/assemble.h"

#include <algorithm>
#include <functional>
#include <map>
#include <ranges>
#include <set>

#include "base/wire.h"
#include "bounds/keep.h"
#include "bounds/operators.h"
#include "bounds/render.h"
#include "bounds/threshold.h"
#include "bounds/totals.h"
#include "fetch/band_scopes.h"
#include "fetch/estimate_doubts.h"
#include "fetch/parts.h"
#include "fetch/reader_set.h"

namespace needlepoint::fetch {
namespace {

using query::Reason;

// Of missing switches, in all of a result's entries. Any key that a run has met may be a row at
// those, so with more, only the keys that are certain to be rows are sure of entries of their own.
constexpr size_t kFewNames = 100;

// Takes from each list in turn, as each has its most important keys first.
std::vector<program::Key> Interleave(const std::vector<const program::Focus*>& lists, size_t most) {
  std::vector<program::Key> pins;
  std::set<program::Key> present;
  for (size_t i = 0, left = lists.size(); left > 0; ++i) {
    left = 0;
    for (const program::Focus* list : lists) {
      if (i >= list->pins.size() || pins.size() == most) continue;
      ++left;
      if (present.insert(list->pins[i]).second) pins.push_back(list->pins[i]);
    }
  }
  return pins;
}

// What the parts want pinned, as far as the program's quotas go.
std::vector<program::Focus> MergeFocus(std::span<const Findings* const> parts,
                                       const program::Program& program) {
  if (parts.size() == 1) return parts[0]->focus;
  std::map<uint64_t, std::vector<const program::Focus*>> by_tap;
  for (const Findings* part : parts) {
    for (const program::Focus& focus : part->focus) by_tap[focus.tap].push_back(&focus);
  }
  std::vector<program::Focus> all;
  for (const auto& [tap, lists] : by_tap) {
    const auto view = std::ranges::find(program.views, tap, &program::View::tap);
    if (view == program.views.end()) continue;
    all.push_back({tap, Interleave(lists, view->pin_quota)});
    for (const program::Focus* list : lists) {
      all.back().TakeSkips(*list);
      std::ranges::copy(list->zooms, std::back_inserter(all.back().zooms));
    }
    all.back().zooms = program::Outermost(std::move(all.back().zooms));
  }
  return all;
}

Usage MergeUsage(std::span<const Findings* const> parts, bool by_band) {
  Usage all = parts[0]->usage;
  for (const Findings* part : parts.subspan(1)) {
    all.tuples += part->usage.tuples;
    all.rounds = std::max(all.rounds, part->usage.rounds);
    for (size_t i = 0; i < std::min(all.leaves.size(), part->usage.leaves.size()); ++i) {
      all.leaves[i].AddDoubts(part->usage.leaves[i]);
      if (by_band || i == part->divided_leaf) all.leaves[i].AddLoad(part->usage.leaves[i]);
    }
  }
  return all;
}

uint32_t RankColumn(const query::Step& top) {
  return std::ranges::find(top.columns, top.on[0], &query::Column::name) - top.columns.begin();
}

int64_t HighestFloor(const auto& parts) {
  int64_t floor = 0;
  for (const auto& part : parts)
    floor = std::max(floor, std::invoke(&Findings::top_floor, part).value_or(0));
  return floor;
}

// Parts leave out the rows that are not over the floor, and raise the lower bounds of those that
// may not be. Unless the list fills without them, such a row may be in it with a lower rank.
void AllowForRowsUnder(int64_t floor, const query::Step& top, bounds::Relation& all) {
  const uint32_t rank = RankColumn(top);
  const auto is_over = [&](const bounds::Row& row) {
    return row.fewest > 0 && row.cells[rank].low() > floor;
  };
  if (std::ranges::count_if(all.rows, is_over) >= top.limit) return;
  const bounds::Bound under = bounds::Bound::Between(bounds::kLowest, floor);
  for (bounds::Row& row : all.rows) {
    if (row.fewest == 0 && row.cells[rank].low() <= floor + 1) row.cells[rank].Widen(under);
  }
  all.rows.push_back(bounds::AnyRow(all.columns));
  all.rows.back().cells[rank] = under;
}

bool Lasts(Reason reason) { return reason != Reason::kRefining && reason != Reason::kSampled; }

// Whether a row can be missing from the answer because one is missing from what `earlier` gives.
bool HoleInPastCanHideRows(const std::vector<query::Step>& steps) {
  using enum query::StepKind;
  enum Effect : uint8_t { kNone, kOnlyAdds, kMayHide };
  std::vector<Effect> effects;  // Of a hole, on each step's rows.
  for (const query::Step& step : std::span(steps).first(bounds::AnswerStepOf(steps) + 1)) {
    Effect effect = step.kind == kEarlier ? kMayHide : kNone;
    for (size_t side = 0; side < step.inputs.size(); ++side) {
      Effect input = effects[step.inputs[side]];
      if (input != kNone && step.kind == kAntiJoin && side == 1) {
        input = input == kMayHide ? kOnlyAdds : kMayHide;
      } else if (input != kNone && (side == 1 || step.kind == kTop || step.kind == kReduce)) {
        input = kMayHide;
      }
      effect = std::max(effect, input);
    }
    effects.push_back(effect);
  }
  return effects.back() == kMayHide;
}

class Assembly {
 public:
  Assembly(const RunSetup& setup, std::span<const Findings> parts)
      : setup_(setup), query_(*setup.layouts[0].query) {
    program::Slices covered = 0;
    for (const Findings& part : parts) {
      if ((covered & part.slices) != 0) continue;
      covered |= part.slices;
      parts_.push_back(&part);
    }
    if (covered != program::kAllSlices) {
      RunSetup rest = setup;
      rest.slices = ~covered;
      unknown_ = QueryRun::Create(std::move(rest))->Finish(Reason::kThrottled).findings;
      parts_.push_back(&unknown_);
    }
    if (parts_[0]->slices != program::kAllSlices) {
      division_ = DivideSteps(query_, parts_[0]->divided_leaf);
    }
    for (const Findings* part : parts_) {
      missing_.insert(part->missing.begin(), part->missing.end());
      if (!stopped_) stopped_ = part->stopped;
      if (part->sampled) (sampled_ ? *sampled_ : sampled_.emplace()).Add(*part->sampled);
    }
    if (!sampled_) return;
    estimate_ = Answer(Assume::kEstimates, 0);
    estimate_doubts_.emplace(estimate_->rows);
  }

  Outcome Conclude(size_t max_rows) && {
    // A missing switch puts every band in doubt, and each further entry would repeat its name.
    const size_t room = missing_.empty() ? max_rows : 0;
    bounds::Relation seen = Answer(Assume::kOnlyPresent, room);
    std::optional<bounds::Relation> bounded;
    if (std::ranges::any_of(parts_, &Findings::HasBounded))
      bounded = Answer(Assume::kNothing, room);
    std::optional<bounds::Relation> estimate = std::move(estimate_);
    Outcome outcome{.usage = MergeUsage(parts_, !query_.bands.empty())};
    if (const auto& program = setup_.layouts[0].program) {
      outcome.focus = MergeFocus(parts_, *program);
    }
    outcome.usage.exact =
        std::ranges::all_of((estimate ? *estimate : seen).rows, &bounds::Row::IsExact);
    outcome.usage.throttled = !outcome.usage.exact && stopped_ == Reason::kThrottled;
    outcome.kept = TakeKept(seen, bounded);
    outcome.result = Describe(seen, bounded, max_rows);
    outcome.result.window = setup_.window;
    if (estimate) outcome.result.sampled = DescribeSampling(*estimate, max_rows);
    if (estimate) SuspectBesideSamples(seen, max_rows, outcome.result);
    if (!estimate && setup_.earlier && setup_.earlier->sampled) MarkPastSampled(outcome.result);
    NameDrained(outcome.result);
    NameCutShort(outcome.result);
    NameDrainedEarlier(outcome.result);
    return outcome;
  }

 private:
  // A switch that has moved in a long window has several ids.
  int CountingIds(const std::string& name) const {
    const std::vector<bool>& outsiders = setup_.layouts[0].outsiders;
    int count = 0;
    for (uint32_t s = 0; s < outsiders.size(); ++s)
      count += !outsiders[s] && setup_.topology->switches[s].name == name;
    return count;
  }

  void NameDrained(query::Result& result) const {
    const auto& switches = setup_.topology->switches;
    for (uint32_t s = 0; s < setup_.drained.size(); ++s) {
      if (setup_.drained[s] && std::ranges::count(result.drained, switches[s].name) == 0)
        result.drained.push_back(switches[s].name);
    }
    if (!query_.period.IsLong()) return;
    for (const std::string& name : result.drained) {
      if (CountingIds(name) > 0) result.partly_drained.push_back(name);
    }
  }

  void NameCutShort(query::Result& result) const {
    const Layout& layout = setup_.layouts[0];
    if (layout.absences.empty() || !layout.program ||
        std::ranges::count(result.columns, Info(Field::kSwitch).name, &query::Column::name) == 0 ||
        bounds::RowsNeedPackets(query_, *layout.program))
      return;
    std::set<std::string> names(result.partly_drained.begin(), result.partly_drained.end());
    for (const uint32_t s : layout.absences | std::views::keys) {
      const std::string& name = setup_.topology->switches[s].name;
      if (CountingIds(name) == 1) names.insert(name);
    }
    result.cut_short.assign(names.begin(), names.end());
  }

  void NameDrainedEarlier(query::Result& result) const {
    std::set<uint32_t> ids;
    if (const auto& earlier = setup_.earlier)
      ids = bounds::NeedsWholePast(query_.steps) ? earlier->drained : earlier->always_drained;
    for (const bounds::Leaf& leaf : query_.leaves) {
      const std::vector<uint32_t>& drained = setup_.layouts[leaf.lag].drained;
      if (leaf.lag > 0) ids.insert(drained.begin(), drained.end());
    }
    std::set<std::string> names;
    for (const uint32_t s : ids) {
      if (s < setup_.topology->switches.size()) names.insert(setup_.topology->switches[s].name);
    }
    result.drained_earlier.assign(names.begin(), names.end());
    std::erase_if(names, [this](const std::string& name) { return CountingIds(name) == 0; });
    const auto& program = setup_.layouts[0].program;
    if (!names.empty() && program && bounds::LowerPastCanMakeRows(query_, *program))
      result.back_from_drain.assign(names.begin(), names.end());
  }

  // A kept window does not say how many switches were sampled, at what rate, or how surely.
  void MarkPastSampled(query::Result& result) const {
    result.sampled = {.switches = 1,
                      .unchecked = 1,
                      .chance = setup_.sampling_chance,
                      .estimate = result.suspects.value_or(result.rows)};
  }

  query::Sampling DescribeSampling(bounds::Relation& estimate, size_t max_rows) const {
    bounds::TakeKept(query_.steps, estimate);
    const SampledFindings sampled = sampled_.value_or(SampledFindings{});
    const auto why = [](const bounds::Row&) { return Reason::kSampled; };
    return {sampled.switches,
            sampled.unchecked,
            sampled.one_in,
            setup_.sampling_chance,
            bounds::Render(estimate, why, max_rows).rows,
            sampled.awaited};
  }

  // Samples leave room for packets that would refute a row, as a missing switch does. So a key is a
  // suspect if it is a row on the packets that are certain, and has passed a threshold on them.
  void SuspectBesideSamples(const bounds::Relation& seen, size_t max_rows,
                            query::Result& result) const {
    const auto is_only_possible = [](const bounds::Row& row) {
      return row.fewest == 0 && row.most > 0;
    };
    const auto is_sampled = [&](const bounds::Row& row) {
      return is_only_possible(row) && Why(seen.too_costly, row) == Reason::kSampled;
    };
    if (!missing_.empty() && result.suspects && std::ranges::any_of(seen.rows, is_sampled))
      result.suspects_cut_short = true;
    const auto has_least = [](const Findings* part) {
      return part->sampled && part->sampled->least;
    };
    const auto& program = setup_.layouts[0].program;
    if (!program || result.affected.empty() || std::ranges::none_of(parts_, has_least)) return;
    bounds::Relation least = Answer(Assume::kLeast, 0);
    bounds::TakeKept(query_.steps, least);
    const auto why = [](const bounds::Row&) { return Reason::kSampled; };
    std::vector<query::Row> passed =
        bounds::RowsWithThreshold(query_, *program, bounds::Render(least, why, max_rows).rows);
    if (passed.empty()) return;
    result.suspects = std::move(passed);
    result.suspects_over_threshold = true;
    result.suspects_complete = false;
  }

  bounds::Relation Answer(Assume assume, size_t max_rows) const {
    bounds::Relation all{.columns = (division_ ? division_->part : query_.steps).back().columns,
                         .key = parts_[0]->key};
    std::vector<RowsOfPart> each;
    for (const Findings* part : parts_) {
      const std::vector<bounds::Row>& rows =
          assume == Assume::kNothing && part->HasBounded() ? part->bounded
          : assume == Assume::kEstimates && part->sampled  ? part->sampled->estimate
          : assume == Assume::kLeast                       ? part->Least()
                                                           : part->seen;
      each.push_back({part->slices, rows});
      if (all.key != part->key) all.key.reset();
    }
    all.rows = WithinTheirBands(setup_, each, max_rows);
    if (!division_) return all;
    if (const int64_t floor = HighestFloor(parts_); floor > 0 && division_->Top() != nullptr)
      AllowForRowsUnder(floor, *division_->Top(), all);
    if (!std::ranges::all_of(all.rows, &bounds::Row::IsExact))
      all.totals = bounds::TotalsOf(division_->part, query_);
    std::vector<bounds::Relation> leaves;
    leaves.push_back(std::move(all));
    return bounds::Evaluate(division_->owner, std::move(leaves));
  }

  Reason Why(bool too_costly, const bounds::Row& row) const {
    if (stopped_) return *stopped_;
    if (setup_.coarse) return Reason::kCoarse;
    if (std::ranges::any_of(setup_.layouts, &Layout::unknown)) return kLostPast;
    if (estimate_doubts_ && !too_costly)
      return estimate_doubts_->ReasonFor(row).value_or(Reason::kSampled);
    if (too_costly || ReaderSet::HasOverflow(row)) return Reason::kOverflow;
    return Reason::kRefining;
  }

  KeptWindow TakeKept(bounds::Relation& seen, std::optional<bounds::Relation>& bounded) const {
    KeptWindow kept{bounds::TakeKept(query_.steps, seen), {missing_.begin(), missing_.end()}};
    if (!std::ranges::all_of(kept.rows | std::views::join, &bounds::Row::IsExact))
      kept.reason = stopped_.value_or(setup_.coarse ? Reason::kCoarse
                                      : sampled_    ? Reason::kSampled
                                                    : Reason::kRefining);
    if (sampled_ && !kept.reason) kept.reason = Reason::kSampled;
    if (!bounded) return kept;
    kept.reported = std::exchange(kept.rows, bounds::TakeKept(query_.steps, *bounded));
    if (missing_.empty() && wire::Encode(kept.reported) == wire::Encode(kept.rows))
      kept.reported.clear();
    return kept;
  }

  query::Result Describe(const bounds::Relation& answer,
                         const std::optional<bounds::Relation>& bounded, size_t max_rows) const {
    query::Result seen =
        bounds::Render(answer, std::bind_front(&Assembly::Why, this, answer.too_costly), max_rows);
    if (setup_.strategy == Strategy::kSampling) {
      return {.columns = seen.columns,
              .affected = {{.reason = Reason::kCoarse}},
              .suspects = std::move(seen.rows)};
    }
    if (!bounded) return seen;
    std::set<uint32_t> missing = missing_;
    for (const Findings* part : parts_)
      missing.insert(part->missing_earlier.begin(), part->missing_earlier.end());
    const auto why = [&](const bounds::Row& row) {
      if (!missing.empty()) return Reason::kSwitchMissing;
      const Reason own = Why(bounded->too_costly, row);
      return setup_.earlier && !stopped_ ? setup_.earlier->reason.value_or(own) : own;
    };
    // Each entry names them all.
    const size_t names = std::max<size_t>(missing.size(), 1);
    query::Result result =
        bounds::Render(*bounded, why, std::min(max_rows, bounds::kMaxRenderedCells / names),
                       missing.empty() ? max_rows : kFewNames / names);
    if (result.affected.empty()) return result;
    AddSuspects(std::move(seen), result);
    // The entries then blame only the switches, and the suspects rest on a past with a hole.
    if (!missing.empty() && setup_.earlier && setup_.earlier->reason &&
        Lasts(*setup_.earlier->reason) && HoleInPastCanHideRows(query_.steps)) {
      result.suspects_complete = false;
      result.suspects_cut_short = true;
    }
    NameSwitches(missing, result);
    return result;
  }

  // Suspects raise alerts only if all have passed a threshold. So where only some keys have one,
  // the others are left out.
  void AddSuspects(query::Result seen, query::Result& result) const {
    std::vector<query::Row> passed;
    if (const auto& program = setup_.layouts[0].program)
      passed = bounds::RowsWithThreshold(query_, *program, seen.rows);
    result.suspects_over_threshold = !passed.empty();
    result.suspects_complete =
        seen.affected.empty() && (passed.empty() || passed.size() == seen.rows.size());
    const auto has_heard = [](const Findings* part) {
      return !part->stopped || !part->partial.empty();
    };
    result.suspects_cut_short = std::ranges::any_of(parts_, has_heard) &&
                                std::ranges::any_of(seen.affected, Lasts, &query::Affected::reason);
    result.suspects = std::move(passed.empty() ? seen.rows : passed);
  }

  void NameSwitches(const std::set<uint32_t>& missing, query::Result& result) const {
    std::vector<std::string> names;
    for (const uint32_t s : missing) {
      const std::string& name = names.emplace_back(setup_.topology->switches[s].name);
      if (!missing_.contains(s)) {
        result.missing_earlier.push_back(name);
      } else if (ReportedSome(s)) {
        result.partial.push_back(name);
        if (setup_.link_down_since.contains(s))
          result.link_down_since[name] = setup_.link_down_since.at(s);
      }
    }
    for (query::Affected& entry : result.affected) entry.switches = names;
  }

  // A switch that fails may have answered one part and not another, or under the id that it had
  // before or after a move.
  bool ReportedSome(uint32_t s) const {
    const auto& switches = setup_.topology->switches;
    const std::vector<bool>& outsiders = setup_.layouts[0].outsiders;
    for (uint32_t id = 0; id < switches.size(); ++id) {
      const bool counts = id == s || (id < outsiders.size() && !outsiders[id] &&
                                      switches[id].name == switches[s].name);
      const auto has_some = [id](const Findings* part) { return part->HasSomeOf(id); };
      if (counts && std::ranges::any_of(parts_, has_some)) return true;
    }
    return false;
  }

  const RunSetup& setup_;
  const bounds::SplitQuery& query_;
  Findings unknown_;
  std::vector<const Findings*> parts_;
  std::optional<Division> division_;
  std::set<uint32_t> missing_;
  std::optional<Reason> stopped_;
  std::optional<SampledFindings> sampled_;  // Without rows.
  std::optional<bounds::Relation> estimate_;
  std::optional<EstimateDoubts> estimate_doubts_;
};

}  // namespace

Outcome Assemble(const RunSetup& setup, std::span<const Findings> parts, size_t max_rows) {
  return Assembly(setup, parts).Conclude(max_rows);
}

Findings NothingFound(RunSetup setup) {
  Findings findings{.seen = {bounds::AnyRow(setup.layouts[0].query->steps.back().columns)}};
  // A part's rows have other columns, and stand only for its own keys.
  if (setup.slices != program::kAllSlices)
    findings = QueryRun::Create(std::move(setup))->Finish(Reason::kDeadline).findings;
  findings.stopped = Reason::kDeadline;
  findings.focus.clear();
  return findings;
}

std::optional<LastPlace> FindLastPlace(const RunSetup& setup, std::span<const Findings> parts) {
  if (parts.empty() || !parts[0].top_floor) return std::nullopt;
  const std::optional<Division> division =
      DivideSteps(*setup.layouts[0].query, parts[0].divided_leaf);
  const query::Step* top = division ? division->Top() : nullptr;
  if (top == nullptr) return std::nullopt;
  std::vector<int64_t> certain;
  int64_t possible = 0;
  for (const Findings& part : parts) {
    for (const bounds::Row& row : part.seen) {
      possible = bounds::AddCounts(possible, row.most);
      if (row.fewest > 0) certain.push_back(row.cells[RankColumn(*top)].low());
    }
  }
  std::ranges::sort(certain, std::greater());
  if (std::ssize(certain) >= top->limit) return LastPlace{certain[top->limit - 1]};
  if (possible >= top->limit) return LastPlace{setup.last_place};
  // As if the rows over a value went by its inverse.
  const int64_t floor = HighestFloor(parts);
  return LastPlace{floor / top->limit * possible, floor > 0};
}

bool Findings::HasSomeOf(uint32_t switch_index) const {
  return std::ranges::binary_search(partial, switch_index) ||
         (!stopped && !std::ranges::binary_search(missing, switch_index));
}

void Findings::Stop(Reason reason, uint32_t switches) {
  std::vector<uint32_t> reported;
  std::ranges::copy_if(std::views::iota(0U, switches), std::back_inserter(reported),
                       std::bind_front(&Findings::HasSomeOf, this));
  partial = std::move(reported);
  stopped = reason;
}

int64_t Findings::Tuples() const {
  size_t tuples = 1 + seen.size() + bounded.size() + (sampled ? sampled->estimate.size() : 0);
  if (sampled && sampled->least) tuples += sampled->least->size();
  for (const program::Focus& one : focus) tuples += one.Items();
  return static_cast<int64_t>(tuples);
}

void Abridge(Findings& part, int64_t max_tuples, uint32_t switches) {
  int64_t room = max_tuples - 1;
  if (part.sampled) {
    std::vector<bounds::Row>& estimate = part.sampled->estimate;
    int64_t spare = room - std::ssize(part.seen) - std::ssize(part.bounded);
    if (auto& least = part.sampled->least; least && spare < 1) {
      least.reset();
    } else if (least) {
      MergeExcess(*least, spare);
      spare -= std::ssize(*least);
      room -= std::ssize(*least);
    }
    estimate.resize(std::clamp<int64_t>(spare, 0, std::ssize(estimate)));
    room -= std::ssize(estimate);
  }
  // Each list of rows has half of the room, and what the other leaves.
  const auto cut = [&](std::vector<bounds::Row>& rows, const std::vector<bounds::Row>& other) {
    const int64_t most = std::max({int64_t{1}, room / 2, room - std::ssize(other)});
    if (std::ssize(rows) > most) part.Stop(Reason::kThrottled, switches);
    MergeExcess(rows, most);
  };
  cut(part.seen, part.bounded);
  cut(part.bounded, part.seen);
  const int64_t left = room - std::ssize(part.seen) - std::ssize(part.bounded);
  for (program::Focus& focus : part.focus) {
    const int64_t share = std::max<int64_t>(left, 0) / std::ssize(part.focus);
    if (focus.skips && std::ssize(*focus.skips) > share) focus.skips->resize(share);
    const auto trim = [&](auto& list) {
      list.resize(std::ssize(list) -
                  std::clamp<int64_t>(focus.Items() - share, 0, std::ssize(list)));
    };
    trim(focus.pins);
    trim(focus.zooms);
  }
}

bool Fits(const Findings& part, const RunSetup& setup) {
  const bounds::SplitQuery& query = *setup.layouts[0].query;
  size_t columns = query.steps.back().columns.size();
  if (part.slices != program::kAllSlices) {
    if (part.divided_leaf >= query.leaves.size()) return false;
    const std::optional<Division> division = DivideSteps(query, part.divided_leaf);
    if (!division) return false;
    columns = division->part.back().columns.size();
  }
  const auto fits = [&](const bounds::Row& row) {
    return row.cells.size() == columns && std::ranges::all_of(row.doubts, [](uint64_t doubt) {
             return doubt <= bounds::kMaxDoubt;
           });
  };
  const auto under = [](size_t count) { return [count](uint32_t index) { return index < count; }; };
  return part.slices == setup.slices && std::ranges::all_of(part.seen, fits) &&
         std::ranges::all_of(part.bounded, fits) &&
         (!part.sampled || std::ranges::all_of(part.sampled->estimate, fits)) &&
         std::ranges::all_of(part.Least(), fits) &&
         std::ranges::all_of(part.key.value_or(bounds::ColumnSet{}), under(columns)) &&
         std::ranges::all_of(part.missing_earlier, under(setup.topology->switches.size())) &&
         std::ranges::all_of(part.missing, under(setup.topology->switches.size()));
}

}  // namespace needlepoint::fetch
