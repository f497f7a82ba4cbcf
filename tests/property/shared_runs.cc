#include "property/shared_runs.h"

#include <algorithm>
#include <array>

#include "fetch/assemble.h"
#include "fetch/parts.h"

namespace needlepoint::property {
namespace {

using fetch::QueryRun;
using fetch::RunSetup;

constexpr int kMostTurns = 200;
constexpr size_t kMostRows = 1'000'000;

class SharingPair {
 public:
  // The second has no hints, so it asks other questions than the first.
  SharingPair(RunSetup setup, const fetch::SnapshotAt& snapshot_at, int64_t& overheard)
      : snapshot_at_(snapshot_at), overheard_(overheard), window_(setup.window) {
    for (const bounds::Leaf& leaf : setup.layouts[0].query->leaves) {
      if (leaf.threshold && leaf.lag == 0) view_ = leaf.view;
    }
    runs_[0] = QueryRun::Create(setup);
    setup.hints = nullptr;
    runs_[1] = QueryRun::Create(setup);
  }

  fetch::Conclusion Run(int64_t budget, Dice& dice) {
    for (int turn = 0; turn < kMostTurns && runs_[0]->Wanted(budget) > 0; ++turn) {
      std::array<fetch::Round, 2> rounds;
      const bool at_once = dice.Percent(20);
      const size_t next = dice.Between(0, 1);
      for (size_t i = 0; i < 2; ++i) {
        const int64_t wanted = at_once || i == next ? runs_[i]->Wanted(budget) : 0;
        if (wanted > 0)
          rounds[i] = runs_[i]->Next(std::min<int64_t>(wanted, 10 + dice.Magnitude(2'000)));
      }
      for (const size_t i : {next, 1 - next}) {
        for (uint32_t s = 0; s < rounds[i].asks.size(); ++s) Ask(i, s, rounds[i].asks[s]);
      }
    }
    return runs_[0]->Finish(std::nullopt);
  }

 private:
  void Ask(size_t asker, uint32_t s, const std::vector<program::Ask>& asks) {
    for (const program::Ask& ask : asks) {
      emulator::Snapshot* snapshot = snapshot_at_(s, ask.window);
      if (snapshot == nullptr) return runs_[asker]->GiveUp(s);
      std::vector<program::Section> sections;
      if (auto section = snapshot->Answer(ask)) sections.push_back(*std::move(section));
      runs_[asker]->Absorb(s, {ask}, sections);
      if (ask.view != view_ || ask.window != window_) continue;
      runs_[1 - asker]->Overhear(s, {ask}, sections);
      if (asker == 1 && !sections.empty()) overheard_ += sections[0].Tuples();
    }
  }

  const fetch::SnapshotAt& snapshot_at_;
  int64_t& overheard_;
  const Window window_;
  std::optional<uint64_t> view_;
  std::array<std::unique_ptr<QueryRun>, 2> runs_;
};

}  // namespace

fetch::Outcome RunEachPart(const RunSetup& setup, size_t parts,
                           const std::function<fetch::Conclusion(const RunSetup&)>& run) {
  const std::vector<double> weights(QueryRun::Create(setup)->SliceCount());
  std::vector<fetch::Findings> findings;
  std::shared_ptr<const fetch::Hints> hints;
  for (const program::Slices slices : fetch::DivideSlices(program::kAllSlices, weights, parts)) {
    RunSetup part = setup;
    part.slices = slices;
    if (slices == program::kAllSlices) part.last_place = 0;
    fetch::Conclusion conclusion = run(part);
    findings.push_back(std::move(conclusion.findings));
    hints = std::move(conclusion.hints);
  }
  fetch::Outcome outcome = fetch::Assemble(setup, findings, kMostRows);
  outcome.hints = std::move(hints);
  outcome.usage.tuples = 0;  // They keep to no budget.
  return outcome;
}

fetch::Outcome RunShared(const RunSetup& setup, const fetch::SnapshotAt& snapshot_at,
                         int64_t budget, size_t parts, Dice& dice, int64_t& overheard) {
  return RunEachPart(setup, parts, [&](const RunSetup& part) {
    return SharingPair(part, snapshot_at, overheard).Run(budget, dice);
  });
}

}  // namespace needlepoint::property
