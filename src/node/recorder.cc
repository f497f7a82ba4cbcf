#include "node/recorder.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "base/process.h"
#include "deploy/state_folder.h"

namespace needlepoint::node {

std::shared_ptr<past::Agent> MakeRecorder(const deploy::ClusterFile& file,
                                          const deploy::SwitchEntry& entry,
                                          const Topology& topology, uint32_t id,
                                          runtime::Environment& environment,
                                          const std::filesystem::path& dir) {
  const auto is_here = [&](const deploy::SwitchEntry& other) {
    return other.address.host == entry.address.host ||
           (other.address.IsLoopback() && entry.address.IsLoopback());
  };
  const int64_t switches = std::ranges::count_if(file.switches, is_here);
  const int64_t bytes = file.config.recording_bytes / switches;
  const int64_t samples = past::SamplesPerWindow(file.config, bytes);
  if (dir.empty() || file.scratch || file.speed == 0 || samples == 0) return nullptr;
  // A switch's name may have any bytes.
  const std::filesystem::path folder =
      deploy::StateFolder{dir}.Recordings(file.id) / fmt::format("{:016x}", HashBytes(entry.name));
  past::Agent::Options options{.self = topology.switches[id],
                               .site = topology.sites[topology.switches[id].site],
                               .place = {folder, file.config.window_length, bytes, switches},
                               .samples_per_window = samples,
                               .workers = static_cast<int>(std::max<int64_t>(entry.threads, 1)),
                               .is_sampled = file.IsSampled(entry),
                               .yield = YieldToOtherThreads};
  return std::make_shared<past::Agent>(std::move(options), environment);
}

}  // namespace needlepoint::node
