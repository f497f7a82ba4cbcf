#include "node/own_packets.h"

#include "capture/captures.h"
#include "live/live_source.h"

namespace needlepoint::node {
namespace {

// The other switches on its host that serve in that window or later.
std::vector<deploy::SwitchEntry> Neighbours(const deploy::ClusterFile& file,
                                            const deploy::SwitchEntry& entry,
                                            const plan::Members& members, Window from) {
  std::vector<deploy::SwitchEntry> found;
  for (const deploy::SwitchEntry& other : file.switches) {
    if (other.name == entry.name || other.address.host != entry.address.host) continue;
    const auto id = members.FindSwitchAt(other.name, other.address.ToString(), "");
    if (id && members.switches[*id].ServesFrom(from)) found.push_back(other);
  }
  return found;
}

std::vector<LiveInterface> EdgeInterfaces(const Config& config, const deploy::SwitchEntry& entry) {
  std::vector<LiveInterface> interfaces = entry.Interfaces();
  const auto core = config.core_ports.find(entry.name);
  if (core == config.core_ports.end()) return interfaces;
  std::erase_if(interfaces, [&](const LiveInterface& interface) {
    return std::ranges::count(core->second, interface.in_port) > 0;
  });
  return interfaces;
}

absl::Status CheckInterfacesDiffer(const deploy::ClusterFile& file,
                                   const deploy::SwitchEntry& entry,
                                   const std::vector<deploy::SwitchEntry>& others) {
  for (const deploy::SwitchEntry& other : others) {
    for (const LiveInterface& theirs : EdgeInterfaces(file.config, other)) {
      for (const LiveInterface& own : EdgeInterfaces(file.config, entry)) {
        if (!HaveFramesInCommon(own, theirs)) continue;
        return BadInput(
            "switch {} would count the frames of {} twice, as switch {} reads them on {}: give it "
            "another interface, or remove that switch first",
            entry.name, own.name, other.name, theirs.name);
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckAddsOwnPackets(const deploy::ClusterFile& file, const deploy::SwitchEntry& entry,
                                 const plan::Members& members) {
  const auto others = Neighbours(file, entry, members, kNever);
  const deploy::FromCapture* own = entry.Capture();
  if (own == nullptr) return CheckInterfacesDiffer(file, entry, others);
  std::vector<Capture> captures;
  for (const deploy::SwitchEntry& other : others) {
    if (const auto* theirs = other.Capture()) captures.push_back({other.name, theirs->path});
  }
  return CheckAddsOtherPackets({entry.name, own->path}, std::move(captures), file.config);
}

absl::Status CheckStartsWithOwnPackets(const deploy::ClusterFile& file,
                                       const deploy::SwitchEntry& entry, const plan::Plan& plan) {
  const std::optional<uint32_t> id = plan::FindSwitch(plan.members.topology, entry.name);
  if (id && !plan.members.switches[*id].ServesFrom(plan.from)) return absl::OkStatus();
  // `node add` has compared a capture whose extent the file gives.
  const bool is_compared = entry.Capture() != nullptr && entry.Capture()->extent;
  if (!id && !is_compared) return CheckAddsOwnPackets(file, entry, plan.members);
  return CheckInterfacesDiffer(file, entry, Neighbours(file, entry, plan.members, plan.from));
}

absl::Status CheckKeepsOwnPackets(const deploy::ClusterFile& file, const deploy::SwitchEntry& entry,
                                  const plan::Members& members, const CaptureExtent& found) {
  const deploy::FromCapture* capture = entry.Capture();
  if (capture == nullptr || members.SwitchesNamed(entry.name, kNever).empty())
    return absl::OkStatus();
  const bool is_same =
      capture->extent == found &&
      !IsIndexOutdated(capture->path, file.config, entry.name, file.IndexFileOf(entry));
  return is_same ? absl::OkStatus() : CheckAddsOwnPackets(file, entry, members);
}

}  // namespace needlepoint::node
