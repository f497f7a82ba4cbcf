#include "launch/conductor.h"

#include <algorithm>

#include "api/limits.h"
#include "launch/node_name.h"
#include "packet/timeline.h"

namespace needlepoint::launch {
namespace {

using messages::NodeId;
using messages::Role;

constexpr Nanos kReminderGap = 250 * kMillisecond;
constexpr Nanos kProbeGap = kSecond;
constexpr Nanos kClockPoll = 20 * kMillisecond;
constexpr Nanos kLastProbeTimeout = 2 * kSecond;
constexpr Nanos kStallLimit = 60 * kSecond;
constexpr Nanos kBusyCpu = kStallLimit / 20;

// A replay outruns the result log's retention only if its reader falls this far behind.
constexpr int64_t kWindowsBetweenCatchUps = 64;

}  // namespace

Conductor::Conductor(Participant& self, net::Cluster cluster, Statistics& statistics, Hooks hooks)
    : self_(self),
      loop_(self.loop()),
      cluster_(std::move(cluster)),
      statistics_(statistics),
      hooks_(std::move(hooks)),
      first_(cluster_.timeline.stretches.front().first),
      last_(cluster_.timeline.stretches.back().last),
      began_(loop_.Now()),
      switches_{Role::kSwitch, self.cluster().switches.size()},
      streams_{Role::kStream, self.cluster().streams.size()},
      planners_{Role::kPlanner, self.cluster().planners.size()},
      plans_(planners_.size),
      feed_(loop_, self.store(), planner::kResultLog),
      last_plans_(self.store(), loop_, store::PlanParts::kWhole, [] {}) {}

absl::Status Conductor::Run() {
  self_.OnMessage(
      [this](NodeId from, const messages::Message& message, size_t) { Receive(from, message); });
  self_.ProbeAll();
  loop_.Every(kProbeGap, [this] {
    const bool counting = cluster_.unpaced || loop_.Now() >= first_ * cluster_.config.window_length;
    if (counting) statistics_.NoteProcesses(self_.answers());
    self_.ProbeAll();
  });
  feed_.Start();
  Subscribe();
  absl::Status status = cluster_.unpaced ? Replay() : FollowClock();
  self_.AwaitStage(Participant::Stage::kLoading, kLastProbeTimeout).IgnoreError();
  statistics_.NoteProcesses(self_.answers());
  for (const auto& guard : self_.store_admin().AskGuards()) {
    if (guard) statistics_.NoteOther(kEtcdRole, guard->use);
  }
  return status;
}

void Conductor::Progress(Window window, int64_t finished) {
  statistics_.SetWindows(first_, finished);
  hooks_.progress(window, finished, CountWindows(cluster_.timeline));
}

// Switches count a window while stream nodes work on the one before, so what a window reveals
// changes the tables two windows later, as on a real clock.
absl::Status Conductor::Replay() {
  NP_RETURN_IF_ERROR(self_.AwaitStage(Participant::Stage::kRunning, kNever).status());
  NP_ASSIGN_OR_RETURN(const store::PlanHead latest, AwaitLatestHead(loop_, self_.store()));
  std::ranges::fill(plans_, latest.published);  // Until the planners answer.
  const Window retained = cluster_.config.retention / cluster_.config.window_length;
  const Window catch_up_gap = std::clamp<Window>(retained / 2, 1, kWindowsBetweenCatchUps);
  Window caught_up = first_;
  int64_t finished = 0;
  for (Window window = first_; window != kNever; window = cluster_.timeline.AtOrAfter(window + 1)) {
    Progress(window, finished);
    Cue(switches_, window);
    NP_RETURN_IF_ERROR(AwaitDone(streams_));
    if (window - caught_up >= catch_up_gap) {
      NP_RETURN_IF_ERROR(AwaitCommittedResults());
      sealed_at_.erase(sealed_at_.begin(), sealed_at_.lower_bound(window));
      caught_up = window;
    }
    NP_RETURN_IF_ERROR(AwaitDone(planners_));
    if (finished++ > 0) Cue(planners_, streams_.window);
    NP_RETURN_IF_ERROR(AwaitDone(switches_));
    sealed_at_[window] = loop_.Now();
    Cue(streams_, window);
  }
  NP_RETURN_IF_ERROR(AwaitDone(streams_));
  Progress(last_, finished);
  NP_RETURN_IF_ERROR(AwaitLastResults());
  return AwaitCommittedResults();
}

absl::Status Conductor::FollowClock() {
  const Nanos length = cluster_.config.window_length;
  int64_t finished = 0;
  for (Window window = first_; window != kNever; window = cluster_.timeline.AtOrAfter(window + 1)) {
    Progress(window, finished++);
    while (loop_.Now() < (window + 1) * length) NP_RETURN_IF_ERROR(loop_.Sleep(kClockPoll));
  }
  Progress(last_, finished);
  NP_RETURN_IF_ERROR(AwaitLastResults());
  return AwaitCommittedResults();
}

void Conductor::Cue(Section& section, Window window) {
  section.window = window;
  for (uint32_t index = 0; index < section.size; ++index) section.busy.insert(index);
  Remind(section);
}

void Conductor::Remind(const Section& section) {
  for (const uint32_t index : section.busy) {
    loop_.Send({section.role, index}, messages::Proceed{section.window, std::ranges::max(plans_)});
  }
}

absl::Status Conductor::AwaitDone(Section& section) {
  for (Nanos checked = net::SteadyNow();;) {
    absl::Status waited = loop_.RunUntil([&] { return section.busy.empty(); }, kReminderGap);
    if (!absl::IsDeadlineExceeded(waited)) return waited;
    for (const Section* other : {&switches_, &streams_, &planners_}) Remind(*other);
    if (net::SteadyNow() - checked < kStallLimit) continue;
    checked = net::SteadyNow();
    if (MadeProgress()) continue;
    std::vector<NodeId> stuck;
    for (const uint32_t index : section.busy) stuck.push_back({section.role, index});
    return absl::AbortedError(fmt::format("the replay is stuck at window {}, waiting for {}",
                                          section.window, Enumerate(self_.cluster(), stuck)));
  }
}

// A slow window still moves packets or keeps some process busy.
bool Conductor::MadeProgress() {
  auto earlier = std::exchange(earlier_answers_, self_.answers());
  return std::ranges::any_of(earlier_answers_, [&](const auto& entry) {
    const messages::Vitals& now = entry.second.vitals;
    const messages::Vitals& then = earlier[entry.first].vitals;
    return now.packets > then.packets || now.cpu - then.cpu > kBusyCpu;
  });
}

void Conductor::Receive(NodeId from, const messages::Message& message) {
  if (const auto* usage = std::get_if<messages::UsageReport>(&message)) {
    if (usage->window <= last_) statistics_.NoteUsage(from.index, *usage);
  }
  const auto* done = std::get_if<messages::Done>(&message);
  for (Section* section : {&switches_, &streams_, &planners_}) {
    if (done == nullptr || section->role != from.role || section->window != done->window) continue;
    if (section->busy.erase(from.index) == 0) continue;
    if (from.role == Role::kStream) statistics_.NoteUsage(from.index, done->usage);
    if (from.role == Role::kPlanner) plans_[from.index] = done->plans;
  }
}

void Conductor::Subscribe() {
  planner::Subscription::Open(feed_, {.from = first_, .from_oldest = true}, [this](auto opened) {
    if (absl::IsUnavailable(opened.status())) {
      return loop_.AfterWall(planner::kRetryDelay, [this] { Subscribe(); });
    }
    if (!opened.ok()) return loop_.Stop(opened.status());
    results_ = *std::move(opened);
    ReadResults();
  });
}

void Conductor::ReadResults() {
  results_->Next([this](const absl::StatusOr<planner::Subscription::Page>& page) {
    if (!page.ok()) return loop_.Stop(page.status());
    std::vector<store::StoredResult> results;
    for (const planner::Delivery& delivery : *page) {
      const planner::Record& record = *delivery.record;
      if (record.window > last_) continue;
      const store::StoredResult& result = results.emplace_back(store::StoredResult{
          record.query, record.window, record.committed, record.revision, delivery.line()});
      statistics_.NoteResult(result, DelayOf(result));
      delivered_[result.query] = result.window;
    }
    if (absl::Status delivered = hooks_.deliver(results); !delivered.ok()) {
      return loop_.Stop(std::move(delivered));
    }
    ReadResults();
  });
}

Nanos Conductor::DelayOf(const store::StoredResult& result) {
  if (cluster_.unpaced) {
    const auto sealed = sealed_at_.find(result.window);
    return sealed == sealed_at_.end() ? 0 : loop_.Now() - sealed->second;
  }
  // A result from before this process began to listen was there for others when it was committed.
  const Nanos arrived = result.committed < began_ ? result.committed : loop_.Now();
  return arrived - (result.window + 1) * cluster_.config.window_length;
}

absl::Status Conductor::AwaitDelivered(const std::map<std::string, Window>& last_by_query,
                                       Nanos timeout) {
  for (const auto& [query, last] : last_by_query) {
    const absl::Status waited = loop_.RunUntil(
        [this, &query = query, last = last] {
          return delivered_.contains(query) && delivered_[query] >= last;
        },
        timeout);
    if (!absl::IsDeadlineExceeded(waited)) NP_RETURN_IF_ERROR(waited);
    if (!waited.ok()) {
      return absl::AbortedError(fmt::format("{} has no result for window {}", query, last));
    }
  }
  return absl::OkStatus();
}

absl::Status Conductor::AwaitCommittedResults() {
  const auto read = [this] {
    return loop_.Await<absl::StatusOr<store::Cursors>>(
        [&](auto done) { store::ReadCursors(self_.store(), done); });
  };
  const Nanos began = net::SteadyNow();
  absl::StatusOr<store::Cursors> cursors = read();
  while (absl::IsUnavailable(cursors.status()) && net::SteadyNow() - began < kStallLimit) {
    NP_RETURN_IF_ERROR(loop_.Sleep(kClockPoll));  // The error may be the loop's own, if it stopped.
    cursors = read();
  }
  NP_RETURN_IF_ERROR(cursors.status());
  std::map<std::string, Window> committed;
  for (const auto& [query, cursor] : cursors->by_query) {
    if (cursor.last <= last_ && cursor.last >= cursors->floor) committed[query] = cursor.last;
  }
  return AwaitDelivered(committed, kStallLimit);
}

absl::Status Conductor::AwaitLastResults() {
  const Nanos deadline = api::kDeadlineWindows * cluster_.config.window_length;
  const Nanos timeout = loop_.clock().WallDuration(deadline) + kStallLimit;
  last_plans_.Start();
  NP_RETURN_IF_ERROR(loop_.RunUntil([&] { return last_plans_.At(last_) != nullptr; }, timeout));
  std::map<std::string, Window> owed;
  for (const planning::PlannedQuery& query : last_plans_.At(last_)->queries) {
    const Window last = std::min(query.last_window, last_);
    if (query.first_window <= last) owed[query.name] = std::max(owed[query.name], last);
  }
  return AwaitDelivered(owed, timeout);
}

}  // namespace needlepoint::launch
