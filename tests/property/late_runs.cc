#include "property/late_runs.h"

#include <algorithm>
#include <map>

#include "property/shared_runs.h"

namespace needlepoint::property {
namespace {

using fetch::QueryRun;
using fetch::RunSetup;

constexpr int kMostRounds = 400;

class LateRuns {
 public:
  LateRuns(RunSetup setup, const fetch::SnapshotAt& snapshot_at, bool shared, Dice& dice)
      : snapshot_at_(snapshot_at), dice_(dice), window_(setup.window) {
    for (const bounds::Leaf& leaf : setup.layouts[0].query->leaves) {
      if (leaf.threshold && leaf.lag == 0) view_ = leaf.view;
    }
    runs_.push_back(QueryRun::Create(setup));
    setup.hints = nullptr;
    if (shared) runs_.push_back(QueryRun::Create(setup));
  }

  fetch::Conclusion Run(int64_t budget, int64_t& late) {
    for (int round = 0; round < kMostRounds; ++round) {
      bool asked = false;
      for (size_t asker = runs_.size(); asker-- > 0;)
        asked = Ask(asker, budget, round == 0 ? first_late_percent_ : later_late_percent_);
      if (!asked && held_.empty()) break;
      if (dice_.Percent(30)) runs_[0]->Focus();
      const int chance = asked ? return_percent_ : 60;
      std::erase_if(held_, [&](const auto& entry) {
        if (!dice_.Percent(chance)) return false;
        Answer(entry.first.first, entry.first.second, entry.second);
        ++late;
        return true;
      });
    }
    return runs_[0]->Finish(std::nullopt);
  }

 private:
  bool Ask(size_t asker, int64_t budget, int late_percent) {
    const int64_t wanted = runs_[asker]->Wanted(budget);
    if (wanted <= 0) return false;
    const fetch::Round round = runs_[asker]->Next(wanted);
    for (uint32_t s = 0; s < round.asks.size(); ++s) {
      const std::vector<program::Ask>& asks = round.asks[s];
      if (asks.empty()) continue;
      held_.erase({asker, s});  // An overheard answer has brought the switch back.
      const bool is_gone = std::ranges::any_of(
          asks, [&](const program::Ask& ask) { return snapshot_at_(s, ask.window) == nullptr; });
      if (!is_gone && !dice_.Percent(late_percent)) {
        Answer(asker, s, asks);
        continue;
      }
      runs_[asker]->GiveUp(s);
      if (!is_gone) held_[{asker, s}] = asks;
    }
    return round.granted > 0;
  }

  void Answer(size_t asker, uint32_t s, const std::vector<program::Ask>& asks) {
    runs_[asker]->Absorb(s, asks, fetch::AnswerLocally(snapshot_at_, s, asks));
    for (const program::Ask& ask : asks) {
      if (runs_.size() > 1 && ask.view == view_ && ask.window == window_)
        runs_[1 - asker]->Overhear(s, {ask}, fetch::AnswerLocally(snapshot_at_, s, {&ask, 1}));
    }
  }

  const fetch::SnapshotAt& snapshot_at_;
  Dice& dice_;
  const Window window_;
  const int first_late_percent_ = dice_.Pick({10, 30, 60});
  const int later_late_percent_ = dice_.Pick({0, 0, 20});
  const int return_percent_ = dice_.Pick({0, 0, 40});  // While others are still asked.
  std::optional<uint64_t> view_;
  std::vector<std::unique_ptr<QueryRun>> runs_;
  std::map<std::pair<size_t, uint32_t>, std::vector<program::Ask>> held_;  // By asker and switch.
};

}  // namespace

fetch::Outcome RunWithLateAnswers(const RunSetup& setup, const fetch::SnapshotAt& snapshot_at,
                                  int64_t budget, size_t parts, bool shared, Dice& dice,
                                  int64_t& late) {
  return RunEachPart(setup, parts, [&](const RunSetup& part) {
    return LateRuns(part, snapshot_at, shared, dice).Run(budget, late);
  });
}

}  // namespace needlepoint::property
