// Drives one query's run for one window: its rounds, its stragglers and its deadline.
#pragma once

#include <memory>
#include <vector>

#include "dataflow/query_run.h"
#include "stream/ledger.h"
#include "stream/puller.h"

namespace needlepoint::stream {

inline constexpr size_t kMaxRows = 100'000;

// A result that is ready to be committed.
struct Finished {
  Debt debt;
  store::PackedLine line;
  std::vector<pipeline::Focus> focus;
  dataflow::Usage usage;
};

class Job {
 public:
  Job(const Context& context, Puller& puller, Debt debt, std::unique_ptr<dataflow::QueryRun> run);

  const Debt& debt() const { return debt_; }
  int64_t spent() const { return spent_; }
  int64_t InFlight() const;  // Granted and not yet answered.

  Nanos deadline() const { return deadline_; }
  void Extend(Nanos deadline) { deadline_ = std::max(deadline_, deadline); }
  // Gives the run, once, the time that it would get if it began now.
  void MakeUpForPause();

  // Whether the round is over. It may end it, by giving up on stragglers for the time being.
  bool BetweenRounds();

  // Between rounds: the grant that the next would like, given all that the run may still spend.
  int64_t Wanted(int64_t budget);
  // A grant below this has bought nothing.
  int64_t least_useful() const { return least_useful_; }
  // With a grant of 0 the round waits.
  void BeginRound(int64_t grant);

  // A switch has yet to answer that is not known to be silent.
  bool ExpectsAnswers() const;
  bool AwaitsMostSwitches() const;
  // Whether most switches are out of reach. When they come back, the run gets time to use them.
  bool CheckCutOff();

  // `hints` are for the next window's run.
  Finished Finish(std::shared_ptr<const dataflow::Hints>& hints);

 private:
  struct Question {
    std::shared_ptr<Errand> errand;  // The latest.
    bool given_up = false;
    bool Open() const { return errand && !errand->answered; }
  };

  Nanos DeadlineFromNow() const;
  bool IsStraggler(const Question& question) const;
  bool LacksMostSwitches() const;
  void Absorb(uint32_t switch_index, const std::vector<pipeline::Section>& sections);
  void GiveUp(uint32_t switch_index);

  const Context& context_;
  Puller& puller_;
  const Debt debt_;
  const std::unique_ptr<dataflow::QueryRun> run_;
  std::vector<Question> questions_;  // By switch.
  size_t awaited_ = 0;               // Open questions that are not given up.
  Nanos deadline_;
  bool made_up_ = false;
  bool cut_off_ = false;
  bool throttled_ = false;  // A round had to wait for the budget, or got less than it wanted.
  int64_t spent_ = 0;
  int64_t least_useful_ = 0;
  std::optional<int64_t> wanted_;  // None if the next round has to be priced.
};

}  // namespace needlepoint::stream
