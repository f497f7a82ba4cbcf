#include "node/node_watch.h"

#include <set>

#include "allocate/budget.h"
#include "deploy/node_name.h"
#include "deploy/zones.h"
#include "packet/timeline.h"

namespace needlepoint::node {
namespace {

using protocol::NodeId;
using protocol::Role;

constexpr int kProbesPerWindow = 4;
constexpr size_t kMissedProbes = 4;  // Until a node counts as down.
constexpr Nanos kLeastGap = 250 * kMillisecond;
constexpr Nanos kMostGap = kSecond;

}  // namespace

NodeWatch::NodeWatch(Participant& self, uint32_t index, const net::Tls& store_tls)
    : self_(self),
      index_(index),
      gap_(std::clamp(self.cluster().config.window_length / kProbesPerWindow, kLeastGap, kMostGap)),
      store_(self.loop(), self.cluster().EtcdOptionsOf(0, {}), store_tls) {
  self.loop().Every(gap_, [this] { Probe(); });
  if (!self.cluster().memory_store) CheckStore();
}

std::map<NodeId, std::string> NodeWatch::Addresses() const {
  std::map<NodeId, std::string> addresses;
  for (uint32_t i = 0; i < self_.cluster().planners.size(); ++i) {
    addresses[{Role::kPlanner, i}] = self_.cluster().planners[i].address.ToString();
  }
  if (const control::SharedSnapshot snapshot = latest_ != nullptr ? latest_->Cached() : nullptr) {
    const plan::Members& members = snapshot->plan->members;
    const Window now = WindowOf(self_.loop().Now(), self_.cluster().config.window_length);
    for (const uint32_t i : snapshot->StreamNodes(now)) {
      addresses[{Role::kStream, i}] = members.streams[i].address;
    }
  }
  return addresses;
}

void NodeWatch::Probe() {
  probed_.push_back(net::SteadyNow());
  if (probed_.size() > kMissedProbes + 1) probed_.pop_front();
  for (const auto& [node, address] : Addresses()) {
    if (node == NodeId{Role::kPlanner, index_}) continue;
    first_probed_.try_emplace(node, probed_.back());
    self_.loop().Send(node, protocol::Probe{});
  }
}

void NodeWatch::CheckStore() {
  store_.Check([this](std::vector<etcd::MemberHealth> members) {
    using enum etcd::MemberHealth;
    // A member that has just lost its quorum is silent too, until it finds that out.
    for (size_t i = 0; i < members.size(); ++i) {
      const bool was_up = i >= members_.size() || members_[i] == kUp;
      if (members[i] == kUnresponsive && was_up) members[i] = kNoQuorum;
    }
    members_ = std::move(members);
    self_.MarkStoreReached(std::ranges::count(members_, kUp) > 0);
    self_.loop().AfterWall(gap_, [this] { CheckStore(); });
  });
}

std::vector<api::NodeHealth> NodeWatch::Nodes() const {
  std::vector<api::NodeHealth> nodes;
  const std::vector<net::Address> members = self_.cluster().StoreAddresses();
  for (size_t i = 0; i < members_.size(); ++i) {
    nodes.push_back({std::string(deploy::kEtcdRole), std::to_string(i), members[i].ToString(),
                     std::string(etcd::HealthName(members_[i]))});
  }
  std::map<NodeId, std::string> states = {{{Role::kPlanner, index_}, "up"}};
  for (const auto& [node, first] : first_probed_) {
    if (probed_.size() > kMissedProbes && first <= probed_.front()) states[node] = "down";
  }
  std::set<NodeId> reaching_store;
  for (const auto& [incarnation, answer] : self_.answers()) {
    if (probed_.empty() || answer.received < probed_.front()) continue;
    states[answer.node] = answer.vitals.stage == Participant::Stage::kRunning ? "up" : "starting";
    if (answer.vitals.reaches_store) reaching_store.insert(answer.node);
  }
  for (const auto& [node, address] : Addresses()) {
    if (!states.contains(node)) continue;
    nodes.push_back({std::string(RoleName(node.role)), std::to_string(node.index), address,
                     states[node], reaching_store.contains(node)});
  }
  return nodes;
}

std::vector<api::ZoneHealth> NodeWatch::Zones() const {
  const control::SharedSnapshot snapshot = latest_ != nullptr ? latest_->Cached() : nullptr;
  if (!snapshot || self_.cluster().zones.empty()) return {};
  deploy::ClusterFile cluster = self_.cluster();
  const Window now = WindowOf(self_.loop().Now(), cluster.config.window_length);
  cluster.Follow(snapshot->plan->members, snapshot->Present(now),
                 deploy::ClusterFile::Moves::kPast);
  std::set<std::pair<std::string, std::string>> failed;
  for (const api::NodeHealth& node : Nodes()) {
    if (node.state != "up") failed.emplace(node.role, node.id);
  }
  allocate::Ledger ledger(0, 0);
  for (const allocate::AllocatedQuery& query : snapshot->plan->queries)
    ledger.Hold(query.name, query.reservation);
  const auto is_up = [&](const deploy::NodeName& node) {
    return !failed.contains({node.role, node.id});
  };
  std::vector<api::ZoneHealth> zones;
  for (const deploy::ZoneLoss& loss :
       JudgeZones(cluster, snapshot->plan->members, -ledger.left(), is_up))
    zones.push_back({loss.zone, loss.harms, loss.ToString()});
  return zones;
}

}  // namespace needlepoint::node
