// When a SwitchNode opens a window, reads its packets and seals it: by a clock, or under a
// conductor.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "switch/switch_node.h"

namespace needlepoint::switches {
namespace {

constexpr int64_t kSlicesPerWindow = 100;
constexpr Nanos kShortestSlice = 5 * kMillisecond;
constexpr Nanos kLongestSlice = 30 * kMillisecond;
constexpr int64_t kMostSlicesAtOnce = 10;
// A slice starts with waking up and refilling the caches, so traffic that can wait is read less
// often.
constexpr int64_t kPacketsWorthWaking = 200'000;
// The seal waits for the window's last slice, so a slice takes at most this part of what is left,
// down to the next two. A switch that is four fifths busy then just ends each before the next is
// due.
constexpr int64_t kSlicesInRest = 5;
constexpr int64_t kPacketsInLastSlice = 20'000;
constexpr Nanos kShortestLastSlice = kMillisecond;
constexpr int64_t kSlicesInDigestGap = 2;  // At most.
constexpr double kBusyShare = 0.85;        // Of the time that a slice may take, if all goes well.
constexpr int64_t kSlicesToAwaitPlan = 10;
// The next window's tables take longer to build than a seal and its answers, so they are built in
// this last part of a window, or twice that if they were slow, beside its packets. The seal does
// not wait for them.
constexpr int64_t kPreparingFraction = 10;
// Going back reopens the source, which is not worth it to save one window.
constexpr Window kWindowsAheadToRewind = 1;

}  // namespace

void SwitchNode::Step() { cluster_.unpaced ? StepUnderConductor() : StepOnClock(); }

void SwitchNode::StepAfter(Nanos delay) {
  environment_.After(delay, [this] { Step(); });
}

void SwitchNode::NoteClock(Nanos now) {
  const Nanos before = std::exchange(clock_, now);
  // If it is right now, it was wrong before, and each window holds some of another's packets.
  if (clock_watch_ && clock_watch_->WasSet()) {
    spdlog::warn("the clock was set, so the windows that were counted so far are dropped");
    archive_.DropFrom(kBeforeAll);
    spoiled_through_ = std::max(spoiled_through_, WindowAt(std::max(before, environment_.Now())));
    MarkGap(spoiled_through_);
  }
  // After a step back, packets are stamped with times that were thought to be over.
  if (now >= before) return;
  shed_until_ = 0;
  spdlog::warn("the clock stepped back by {} ms", (before - now) / kMillisecond);
  archive_.MarkPartialFrom(WindowAt(now));
  MarkGap(WindowAt(before));
}

// The clock was ahead and has been put right. Windows that nobody has read may be forgotten.
bool SwitchNode::ShouldRewind(Nanos now) const {
  const Window due = cluster_.timeline.AtOrAfter(WindowAt(now));
  return pump_.CanReopen() && WindowAt(now) + kWindowsAheadToRewind < gap_through_ &&
         due > archive_.last_read();
}

void SwitchNode::Rewind(Nanos now) {
  spdlog::warn("going back to window {}, as the clock was ahead", WindowAt(now));
  archive_.DropFrom(WindowAt(now));
  gap_through_ = WindowAt(now);
  spoiled_through_ = std::min(spoiled_through_, gap_through_);
  dropped_through_.clear();
  moved_after_ = kNever;
  must_reopen_ = true;
  skip_to_ = now;
  MoveTo(WindowAt(now));
}

void SwitchNode::SkipTo(Window next) {
  MarkGap(next - 1);
  MoveTo(next);
  Step();
}

// The next window's packets are waiting, and are counted from its start.
void SwitchNode::GiveUp() {
  spdlog::warn("{} ms behind the clock in window {}: skipping the rest of it",
               (clock_ - open_->read_until) / kMillisecond, window_);
  // Frames that are dropped and counted leave upper bounds, which a skip does not.
  if (clock_watch_) {
    shed_until_ = StartOf(window_ + 1);
    return Run(shed_until_, pump_.workers());
  }
  MarkGap(window_);
  Seal();
}

// A slice ends only when all its workers have. The others go on meanwhile, if one has lost its
// core. On a full host one always has, and only between slices can the switch give a window up.
void SwitchNode::ExtendSlice(Nanos slice, Nanos delay) {
  environment_.After(delay, [this, slice, running = slices_run_] {
    if (running != slices_run_) return;
    pump_.Extend(std::min({environment_.Now() - DelayOf(window_), StartOf(window_ + 1),
                           open_->read_until + kMostSlicesAtOnce * slice}));
    ExtendSlice(slice, slice);
  });
}

// Workers that share a table spend much of their time on passing it between their cores, so no more
// are woken than the packets need: see journal/crew.md.
void SwitchNode::RunWithin(Nanos until, Nanos within) {
  const double share =
      open_->can_wait ? catch_up_.ShareNeeded(until - open_->read_until, within) / kBusyShare : 1;
  const auto crew = static_cast<int>(std::ceil(std::min(share, 1.0) * pump_.workers()));
  if (crew < pump_.workers() && pump_.workers() > 1) ReinforceAfter(within + within / 4);
  Run(until, crew);
}

void SwitchNode::ReinforceAfter(Nanos delay) {
  environment_.After(delay, [this, delay, running = slices_run_] {
    if (running != slices_run_) return;
    pump_.Reinforce();
    ReinforceAfter(std::max(delay / 2, kShortestSlice));
  });
}

void SwitchNode::StepInWindow(Nanos now, Nanos slice) {
  if (open_->read_until >= PreviewTime() && !open_->previewed) return Peek();
  const Nanos length = cluster_.config.window_length;
  const Nanos next_packet = open_->read_until;
  const Nanos end = StartOf(window_ + 1);
  const Nanos prepare_at = end - std::clamp(2 * preparing_took_, length / kPreparingFraction,
                                            2 * length / kPreparingFraction);
  if (now >= prepare_at && !std::exchange(open_->next_prepared, true) &&
      (now < end || end - next_packet > length / kPreparingFraction)) {
    Prepare(window_ + 1, plans_.At(window_ + 1), std::nullopt);
  }
  // A switch that is behind sends them less often, and the seal waits for none.
  const Nanos digested = std::max(open_->digested_until, StartOf(window_));
  if (digests_.Watches() && end - next_packet > slice &&
      next_packet - digested >= std::max(slice, now - next_packet))
    return SendDigests();
  const Nanos worth_waking = std::min(open_->can_wait ? open_->packet_gap * kPacketsWorthWaking : 0,
                                      digests_.Watches() ? kSlicesInDigestGap * slice : kNever);
  const Nanos last_slice = std::max(open_->packet_gap * kPacketsInLastSlice, kShortestLastSlice);
  const Nanos stride = std::min(std::clamp(worth_waking, slice, kMostSlicesAtOnce * slice),
                                std::max((end - next_packet) / kSlicesInRest, last_slice));
  const Nanos stop = !open_->previewed ? PreviewTime() : open_->next_prepared ? end : prepare_at;
  const Nanos due = std::min(next_packet + stride, stop);
  const bool runs_ahead = now < due && now >= next_packet && awaits_packets_;
  if (now < due && !runs_ahead) return StepAfter(std::min(due - now, stride));
  if (pump_.workers() > 1) ExtendSlice(slice, runs_ahead ? due - now + slice : slice);
  const Nanos until =
      runs_ahead ? due : std::min({now, end, next_packet + kMostSlicesAtOnce * slice});
  RunWithin(until,
            std::clamp((end - now) / 2, kShortestLastSlice, std::max(stride, kShortestLastSlice)));
}

void SwitchNode::StepOnClock() {
  const Nanos length = cluster_.config.window_length;
  const Nanos slice = std::clamp(length / kSlicesPerWindow, kShortestSlice, kLongestSlice);
  NoteClock(environment_.Now());
  if (ShouldRewind(clock_)) {
    if (open_) return Seal();
    Rewind(clock_);
  }
  if (window_ == kNever) return StepAfter(length);

  const Nanos now = clock_ - DelayOf(window_);
  const Nanos next_packet = open_ ? open_->read_until : std::max(skip_to_, StartOf(window_));
  // A switch that has just stopped being slow has that delay to make up.
  const Nanos excused = clock_ - std::max(DelayOf(window_), DelayOf(window_ - 1));
  if (catch_up_.ShouldGiveUp(excused, next_packet, StartOf(window_ + 1))) {
    if (open_) return GiveUp();
    // The last window that has closed is the first whose deadline is still to come.
    if (const Window next = WindowAt(excused) - 1; next > window_) {
      spdlog::warn("{} ms behind the clock in window {}: skipping ahead",
                   (excused - next_packet) / kMillisecond, window_);
      return SkipTo(next);
    }
  }
  if (open_) return StepInWindow(now, slice);
  if (now < next_packet) return AwaitWindow(now, slice);
  if (preparing_) {
    idle_ = true;
    return;
  }
  // Packets wait in their lanes, so a plan that is a little late still gets its whole window.
  std::shared_ptr<const plan::Plan> plan = plans_.At(window_);
  if (!plan && now - next_packet >= std::min(kSlicesToAwaitPlan * slice, length / 4)) {
    plan = plans_.LatestLoaded(window_);
    if (!plan) plan = offered_;
  }
  if (!plan) return now - next_packet > length ? SkipTo(WindowAt(now)) : StepAfter(slice);
  Begin(next_packet, plan);
}

// An interface overflows if it is left unread. What it loses before the window does not count.
void SwitchNode::AwaitWindow(Nanos now, Nanos slice) {
  pump_.Discard(now, [this, slice](const Pump::Slice& discarded) {
    NoteClock(environment_.Now());
    NoteDrops(discarded);
    if (discarded.lost_packets && WindowAt(clock_) >= window_) MarkGap(WindowAt(clock_));
    const Nanos begins = std::max(skip_to_, StartOf(window_)) + DelayOf(window_);
    StepAfter(std::clamp<Nanos>(begins - clock_, 0, slice));
  });
}

void SwitchNode::StepUnderConductor() {
  if (open_) {
    if (open_->read_until >= PreviewTime() && !open_->previewed) return Peek();
    // Lanes take turns, as what the meters pass depends on the order of the packets.
    const Nanos slice = cluster_.config.window_length / kSlicesPerWindow;
    const Nanos stop = open_->previewed ? StartOf(window_ + 1) : PreviewTime();
    return Run(pump_.HasSeveralLanes() ? std::min(open_->read_until + slice, stop) : stop,
               pump_.workers());
  }
  if (window_ > allowed_ || window_ == kNever || plans_.FirstFrom() == kNever ||
      !plans_.HasSeen(plans_due_)) {
    idle_ = true;
    return;
  }
  std::shared_ptr<const plan::Plan> plan = plans_.At(window_);
  idle_ = !plan && plans_.FirstFrom() <= window_;
  if (!idle_) Begin(StartOf(window_), plan);
}

}  // namespace needlepoint::switches
