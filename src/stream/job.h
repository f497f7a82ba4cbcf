// Drives one run, of a whole query or of a part: its rounds and its deadline.
#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "stream/pending_results.h"
#include "stream/puller.h"
#include "stream/questions.h"
#include "stream/scheduler.h"
#include "stream/shared_reads.h"
#include "stream/worker.h"
#include "timeline/run_timer.h"

namespace needlepoint::stream {

class Job {
 public:
  Job(const Context& context, Puller& puller, Pending pending, const protocol::Assign& terms,
      Worker::Setup worker);

  // From now on it takes turns with the others there, and takes in their answers too.
  void Share(std::shared_ptr<SharedReads> shared, LeadingView view);

  const Pending& pending() const { return pending_; }
  int64_t spent() const { return spent_; }
  // Among so many runs, what it spends and needs is divided.
  int64_t Sharers() const { return shared_ ? shared_->members() : 1; }
  Account& account() { return *account_; }
  Questions& questions() { return questions_; }
  const Questions& questions() const { return questions_; }
  const SharedReads* shared() const { return shared_.get(); }
  int64_t being_built() const { return being_built_; }

  // The tuples that it still takes to be exact, as far as is known.
  int64_t Unmet() const;
  // The same with a margin, for grants and loads. A price must not include that, or it would grow.
  int64_t Need() const;
  // Of its whole result, with what this run has shown beyond what was expected.
  int64_t Price() const;
  // What the switches' answers have shown that it still needs.
  int64_t Shown() const;
  const fetch::Demand& demand() const { return demand_; }  // When it was last priced.

  // Goes on without late switches if that ends the round, and prices the next one. When such a
  // switch answers, further rounds ask it what it has missed, and the others what it has raised.
  void Advance();

  // See PartRunner::LongTuplesAround.
  Claim MakeClaim(int64_t long_tuples) const;
  void Serve(const Ration& ration, bool claimed_a_round);
  // It has lately lacked tuples. One that has long had all that it asked for lacks only time.
  bool throttled() const;
  void NoteThrottledPart() {
    lacked_at_ = SinceClose();
  }                                            // Another of its result, for which it stops.
  bool finishes() const { return finishes_; }  // When it was last served.

  // All three are after the close. A run that cannot be exact ends early, in time for its pins.
  Nanos SinceClose() const { return context_.SinceClose(pending_.window); }
  Nanos Deadline() const { return std::max(context_.timing.deadline, began_ + Grace()); }
  Nanos PlannedEnd() const;
  // It computes so slowly that another round would take it past its deadline.
  bool TooSlowToGoOn() const;
  // Gives the run, once, the time that it would get if it began now.
  void MakeUpForPause();

  const Worker& worker() const { return worker_; }
  bool WantsNothing() const { return questions_.awaited() == 0 && priced_ && demand_.round == 0; }
  bool BetweenRounds() const { return questions_.awaited() == 0 && priced_ && !worker_.busy(); }
  int64_t certain_rows() const { return demand_.certain; }  // When it was last priced.
  // Between rounds. See Worker::Compute.
  void Look(auto work, auto done) { worker_.Compute(IsHeavy(), std::move(work), std::move(done)); }
  // Its allowance buys nothing, though a larger one would.
  bool Parked() const { return questions_.awaited() == 0 && parked_at_; }
  // Whether most switches are out of reach. When they come back, the run gets time to use them.
  bool CheckCutOff();

  // Gives `done` the pins that the run knows of, once, if a late switch would hold them up. It may
  // run at once. Finish then repeats only those of a table for which there are others.
  void PinEarly(std::function<void(std::vector<program::Focus>)> done);

  // Needs a worker that is not busy. `done` may run at once, and must not destroy the job. The
  // questions to all switches but the `unheard`, which ascend, are taken back.
  void Finish(std::span<const uint32_t> unheard, std::function<void(fetch::Conclusion)> done);
  // Ends it at once, with nothing to show. A Finish that is under way never ends.
  void Abandon();

  // For the window's timeline. Call the first after each step of the node, and the second last.
  void NoteWait();
  protocol::RunTimes EndTimes() { return timer_.End(SinceClose()); }

 private:
  static constexpr int64_t kRunMarginFraction = 4;  // Of what a run is expected to take.

  Nanos Grace() const { return std::max(context_.timing.Grace(began_), least_grace_); }
  Nanos NamingEnd() const;
  bool BeganLate() const { return context_.timing.IsLate(began_); }
  bool TakesWholeAnswers() const;
  bool IsHeavy() const;
  bool OnlySettlesDoubts() const;
  int64_t Estimate(const fetch::Demand& demand) const;
  int64_t Expected() const;
  // Another's reads may be all that it lacks for its rows.
  bool Names() const { return rows_ > 0 || (shared_ && shared_->bears_fruit()); }
  int64_t Booking() const;
  int64_t CatchingUp() const;
  bool IsReady() const;
  void SetCapacities(int64_t long_tuples, Claim& claim) const;
  void SetStanding(Claim& claim) const;
  bool HasJustGrown() const;
  bool ExceedsPlan() const;  // Its price was far over what the plan expects when it began.
  int64_t LimitFor(int64_t grant) const;
  bool AwaitsTurn() const;
  void Overhear();
  void DropStragglers();
  void NoteRecounts();
  void AskFollowers(int64_t budget, int64_t limit, int64_t expected);
  void Ask(fetch::Round built, int64_t expected);
  void Absorb(SwitchRequest& request);
  void NoteEnding();

  const Context& context_;
  Puller& puller_;
  const Pending pending_;
  const int64_t expected_;
  const protocol::Priority priority_;
  const int64_t price_;
  const bool steady_;
  const int64_t rows_;
  const bool has_one_slice_;
  Worker worker_;
  std::shared_ptr<SharedReads> shared_;
  uint32_t member_ = 0;
  size_t overheard_ = 0;  // Of its answers.

  Questions questions_;
  Nanos began_;  // After the close.
  const Nanos least_grace_;
  bool made_up_ = false;
  bool lacked_most_ = false;  // Of the switches, as they were out of reach or late.

  fetch::Demand demand_;
  int64_t shown_ = 0;
  bool priced_ = false;  // No answer has come since `demand_` was found.
  bool finishes_ = true;
  const std::shared_ptr<Account> account_ = questions_.account();
  // When it last could not finish, or a round had to wait for the budget or got less than it
  // wanted.
  std::optional<Nanos> lacked_at_;
  int rounds_ = 0;
  int64_t spent_ = 0;
  int64_t accounted_ = 0;  // Of that, what its account has shown.
  int64_t in_flight_ = 0;  // What the switches have queued for it.
  int64_t spent_when_priced_ = 0;
  int64_t held_back_ = 0;     // For catching up, as of then.
  int64_t being_built_ = 0;   // The grant of a round that is not yet sent.
  int64_t least_useful_ = 0;  // A grant below this has bought nothing.
  std::optional<int64_t> parked_at_;
  timeline::RunTimer timer_{SinceClose(), 2 * context_.timing.tick};
  std::optional<std::vector<program::Focus>> early_focus_;
};

}  // namespace needlepoint::stream
