#include "cli/local_nodes.h"

#include "cli/inputs.h"
#include "cli/standing_cluster.h"
#include "net/port_reservations.h"
#include "packet/captures.h"
#include "packet/live_source.h"

namespace needlepoint::cli {
namespace {

using launch::ClusterFile;
using launch::SwitchEntry;
using messages::Role;

// A node that is down or removed keeps its address, though its port is free.
absl::StatusOr<net::Address> FreeAddress(const ClusterFile& cluster, net::PortReservations& ports) {
  const std::vector<net::Address> taken = cluster.AllAddresses();
  net::Address address = cluster.planners[0].address;
  while (std::ranges::count(taken, address) > 0) {
    NP_ASSIGN_OR_RETURN(address.port, ports.Reserve());
  }
  return address;
}

// A switch that joins and then cannot read its packets would degrade every result.
absl::Status CheckSource(const ClusterFile& cluster, const SwitchEntry& entry) {
  if (!entry.capture.empty()) {
    return OpenCapture(entry.capture, cluster.config.window_length, 0, 0).status();
  }
  if (!entry.interface.empty()) return OpenInterface({entry.interface}).status();
  NP_ASSIGN_OR_RETURN(const auto scenario, launch::LoadScenario(cluster.inputs));
  if (planning::FindSwitch(scenario->traffic().topology, entry.name)) return absl::OkStatus();
  return BadInput("the scenario has no switch named {}: give it a --capture", entry.name);
}

// Puts the switch into the file, and gives its entry there.
absl::StatusOr<SwitchEntry> List(ClusterFile& file, const SwitchEntry& entry,
                                 const net::Address& address) {
  auto listed = std::ranges::find(file.switches, entry.name, &SwitchEntry::name);
  if (listed == file.switches.end()) {
    listed = file.switches.insert(listed, {.name = entry.name, .address = address});
  }
  if (!entry.site.empty()) listed->site = entry.site;
  if (!entry.capture.empty() || !entry.interface.empty()) {
    listed->capture = entry.capture;
    listed->interface = entry.interface;
  }
  NP_RETURN_IF_ERROR(file.Validate());
  NP_RETURN_IF_ERROR(CheckSource(file, *listed));
  return *listed;
}

}  // namespace

absl::StatusOr<planner::Answer> AddLocalStreams(const std::string& dir, int64_t count,
                                                const SubmitNodes& submit) {
  NP_ASSIGN_OR_RETURN(const Descriptor turn, TakeTurn({dir}));
  NP_ASSIGN_OR_RETURN(const auto standing, StandingCluster::Open({dir}));
  NP_RETURN_IF_ERROR(standing->FollowPlans());
  net::PortReservations ports;
  std::vector<planner::NodeChange> nodes;
  while (std::ssize(nodes) < count) {
    NP_ASSIGN_OR_RETURN(const net::Address address, FreeAddress(standing->cluster(), ports));
    nodes.push_back({.role = Role::kStream, .address = address.ToString()});
  }
  NP_ASSIGN_OR_RETURN(planner::Answer answer, submit(nodes));
  std::set<std::string> added;
  for (const planning::Verdict& verdict : answer.verdicts) added.insert(verdict.name);
  NP_RETURN_IF_ERROR(standing->FollowPlans());
  NP_RETURN_IF_ERROR(standing->Start(Role::kStream, added));
  return answer;
}

absl::StatusOr<planner::Answer> AddLocalSwitch(const std::string& dir, SwitchEntry entry,
                                               const SubmitNodes& submit) {
  NP_ASSIGN_OR_RETURN(const Descriptor turn, TakeTurn({dir}));
  NP_ASSIGN_OR_RETURN(const auto standing, StandingCluster::Open({dir}));
  NP_RETURN_IF_ERROR(standing->FollowPlans());
  const ClusterChoice choice{dir};
  NP_ASSIGN_OR_RETURN(ClusterFile file, choice.Read());
  if (!entry.capture.empty()) entry.capture = std::filesystem::absolute(entry.capture);
  net::PortReservations ports;
  NP_ASSIGN_OR_RETURN(const net::Address address, FreeAddress(standing->cluster(), ports));
  const std::vector<SwitchEntry> before = file.switches;
  NP_ASSIGN_OR_RETURN(entry, List(file, entry, address));
  const bool changed = std::ranges::count(before, entry) == 0;
  if (changed && standing->RunsSwitch(entry.name)) {
    return BadInput("switch {} is running with other settings: remove it, and let it stop",
                    entry.name);
  }
  NP_ASSIGN_OR_RETURN(
      planner::Answer answer,
      submit({{Role::kSwitch, entry.name, entry.address.ToString(), file.SiteOf(entry)}}));
  if (answer.verdicts.at(0).kind == planning::Verdict::Kind::kRefused) return answer;
  if (changed) NP_RETURN_IF_ERROR(launch::WriteClusterFile(file, choice.Path()));
  NP_ASSIGN_OR_RETURN(const auto grown, StandingCluster::Open({dir}));
  NP_RETURN_IF_ERROR(grown->Start(Role::kSwitch, {entry.name}));
  return answer;
}

}  // namespace needlepoint::cli
