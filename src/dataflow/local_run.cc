#include "dataflow/local_run.h"

#include <algorithm>

namespace needlepoint::dataflow {
namespace {

class LocalRun {
 public:
  LocalRun(const RunSetup& setup, const SnapshotAt& snapshot_at, int64_t budget, int64_t grant)
      : setup_(setup),
        snapshot_at_(snapshot_at),
        budget_(budget),
        grant_(grant),
        run_(QueryRun::Create(setup)) {}

  LocalOutcome Answer(size_t max_rows, size_t helpers) && {
    Outcome outcome = run_->Finish(AskAll(helpers), max_rows);
    outcome.usage.tuples = spent_;
    return {std::move(outcome), rounds_, parts_, spent_by_parts_};
  }

 private:
  // Returns why it stopped early, if it did.
  std::optional<query::Reason> AskAll(size_t helpers) {
    for (;; ++rounds_) {
      Lend(run_->Split(budget_ - spent_, helpers));
      const int64_t wanted = run_->Wanted(budget_ - spent_);
      if (wanted <= 0) return std::nullopt;
      const Round round = run_->Next(std::min(wanted, grant_));
      if (round.granted == 0) return query::Reason::kThrottled;
      for (uint32_t s = 0; s < round.asks.size(); ++s) Ask(s, round.asks[s]);
    }
  }

  void Ask(uint32_t s, const std::vector<pipeline::Ask>& asks) {
    if (asks.empty()) return;
    const auto is_gone = [&](const pipeline::Ask& ask) {
      return snapshot_at_(s, ask.window) == nullptr;
    };
    if (std::ranges::any_of(asks, is_gone)) return run_->GiveUp(s);
    std::vector<pipeline::Section> sections;
    for (uint32_t i = 0; i < asks.size(); ++i) {
      std::optional<pipeline::Section> section = snapshot_at_(s, asks[i].window)->Answer(asks[i]);
      if (!section) continue;
      section->ask = i;
      spent_ += section->Tuples();
      sections.push_back(*std::move(section));
    }
    run_->Absorb(s, asks, sections);
  }

  void Lend(const std::vector<pipeline::Slices>& parts) {
    const int64_t left = budget_ - spent_;
    int longest = 0;
    for (const pipeline::Slices slices : parts) {
      RunSetup setup = setup_;
      setup.slices = slices;
      setup.hints = nullptr;
      LocalRun helper(setup, snapshot_at_, budget_, grant_);
      PartOutcome part = helper.run_->FinishPart(helper.AskAll(0), left / std::ssize(parts));
      spent_ += part.Tuples();
      spent_by_parts_ += helper.spent_;
      longest = std::max(longest, helper.rounds_);
      run_->Adopt(slices, std::move(part));
    }
    rounds_ += longest;
    parts_ += parts.size();
  }

  const RunSetup& setup_;
  const SnapshotAt& snapshot_at_;
  const int64_t budget_;
  const int64_t grant_;
  const std::unique_ptr<QueryRun> run_;
  int64_t spent_ = 0;
  int64_t spent_by_parts_ = 0;
  int rounds_ = 0;
  size_t parts_ = 0;
};

}  // namespace

LocalOutcome RunLocally(const RunSetup& setup, const SnapshotAt& snapshot_at, int64_t budget,
                        int64_t grant, size_t max_rows, size_t helpers) {
  return LocalRun(setup, snapshot_at, budget, grant).Answer(max_rows, helpers);
}

}  // namespace needlepoint::dataflow
