#include "fetch/testing/local_run.h"

#include <algorithm>
#include <numeric>

#include "fetch/assemble.h"
#include "fetch/lookout.h"
#include "fetch/parts.h"

namespace needlepoint::fetch {
namespace {

constexpr int64_t kFewestAnswerTuples = 3;  // See Abridge.

class LocalRun {
 public:
  LocalRun(const RunSetup& setup, const SnapshotAt& snapshot_at, int64_t budget, int64_t grant)
      : snapshot_at_(snapshot_at), budget_(budget), grant_(grant), run_(QueryRun::Create(setup)) {}

  // None if it needs more than its budget, and `helpers` can share that.
  std::optional<Conclusion> Answer(size_t helpers) {
    for (;; ++rounds_) {
      if (rounds_ > 0 && Outgrows(helpers)) return std::nullopt;
      const int64_t wanted = run_->Wanted(budget_ - spent_);
      if (wanted <= 0) return run_->Finish(std::nullopt);
      const Round round = run_->Next(std::min(wanted, grant_));
      if (round.granted == 0) return run_->Finish(query::Reason::kThrottled);
      for (uint32_t s = 0; s < round.asks.size(); ++s) Ask(s, round.asks[s]);
    }
  }

  int64_t spent() const { return spent_; }
  int rounds() const { return rounds_; }

 private:
  bool Outgrows(size_t helpers) {
    const int64_t left = budget_ - spent_;
    if (helpers < 2 || run_->SliceCount() < 2 || left < 2 * kFewestAnswerTuples) return false;
    const Demand demand = run_->Outlook();
    return demand.divisible && std::max(demand.round, demand.withheld) > left;
  }

  void Ask(uint32_t s, const std::vector<program::Ask>& asks) {
    if (asks.empty()) return;
    const auto is_gone = [&](const program::Ask& ask) {
      return snapshot_at_(s, ask.window) == nullptr;
    };
    if (std::ranges::any_of(asks, is_gone)) return run_->GiveUp(s);
    const std::vector<program::Section> sections = AnswerLocally(snapshot_at_, s, asks);
    for (const program::Section& section : sections) spent_ += section.Tuples();
    run_->Absorb(s, asks, sections);
  }

  const SnapshotAt& snapshot_at_;
  const int64_t budget_;
  const int64_t grant_;
  const std::unique_ptr<QueryRun> run_;
  int64_t spent_ = 0;
  int rounds_ = 0;
};

// The parts' answers come to at most `answer_tuples`.
LocalOutcome RunInParts(const RunSetup& whole, const SnapshotAt& snapshot_at, int64_t budget,
                        int64_t grant, size_t max_rows, size_t count, int64_t answer_tuples) {
  const std::unique_ptr<QueryRun> shape = QueryRun::Create(whole);
  const std::vector<program::Slices> sets =
      DivideSlices(program::kAllSlices, std::vector<double>(shape->SliceCount()),
                   std::min<size_t>(count, answer_tuples / kFewestAnswerTuples));
  LocalOutcome local{.parts = sets.size()};
  std::vector<Findings> parts(sets.size());
  for (RunSetup setup = whole;;) {
    setup.hints = nullptr;
    int longest = 0;
    for (size_t i = 0; i < sets.size(); ++i) {
      setup.slices = sets[i];
      LocalRun helper(setup, snapshot_at, budget, grant);
      parts[i] = helper.Answer(0)->findings;
      Abridge(parts[i], answer_tuples / std::ssize(sets), whole.topology->switches.size());
      local.tuples_of_parts += helper.spent();
      longest = std::max(longest, helper.rounds());
    }
    local.rounds += longest;
    const std::optional<LastPlace> last = FindLastPlace(setup, parts);
    if (!last || !last->missed) break;
    setup.last_place = last->rank;
  }
  local.outcome = Assemble(whole, parts, max_rows);
  local.outcome.usage.tuples = 0;
  for (const Findings& part : parts) local.outcome.usage.tuples += part.Tuples();
  local.outcome.hints = whole.hints;
  return local;
}

}  // namespace

std::vector<program::Section> AnswerLocally(const SnapshotAt& snapshot_at, uint32_t switch_index,
                                            std::span<const program::Ask> asks) {
  std::vector<program::Section> sections;
  for (uint32_t i = 0; i < asks.size(); ++i) {
    emulator::Snapshot* snapshot = snapshot_at(switch_index, asks[i].window);
    if (snapshot == nullptr) continue;
    auto section = snapshot->Answer(asks[i]);
    if (!section) continue;
    section->ask = i;
    sections.push_back(*std::move(section));
  }
  return sections;
}

LocalOutcome RunLocally(const RunSetup& setup, const SnapshotAt& snapshot_at, int64_t budget,
                        int64_t grant, size_t max_rows, size_t helpers) {
  LocalRun run(setup, snapshot_at, budget, grant);
  LocalOutcome local;
  if (std::optional<Conclusion> whole = run.Answer(helpers)) {
    local.outcome = Assemble(setup, {&whole->findings, 1}, max_rows);
    local.outcome.usage.tuples = 0;
    local.outcome.hints = std::move(whole->hints);
  } else {
    local = RunInParts(setup, snapshot_at, budget, grant, max_rows, helpers, budget - run.spent());
  }
  local.rounds += run.rounds();
  local.outcome.usage.tuples += run.spent();
  return local;
}

LocalOutcome RunInParts(const RunSetup& setup, const SnapshotAt& snapshot_at, int64_t budget,
                        int64_t grant, size_t max_rows, size_t parts) {
  if (parts < 2 || budget < 2 * kFewestAnswerTuples || QueryRun::Create(setup)->SliceCount() < 2) {
    return RunLocally(setup, snapshot_at, budget, grant, max_rows);
  }
  return RunInParts(setup, snapshot_at, budget, grant, max_rows, parts, budget);
}

LocalLook LookLocally(const program::Program& program,
                      std::span<const bounds::SplitQuery* const> queries, Window window,
                      std::span<const std::unique_ptr<emulator::Preview>> previews) {
  std::vector<uint32_t> switches(previews.size());
  std::iota(switches.begin(), switches.end(), 0);
  Lookout lookout(program, queries, window, std::move(switches), {});
  LocalLook look;
  for (auto asks = lookout.Next(kAmpleBudget); !asks.empty(); asks = lookout.Next(kAmpleBudget)) {
    for (const auto& [s, ask] : asks) {
      const auto section = previews[s] ? previews[s]->Answer(ask) : std::nullopt;
      if (!section) continue;
      look.tuples += section->Tuples();
      lookout.Absorb(s, *section);
    }
  }
  look.focus = lookout.Focus();
  return look;
}

}  // namespace needlepoint::fetch
