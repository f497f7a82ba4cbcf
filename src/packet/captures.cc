#include "packet/captures.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/parallel.h"
#include "packet/capture_source.h"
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

}  // namespace

absl::StatusOr<Traffic> OpenCaptures(const fs::path& path, Nanos window_length,
                                     const TopologyMaker& make_topology) {
  NP_ASSIGN_OR_RETURN(const std::vector<Capture> captures, ListCaptures(path));
  WarnOfOtherFiles(path, captures);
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
  for (size_t i = 0; i < captures.size(); ++i) {
    if (captures[i].pieces.size() > 1) {
      spdlog::info("reading {} files as the switch \"{}\"", captures[i].pieces.size(), names[i]);
    }
    Warn(captures[i].path, *indexes[i]);
    for (const auto& [window, span] : indexes[i]->windows) occupied.insert(window);
  }
  Traffic traffic = {std::move(topology), window_length, ReplayTimeline(occupied), {}};
  traffic.open = [indexes = std::move(indexes), switches = traffic.topology.switches](uint32_t i) {
    return Replay(indexes[i], i, switches[i].site);
  };
  return traffic;
}

absl::StatusOr<Lanes> OpenCapture(const fs::path& path, Nanos window_length, uint32_t switch_index,
                                  uint32_t site_index, const std::vector<uint32_t>& core_ports) {
  NP_ASSIGN_OR_RETURN(std::vector<CapturePiece> pieces, ListPieces(path));
  NP_ASSIGN_OR_RETURN(auto index, IndexCapture(std::move(pieces), window_length, core_ports));
  Warn(path, *index);
  return Replay(std::move(index), switch_index, site_index);
}

}  // namespace needlepoint
