#include "deploy/zones.h"

#include <absl/strings/str_join.h>

#include "allocate/budget.h"

namespace needlepoint::deploy {
namespace {

constexpr std::string_view kStreamRole = RoleName(protocol::Role::kStream);

// `left` counts the nodes of each role.
std::vector<std::string> HarmsWith(const ClusterFile& cluster, const plan::Members& members,
                                   int64_t reserved, const std::multiset<std::string_view>& left) {
  std::vector<std::string> harms;
  if (2 * left.count(kEtcdRole) <= cluster.etcd.size())
    harms.emplace_back("the store would have no quorum");
  if (!left.contains(RoleName(protocol::Role::kPlanner)))
    harms.emplace_back("no planner would be left");
  const auto streams = static_cast<int64_t>(left.count(kStreamRole));
  Config config = plan::ConfigFor(cluster.config, members);
  config.spare_stream_nodes = config.stream_nodes - streams;
  // The last release's planners leave no room for the switches' reports.
  const int64_t reporting =
      members.level < plan::kShareLevel ? 0 : std::ssize(members.SwitchesIn(kNever));
  const int64_t served = allocate::ServedTuples(config, reporting);
  if (streams == 0) {
    harms.emplace_back("no stream node would be left");
  } else if (served < reserved) {
    harms.push_back(
        fmt::format("the other stream nodes could serve {} of the {} tuples a window that queries "
                    "have reserved",
                    served, reserved));
  }
  return harms;
}

}  // namespace

std::string ZoneLoss::ToString() const {
  if (harms.empty()) return fmt::format("The cluster would survive the loss of zone {}.", zone);
  return fmt::format("The cluster would not survive the loss of zone {}: {}.", zone,
                     absl::StrJoin(harms, ", and "));
}

std::vector<ZoneLoss> JudgeZones(const ClusterFile& cluster, const plan::Members& members,
                                 int64_t reserved,
                                 const std::function<bool(const NodeName&)>& is_up) {
  if (cluster.zones.empty()) return {};
  std::set<std::string> zones;
  for (const Zone& zone : cluster.zones) zones.insert(zone.name);
  for (const uint32_t id : members.StreamsIn(kNever)) zones.insert(members.streams[id].zone);
  zones.erase("");
  const auto zone_of = [&](const NodeName& node) {
    return node.role == kStreamRole ? std::string(members.ZoneOf(node.index))
                                    : cluster.ZoneOf(node.address.host);
  };
  std::vector<NodeName> nodes = ListNodes(cluster);
  std::erase_if(nodes, [&](const NodeName& node) { return !is_up(node) || zone_of(node).empty(); });
  std::vector<ZoneLoss> losses;
  for (const std::string& zone : zones) {
    std::multiset<std::string_view> left;
    for (const NodeName& node : nodes) {
      if (zone_of(node) != zone) left.insert(node.role);
    }
    losses.push_back({zone, HarmsWith(cluster, members, reserved, left)});
  }
  return losses;
}

}  // namespace needlepoint::deploy
