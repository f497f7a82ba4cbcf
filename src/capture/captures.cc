#include "capture/captures.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/parallel.h"
#include "capture/capture_source.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

namespace fs = std::filesystem;

void Warn(const fs::path& path, const CaptureIndex& index) {
  for (const std::string& warning : index.warnings) spdlog::warn("{}: {}", path.string(), warning);
}

absl::StatusOr<Lanes> Replay(std::shared_ptr<const CaptureIndex> index, uint32_t switch_index,
                             uint32_t site_index) {
  Lanes lanes(1);
  NP_ASSIGN_OR_RETURN(lanes[0], ReplayCapture(std::move(index), switch_index, site_index));
  return lanes;
}

absl::Status CheckPortsAreBelow(uint32_t ports, const Topology::Switch& origin) {
  for (const uint32_t port : origin.core_ports) {
    if (port < ports) continue;
    return BadInput(
        "[core_ports] names port {} of `{}`, whose packets come in at {}. A pcapng file of several "
        "interfaces tells ports apart, and so does `tcpdump -i any -y LINUX_SLL2`",
        port, origin.name, ports == 1 ? "port 0" : fmt::format("ports 0 to {}", ports - 1));
  }
  return absl::OkStatus();
}

// Linux's numbers are known only from the frames, so an idle port cannot be told from a wrong one.
absl::Status CheckCorePorts(const CaptureIndex& index, const Topology::Switch& origin) {
  if (index.named_ports.empty()) {
    return index.ports == 0 ? absl::OkStatus() : CheckPortsAreBelow(index.ports, origin);
  }
  for (const uint32_t port : origin.core_ports) {
    if (index.named_ports.contains(port)) continue;
    spdlog::warn("[core_ports] names port {} of `{}`, which has packets only at {}", port,
                 origin.name, fmt::join(index.named_ports, ", "));
  }
  return absl::OkStatus();
}

// Lost windows get their results, as they are not known to be empty. Of a very long loss, those at
// its ends do: `previous` looks back at them.
void AddLostWindows(const WindowSet& lost, std::set<Window>& replayed) {
  constexpr int64_t kMostLostWindows = 10'000;
  constexpr int64_t kLostWindowsAtAnEnd = 100;
  if (replayed.empty()) return;
  const WindowSet::interval_type all(*replayed.begin(), *replayed.rbegin());
  for (const auto& stretch : lost& all) {
    const Window first = stretch.lower();
    const Window last = stretch.upper();
    const int64_t kept = last - first < kMostLostWindows ? kMostLostWindows : kLostWindowsAtAnEnd;
    for (int64_t i = 0; i < kept && i <= last - first; ++i) replayed.insert({first + i, last - i});
  }
}

}  // namespace

absl::Status CheckHasOnlyPortZero(const Topology::Switch& origin) {
  return CheckPortsAreBelow(1, origin);
}

absl::StatusOr<Traffic> OpenCaptures(const fs::path& path, Nanos window_length,
                                     const TopologyMaker& make_topology, CaptureUse use,
                                     std::vector<CaptureExtent>* extents) {
  NP_ASSIGN_OR_RETURN(const std::vector<Capture> captures, ListCaptures(path));
  NP_RETURN_IF_ERROR(CheckOtherFiles(path, captures));
  std::vector<std::string> names;
  std::ranges::transform(captures, std::back_inserter(names), &Capture::switch_name);
  Topology topology = make_topology(names);
  NP_CHECK(topology.switches.size() == captures.size());
  std::vector<std::shared_ptr<const CaptureIndex>> indexes(captures.size());
  NP_RETURN_IF_ERROR(ParallelFor(captures.size(), CoreCount(), [&](size_t i, size_t /*thread*/) {
    NP_ASSIGN_OR_RETURN(indexes[i], IndexCapture(captures[i].pieces, window_length,
                                                 topology.switches[i].core_ports));
    return absl::OkStatus();
  }));

  std::set<Window> occupied;
  WindowSet lost;
  for (size_t i = 0; i < captures.size(); ++i) {
    if (captures[i].pieces.size() > 1) {
      spdlog::info("reading {} files as the switch \"{}\"", captures[i].pieces.size(), names[i]);
    }
    Warn(captures[i].path, *indexes[i]);
    for (const auto& [window, span] : indexes[i]->windows) occupied.insert(window);
    lost += indexes[i]->lacking;
    if (use == CaptureUse::kReplay)
      NP_RETURN_IF_ERROR(CheckCorePorts(*indexes[i], topology.switches[i]));
    if (extents != nullptr) extents->push_back(indexes[i]->extent);
  }
  if (use == CaptureUse::kReplay) AddLostWindows(lost, occupied);
  Traffic traffic = {std::move(topology), window_length, ReplayTimeline(occupied), {}};
  traffic.open = [indexes = std::move(indexes), switches = traffic.topology.switches](uint32_t i) {
    return Replay(indexes[i], i, switches[i].site);
  };
  return traffic;
}

absl::StatusOr<Lanes> OpenCapture(const fs::path& path, Nanos window_length,
                                  const Topology::Switch& origin, CaptureExtent& known) {
  NP_ASSIGN_OR_RETURN(std::vector<CapturePiece> pieces, ListPieces(path));
  NP_ASSIGN_OR_RETURN(auto index,
                      IndexCapture(std::move(pieces), window_length, origin.core_ports, known));
  Warn(path, *index);
  NP_RETURN_IF_ERROR(CheckCorePorts(*index, origin));
  if (const CaptureExtent& now = index->extent; known.packets == 0) {
    known = now;
  } else if (now.packets > 0) {
    known = {std::min(known.first, now.first), std::max(known.last, now.last),
             std::max(known.packets, now.packets), known.unread_files};
  }
  return Replay(std::move(index), 0, 0);
}

}  // namespace needlepoint
