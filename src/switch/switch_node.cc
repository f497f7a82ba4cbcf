#include "switch/switch_node.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "packet/timeline.h"
#include "program/key.h"
#include "program/limits.h"
#include "program/preview_lead.h"

namespace needlepoint::switches {
namespace {

constexpr int64_t kPausingFraction = 20;
constexpr size_t kMaxFocusMessages = 4'096;
constexpr uint32_t kTransitSampleLevel = 2;
constexpr uint32_t kDownLinkLevel = 3;
constexpr uint32_t kMarksByPortLevel = 4;
constexpr uint32_t kSteadySectionLevel = 4;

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
  if (plans_.Receive(from, message) || (recorder_ && recorder_->Receive(from, message))) return;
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
  } else if (auto* watch = std::get_if<protocol::WatchCounts>(&message)) {
    if (from.role == protocol::Role::kStream)
      digests_.Take(from.index, std::move(*watch), environment_.Now(), environment_.Steady());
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
  changed_through_ = std::max(changed_through_, through);
  MarkLinksGap(through);
}

void SwitchNode::MarkLinksGap(Window through) {
  gap_through_ = std::max(gap_through_, through);
  counting_since_ = cluster_.unpaced ? StartOf(through + 1) : environment_.Now();
}

// Unless they were shed, they may be of any window from the one that is being read up to now.
void SwitchNode::NoteDrops(const Pump::Slice& slice) {
  if (slice.dropped + slice.shed == 0) return;
  plans_.AddDropped(slice.dropped + slice.shed);
  dropped_through_[WindowAt(clock_)] += slice.dropped;
  dropped_through_[window_] += slice.shed;
  if (slice.shed > 0) changed_through_ = std::max(changed_through_, window_);
  const Window oldest = std::min(window_, WindowAt(clock_)) - WindowAt(kLongestQueryWindow);
  dropped_through_.erase(dropped_through_.begin(), dropped_through_.lower_bound(oldest));
}

void SwitchNode::NoteDownLinks(const std::vector<std::string>& names) {
  const auto is_back = [&](const auto& link) { return std::ranges::count(names, link.first) == 0; };
  if (std::erase_if(down_since_, is_back) > 0)
    changed_through_ = std::max(changed_through_, window_);
  std::optional<Window> latest;
  for (const std::string& name : names) {
    Window& since = down_since_.try_emplace(name, window_).first->second;
    since = std::min(since, window_);  // The time may have been set back.
    latest = std::max(latest.value_or(since), since);
  }
  const bool may_tell = offered_ && offered_->members.level >= kDownLinkLevel;
  archive_.SetLinkDownSince(may_tell ? latest : std::nullopt);
}

void SwitchNode::NoteFailure(const absl::Status& status) {
  const std::string cause(status.message());
  if (std::exchange(last_read_, status) != status) {
    status.ok() ? spdlog::info("reading packets again")
                : spdlog::error("cannot read packets: {}", cause);
  }
  if (status.ok()) return;
  doubts_.Note(cause, window_);
  status_.Update(status);
  must_reopen_ = pump_.CanReopen();
  if (IsMiscount(status)) spoiled_through_ = std::max(spoiled_through_, window_);
}

// In a window that lacks no packet, a table is partial only if it could not read some.
void SwitchNode::NoteCutFrames(bool is_complete) {
  if (clock_watch_ && last_complete_ == window_ - 1 && archive_.last_partial() == last_complete_) {
    doubts_.Note(
        "its mirror cuts frames, or has unreadable ones, where a query reads them, as in the "
        "payload. Other queries are exact, so change the mirror or that query, and drain nothing",
        window_);
  }
  if (is_complete) last_complete_ = window_;
}

void SwitchNode::NoteCopies(const TransitSample& sample) {
  const bool has_counted = doubled_mirror_.Close(sample);
  if (const std::optional<std::string> problem = doubled_mirror_.Problem()) {
    if (has_counted) spdlog::warn("results are degraded: {}", *problem);
    doubts_.Note(*problem, window_, /*urgent=*/true);
  }
  if (has_counted) {
    spoiled_through_ = std::max(spoiled_through_, window_);
    MarkGap(window_);
  }
  if (sample.left_out() > 0) MarkLinksGap(window_);
}

std::vector<uint64_t> SwitchNode::MarksOf(const TransitSample& sample) const {
  const bool may_send = offered_ && offered_->members.level >= kMarksByPortLevel;
  return may_send ? sample.CountedMarks().Pack() : std::vector<uint64_t>();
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
    if (span.last == window_) ended.push_back({span, MarksOf(so_far)});
  }
  return ended;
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
  opening.copy_filter = doubled_mirror_.filter();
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

void SwitchNode::Run(Nanos until, int crew) {
  const bool awaits = until > environment_.Now();
  pump_.Run(
      until, shed_until_, crew,
      [this, awaits, began = environment_.Steady(), before = packets()](const Pump::Slice& slice) {
        ++slices_run_;
        if (!cluster_.unpaced) NoteClock(environment_.Now());
        NoteDrops(slice);
        if (slice.status.ok()) NoteDownLinks(slice.down_links);
        // What was lost may be of any time up to now.
        const Window latest = cluster_.unpaced ? window_ : std::max(window_, WindowAt(clock_));
        if (slice.lost_packets) MarkLinksGap(latest);
        if (!slice.status.ok()) MarkGap(latest);
        NoteFailure(slice.status);
        for (const std::string& doubt : slice.doubts) doubts_.Note(doubt, window_);
        const Nanos span = slice.until - std::exchange(open_->read_until, slice.until);
        if (!awaits && slice.shed == 0)
          catch_up_.NoteSlice(span, (environment_.Steady() - began) * slice.crew / pump_.workers());
        open_->packet_gap = span / (packets() - before + 1);
        open_->can_wait = slice.can_wait;
        awaits_packets_ = slice.awaits_packets;
        for (const Window windows : running_.periods) {
          if (FirstCounted({windows}) == window_) carried_over_[windows] = slice.carried_over;
        }
        slice.until == StartOf(window_ + 1) ? Seal() : Step();
      });
}

Nanos SwitchNode::PreviewTime() const {
  return StartOf(window_ + 1) - program::PreviewLead(cluster_.config.window_length);
}

void SwitchNode::Peek() {
  open_->previewed = true;
  if (doubled_mirror_.HasCounted(pump_.SampledPackets())) return Step();
  pump_.Peek([this](std::unique_ptr<emulator::Preview> preview) {
    // With no clock, stream nodes could read what a slow switch would have only after the close.
    if (!cluster_.unpaced || PreviewTime() + DelayOf(window_) < StartOf(window_ + 1))
      archive_.SetPreview(window_, std::move(preview));
    Step();
  });
}

// Digests are lower bounds, so only packets that may be of another window forbid them.
void SwitchNode::SendDigests() {
  open_->digested_until = open_->read_until;
  DigestAgent::Asks asks = digests_.NextAsks(environment_.Steady());
  if (asks == nullptr) return Step();
  const double progress = static_cast<double>(open_->read_until - StartOf(window_)) /
                          static_cast<double>(cluster_.config.window_length);
  pump_.ReadDigests(
      std::move(asks), digests_.FilterAt(window_, progress),
      [this, progress](std::vector<std::vector<program::Digest>> by_ask) {
        NoteClock(environment_.Now());
        if (window_ <= spoiled_through_) return Step();
        protocol::Digests message{window_, clock_};
        for (auto& [node, digests] : digests_.Choose(
                 std::move(by_ask), {window_, progress, clock_, environment_.Steady()})) {
          if (!message.sample) {
            const TransitSample sample = pump_.SampledPackets();
            if (doubled_mirror_.HasCounted(sample)) break;
            message.sample = MarksOf(sample);
          }
          if (message.sample->empty()) message.sample.reset();
          message.digests = std::move(digests);
          environment_.Send({protocol::Role::kStream, node}, message);
        }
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

void SwitchNode::Seal() {
  const bool moved_away = offered_ && HasMovedAway(offered_->members);
  // Long tables lack nothing of a window that they have left out.
  if (moved_away && running_.self.Serves(window_)) MarkGap(window_);
  pump_.Seal([this, moved_away,
              swapped = environment_.Now()](std::unique_ptr<emulator::Snapshot> sealed) {
    const TransitSample sample = pump_.SampledPackets();
    NoteCopies(sample);
    const bool tells = clock_watch_ && offered_ && offered_->members.level >= kSteadySectionLevel;
    archive_.SetSteadySince(tells && !moved_away ? changed_through_ + 1 : kNever);
    const bool whole = window_ > gap_through_ && open_->read_until == StartOf(window_ + 1);
    if (!whole || moved_away) sealed->MarkPartial();
    if (const uint64_t dropped = MostDropped(window_)) sealed->MarkDropped(dropped);
    MarkLongTables(*sealed, whole);
    NoteCutFrames(whole && !moved_away && MostDropped(window_) == 0);
    doubts_.Close(window_);
    if (!cluster_.unpaced) NoteSeal(swapped, whole);
    std::vector<protocol::LongSample> long_samples = AddToLongSamples(sample);
    if (window_ > spoiled_through_) {
      if (recorder_ && !moved_away && running_.self.Serves(window_))
        recorder_->Keep(window_, whole && MostDropped(window_) == 0);
      archive_.Add(window_,
                   {std::move(sealed), running_.plan_from, counting_since_, MarksOf(sample),
                    std::move(long_samples)},
                   swapped, cluster_.unpaced ? 0 : running_.read_time);
    }
    const bool packets_can_wait = open_->can_wait && !cluster_.unpaced;
    open_.reset();
    const Nanos late = environment_.Now() - DelayOf(window_) - StartOf(window_ + 1);
    MoveTo(window_ + 1);
    if (cluster_.unpaced && window_ > allowed_) {
      environment_.Send(conductor_, protocol::Done{allowed_, packets()});
    }
    // The first answers then have the CPU to themselves, unless the switch has no time to
    // spare.
    const Nanos pause =
        std::min(running_.read_time, cluster_.config.window_length / kPausingFraction);
    packets_can_wait ? StepAfter(std::clamp<Nanos>(pause - late, 0, pause)) : Step();
  });
}

}  // namespace needlepoint::switches
