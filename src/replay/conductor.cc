#include "replay/conductor.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "api/limits.h"
#include "deploy/node_name.h"
#include "packet/timeline.h"
#include "store/keys.h"

namespace needlepoint::replay {
namespace {

using protocol::NodeId;
using protocol::Role;

constexpr Nanos kReminderGap = 250 * kMillisecond;
constexpr Nanos kProbeGap = kSecond;
constexpr Nanos kClockPoll = 20 * kMillisecond;
constexpr Nanos kLastProbeTimeout = 2 * kSecond;
constexpr Nanos kStallLimit = 60 * kSecond;
constexpr Nanos kLongestBacklog = 600 * kSecond;  // In virtual time, after the last window.
constexpr Nanos kBusyCpu = kStallLimit / 20;

// A replay outruns the result log's retention only if its reader falls this far behind.
constexpr int64_t kWindowsBetweenCatchUps = 64;

}  // namespace

Conductor::Conductor(node::Participant& self, runtime::Cluster cluster, Statistics& statistics,
                     Hooks hooks)
    : self_(self),
      loop_(self.loop()),
      cluster_(std::move(cluster)),
      statistics_(statistics),
      hooks_(std::move(hooks)),
      first_(cluster_.timeline.stretches.front().first),
      last_(cluster_.timeline.stretches.back().last),
      began_(loop_.Now()),
      switches_{Role::kSwitch, self.cluster().switches.size()},
      streams_(cluster_.config.window_length, first_, self.cluster().streams.size(),
               [this](uint32_t node, const protocol::Step& step) {
                 loop_.Send({Role::kStream, node}, step);
               }),
      planners_{Role::kPlanner, self.cluster().planners.size()},
      plans_(planners_.size),
      feed_(loop_, self.store(), delivery::kResultLog),
      last_plans_(self.store(), loop_, store::PlanParts::kWhole, [] {}) {}

absl::Status Conductor::Run() {
  if (hooks_.timeline != nullptr)
    timeline_.emplace(*hooks_.timeline, self_.store(), loop_, cluster_.config.window_length, last_);
  AdvanceTimeline();
  self_.OnMessage([this](NodeId from, protocol::Message message, size_t) {
    Receive(from, std::move(message));
  });
  self_.ProbeAll();
  loop_.Every(kProbeGap, [this] {
    const bool counting = cluster_.unpaced || loop_.Now() >= first_ * cluster_.config.window_length;
    if (counting) statistics_.NoteProcesses(self_.answers());
    self_.ProbeAll();
  });
  feed_.Start();
  Subscribe();
  absl::Status status = cluster_.unpaced ? Replay() : FollowClock();
  if (timeline_ && status.ok() && !cluster_.unpaced)
    status = loop_.Sleep(loop_.clock().WallDuration(timeline::kReportingTime));
  self_.AwaitStage(node::Participant::Stage::kLoading, kLastProbeTimeout).IgnoreError();
  statistics_.NoteProcesses(self_.answers());
  for (const auto& guard : self_.store_admin().AskGuards()) {
    if (guard) statistics_.NoteOther(deploy::kEtcdRole, guard->use);
  }
  if (timeline_) status.Update(timeline_->Finish());
  return status;
}

void Conductor::AdvanceTimeline() {
  if (timeline_) timeline_->Advance(cluster_.unpaced ? streams_.now() : loop_.Now());
}

void Conductor::Progress(Window window, int64_t finished) {
  statistics_.SetWindows(first_, finished);
  hooks_.progress(window, finished, CountWindows(cluster_.timeline));
}

// Switches count a window while stream nodes work on the one before, so what a window reveals
// changes the tables two windows later, as on a real clock.
absl::Status Conductor::Replay() {
  NP_RETURN_IF_ERROR(self_.AwaitStage(node::Participant::Stage::kRunning, kNever).status());
  NP_ASSIGN_OR_RETURN(const store::PlanHead latest, node::AwaitLatestHead(loop_, self_.store()));
  std::ranges::fill(plans_, latest.published);  // Until the planners answer.
  const Window retained = cluster_.config.retention / cluster_.config.window_length;
  const Window catch_up_gap = std::clamp<Window>(retained / 2, 1, kWindowsBetweenCatchUps);
  Window caught_up = first_;
  Window previous = first_;
  int64_t finished = 0;
  for (Window window = first_; window != kNever; window = cluster_.timeline.AtOrAfter(window + 1)) {
    Progress(window, finished);
    NP_RETURN_IF_ERROR(AdvanceStreams(streams_.SwitchesBegin(window)));
    Cue(switches_, window);
    NP_RETURN_IF_ERROR(AdvanceStreams(streams_.FirstPulls(window)));
    if (window - caught_up >= catch_up_gap) {
      NP_RETURN_IF_ERROR(AwaitCommittedResults());
      caught_up = window;
    }
    NP_RETURN_IF_ERROR(Await([&] { return planners_.busy.empty(); }));
    if (finished++ > 0) Cue(planners_, std::exchange(previous, window));
    NP_RETURN_IF_ERROR(Await([&] { return switches_.busy.empty(); }));
  }
  NP_RETURN_IF_ERROR(AdvanceStreams(kNever));
  Progress(last_, finished);
  NP_RETURN_IF_ERROR(AwaitLastResults());
  return AwaitCommittedResults();
}

absl::Status Conductor::AdvanceStreams(Nanos until) {
  streams_.RunUntil(until);
  const Nanos give_up = (last_ + 3) * cluster_.config.window_length + kLongestBacklog;
  NP_RETURN_IF_ERROR(Await([&] { return streams_.Resting() || streams_.now() > give_up; }));
  if (streams_.Resting()) return absl::OkStatus();
  return absl::AbortedError("the replay is stuck: stream nodes cannot commit their last results");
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
    loop_.Send({section.role, index}, protocol::Proceed{section.window, std::ranges::max(plans_)});
  }
}

absl::Status Conductor::Await(const std::function<bool()>& done) {
  for (Nanos checked = net::SteadyNow();;) {
    absl::Status waited = loop_.RunUntil(done, kReminderGap);
    if (!absl::IsDeadlineExceeded(waited)) return waited;
    Remind(switches_);
    Remind(planners_);
    streams_.Remind();
    if (net::SteadyNow() - checked < kStallLimit) continue;
    checked = net::SteadyNow();
    if (MadeProgress()) continue;
    return absl::AbortedError(
        fmt::format("the replay is stuck at window {}: {}", switches_.window, DescribeWaits()));
  }
}

// A slow window still moves packets, takes a stream node further, or keeps some process busy.
bool Conductor::MadeProgress() {
  auto earlier = std::exchange(earlier_answers_, self_.answers());
  if (std::exchange(streams_progress_, streams_.Progress()) != streams_progress_) return true;
  return std::ranges::any_of(earlier_answers_, [&](const auto& entry) {
    const protocol::Vitals& now = entry.second.vitals;
    const protocol::Vitals& then = earlier[entry.first].vitals;
    return now.packets > then.packets || now.cpu - then.cpu > kBusyCpu;
  });
}

std::string Conductor::DescribeWaits() const {
  std::map<std::string, std::vector<NodeId>> by_state;
  for (const uint32_t index : switches_.busy) {
    by_state[fmt::format("not done counting window {}", switches_.window)].push_back(
        {Role::kSwitch, index});
  }
  for (const uint32_t index : planners_.busy) {
    by_state[fmt::format("not done planning after window {}", planners_.window)].push_back(
        {Role::kPlanner, index});
  }
  for (const auto& [index, what] : streams_.waits()) {
    by_state[what.empty() ? "not answering" : "waiting for " + what].push_back(
        {Role::kStream, index});
  }
  std::vector<std::string> states;
  for (const auto& [state, nodes] : by_state) {
    states.push_back(fmt::format("{}: {}", deploy::Enumerate(self_.cluster(), nodes), state));
  }
  return absl::StrJoin(states, "; ");
}

void Conductor::Receive(NodeId from, protocol::Message message) {
  AdvanceTimeline();
  if (timeline_) timeline_->Hear(from, message);
  if (const auto* usage = std::get_if<protocol::UsageReport>(&message)) {
    if (usage->window <= last_) statistics_.NoteUsage(from.index, *usage);
  } else if (auto* stepped = std::get_if<protocol::Stepped>(&message)) {
    streams_.Receive(from.index, std::move(*stepped));
  }
  const auto* done = std::get_if<protocol::Done>(&message);
  for (Section* section : {&switches_, &planners_}) {
    if (done == nullptr || section->role != from.role || section->window != done->window) continue;
    if (section->busy.erase(from.index) == 0) continue;
    if (from.role == Role::kPlanner) plans_[from.index] = done->plans;
  }
}

void Conductor::Subscribe() {
  delivery::Subscription::Open(feed_, {.from = first_, .from_oldest = true}, [this](auto opened) {
    if (absl::IsUnavailable(opened.status())) {
      return loop_.AfterWall(control::kRetryDelay, [this] { Subscribe(); });
    }
    if (!opened.ok()) return loop_.Stop(opened.status());
    results_ = *std::move(opened);
    const Window oldest = results_->position().Oldest();
    if (oldest > last_) return loop_.Stop(delivery::PastRetention(last_, oldest));
    if (oldest > first_) spdlog::warn("the windows before {} are past the retention", oldest);
    ReadResults();
  });
}

void Conductor::ReadResults() {
  results_->Next([this](const absl::StatusOr<delivery::Subscription::Page>& page) {
    if (!page.ok()) return loop_.Stop(page.status());
    std::vector<store::StoredResult> results;
    for (const delivery::Delivery& delivery : *page) {
      const delivery::Record& record = *delivery.record;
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
  // A result from before this process began to listen was there for others when it was committed.
  // In a replay, that is on the stream nodes' virtual clock.
  const Nanos arrived =
      cluster_.unpaced || result.committed < began_ ? result.committed : loop_.Now();
  return arrived - (result.window + 1) * cluster_.config.window_length;
}

absl::Status Conductor::AwaitWhileReading(const std::function<bool()>& done, Nanos timeout) {
  while (true) {
    const int64_t before = statistics_.results();
    absl::Status waited = loop_.RunUntil(done, timeout);
    if (!absl::IsDeadlineExceeded(waited) || statistics_.results() == before) return waited;
  }
}

absl::Status Conductor::AwaitCommittedResults() {
  Window last_key = last_;  // A repeated result is stored under the last of its windows.
  const auto read = [&]() -> absl::StatusOr<store::Cursors> {
    store::Txn txn{.then = store::CursorReads()};
    txn.then.push_back(store::GetLast(store::kRepeats.From(last_)));
    NP_ASSIGN_OR_RETURN(const store::TxnResult found,
                        loop_.Await<absl::StatusOr<store::TxnResult>>(
                            [&](auto done) { self_.store().Run(txn, done); }));
    for (const store::Entry& entry : found.entries.back()) {
      last_key = store::kRepeats.Parse(entry.key).value_or(store::ResultId{last_}).window;
    }
    return store::DecodeCursors(found);
  };
  absl::StatusOr<store::Cursors> cursors = read();
  const Nanos began = net::SteadyNow();
  while (absl::IsUnavailable(cursors.status()) && net::SteadyNow() - began < kStallLimit) {
    NP_RETURN_IF_ERROR(loop_.Sleep(kClockPoll));  // The error may be the loop's own, if it stopped.
    cursors = read();
  }
  NP_RETURN_IF_ERROR(cursors.status());
  const auto has_read_them = [&] {
    return results_ && (results_->position().done >= cursors->latest_commit ||
                        results_->position().Oldest() > last_key);
  };
  absl::Status waited = AwaitWhileReading(has_read_them, kStallLimit);
  if (!absl::IsDeadlineExceeded(waited)) return waited;
  return absl::AbortedError("cannot read the results from the store");
}

absl::Status Conductor::AwaitLastResults() {
  const Nanos deadline = api::kDeadlineWindows * cluster_.config.window_length;
  const Nanos timeout = loop_.clock().WallDuration(deadline) + kStallLimit;
  last_plans_.Start();
  // A plan is deleted only once all its results are committed.
  const auto deleted = [&] { return last_plans_.Ready() && last_plans_.FirstFrom() > last_; };
  NP_RETURN_IF_ERROR(
      AwaitWhileReading([&] { return last_plans_.At(last_) || deleted(); }, timeout));
  if (deleted()) return absl::OkStatus();
  std::map<std::string, Window> owed;
  for (const plan::PlannedQuery& query : last_plans_.At(last_)->queries) {
    const Window last = query.split.period.LastThrough(std::min(query.last_window, last_));
    if (query.first_window <= last) owed[query.name] = std::max(owed[query.name], last);
  }
  for (const auto& [query, last] : owed) {
    const absl::Status waited = AwaitWhileReading(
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

}  // namespace needlepoint::replay
