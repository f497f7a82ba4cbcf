#include "rig/cluster.h"

#include <algorithm>

#include "base/time_format.h"
#include "protocol/codec.h"
#include "stream/timing.h"

namespace needlepoint::rig {

using protocol::NodeId;
using protocol::Role;

class Cluster::NodeHost final : public Host {
 public:
  NodeHost(Cluster& cluster, NodeId node, uint32_t id)
      : Host(cluster.setup_.hardware, id, cluster.now_),
        cluster_(cluster),
        node_(node),
        switch_delay_(std::max(stream::Timing(cluster.setup_.cluster.config.window_length).one_way,
                               hardware().step)) {}

  // Each message is encoded and decoded, as on a real connection.
  void Send(NodeId to, protocol::Message message) override {
    const auto* usage = std::get_if<protocol::UsageReport>(&message);
    if (usage != nullptr && to.role == Role::kConductor) {
      return Post(cluster_.store_, hardware().step, 0,
                  [this, usage = *usage] { cluster_.setup_.on_usage(node_.index, usage); });
    }
    NodeHost* const peer = cluster_.Find(to);
    if (peer == nullptr) return;
    std::string bytes = protocol::EncodeMessage(message);
    const size_t size = bytes.size();
    meter_.NoteSent(message, size);
    const bool far = node_.role == Role::kSwitch || to.role == Role::kSwitch;
    Post(*peer, far ? switch_delay_ : hardware().step, size,
         [peer, from = node_, bytes = std::move(bytes)] { peer->Receive(from, bytes); });
  }

  void StartAt(Nanos time) {
    At(time, [this] {
      process_ = std::make_unique<Process>(std::make_unique<StoreClient>(*this, cluster_.store_));
      cluster_.setup_.start_roles(node_, *this, *process_);
    });
  }

  void Kill() {
    process_.reset();
    DropCallbacks();
  }

  NodeId node() const { return node_; }
  const Meter& meter() const { return meter_; }
  const Process* process() const { return process_.get(); }

 private:
  void Receive(NodeId from, std::string_view bytes) {
    if (!process_) return;
    absl::StatusOr<protocol::Message> message = protocol::DecodeMessage(bytes);
    NP_CHECK(message.ok());
    if (node_.role == Role::kStream) meter_.NoteTakenIn(*message);
    process_->roles.Receive(from, *std::move(message), bytes.size());
  }

  Cluster& cluster_;
  const NodeId node_;
  const Nanos switch_delay_;
  Meter meter_;
  std::unique_ptr<Process> process_;
};

// The hosts that take longest come first. Planners share their training.
Cluster::Cluster(Setup setup)
    : setup_(std::move(setup)),
      now_(setup_.start / setup_.hardware.step * setup_.hardware.step),
      store_(setup_.hardware, 0, now_) {
  std::vector<std::vector<Host*>> groups = {{}, {&store_}};
  // A real cluster starts once its nodes have the first plan.
  const runtime::Cluster& cluster = setup_.cluster;
  const Nanos start = cluster.timeline.AtOrAfter(0) * cluster.config.window_length;
  store_.LimitLinkFrom(kNever);
  for (const Role role : {Role::kPlanner, Role::kStream, Role::kSwitch}) {
    for (const NodeId node : sim::NodesOf(setup_.cluster, role)) {
      NodeHost* const host =
          hosts_.emplace_back(std::make_unique<NodeHost>(*this, node, hosts_.size() + 1)).get();
      by_role_[role].push_back(host);
      (role == Role::kPlanner ? groups[0] : groups.emplace_back()).push_back(host);
      host->LimitLinkFrom(role == Role::kSwitch ? start : kNever);
      host->StartAt(now_);
    }
  }
  stepper_ = std::make_unique<Stepper>(std::move(groups), setup_.threads);
}

Cluster::~Cluster() = default;

Cluster::NodeHost* Cluster::Find(NodeId id) const {
  const auto hosts = by_role_.find(id.role);
  const bool known = hosts != by_role_.end() && id.index < hosts->second.size();
  return known ? hosts->second[id.index] : nullptr;
}

std::vector<Cluster::NodeHost*> Cluster::Named(const std::string& target) const {
  const Topology& topology = setup_.cluster.topology;
  std::vector<NodeHost*> named;
  for (const auto& host : hosts_) {
    const auto [role, index] = host->node();
    const bool is_named = role == Role::kSwitch
                              ? target == topology.switches[index].name ||
                                    target == topology.sites[topology.switches[index].site]
                              : target == fmt::format("{}-{}", RoleName(role), index);
    if (is_named) named.push_back(host.get());
  }
  return named;
}

absl::Status Cluster::Schedule(const Fault& fault) {
  const runtime::Cluster& cluster = setup_.cluster;
  const Nanos at = cluster.timeline.AtOrAfter(0) * cluster.config.window_length + fault.at;
  const auto hold_up = [kind = fault.kind, until = at + fault.lasts](Host* host) {
    kind == Fault::Kind::kPause ? host->PauseUntil(until) : host->CutOffUntil(until);
  };
  // The store loses nothing when it is killed.
  if (fault.target == "store") {
    faults_.emplace(at, std::bind_front(hold_up, &store_));
    return absl::OkStatus();
  }
  const std::vector<NodeHost*> hosts = Named(fault.target);
  if (hosts.empty()) {
    return BadInput("there is no `{}`: a target is like store, stream-0, planner-0, {} or {}",
                    fault.target, cluster.topology.switches[0].name, cluster.topology.sites[0]);
  }
  const Nanos length = cluster.config.window_length;
  for (NodeHost* host : hosts) {
    if (host->node().role == Role::kSwitch) {
      down_.push_back(fmt::format("{}:{}:{}", cluster.topology.switches[host->node().index].name,
                                  at / length, (at + fault.lasts) / length));
    }
    faults_.emplace(at, [=] {
      if (fault.kind != Fault::Kind::kKill) return hold_up(host);
      host->Kill();
      host->StartAt(at + fault.lasts);
    });
  }
  return absl::OkStatus();
}

void Cluster::RunUntil(Nanos time) {
  while (now_ < time) {
    now_ += setup_.hardware.step;
    while (!faults_.empty() && faults_.begin()->first < now_) {
      faults_.extract(faults_.begin()).mapped()();
    }
    stepper_->Step(now_);
  }
}

nlohmann::ordered_json Cluster::Measurements() const {
  Meter all;
  nlohmann::ordered_json roles;
  for (const auto& [role, hosts] : by_role_) {
    Nanos cpu = 0;
    Nanos most_cpu = 0;
    Nanos queue = 0;
    for (const NodeHost* host : hosts) {
      all.Add(host->meter());
      cpu += host->cpu();
      most_cpu = std::max(most_cpu, host->cpu());
      queue = std::max(queue, host->longest_queue());
    }
    roles[std::string(RoleName(role))] = {{"cpu_seconds", ToSeconds(cpu)},
                                          {"busiest_cpu_seconds", ToSeconds(most_cpu)},
                                          {"longest_queue_seconds", ToSeconds(queue)}};
  }
  return {{"roles", roles},
          {"tuples_by_kind", all.Tuples()},
          {"messages", all.Messages()},
          {"down", down_}};
}

std::vector<std::string> Cluster::Refusals() const {
  std::vector<std::string> refusals;
  for (const auto& host : hosts_) {
    if (host->process() == nullptr || !host->process()->player) continue;
    std::ranges::copy(host->process()->player->refusals(), std::back_inserter(refusals));
  }
  return refusals;
}

}  // namespace needlepoint::rig
