#include "switch/switch_node.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "packet/timeline.h"
#include "program/key.h"
#include "program/limits.h"
#include "program/preview_lead.h"

namespace needlepoint::switches {
namespace {

constexpr int64_t kSlicesPerWindow = 100;
constexpr Nanos kShortestSlice = 5 * kMillisecond;
constexpr Nanos kLongestSlice = 30 * kMillisecond;
constexpr int64_t kMostSlicesAtOnce = 10;
// A slice starts with waking up and refilling the caches, so traffic that can wait is read less
// often. The seal waits for the window's last slice, so that is kept smaller.
constexpr int64_t kPacketsWorthWaking = 200'000;
constexpr int64_t kPacketsInLastSlices = 20'000;
constexpr int64_t kSlicesToAwaitPlan = 10;
// The next window's tables take longer to build than a seal and its answers, so they are built in
// this last part of a window, or twice that if they were slow, beside its packets. The seal does
// not wait for them.
constexpr int64_t kPreparingFraction = 10;
constexpr int64_t kPausingFraction = 20;
// Going back reopens the source, which is not worth it to save one window.
constexpr Window kWindowsAheadToRewind = 1;
constexpr Window kWindowsBehindToSkipLive = 2;
constexpr size_t kMaxFocusMessages = 4'096;
constexpr uint32_t kTransitSampleLevel = 2;
constexpr uint32_t kDownLinkLevel = 3;
constexpr uint32_t kLongSampleLevel = 3;

bool CountsRepeats(const Config& config) {
  const auto common = config.captures.find(kEveryCapture);
  return common != config.captures.end() && common->second.counts_repeats.value_or(false);
}

// A plan from before a switch joined does not list it.
plan::Member MemberOf(const plan::Members& members, uint32_t id) {
  return id < members.switches.size() ? members.switches[id] : plan::Member{.terms = {}};
}

}  // namespace

SwitchNode::SwitchNode(const runtime::Cluster& cluster, uint32_t index,
                       runtime::Environment& environment, PlanSubscriber& plans, Lanes lanes,
                       int workers, OpenLanes reopen, std::unique_ptr<emulator::DataPlane> plane)
    : cluster_(cluster),
      index_(index),
      environment_(environment),
      plans_(plans),
      pump_(cluster, index, environment, std::move(lanes), workers, std::move(reopen),
            std::move(plane)),
      archive_(environment, cluster.config.limits.agent_memory_bytes) {}

void SwitchNode::Start() {
  plans_.OnChange([this] {
    if (std::exchange(idle_, false)) Step();
  });
  if (cluster_.unpaced) {
    MoveTo(kBeforeAll);
  } else {
    started_ = clock_ = skip_to_ = environment_.Now();
    MoveTo(WindowAt(clock_));
  }
  if (window_ != kNever) counting_since_ = std::max(skip_to_, StartOf(window_));
  Step();
}

void SwitchNode::Receive(protocol::NodeId from, protocol::Message message, size_t /*bytes*/) {
  if (plans_.Receive(from, message)) return;
  if (auto* pull = std::get_if<protocol::Pull>(&message)) {
    if (!cluster_.unpaced) NoteClock(environment_.Now());
    last_asked_ = clock_;
    archive_.Answer(from, std::move(*pull));
  } else if (const auto* order = std::get_if<protocol::SetTime>(&message)) {
    if (from.role == protocol::Role::kConductor) archive_.SetTime(order->time);
  } else if (auto* committed = std::get_if<protocol::Committed>(&message)) {
    archive_.ReleaseBefore(committed->oldest_needed);
    if (!committed->packed_focus.empty())
      committed->focus = archive_.KeysOf(from).UnpackFocus(committed->packed_focus);
    if (!committed->focus.empty()) AddFocus(std::move(*committed));
  } else if (const auto* proceed = std::get_if<protocol::Proceed>(&message)) {
    if (!cluster_.unpaced) return;
    conductor_ = from;
    if (proceed->window < window_) {
      return environment_.Send(from, protocol::Done{proceed->window, packets()});
    }
    allowed_ = std::max(allowed_, proceed->window);
    plans_due_ = std::max(plans_due_, proceed->plans);
    if (std::exchange(idle_, false)) Step();
  }
}

void SwitchNode::AddFocus(protocol::Committed committed) {
  if (share_focus_) share_focus_(committed);
  if (focus_.size() == kMaxFocusMessages) focus_.pop_front();
  focus_.push_back(std::move(committed));
}

Window SwitchNode::WindowAt(Nanos time) const {
  return WindowOf(time, cluster_.config.window_length);
}

void SwitchNode::MoveTo(Window window) {
  window_ = cluster_.timeline.AtOrAfter(std::max(window, down_until_));
  plans_.NeedFrom(window_);
  archive_.ExpectFrom(window_);
}

void SwitchNode::MarkGap(Window through) {
  gap_through_ = std::max(gap_through_, through);
  counting_since_ = cluster_.unpaced ? StartOf(through + 1) : environment_.Now();
}

// They may be of any window from the one that is being read up to now.
void SwitchNode::NoteDrops(uint64_t packets) {
  if (packets == 0) return;
  plans_.AddDropped(packets);
  dropped_through_[WindowAt(clock_)] += packets;
  const Window oldest = std::min(window_, WindowAt(clock_)) - WindowAt(kLongestQueryWindow);
  dropped_through_.erase(dropped_through_.begin(), dropped_through_.lower_bound(oldest));
}

void SwitchNode::NoteDownLinks(const std::vector<std::string>& names) {
  std::erase_if(down_since_,
                [&](const auto& link) { return std::ranges::count(names, link.first) == 0; });
  std::optional<Window> latest;
  for (const std::string& name : names) {
    Window& since = down_since_.try_emplace(name, window_).first->second;
    since = std::min(since, window_);  // The time may have been set back.
    latest = std::max(latest.value_or(since), since);
  }
  const bool may_tell = offered_ && offered_->members.level >= kDownLinkLevel;
  archive_.SetLinkDownSince(may_tell ? latest : std::nullopt);
}

uint64_t SwitchNode::MostDropped(Window first) const {
  uint64_t most = 0;
  for (const auto& [last_window, packets] : dropped_through_)
    most += last_window >= first ? packets : 0;
  return most;
}

void SwitchNode::MarkLongTables(const emulator::Snapshot& sealed, bool whole) const {
  for (const emulator::LongSnapshot& table : sealed.LongSnapshots()) {
    // An interface had packets before the cluster's first window, but a replay has none.
    const Window first = clock_watch_ ? table.first : cluster_.timeline.AtOrAfter(table.first);
    emulator::Snapshot& snapshot = *table.snapshot;
    if (!whole || first <= gap_through_ || first < table.counted_from) snapshot.MarkPartial();
    if (const uint64_t dropped = MostDropped(first)) snapshot.MarkDropped(dropped);
    if (first <= spoiled_through_) snapshot.DropLargestTable();  // It has only one.
  }
}

std::vector<protocol::LongSample> SwitchNode::AddToLongSamples(const TransitSample& sample) {
  std::erase_if(long_samples_, [this](const auto& open) {
    return window_ < open.first.first || window_ > open.first.last;
  });
  std::vector<protocol::LongSample> ended;
  for (const Window windows : running_.periods) {
    const Period period{windows};
    if (!period.IsLong()) continue;
    const protocol::WindowSpan span{period.FirstOf(window_), period.LastOf(window_)};
    TransitSample& so_far = long_samples_.try_emplace(span, TransitSample(0, {})).first->second;
    so_far.Add(sample);
    if (span.last == window_ && offered_ && offered_->members.level >= kLongSampleLevel)
      ended.push_back({span, so_far.Marks()});
  }
  return ended;
}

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

void SwitchNode::StepInWindow(Nanos now, Nanos slice) {
  if (open_->read_until >= PreviewTime() && !open_->previewed) return Peek();
  const Nanos length = cluster_.config.window_length;
  const Nanos next_packet = open_->read_until;
  const Nanos end = StartOf(window_ + 1);
  const Nanos prepare_at = end - std::clamp(2 * preparing_took_, length / kPreparingFraction,
                                            2 * length / kPreparingFraction);
  if (now >= prepare_at && !std::exchange(open_->next_prepared, true) && now < end) {
    Prepare(window_ + 1, plans_.At(window_ + 1), std::nullopt);
  }
  const int64_t gathered = open_->next_prepared ? kPacketsInLastSlices : kPacketsWorthWaking;
  const Nanos stride = std::clamp(open_->packet_gap * gathered, slice, kMostSlicesAtOnce * slice);
  const Nanos stop = !open_->previewed ? PreviewTime() : open_->next_prepared ? end : prepare_at;
  const Nanos due = std::min(next_packet + stride, stop);
  if (now < due && now >= next_packet && awaits_packets_) return Run(due);
  if (now < due) return StepAfter(std::min(due - now, stride));
  Run(std::min({now, end, next_packet + kMostSlicesAtOnce * slice}));
}

void SwitchNode::StepOnClock() {
  const Nanos length = cluster_.config.window_length;
  const Nanos slice = std::clamp(length / kSlicesPerWindow, kShortestSlice, kLongestSlice);
  NoteClock(environment_.Now());
  if (ShouldRewind(clock_)) {
    if (open_) return Seal(window_ + 1);
    Rewind(clock_);
  }
  if (window_ == kNever) return StepAfter(length);

  const Nanos now = clock_ - DelayOf(window_);
  const Nanos next_packet = open_ ? open_->read_until : std::max(skip_to_, StartOf(window_));
  // A switch that has just stopped being slow has that delay to make up.
  const Nanos behind = clock_ - std::max(DelayOf(window_), DelayOf(window_ - 1)) - next_packet;
  // Frames that are dropped and counted leave upper bounds, which a skip does not.
  if (behind > length) shed_until_ = now;
  if (behind > (clock_watch_ ? kWindowsBehindToSkipLive : 1) * length) {
    spdlog::warn("{} ms behind the clock in window {}: skipping ahead", behind / kMillisecond,
                 window_);
    MarkGap(WindowAt(now));
    skip_to_ = now;
    if (open_) return Seal(WindowAt(now));
    MoveTo(WindowAt(now));
    return Step();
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
  if (!plan) return StepAfter(slice);
  Begin(next_packet, plan);
}

// An interface overflows if it is left unread. What it loses before the window does not count.
void SwitchNode::AwaitWindow(Nanos now, Nanos slice) {
  pump_.Discard(now, [this, slice](const Pump::Slice& discarded) {
    NoteClock(environment_.Now());
    NoteDrops(discarded.dropped);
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
    return Run(pump_.HasSeveralLanes() ? std::min(open_->read_until + slice, stop) : stop);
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

std::vector<program::Focus> SwitchNode::TakeFocus(Window window) {
  std::vector<program::Focus> due;
  for (protocol::Committed& committed : std::exchange(focus_, {})) {
    if (committed.focus_from <= window) {
      std::ranges::move(committed.focus, std::back_inserter(due));
    } else {
      focus_.push_back(std::move(committed));
    }
  }
  return due;
}

void SwitchNode::Begin(Nanos from, const std::shared_ptr<const plan::Plan>& plan) {
  Pump::Opening opening{window_, from, std::exchange(must_reopen_, false)};
  if (plan && plan->members.level >= kTransitSampleLevel && !CountsRepeats(cluster_.config) &&
      plan::InService(plan->drains, plan->members, index_).Serves(window_))
    opening.sample_seed = program::SampleSeed(plan->program.secret, window_);
  if (from > StartOf(window_) || opening.reopen) MarkGap(window_);
  open_ = {from, packets()};
  Prepare(window_, plan, opening);
}

void SwitchNode::Prepare(Window window, const std::shared_ptr<const plan::Plan>& plan,
                         std::optional<Pump::Opening> opening) {
  Pump::Change change{.focus = TakeFocus(window)};
  const bool changes = plan != nullptr && std::exchange(offered_, plan) != plan;
  if (changes) {
    change.program = {plan, &plan->program};
    change.serves = std::bind_front(&plan::Member::Serves,
                                    plan::InService(plan->drains, plan->members, index_));
  }
  preparing_ = true;
  const Nanos began = environment_.Now();
  pump_.Prepare(std::move(change), opening, [=, this](const absl::Status& installed) {
    preparing_ = false;
    if (!opening) preparing_took_ = environment_.Now() - began;
    if (!installed.ok()) {
      spdlog::error("refusing the plan from window {}: {}", offered_->from,
                    std::string(installed.message()));
    } else if (changes) {
      installed_ = {offered_->from, program::ReadTime(offered_->program, cluster_.config.limits)};
      installed_.self = MemberOf(offered_->members, index_);
      installed_.in_service = plan::InService(offered_->drains, offered_->members, index_);
      for (const program::Table& table : offered_->program.tables)
        installed_.periods.insert(table.period.windows);
    }
    if (opening) running_ = installed_;
    if (opening || std::exchange(idle_, false)) Step();
  });
}

void SwitchNode::Run(Nanos until) {
  pump_.Run(until, shed_until_, [this, until, before = packets()](const Pump::Slice& slice) {
    if (!cluster_.unpaced) NoteClock(environment_.Now());
    NoteDrops(slice.dropped);
    if (slice.status.ok()) NoteDownLinks(slice.down_links);
    // What was lost may be of any time up to now.
    if (slice.lost_packets || !slice.status.ok()) {
      MarkGap(cluster_.unpaced ? window_ : std::max(window_, WindowAt(clock_)));
    }
    if (!slice.status.ok()) {
      if (status_.ok())
        spdlog::error("cannot read packets: {}", std::string(slice.status.message()));
      status_.Update(slice.status);
      must_reopen_ = pump_.CanReopen();
      if (IsMiscount(slice.status)) spoiled_through_ = std::max(spoiled_through_, window_);
    }
    const Nanos span = until - std::exchange(open_->read_until, until);
    open_->packet_gap = slice.can_wait ? span / (packets() - before + 1) : 0;
    awaits_packets_ = slice.awaits_packets;
    for (const Window windows : running_.periods) {
      if (FirstCounted({windows}) == window_) carried_over_[windows] = slice.carried_over;
    }
    until == StartOf(window_ + 1) ? Seal(window_ + 1) : Step();
  });
}

Nanos SwitchNode::PreviewTime() const {
  return StartOf(window_ + 1) - program::PreviewLead(cluster_.config.window_length);
}

void SwitchNode::Peek() {
  open_->previewed = true;
  pump_.Peek([this](std::unique_ptr<emulator::Preview> preview) {
    // With no clock, stream nodes could read what a slow switch would have only after the close.
    if (!cluster_.unpaced || PreviewTime() + DelayOf(window_) < StartOf(window_ + 1))
      archive_.SetPreview(window_, std::move(preview));
    Step();
  });
}

// Its name's packets then go to another host. Only after a restore is it asked about such a window,
// and the restored plans may have reached it by then.
bool SwitchNode::HasMovedAway(const plan::Members& members) {
  if (index_ >= members.switches.size() || members.switches[index_].terms.empty()) return false;
  const plan::Member::Term& term = members.switches[index_].terms.back();
  if (moved_after_ < term.first && term.first <= window_) moved_after_ = kNever;
  if (term.last < window_ &&
      !members.SwitchesNamed(members.topology.switches[index_].name, window_).empty())
    moved_after_ = term.last;
  return window_ > moved_after_;
}

void SwitchNode::NoteSeal(Nanos swapped, bool whole) {
  const Nanos close = StartOf(window_ + 1);
  const protocol::SealTimes seal{.window = window_,
                                 .counted = swapped - close,
                                 .sealed = environment_.Now() - close,
                                 .packets = packets() - open_->packets_before,
                                 .skipped = !whole,
                                 .preparing = preparing_took_,
                                 .reading = running_.read_time};
  spdlog::debug("window {}: {} packets{}, sealed {} ms after its end", window_, seal.packets,
                whole ? "" : " (partial)", seal.sealed / kMillisecond);
  if (offered_ && offered_->members.level >= protocol::kTimelineLevel)
    plans_.seals().Add(seal, cluster_.process_cpu());
}

void SwitchNode::Seal(Window next) {
  const bool moved_away = offered_ && HasMovedAway(offered_->members);
  // Long tables lack nothing of a window that they have left out.
  if (moved_away && running_.self.Serves(window_)) MarkGap(window_);
  pump_.Seal([this, next, moved_away,
              swapped = environment_.Now()](std::unique_ptr<emulator::Snapshot> sealed) {
    const bool whole = window_ > gap_through_ && open_->read_until == StartOf(window_ + 1);
    if (!whole || moved_away) sealed->MarkPartial();
    if (const uint64_t dropped = MostDropped(window_)) sealed->MarkDropped(dropped);
    MarkLongTables(*sealed, whole);
    if (!cluster_.unpaced) NoteSeal(swapped, whole);
    const TransitSample sample = pump_.SampledPackets();
    std::vector<protocol::LongSample> long_samples = AddToLongSamples(sample);
    if (window_ > spoiled_through_) {
      archive_.Add(window_,
                   {std::move(sealed), running_.plan_from, counting_since_, sample.Marks(),
                    std::move(long_samples)},
                   swapped, cluster_.unpaced ? 0 : running_.read_time);
    }
    const bool packets_can_wait = open_->packet_gap > 0 && !cluster_.unpaced;
    open_.reset();
    MoveTo(next);
    if (cluster_.unpaced && window_ > allowed_) {
      environment_.Send(conductor_, protocol::Done{allowed_, packets()});
    }
    // The first answers then have the CPU to themselves.
    const Nanos pause =
        std::min(running_.read_time, cluster_.config.window_length / kPausingFraction);
    packets_can_wait ? StepAfter(pause) : Step();
  });
}

}  // namespace needlepoint::switches
