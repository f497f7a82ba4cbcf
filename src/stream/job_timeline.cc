// Tells a job's timer what it is waiting for.
#include "stream/job.h"

namespace needlepoint::stream {

using timeline::Wait;

void Job::NoteWait() {
  const Nanos now = SinceClose();
  if (questions_.awaited() > 0) {
    const Questions::Outstanding& open = questions_.Survey();
    if (account_->waited && open.unsent + open.queued > 0)
      return timer_.WaitFor(now, Wait::kBudget);
    if (open.sent == 0 && !puller_.BetweenRounds()) return timer_.WaitFor(now, Wait::kTurn);
    return timer_.WaitForRound(now);
  }
  if (worker_.busy()) return timer_.WaitFor(now, Wait::kComputing);
  if (WantsNothing()) {
    const std::optional<uint32_t> straggler = questions_.Expected();
    if (straggler) timer_.Blame(now, *straggler);
    return timer_.WaitFor(now, straggler ? Wait::kSlowSwitches : Wait::kComputing);
  }
  if (AwaitsTurn() || (!throttled() && !puller_.BetweenRounds()))
    return timer_.WaitFor(now, Wait::kTurn);
  timer_.WaitFor(now, priced_ ? Wait::kBudget : Wait::kComputing);
}

void Job::NoteEnding() {
  if (const auto straggler = questions_.Expected()) timer_.Blame(SinceClose(), *straggler);
  timer_.WaitFor(SinceClose(), Wait::kComputing);
}

}  // namespace needlepoint::stream
