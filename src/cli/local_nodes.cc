#include "cli/local_nodes.h"

#include "capture/captures.h"
#include "cli/inputs.h"
#include "cli/standing_cluster.h"
#include "net/port_reservations.h"
#include "node/own_packets.h"

namespace needlepoint::cli {
namespace {

using allocate::Verdict;
using deploy::ClusterFile;
using deploy::SwitchEntry;
using protocol::Role;

// A node that is down or removed keeps its address, though its port is free.
absl::StatusOr<net::Address> FreeAddress(const ClusterFile& cluster, net::PortReservations& ports) {
  const std::vector<net::Address> taken = cluster.AllAddresses();
  net::Address address = cluster.planners[0].address;
  while (std::ranges::count(taken, address) > 0) {
    NP_ASSIGN_OR_RETURN(address.port, ports.Reserve());
  }
  return address;
}

// An interface that a switch had before keeps the settings that the command does not give.
std::vector<LiveInterface> WithSettingsOf(const std::vector<LiveInterface>& before,
                                          std::vector<LiveInterface> interfaces) {
  for (LiveInterface& interface : interfaces) {
    const auto same = std::ranges::find(before, interface.name, &LiveInterface::name);
    if (same == before.end()) continue;
    interface.lower_links = same->lower_links;
    interface.xdp = same->xdp;
    if (!interface.tunnel) interface.tunnel = same->tunnel;
  }
  return interfaces;
}

// Puts the switch into the file, and gives its entry there.
absl::StatusOr<SwitchEntry> List(ClusterFile& file, const SwitchEntry& entry,
                                 const net::Address& address) {
  auto listed = std::ranges::find(file.switches, entry.name, &SwitchEntry::name);
  if (listed == file.switches.end()) {
    listed = file.switches.insert(listed, {.name = entry.name, .address = address});
  }
  if (!entry.site.empty()) listed->site = entry.site;
  if (const deploy::FromCapture* capture = entry.Capture()) {
    const std::string path = std::filesystem::absolute(capture->path);
    NP_ASSIGN_OR_RETURN(const CaptureExtent extent,
                        SurveyAddedCapture(path, file.config, entry.name, file.timeline));
    if (listed->Capture() == nullptr || listed->Capture()->path != path)
      listed->source = deploy::FromCapture{path, extent};
  } else if (entry.Reads<deploy::FromInterfaces>()) {
    listed->source =
        deploy::FromInterfaces{WithSettingsOf(listed->Interfaces(), entry.Interfaces())};
  } else if (entry.Sflow() != nullptr) {
    listed->source = entry.source;
  }
  NP_RETURN_IF_ERROR(file.Validate());
  return *listed;
}

// The process comes first, so that it is ready for its first window. If it is new it joins by
// itself, and the request then only learns the outcome.
absl::StatusOr<control::Answer> StartAndJoin(StandingCluster& standing, const SwitchEntry& entry,
                                             const SubmitNodes& submit) {
  const absl::Status started = standing.Start(Role::kSwitch, {entry.name});
  if (!absl::IsDeadlineExceeded(started)) NP_RETURN_IF_ERROR(started);
  return submit(
      {{Role::kSwitch, entry.name, entry.address.ToString(), standing.cluster().SiteOf(entry)}});
}

}  // namespace

absl::StatusOr<control::Answer> AddLocalStreams(const std::string& dir, int64_t count,
                                                const SubmitNodes& submit) {
  NP_ASSIGN_OR_RETURN(const Turn turn, TakeTurn({dir}));
  NP_ASSIGN_OR_RETURN(const auto standing, StandingCluster::Open({dir}));
  NP_RETURN_IF_ERROR(standing->FollowPlans());
  net::PortReservations ports;
  std::vector<control::NodeChange> nodes;
  while (std::ssize(nodes) < count) {
    NP_ASSIGN_OR_RETURN(const net::Address address, FreeAddress(standing->cluster(), ports));
    nodes.push_back({.role = Role::kStream, .address = address.ToString()});
  }
  NP_ASSIGN_OR_RETURN(control::Answer answer, submit(nodes));
  std::set<std::string> added;
  for (const Verdict& verdict : answer.verdicts) added.insert(verdict.name);
  NP_RETURN_IF_ERROR(standing->FollowPlans());
  const absl::Status started = standing->Start(Role::kStream, added);
  standing->Keep();
  NP_RETURN_IF_ERROR(started);
  return answer;
}

absl::StatusOr<control::Answer> AddLocalSwitch(const std::string& dir, SwitchEntry entry,
                                               const SubmitNodes& submit) {
  NP_ASSIGN_OR_RETURN(const Turn turn, TakeTurn({dir}));
  NP_ASSIGN_OR_RETURN(const auto standing, StandingCluster::Open({dir}));
  NP_RETURN_IF_ERROR(standing->FollowPlans());
  const ClusterChoice choice{dir};
  NP_ASSIGN_OR_RETURN(const ClusterFile before, choice.Read());
  net::PortReservations ports;
  NP_ASSIGN_OR_RETURN(const net::Address address, FreeAddress(standing->cluster(), ports));
  ClusterFile file = before;
  NP_ASSIGN_OR_RETURN(entry, List(file, entry, address));
  const bool changed = file.switches != before.switches;
  if (changed && standing->RunsSwitch(entry.name)) {
    return BadInput("switch {} is running with other settings: remove it, and let it stop",
                    entry.name);
  }
  const plan::Members& members = standing->self().followed_members();
  if (changed || members.SwitchesNamed(entry.name, kNever).empty()) {
    NP_RETURN_IF_ERROR(node::CheckAddsOwnPackets(file, entry, members));
  }
  if (changed) NP_RETURN_IF_ERROR(deploy::WriteClusterFile(file, choice.Path()));
  NP_ASSIGN_OR_RETURN(const auto grown, StandingCluster::Open({dir}));
  absl::StatusOr<control::Answer> answer = StartAndJoin(*grown, entry, submit);
  // Without an answer from the planners, it may have joined.
  if (answer.ok() ? answer->verdicts.at(0).kind == Verdict::Kind::kRefused
                  : !absl::IsUnavailable(answer.status())) {
    if (changed) NP_RETURN_IF_ERROR(deploy::WriteClusterFile(before, choice.Path()));
    return answer;
  }
  grown->Keep();
  if (answer.ok() && changed) answer->verdicts[0].kind = Verdict::Kind::kAdmitted;
  return answer;
}

}  // namespace needlepoint::cli
