#include "sim/world.h"

#include "archive/test_disk.h"
#include "store/keys.h"
#include "store/plan_log.h"
#include "stream/timing.h"

namespace needlepoint::sim {
namespace {

constexpr int kLossPercent = 5;
constexpr int kRepeatPercent = 5;
constexpr Nanos kLossyJitter = 100 * kMillisecond;
constexpr Nanos kSlowestTransit = 1'500 * kMillisecond;

template <typename T>
const T* PeerSays(const protocol::Message& message) {
  const auto* peer = std::get_if<protocol::PeerMessage>(&message);
  return peer != nullptr ? std::get_if<T>(peer) : nullptr;
}

}  // namespace

World::World(const Workload& workload, Dice dice, Tamper tamper)
    : workload_(workload),
      traffic_([&] {
        if (workload.traffic) return *workload.traffic;
        Traffic traffic = MemoryTraffic(workload.cluster.topology, kWindowLength, workload.packets);
        traffic.timeline = workload.cluster.timeline;
        return traffic;
      }()),
      tamper_(std::move(tamper)),
      dice_(dice) {
  conditions_.one_way = dice_.Percent(50) ? 40 * kMillisecond : 2 * kMillisecond;
  history_.intake.resize(workload.cluster.config.stream_nodes);
  workload.stored.empty() ? PublishFirstPlan() : RestoreStore();
  listener_ =
      std::make_shared<store::MemoryDatabase::Listener>(std::bind_front(&World::NotePut, this));
  database_.Listen(listener_);
  for (const Role role : {Role::kSwitch, Role::kStream, Role::kPlanner}) {
    for (const NodeId node : Nodes(role)) Boot(node);
  }
}

std::shared_ptr<allocate::Planner> World::MakePlanner() const {
  const runtime::Cluster& cluster = workload_.cluster;
  return allocate::Planner::Create(
      cluster.config, cluster.topology,
      workload_.sample ? workload_.sample()
                       : MemorySample(cluster.topology, kWindowLength, workload_.training));
}

void World::PublishFirstPlan() {
  plan::Members members = MembersOf(workload_.founders.value_or(workload_.cluster));
  history_.level = members.level = workload_.level;
  for (size_t id = 0; id < workload_.stream_zones.size(); ++id)
    members.streams[id].zone = workload_.stream_zones[id];
  const allocate::Decision decision =
      MakePlanner()->StartWith(members, workload_.first_queries, kFirstWindow, dice_.Next());
  for (const store::Txn& txn : WritesOfFirst(decision.plan)) NP_CHECK(database_.Apply(txn).ok());
  for (size_t i = 0; i < decision.verdicts.size(); ++i) {
    history_.changes.push_back({workload_.first_queries[i], decision.verdicts[i], time_.Now()});
  }
}

// Each entry gets its old revision, as positions in the logs refer to them.
void World::RestoreStore() {
  std::map<store::Revision, store::Txn> writes;
  for (const store::Entry& entry : workload_.stored) {
    writes[entry.modified].then.push_back(store::Put(entry.key, entry.value));
  }
  for (const auto& [revision, txn] : writes) {
    while (database_.revision() + 1 < revision) {
      NP_CHECK(database_.Apply({.then = {store::Put("overwritten", "")}}).ok());
    }
    NP_CHECK(database_.Apply(txn).ok());
  }
}

void World::NotePut(const store::Entry& put) {
  if (put.key.starts_with(store::PlanHeads().first)) {
    history_.plans.push_back(
        {store::ParsePlanHead(put)->from, time_.Now(), store::ParsePlanHead(put)->published});
  } else if (put.key.starts_with(store::kNotices.prefix)) {
    history_.notices.push_back(store::DecodeNotice(put).value());
  } else if (put.key.starts_with(delivery::kEventLog.keys.prefix)) {
    const delivery::Record record = delivery::kEventLog.Decode(put).value();
    for (const std::string& line : record.lines) history_.events.push_back({line, time_.Now()});
  } else if (put.key.starts_with("results/")) {
    NoteReservations();
    const store::StoredResult result = *store::DecodeResult(put);
    for (Window window = result.repeats.First(result.window); window <= result.window;
         window += result.repeats.period) {
      history_.commits.push_back({result.At(window), time_.Now(), writer_.index});
    }
    uint32_t& last = last_committers_.try_emplace(result.query, writer_.index).first->second;
    const bool same_plan =
        std::ranges::count(history_.plans, result.window, &History::Plan::from) == 0;
    if (std::exchange(last, writer_.index) != writer_.index && same_plan)
      ++history_.counters["takeovers and returns"];
  }
}

void World::NoteReservations() {
  for (const NodeId id : Nodes(Role::kPlanner)) {
    if (Find(id) == nullptr) continue;
    const auto latest = Find(id)->AsPlanner().latest().Cached();
    if (!latest) continue;
    const auto plan =
        std::ranges::find(history_.plans, latest->head.published, &History::Plan::revision);
    if (plan == history_.plans.end() || !plan->reservations.empty()) continue;
    for (const allocate::AllocatedQuery& query : latest->plan->queries) {
      if (!query.IsCoarse()) plan->reservations[{query.name, query.version}] = query.reservation;
    }
  }
}

void World::Boot(NodeId node) {
  Host& host = hosts_[node];
  if (host.process) return;
  if (workload_.archives && node.role == Role::kPlanner && !host.disk) {
    host.disk = std::make_shared<archive::MemoryDisk>();
    if (!history_.commits.empty()) ++history_.counters["planners that lost their disk"];
  }
  host.process = std::make_unique<Process>();
  Process& process = *host.process;
  process.environment = std::make_unique<runtime::VirtualEnvironment>(
      time_, std::bind_front(&World::Send, this, node), dice_.Next());
  process.environment->SetClockError(host.clock_error);
  process.store = std::make_unique<RemoteStore>(
      RemoteStore::Site{time_, database_, conditions_, history_, writer_}, node,
      *process.environment, dice_.Fork());
  StartRole(node, process);
}

void World::StartRole(NodeId id, Process& process) const {
  const runtime::Cluster& cluster = workload_.cluster;
  runtime::Environment& environment = *process.environment;
  if (id.role == Role::kSwitch) {
    const auto delay = [&delays = workload_.seal_delays, id](Window window) {
      const auto found = delays.find({id.index, window});
      return found != delays.end() ? found->second : 0;
    };
    process.StartSwitch(cluster, id.index, environment, *traffic_.open(id.index),
                        std::bind_front(traffic_.open, id.index), nullptr, delay);
  } else if (id.role == Role::kStream) {
    process.StartStream(cluster, id.index, environment, *process.store);
  } else {
    process.StartPlanner(cluster, id.index, environment, *process.store, MakePlanner(),
                         hosts_.at(id).disk);
  }
}

void World::SetClockError(NodeId node, Nanos error) {
  hosts_.at(node).clock_error = error;
  if (Process* process = Find(node)) process->environment->SetClockError(error);
}

void World::Send(NodeId from, NodeId to, protocol::Message message) {
  if (!hosts_.contains(to) || conditions_.cuts.contains({from, to})) return;
  Count(from, message);
  if (tamper_) tamper_(history_, time_.Now(), message);
  Nanos transit = dice_.Between(conditions_.one_way / 2, conditions_.one_way);
  if (conditions_.slow.contains(from) || conditions_.slow.contains(to)) {
    transit += dice_.Between(0, kSlowestTransit);
  } else if (conditions_.lossy > 0) {
    if (dice_.Percent(kLossPercent)) return;
    if (dice_.Percent(kRepeatPercent)) Carry(from, to, transit + kLossyJitter, message, false);
    transit += dice_.Between(0, kLossyJitter);
  } else {
    // A healthy connection keeps its order.
    Nanos& last = last_arrival_[{from, to}];
    last = std::max(last, time_.Now() + transit);
    transit = last - time_.Now();
  }
  Carry(from, to, transit, std::move(message), true);
}

void World::Carry(NodeId from, NodeId to, Nanos transit, protocol::Message message, bool original) {
  // No receiver can budget for what the network copies, or holds back for longer than is assumed.
  bool budgeted = original && transit <= stream::Timing(kWindowLength).transit;
  if (const auto* report = std::get_if<protocol::Report>(&message); report && original) {
    budgeted &= reports_seen_.emplace(to, report->id).second;
  }
  time_.After(transit, [=, this, message = std::move(message)]() mutable {
    Process* process = Find(to);
    if (process == nullptr) return;
    process->environment->After(0, [=, this, message = std::move(message)]() mutable {
      if (budgeted && to.role == Role::kStream) NoteIntake(to, message);
      process->Receive(from, std::move(message), 1);
    });
  });
}

void World::NoteIntake(NodeId to, const protocol::Message& message) {
  int64_t tuples = 1;
  if (const auto* report = std::get_if<protocol::Report>(&message)) {
    for (const program::Section& section : report->sections) tuples += section.Tuples();
  }
  if (const auto* open = std::get_if<protocol::Digests>(&message))
    tuples = std::ssize(open->digests);
  if (const auto* part = PeerSays<protocol::PartReport>(message)) tuples = part->Tuples();
  history_.intake[to.index].push_back({time_.Now(), tuples});
}

void World::Count(NodeId from, const protocol::Message& message) {
  Counters& counters = history_.counters;
  if (const auto* usage = std::get_if<protocol::UsageReport>(&message)) {
    for (const auto& entry : usage->entries) {
      history_.tuples[{entry.query, usage->window}] = entry.usage.tuples;
    }
  }
  if (const auto* open = std::get_if<protocol::Digests>(&message))
    counters["digests sent"] += std::ssize(open->digests);
  if (const auto* assign = PeerSays<protocol::Assign>(message)) {
    ++counters[time_.Now() < CloseOf(assign->window) ? "parts: offered before the close"
                                                     : "parts: offered after the close"];
    if (assign->slices == program::kAllSlices) ++counters["parts: whole queries moved"];
    // Any other part that is offered before the close may be divided.
    if (assign->slices != program::kAllSlices && !assign->may_divide &&
        time_.Now() < CloseOf(assign->window)) {
      const auto first =
          fixed_parts_.try_emplace({assign->window, assign->slices}, assign->query).first;
      if (first->second != assign->query) ++counters["parts: placed to share reads"];
    }
    if (assign->last_place > 0) ++counters["parts: of a top list"];
  }
  if (const auto* part = PeerSays<protocol::PartReport>(message)) {
    using State = protocol::PartReport::State;
    if (part->state == State::kDone) ++counters["parts: answered"];
    if (part->state == State::kReady) ++counters["parts: waited for a grant"];
    if (part->state == State::kReturned) {
      ++counters[part->spent > 0 ? "parts: handed back" : "parts: declined"];
    }
  }
  if (const auto* report = std::get_if<protocol::Report>(&message)) {
    for (const program::Section& section : report->sections) {
      counters["spills fetched"] += std::ssize(section.spills) + section.mirrored.count;
      counters["keys sighted before the close"] += std::ssize(section.sightings);
    }
    Window& plan_from = plan_from_.try_emplace(from, kFirstWindow).first->second;
    if (report->plan_from > plan_from) ++counters["program swaps"];
    plan_from = std::max(plan_from, report->plan_from);
  }
}

}  // namespace needlepoint::sim
