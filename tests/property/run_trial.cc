#include "property/run_trial.h"

#include <algorithm>

#include "allocate/planner.h"
#include "bounds/threshold.h"
#include "fetch/testing/local_run.h"
#include "program/key.h"
#include "program/limits.h"
#include "program/match.h"
#include "property/alerted.h"
#include "property/late_runs.h"
#include "property/shared_runs.h"
#include "property/suspects.h"
#include "property/whole_price.h"
#include "query/compile.h"
#include "reference/evaluator.h"
#include "reference/judge.h"
#include "sampled/sampled_plane.h"
#include "sampled/thinned_lanes.h"

namespace needlepoint::property {
namespace {

using allocate::AllocatedQuery;
using allocate::Allocation;

constexpr Window kFocusDelay = 2;
constexpr int64_t kMaxReads = 100'000;        // Of snapshots, by one run.
constexpr int64_t kMaxReadsOfIdleCopy = 100;  // More, for each of them.
constexpr int64_t kAmpleTuples = 100'000;  // With fewer, lists come in pages, each with a header.
constexpr size_t kMaxShownBytes = 1'500;

template <typename... Args>
absl::Status Broken(fmt::format_string<Args...> format, Args&&... args) {
  return absl::InternalError(fmt::format(format, std::forward<Args>(args)...));
}

constexpr size_t kReferenceBytes = 1'000'000'000;

class ForgottenSnapshot : public emulator::Snapshot {
 public:
  std::optional<program::Section> Answer(const program::Ask& /*ask*/) override {
    return program::Section{.state = program::Section::State::kUnknown};
  }
  void MarkPartial() override {}
  int64_t Bytes() const override { return 0; }
};

// Counts the rarer kinds of question.
class WatchedSnapshot : public emulator::Snapshot {
 public:
  WatchedSnapshot(const bounds::SplitQuery& query, Window window, Tally& tally)
      : query_(query), window_(window), tally_(tally) {}

  Snapshot* Before(Snapshot* real) {
    real_ = real;
    return real != nullptr ? this : nullptr;
  }

  std::optional<program::Section> Answer(const program::Ask& ask) override {
    std::optional<program::Section> section = real_->Answer(ask);
    if (ask.window == window_ &&
        std::ranges::count(query_.leaves, ask.view, &bounds::Leaf::view) == 0)
      ++tally_["packets counted"];
    for (size_t i = 0; section && i < section->prefixes.size(); ++i)
      ++tally_[section->prefixes[i].prefix.length > 8 ? "fine prefixes" : "coarse prefixes"];
    if (!ask.draw) return section;
    ++tally_[ask.draw->of_keys         ? "keys drawn"
             : ask.draw->cells.empty() ? "view drawn"
                                       : "cells drawn"];
    if (ask.draw->from > 0) ++tally_["draw resumed"];
    if (section && std::ranges::any_of(section->drawn, &program::Drawn::unspilled))
      ++tally_["draw with losses"];
    return section;
  }
  void MarkPartial() override { real_->MarkPartial(); }
  int64_t Bytes() const override { return real_->Bytes(); }

 private:
  const bounds::SplitQuery& query_;
  const Window window_;
  Tally& tally_;
  Snapshot* real_ = nullptr;
};

class Runner {
 public:
  Runner(const Trial& trial, Tally& tally)
      : trial_(trial),
        tally_(tally),
        planner_(allocate::Planner::Create(
            trial.config, trial.topology,
            MemorySample(trial.topology, trial.config.window_length, trial.training))),
        drained_(trial.topology.switches.size()) {
    drained_.back() = trial.last_drained;
    for (uint32_t i = 0; i < trial.topology.switches.size() - trial.idle_copies; ++i) {
      planes_.push_back(emulator::DataPlane::Create(trial.config.limits, trial.config.window_length,
                                                    trial.topology, i, trial.workers));
      if (!trial.one_in.contains(i)) continue;
      planes_[i] = sampled::CountSamples(std::move(planes_[i]), trial.topology, i,
                                         sampled::AtFixedRate(trial.one_in.at(i)));
    }
  }

  absl::Status Run() {
    std::vector<query::SourceFile> files;
    files.reserve(trial_.queries.size());
    for (const std::string& text : trial_.queries) files.push_back({"random", text});
    NP_ASSIGN_OR_RETURN(queries_, query::CompileAllStored(files));
    const absl::Status found = FindTruths();
    if (absl::IsResourceExhausted(found)) {
      ++tally_["too many true rows"];
      return absl::OkStatus();
    }
    NP_RETURN_IF_ERROR(found);
    for (Window window = trial_.windows.first; window <= trial_.windows.last; ++window) {
      NP_RETURN_IF_ERROR(ChoosePlan(window));
      for (uint32_t i = 0; i < planes_.size(); ++i) NP_RETURN_IF_ERROR(Count(i, window));
      for (const AllocatedQuery& planned : plans_[window]->queries) {
        if (window >= planned.first_window && window == planned.split.period.LastOf(window))
          NP_RETURN_IF_ERROR(Answer(planned, window));
      }
    }
    return absl::OkStatus();
  }

 private:
  absl::Status FindTruths() {
    std::vector<MemoryPacket> packets = trial_.packets;
    std::erase_if(packets, [&](const MemoryPacket& one) { return drained_[one.switch_index]; });
    Traffic traffic = MemoryTraffic(trial_.topology, trial_.config.window_length, packets);
    traffic.timeline = {{trial_.windows}};
    NP_ASSIGN_OR_RETURN(auto truths, reference::EvaluateAll(traffic, queries_, kReferenceBytes));
    for (query::Result& truth : truths)
      truths_.emplace(std::pair(truth.query, truth.window), truth);
    return absl::OkStatus();
  }

  absl::Status Adopt(allocate::Decision decision, Window window) {
    current_ = decision.plan;
    if (trial_.squeezed || trial_.drawn) {
      Dice dice(Mix(trial_.seed, window));
      (trial_.drawn ? Crowd : Squeeze)(decision.plan.program, dice);
      if (trial_.helpers > 0) Subdivide(decision.plan.program, dice);
      for (program::Table& table : decision.plan.program.tables) {
        if (trial_.skipping && !table.elements.empty()) table.skip_entries = dice.Between(1, 12);
      }
      if (trial_.zooming) SqueezeZoomRows(decision.plan.program, dice);
      if (trial_.saturating) NarrowCounters(decision.plan.program, dice);
      NP_RETURN_IF_ERROR(program::Place(decision.plan.program, trial_.config.limits));
    }
    plans_[window] = std::make_shared<const Allocation>(std::move(decision.plan));
    for (const allocate::Verdict& verdict : decision.verdicts) {
      const bool refused = verdict.kind == allocate::Verdict::Kind::kRefused;
      if (refused && trial_.must_be_exact)
        return Broken("{} refused: {}", verdict.name, verdict.why);
      ++tally_[refused ? "refused" : "admitted"];
    }
    return absl::OkStatus();
  }

  absl::Status ChoosePlan(Window window) {
    const auto late = queries_.end() - static_cast<ptrdiff_t>(trial_.late_queries);
    if (window == trial_.windows.first) {
      const std::vector<query::Query> first(queries_.begin(), late);
      if (!trial_.judges_alerts || trial_.squeezed)
        return Adopt(planner_->Start(first, window, Mix(trial_.seed)), window);
      plan::Members members = plan::FirstMembers(trial_.topology, trial_.config.stream_nodes);
      members.level = program::kNarrowCellsLevel;
      return Adopt(planner_->StartWith(members, first, window, Mix(trial_.seed)), window);
    }
    if (window == trial_.windows.first + 1 && late != queries_.end()) {
      std::vector<allocate::Change> changes;
      for (auto query = late; query != queries_.end(); ++query) {
        changes.push_back({query->name, *query});
      }
      return Adopt(planner_->Admit(current_, changes, window), window);
    }
    if (std::optional<Allocation> better = planner_->Replan(current_)) {
      ++tally_["replanned"];
      better->from = window;
      return Adopt({*std::move(better)}, window);
    }
    plans_[window] = plans_[window - 1];
    return absl::OkStatus();
  }

  // As if the switch had missed some changes of its lists, and got others that no other did.
  void UpsetSkips(uint32_t index, Window window) {
    Dice dice(Mix(Mix(trial_.seed, window), index));
    const program::Program& program = plans_[window]->program;
    const auto batch = std::make_unique<PacketBatch>();
    for (const program::View& view : program.views) {
      const program::Table& table = program.tables[view.table];
      if (table.skip_entries == 0 || trial_.packets.empty() || dice.Percent(60)) continue;
      std::vector<program::Key> skips;
      for (int64_t n = dice.Between(0, 3); n > 0; --n) {
        batch->Clear();
        batch->Add(0, dice.Pick(trial_.packets).packet, "");
        if (program::ReachesTable(table, *batch, 0))
          skips.push_back(program::PackKey(table.elements, *batch, 0));
      }
      tally_["odd skips"] += std::ssize(skips);
      planes_[index]->Apply({.tap = view.tap, .skips = skips, .adds_skips = dice.Percent(50)});
    }
  }

  // As if the switch had missed some messages, and got others that no other did.
  void ApplyUnevenly(uint32_t index, Window window) {
    Dice dice(Mix(Mix(trial_.seed, window), index));
    for (const program::Focus& focus : focus_[window]) {
      if (dice.Percent(75)) planes_[index]->Apply(focus);
    }
    for (const program::View& view : plans_[window]->program.views) {
      const Prefix host = Host(dice.Below(48), dice.Percent(20));
      const auto length = static_cast<int>(dice.Percent(50) ? 24 : dice.Below(70));
      planes_[index]->Apply({.tap = view.tap, .zooms = {host.Truncated(length)}});
    }
  }

  absl::Status Count(uint32_t index, Window window) {
    emulator::DataPlane& plane = *planes_[index];
    const std::shared_ptr<const Allocation>& plan = plans_[window];
    if (plan != plans_[window - 1]) {
      const absl::Status installed = plane.Install({plan, &plan->program});
      if (!installed.ok()) return Broken("a switch refused the plan: {}", installed.ToString());
    }
    if (trial_.zooming) {
      ApplyUnevenly(index, window);
    } else {
      for (const program::Focus& focus : focus_[window]) plane.Apply(focus);
    }
    if (trial_.skipping) UpsetSkips(index, window);

    const auto outage = trial_.outages.find({index, window});
    const bool failed = outage != trial_.outages.end();
    const Nanos length = trial_.config.window_length;
    const Traffic traffic = MemoryTraffic(trial_.topology, length, trial_.packets);
    NP_ASSIGN_OR_RETURN(Lanes lanes, traffic.open(index));
    if (trial_.one_in.contains(index)) {
      lanes = sampled::Thin(std::move(lanes), trial_.one_in.at(index),
                            Mix(Mix(trial_.seed, window), index));
    }
    plane.Begin(window);
    const auto batch = std::make_unique<PacketBatch>();
    const bool drops = failed && outage->second == Outage::kDropped;
    // One that will not report still counts the second half, for what it keeps between windows.
    const Nanos lost = failed ? std::min(TimeLost(outage->second, length), length / 2) : 0;
    uint64_t dropped = 0;
    Dice dice(Mix(Mix(trial_.seed, window), index));
    for (const std::unique_ptr<PacketSource>& lane : lanes) {
      lane->SkipTo(window * length);
      do {
        NP_RETURN_IF_ERROR(lane->Read(window * length + lost, *batch));
        dropped += batch->size;
      } while (batch->size > 0);
      do {
        NP_RETURN_IF_ERROR(lane->Read((window + 1) * length, *batch));
        plane.Process(*batch, static_cast<int>(dice.Below(trial_.workers)));
        if (trial_.workers > 1 && dice.Percent(10)) plane.Peek();
      } while (batch->size > 0);
    }
    std::unique_ptr<emulator::Snapshot>& snapshot = snapshots_[{index, window}] = plane.Seal();
    if (drops) dropped_[{index, window}] = std::max<uint64_t>(dropped, 1);
    for (const emulator::LongSnapshot& table : snapshot->LongSnapshots())
      Mark(table, index, window);
    if (drops) snapshot->MarkDropped(std::max<uint64_t>(dropped, 1));
    if (failed && !drops) snapshot->MarkPartial();
    if (failed && outage->second == Outage::kSilent) snapshot = nullptr;
    if (failed && outage->second == Outage::kForgotten)
      snapshot = std::make_unique<ForgottenSnapshot>();
    return absl::OkStatus();
  }

  void Mark(const emulator::LongSnapshot& table, uint32_t index, Window last) {
    uint64_t dropped = 0;
    bool partial = table.counted_from > std::max(table.first, trial_.windows.first);
    for (Window window = table.first; window <= last; ++window) {
      const auto outage = trial_.outages.find({index, window});
      partial |= outage != trial_.outages.end() && outage->second != Outage::kDropped;
      dropped += dropped_[{index, window}];
    }
    if (partial) table.snapshot->MarkPartial();
    if (dropped > 0) table.snapshot->MarkDropped(dropped);
  }

  fetch::KeptRows& KeptBy(const AllocatedQuery& planned) {
    return kept_
        .try_emplace(planned.name, planned.split, Timeline{{trial_.windows}}, planned.first_window)
        .first->second;
  }

  fetch::RunSetup SetUp(const AllocatedQuery& planned, Window window) {
    fetch::RunSetup setup{.topology = &trial_.topology,
                          .strategy = trial_.config.strategy,
                          .levers = trial_.config.levers,
                          .window = window,
                          .coarse = planned.coarse,
                          .hints = hints_[planned.name],
                          .last_place = int64_t{1} << window % 7 * 2};
    const query::Query& query = *std::ranges::find(queries_, planned.name, &query::Query::name);
    for (int lag = 0; lag <= query::Lookback(query); ++lag) {
      fetch::Layout& layout = setup.layouts.emplace_back();
      const Window earlier = window - lag * planned.split.period.windows;
      const std::shared_ptr<const Allocation>& plan = plans_[earlier];
      layout.before_start = earlier < trial_.windows.first;
      if (plan == nullptr) continue;
      const auto then = std::ranges::find(plan->queries, planned.name, &AllocatedQuery::name);
      NP_CHECK(then != plan->queries.end());
      layout = {{plan, &plan->program}, {plan, &then->split}};
      if (trial_.last_drained && lag > 0) layout.outsiders = drained_;
    }
    if (trial_.last_drained) setup.drained = drained_;
    if (query::UsesEarlier(query.steps))
      setup.earlier = std::make_shared<fetch::Earlier>(KeptBy(planned).Recall(window));
    return setup;
  }

  absl::Status Answer(const AllocatedQuery& planned, Window window) {
    const int64_t budget = trial_.budget.value_or(planned.reservation);
    int64_t reads = 0;
    WatchedSnapshot watched(planned.split, window, tally_);
    bool read_samples = false;
    const auto snapshot_at = [&](uint32_t index, Window w) {
      read_samples |= trial_.one_in.contains(index);
      index = std::min<uint32_t>(index, planes_.size() - 1);
      return ++reads > max_reads_ ? nullptr : watched.Before(snapshots_[{index, w}].get());
    };
    const bool in_parts = trial_.helpers > 0 && window % 2 == 0;
    fetch::LocalOutcome local;
    Dice dice(Mix(trial_.seed, window));
    if (trial_.late) {
      local.outcome = RunWithLateAnswers(SetUp(planned, window), snapshot_at, budget,
                                         in_parts ? trial_.helpers : 1, trial_.shared, dice,
                                         tally_["late answers"]);
    } else if (trial_.shared) {
      local.outcome = RunShared(SetUp(planned, window), snapshot_at, budget,
                                in_parts ? trial_.helpers : 1, dice, tally_["overheard"]);
    } else {
      local = (in_parts ? fetch::RunInParts : fetch::RunLocally)(SetUp(planned, window),
                                                                 snapshot_at, budget, trial_.grant,
                                                                 trial_.max_rows, trial_.helpers);
    }
    fetch::Outcome& outcome = local.outcome;
    tally_["parts"] += static_cast<int64_t>(local.parts);
    if (reads > max_reads_) return Broken("{} never ends in window {}", planned.name, window);
    NoteShapes(planned);
    if (std::min(budget, trial_.grant) >= kAmpleTuples && trial_.outages.empty() &&
        trial_.one_in.empty()) {
      const int64_t fair = FairPrice(SetUp(planned, window), snapshot_at);
      if (outcome.usage.tuples > fair) {
        return Broken("{} took {} tuples in {} parts, not {}\n{}", planned.name,
                      outcome.usage.tuples, local.parts, fair,
                      planner_->Explain(*plans_[window], planned));
      }
      ++tally_["priced"];
    }
    hints_[planned.name] = outcome.hints;
    KeptBy(planned).Add(window, window == trial_.unkept ? nullptr : &outcome.kept);
    planner_->Observe(planned.name, planned.version, window, outcome.usage);
    for (program::Focus& focus : outcome.focus) {
      tally_["pins"] += std::ssize(focus.pins);
      if (focus.skips) ++tally_[focus.skips->empty() ? "skips ended" : "skips chosen"];
      tally_["zooms"] += std::ssize(focus.zooms);
      focus_[window + kFocusDelay].push_back(std::move(focus));
    }
    const query::Result& truth = truths_.at({planned.name, window});
    absl::Status verdict = outcome.usage.tuples > budget
                               ? Broken("it took {} tuples", outcome.usage.tuples)
                               : Judge(outcome.result, truth);
    if (verdict.ok() && read_samples && trial_.outages.empty() && outcome.result.IsExact())
      verdict = Broken("it is exact, though it read a sampled switch");
    if (verdict.ok() && planned.split.every == 0 && trial_.one_in.empty())
      verdict = JudgeSuspects(planned, outcome.result);
    if (verdict.ok() && trial_.judges_alerts && !planned.split.period.IsLong())
      verdict = JudgeAlerts(planned, outcome.result);
    if (verdict.ok()) return verdict;
    return Broken(
        "{} in window {}: {}\nresult: {}\ntruth: {}\n{}", planned.name, window,
        std::string(verdict.message()), FormatResult(outcome.result).substr(0, kMaxShownBytes),
        FormatResult(truth).substr(0, kMaxShownBytes), planner_->Explain(*plans_[window], planned));
  }

  void NoteShapes(const AllocatedQuery& planned) {
    const auto keys_of = [&](const bounds::Leaf& leaf) {
      return std::ranges::find(planned.taps, leaf.tap, &allocate::Tap::id)->source.shape.keys;
    };
    for (const bounds::Leaf& leaf : planned.split.leaves) {
      if (!leaf.origins.empty()) ++tally_[leaf.threshold ? "leads by origin" : "read by origin"];
      if (std::ranges::any_of(keys_of(leaf), &program::Operand::shift)) ++tally_["shifted key"];
      if (leaf.follows && keys_of(leaf) != keys_of(planned.split.leaves[leaf.follows->leaf])) {
        ++tally_["follows other keys"];
      }
    }
    if (planned.split.period.IsLong()) ++tally_["long window"];
    for (const allocate::Tap& tap : planned.taps) {
      if (CountsByRoute(tap)) ++tally_["by route"];
      if (tap.source.shape.measures[tap.measure].floor > 0) ++tally_["one counter for two"];
    }
    for (const query::Step& step : planned.split.steps) {
      if (step.kind == query::StepKind::kRows) ++tally_["listed rows"];
      if (step.kind == query::StepKind::kLookup)
        ++tally_[planned.split.bands.empty() ? "lookup" : "bands"];
      if (step.kind == query::StepKind::kMap && !step.aggregates.empty()) ++tally_["absent values"];
    }
  }

  // Judges what a client would read.
  absl::Status Judge(const query::Result& made, const query::Result& truth) {
    NP_ASSIGN_OR_RETURN(const query::Result result, ParseResult(FormatResult(made), truth.columns));
    if (const auto fault = reference::FindFault(result, truth)) return Broken("{}", *fault);
    if (std::max(result.rows.size(), result.affected.size()) > trial_.max_rows) {
      return Broken("it is over the limit on rows");
    }
    if (trial_.must_be_exact && !result.IsExact()) return Broken("it is not exact");
    ++tally_[fmt::format("{}, {}", result.IsExact() ? "exact" : "degraded",
                         truth.rows.empty() ? "empty" : "with rows")];
    if (result.sampled && !result.rows.empty()) ++tally_["sampled, with rows"];
    if (!result.affected.empty()) ++tally_[std::string(ReasonName(result.affected[0].reason))];
    return absl::OkStatus();
  }

  std::set<int> LagsOf(const AllocatedQuery& planned, Window window) const {
    std::set<int> lags;
    for (const bounds::Leaf& leaf : planned.split.leaves) {
      if (window - leaf.lag >= trial_.windows.first) lags.insert(leaf.lag);
    }
    return lags;
  }

  absl::Status JudgeAlerts(const AllocatedQuery& planned, const query::Result& result) {
    const program::Program& program = plans_[result.window]->program;
    const query::Query& query = *std::ranges::find(queries_, planned.name, &query::Query::name);
    query::Result rows = truths_.at({planned.name, result.window});
    // While a switch is missing, only a key that has passed a threshold is owed an alert.
    if (!result.affected.empty() && !result.affected[0].switches.empty()) {
      rows = AnswerOnReported(trial_, query, LagsOf(planned, result.window), result.window);
      rows.rows = bounds::RowsWithThreshold(planned.split, program, std::move(rows.rows));
    }
    AlertJudge& judge = alerts_[planned.name];
    const int64_t judged = judge.keys_judged();
    if (const auto fault = judge.Take(trial_, result, rows)) return Broken("{}", *fault);
    tally_[result.IsExact() ? "alerts owed" : "alerts owed in doubt"] +=
        judge.keys_judged() - judged;
    const auto is_narrow = [](const program::Table& table) {
      return table.narrow_cells.has_value();
    };
    if (trial_.flood && trial_.flood->window == result.window)
      tally_["floods on narrow cells"] += std::ranges::any_of(program.tables, is_narrow);
    return absl::OkStatus();
  }

  absl::Status JudgeSuspects(const AllocatedQuery& planned, const query::Result& result) {
    const std::set<int> lags = LagsOf(planned, result.window);
    const query::Query& query = *std::ranges::find(queries_, planned.name, &query::Query::name);
    if (const auto fault = FindFaultInSuspects(trial_, query, lags, result))
      return Broken("{}", *fault);
    if (result.suspects_over_threshold) ++tally_[lags.size() > 1 ? "suspected anew" : "suspected"];
    return absl::OkStatus();
  }

  const Trial& trial_;
  Tally& tally_;
  std::vector<query::Query> queries_;
  std::map<std::pair<std::string, Window>, query::Result> truths_;
  std::unique_ptr<allocate::Planner> planner_;
  std::vector<bool> drained_;
  Allocation current_;  // As the planner made it.
  std::map<Window, std::shared_ptr<const Allocation>> plans_;
  const int64_t max_reads_ = kMaxReads + kMaxReadsOfIdleCopy * trial_.idle_copies;
  std::vector<std::unique_ptr<emulator::DataPlane>> planes_;
  std::map<std::pair<uint32_t, Window>, std::unique_ptr<emulator::Snapshot>> snapshots_;
  std::map<std::pair<uint32_t, Window>, uint64_t> dropped_;
  std::map<std::string, fetch::KeptRows> kept_;
  std::map<std::string, AlertJudge> alerts_;
  std::map<Window, std::vector<program::Focus>> focus_;
  std::map<std::string, std::shared_ptr<const fetch::Hints>> hints_;
};

// Removes ever shorter runs of one of the trial's lists, as long as it still fails.
template <typename T>
void ShrinkList(Trial& failing, std::vector<T> Trial::*list) {
  constexpr int kMaxAttempts = 150;
  int attempts = 0;
  for (ptrdiff_t run = std::ssize(failing.*list); run > 0; run /= 2) {
    for (ptrdiff_t at = 0; at < std::ssize(failing.*list) && ++attempts <= kMaxAttempts;) {
      Trial smaller = failing;
      std::vector<T>& items = smaller.*list;
      items.erase(items.begin() + at, items.begin() + std::min(at + run, std::ssize(items)));
      smaller.late_queries = std::min(smaller.late_queries, smaller.queries.size());
      if (Tally unused; RunTrial(smaller, unused).ok()) {
        at += run;
      } else {
        failing = std::move(smaller);
      }
    }
  }
}

}  // namespace

absl::Status RunTrial(const Trial& trial, Tally& tally) { return Runner(trial, tally).Run(); }

Trial Shrink(Trial failing) {
  ShrinkList(failing, &Trial::queries);
  ShrinkList(failing, &Trial::packets);
  return failing;
}

}  // namespace needlepoint::property
