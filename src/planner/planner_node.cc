#include "planner/planner_node.h"

#include "delivery/output_cursor.h"

namespace needlepoint::planner {
namespace {

constexpr size_t kRetainedPerLoggedByte = 16;

}  // namespace

PlannerNode::PlannerNode(runtime::Cluster cluster, uint32_t index,
                         runtime::Environment& environment, store::Store& store,
                         std::shared_ptr<allocate::Planner> planner, size_t max_retained_bytes,
                         std::shared_ptr<archive::Disk> disk)
    : clock_(cluster, environment, store),
      context_{std::move(cluster),
               index,
               clock_,
               store,
               std::move(planner),
               static_cast<int64_t>(max_retained_bytes / kRetainedPerLoggedByte)},
      janitor_(context_, latest_, max_retained_bytes),
      archive_(context_, disk),
      seats_(context_, disk, archive_),
      ledger_(context_, std::move(disk), archive_, events_),
      archiver_(context_, archive_,
                {results_, events_, janitor_.scales(), ledger_.ends(), max_retained_bytes,
                 [this] { return clock_.Sure(); },
                 [this] { return latest_.Cached() ? latest_.Cached()->plan->members.level : 1; }}) {
}

void PlannerNode::Start() {
  results_.Observe(
      [this](const delivery::SharedRecord& record) { janitor_.scales().WeighResult(*record); });
  events_.Observe(
      [this](const delivery::SharedRecord& record) { janitor_.scales().WeighEvents(*record); });
  results_.Observe(std::bind_front(&DrainPolicy::NoteResult, &drain_policy_));
  events_.Observe([this](const delivery::SharedRecord& record) { ledger_.NoteEvents(*record); });
  clock_.Start();
  time_keeper_.Start();
  results_.Start();
  events_.Start();
  leadership_.Start();
  archiver_.Start();
  ledger_.Start();
  seats_.Start();
  Beat();
}

std::string PlannerNode::TimeProblem() {
  constexpr Window kSlack = 2;  // No repair is needed for what will soon have passed.
  std::string problem = clock_.Problem();
  if (!problem.empty() || context_.cluster.unpaced || !clock_.Agreed()) return problem;
  const Window ahead = results_.SettledAt(INT64_MAX) - calendar_.Current();
  if (ahead <= kSlack) return "";
  return fmt::format(
      "Results are stored {} windows ahead of the cluster's time, so no new ones are made. If the "
      "clocks are right, run `needlepoint set-time --discard`.",
      ahead);
}

std::vector<std::string> PlannerNode::StorageProblems() const {
  std::vector<std::string> problems = archiver_.standing().problems;
  if (leadership_.Leading() && !janitor_.problem().empty()) problems.push_back(janitor_.problem());
  for (const delivery::Feed* feed : {&results_, &events_}) {
    if (std::string problem = feed->Problem(); !problem.empty())
      problems.push_back(std::move(problem));
  }
  return problems;
}

void PlannerNode::Beat() {
  // Keeps the copy warm, so that a change does not wait for it to load.
  latest_.Read([this](const absl::StatusOr<control::SharedSnapshot>& latest) {
    if (absl::IsFailedPrecondition(latest.status()) && leadership_.Leading()) rebuilder_.Run();
    if (latest.ok()) {
      const allocate::Allocation& plan = *(*latest)->plan;
      clock_.Follow(plan.members, plan.drains, plan.from);
      time_keeper_.Follow(plan.members);
      seats_.Note(plan.members);
      drain_policy_.Beat(**latest, leadership_.Leading() && clock_.Sure());
    }
    scheduler_.WarmUp();
    alerter_.SetActive(LeadsAlerts());
    led_for_ = LeadsAlerts() ? led_for_ + control::kBeat : 0;
    if (led_for_ > std::clamp(context_.cluster.config.retention, 30 * kSecond, 3'600 * kSecond)) {
      led_for_ = 0;
      delivery::ForgetRemovedOutputs(context_);
    }
    if (++beats_ % (delivery::kSweepInterval / control::kBeat) == 0 && leadership_.Leading())
      janitor_.Sweep(archiver_.Unarchived());
    usage_.Trim(reported_);
    timelines_.Beat();
    context_.environment.After(control::kBeat, [this] { Beat(); });
  });
}

void PlannerNode::Receive(protocol::NodeId from, protocol::Message message, size_t /*bytes*/) {
  timelines_.Hear(from, message);
  if (const auto* report = std::get_if<protocol::UsageReport>(&message)) {
    OnUsage(from.index, *report);
  } else if (const auto* watch = std::get_if<protocol::WatchPlans>(&message)) {
    if (from.role == protocol::Role::kSwitch) dropped_by_switch_[from.index] = watch->dropped;
  } else if (const auto* enroll = std::get_if<protocol::Enroll>(&message)) {
    enrollment_.Receive(*enroll);
  } else if (const auto* sighting = std::get_if<protocol::Sighting>(&message)) {
    enrollment_.Receive(from, *sighting);
  } else if (const auto* reading = std::get_if<protocol::Report>(&message)) {
    if (from.role != protocol::Role::kSwitch) return;
    time_keeper_.Receive(from.index, *reading);
    drain_policy_.Hear(from.index, *reading);
  } else if (const auto* order = std::get_if<protocol::SetTime>(&message)) {
    if (from.role == protocol::Role::kConductor) clock_.Hear(*order);
  } else if (const auto* proceed = std::get_if<protocol::Proceed>(&message)) {
    OnProceed(from, proceed->window);
  } else if (const auto* fetch = std::get_if<protocol::FetchSegment>(&message)) {
    archive_.Serve(from, *fetch);
  } else if (auto* part = std::get_if<protocol::SegmentPart>(&message)) {
    borrower_.Receive(*part);
    archiver_.Receive(std::move(*part));
  } else if (auto* recorded = std::get_if<protocol::RecordingReport>(&message)) {
    if (from.role == protocol::Role::kSwitch && recording_reader_)
      recording_reader_(from.index, *recorded);
  }
}

void PlannerNode::OnUsage(uint32_t node, const protocol::UsageReport& report) {
  usage_.Note(node, report);
  scheduler_.NoteUsage(report);
  for (const protocol::UsageReport::Entry& entry : report.entries) {
    context_.planner->Observe(entry.query, entry.version, report.window, entry.usage);
  }
  if (report.window <= reported_) return;
  reported_ = report.window;
  if (context_.cluster.unpaced) return;
  // By then the other nodes have reported on the window too.
  context_.environment.After(context_.WindowLength() / 3, [this] {
    if (leadership_.Leading() && !replan_trigger_.Busy()) replan_trigger_.Run([] {});
  });
}

void PlannerNode::OnProceed(protocol::NodeId conductor, Window window) {
  if (calendar_.Released(window)) return SendDone(conductor, window);
  if (std::exchange(proceeding_, true)) return;
  calendar_.Release(window - 1);  // The conductor need not mention every window.
  // Not the leader, whom timing picks: a replay must come out the same every time.
  if (context_.index != 0) return Release(conductor, window);
  replan_trigger_.Run([this, conductor, window] { Release(conductor, window); });
}

void PlannerNode::Release(protocol::NodeId conductor, Window window) {
  if (!scheduler_.Idle()) {
    return context_.environment.After(kMillisecond,
                                      [this, conductor, window] { Release(conductor, window); });
  }
  proceeding_ = false;
  calendar_.Release(window);
  SendDone(conductor, window);
}

void PlannerNode::SendDone(protocol::NodeId conductor, Window window) {
  const control::SharedSnapshot& latest = latest_.Cached();
  context_.environment.Send(
      conductor, protocol::Done{.window = window, .plans = latest ? latest->head.published : 0});
}

}  // namespace needlepoint::planner
