#include "node/recorder.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/hash.h"
#include "base/process.h"
#include "deploy/state_folder.h"
#include "past/sweeper.h"

namespace needlepoint::node {
namespace {

bool MayHaveRecordings(const deploy::ClusterFile& file, const std::filesystem::path& dir) {
  return !dir.empty() && !file.scratch && file.speed != 0;
}

int64_t SwitchesOnHostOf(const deploy::ClusterFile& file, const deploy::SwitchEntry& entry) {
  return std::ranges::count_if(file.switches, [&](const deploy::SwitchEntry& other) {
    return other.address.host == entry.address.host ||
           (other.address.IsLoopback() && entry.address.IsLoopback());
  });
}

// A switch's name may have any bytes.
std::filesystem::path RecordingOf(const deploy::ClusterFile& file, const deploy::SwitchEntry& entry,
                                  const std::filesystem::path& dir) {
  return deploy::StateFolder{dir}.Recordings(file.id) /
         fmt::format("{:016x}", HashBytes(entry.name));
}

}  // namespace

void SweepRecordings(const deploy::ClusterFile& file, const deploy::SwitchEntry* self,
                     runtime::EventLoop& loop, const std::filesystem::path& dir) {
  if (!MayHaveRecordings(file, dir)) return;
  past::Sweeping sweeping{.folder = deploy::StateFolder{dir}.Recordings(file.id)};
  sweeping.after = std::bind_front(&runtime::EventLoop::AfterWall, &loop);
  if (file.config.recording_bytes > 0) {
    if (self != nullptr &&
        past::SamplesPerWindow(file.config,
                               file.config.recording_bytes / SwitchesOnHostOf(file, *self)) > 0)
      sweeping.own = RecordingOf(file, *self, dir);
    for (const deploy::SwitchEntry& entry : file.switches)
      sweeping.expected.insert(RecordingOf(file, entry, dir));
  }
  past::StartSweeping(std::move(sweeping), loop);
}

std::shared_ptr<past::Agent> MakeRecorder(const deploy::ClusterFile& file,
                                          const deploy::SwitchEntry& entry,
                                          const runtime::Cluster& cluster,
                                          const plan::Members& members, uint32_t id,
                                          runtime::Environment& environment,
                                          const std::filesystem::path& dir) {
  const int64_t switches = SwitchesOnHostOf(file, entry);
  const int64_t bytes = file.config.recording_bytes / switches;
  const int64_t samples = past::SamplesPerWindow(file.config, bytes);
  if (!MayHaveRecordings(file, dir) || samples == 0) return nullptr;
  const std::filesystem::path folder = RecordingOf(file, entry, dir);
  const Topology& topology = cluster.topology;
  past::Agent::Options options{
      .self = topology.switches[id],
      .site = topology.sites[topology.switches[id].site],
      .place = {folder, file.config.window_length, bytes, switches},
      .samples_per_window = samples,
      .workers = static_cast<int>(std::max<int64_t>(entry.threads, 1)),
      .is_sampled = file.IsSampled(entry),
      .yield = YieldToOtherThreads,
      .address = id < members.switches.size() ? members.switches[id].address : "",
      .may_recount = entry.Reads<deploy::FromInterfaces>(),
      .time_leaps = cluster.timeline.stretches.size() > 1};
  return std::make_shared<past::Agent>(std::move(options), environment);
}

}  // namespace needlepoint::node
