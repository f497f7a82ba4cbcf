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
  if (WantsNothing())
    return timer_.WaitFor(now, BlameStraggler() ? Wait::kSlowSwitches : Wait::kComputing);
  if (AwaitsTurn() || (!throttled() && !puller_.BetweenRounds()))
    return timer_.WaitFor(now, Wait::kTurn);
  timer_.WaitFor(now, priced_ ? Wait::kBudget : Wait::kComputing);
}

// Nobody waits for a silent switch, so it must not hide one that is slow.
bool Job::BlameStraggler() {
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    if (questions_.RequestOf(index) == nullptr ||
        puller_.links().StateOf(index) == Links::State::kSilent)
      continue;
    timer_.Blame(SinceClose(), index);
    return true;
  }
  return false;
}

void Job::NoteEnding() {
  BlameStraggler();
  timer_.WaitFor(SinceClose(), Wait::kComputing);
}

}  // namespace needlepoint::stream
