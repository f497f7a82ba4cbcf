// Drives one run, of a query's window or of a part of it: its rounds, stragglers and deadline.
#pragma once

#include <memory>
#include <vector>

#include "stream/delegation.h"
#include "stream/finished.h"
#include "stream/puller.h"
#include "stream/share_out.h"
#include "stream/worker.h"

namespace needlepoint::stream {

// How a job reaches other processes.
struct Contacts {
  Puller& puller;
  Peers& peers;
  Crew& crew;
};

class Job {
 public:
  struct Terms {
    int64_t usual = 0;                   // See Claim.
    bool was_hungry = false;             // The query's last run here wanted more than it got.
    bool was_throttled = false;          // And was degraded for that: see ProvedGreedy.
    int64_t expected = 0;                // Tuples, without a margin.
    bool sparing = false;                // See RunSetup.
    std::optional<Nanos> part_deadline;  // If it is a part of a peer's run.
  };

  Job(const Context& context, Contacts contacts, Debt debt, Terms terms,
      std::unique_ptr<dataflow::QueryRun> run);

  const Debt& debt() const { return debt_; }
  int64_t spent() const { return spent_; }
  int64_t being_built() const { return being_built_; }
  bool was_split() const { return was_split_; }

  Nanos deadline() const { return deadline_; }
  void Extend(Nanos deadline) { deadline_ = std::max(deadline_, deadline); }
  // Gives the run, once, the time that it would get if it began now.
  void MakeUpForPause();

  // This node has a failed one's work, or has just failed itself. Exactness then goes before speed.
  void NoteFailure() { near_failure_ = true; }

  // The deadline, or later for a run that only lacks time to be exact.
  Nanos LastChance() const;

  // The tuples that it may still spend ahead of the runs that cannot be exact; 0 if it is one.
  int64_t Hope() const;

  // If it was throttled: by its own needs, as far as this run showed, and not just by the others.
  bool ProvedGreedy() const;

  // It is likely to take all the budget that it can get.
  bool IsHungry() const;

  // Takes in parts, and gives up on stragglers for the time being if that ends the round.
  void Advance();

  // Its claim on the budget, when `closed` is the latest window.
  Claim ClaimAt(Window closed) const;

  // Finds out what the next round would cost, if that is not known. `allowance` is all that the run
  // may still spend, and `capacity` what it could if it were alone.
  void Price(int64_t allowance, int64_t capacity);

  // `booked` answers its claim. With 0 the round waits.
  void BeginRound(int64_t booked);

  // It is computing, or peers have its parts, so it cannot be finished just now.
  bool Occupied() const { return worker_.busy() || delegation_; }
  bool WantsNothing() const { return awaited_ == 0 && wanted_ == 0 && !parked_at_; }
  // A switch has yet to answer that is not known to be silent.
  bool ExpectsAnswers() const;
  // One of those has told this run nothing yet, so the result would name it.
  bool ExpectsFirstAnswers() const;
  // It has never waited for the budget, or waits for nothing but a straggler.
  bool LacksOnlyTime() const;
  bool AwaitsAnswers() const;  // To asks that are under way.
  bool AwaitsMostSwitches() const;
  // Whether most switches are out of reach. When they come back, the run gets time to use them.
  bool CheckCutOff();

  // Unpaced: how far the clock may skip for all that this job cares. None if it must stand still.
  std::optional<Nanos> NextEvent() const;

  // Either needs !Occupied(). `done` may run at once, and must not destroy the job.
  void Finish(std::function<void(Finished)> done);
  void FinishPart(int64_t max_tuples, std::function<void(messages::Part)> done);

 private:
  struct Question {
    std::shared_ptr<Errand> errand;  // The latest.
    bool given_up = false;
    bool Open() const { return errand && !errand->answered; }
  };

  Nanos DeadlineFromNow() const;
  bool IsHeavy() const;
  bool Expects(uint32_t switch_index) const;
  bool IsStraggler(const Question& question, Nanos awake) const;
  bool LacksMostSwitches() const;
  int64_t InFlight() const;
  int64_t Booking(int64_t wanted) const;
  void DropStragglers();
  void Ask(dataflow::Round round, int64_t grant, int64_t wanted, double fill);
  void Absorb(uint32_t switch_index, std::vector<pipeline::Section> sections);
  bool Adopt(pipeline::Slices slices, messages::Part part);
  void GiveUp(uint32_t switch_index);
  std::optional<query::Reason> WhyStopped() const;
  std::optional<query::Reason> Stop();

  const Context& context_;
  const Contacts contacts_;
  const Debt debt_;
  const Terms terms_;
  Worker worker_;
  std::optional<Delegation> delegation_;
  bool was_split_ = false;

  std::vector<Question> questions_;  // By switch, like the next.
  std::vector<bool> heard_;
  size_t awaited_ = 0;  // Open questions that are not given up.
  Nanos deadline_;
  bool made_up_ = false;
  bool cut_off_ = false;
  bool near_failure_ = false;

  bool hopeless_;           // It was throttled last time, or has been found to need more than Hope.
  bool throttled_ = false;  // A round had to wait for the budget, or got less than it wanted.
  bool falls_short_ = false;  // When it was last priced.
  int64_t spent_ = 0;
  int64_t being_built_ = 0;           // The grant of a round that is not yet sent.
  int64_t least_useful_ = 0;          // A grant below this has bought nothing.
  std::optional<int64_t> wanted_;     // None if the next round has to be priced.
  std::optional<int64_t> parked_at_;  // An allowance that buys nothing, though a larger one would.
};

}  // namespace needlepoint::stream
