#include "switch/register_reader.h"

#include <algorithm>

namespace needlepoint::switches {

RegisterRuns RunsFor(const emulator::Snapshot& snapshot, std::span<const program::Ask> asks) {
  RegisterRuns runs;
  for (const program::Ask& ask : asks) {
    for (const emulator::RegisterRun& run : snapshot.TotalsOf(ask)) runs[run.id] = run.read_time;
  }
  return runs;
}

std::map<protocol::NodeId, Nanos> ShareOut(const std::map<protocol::NodeId, RegisterRuns>& needs) {
  absl::flat_hash_map<uint64_t, int64_t> readers;
  for (const auto& [node, runs] : needs) {
    for (const auto& [id, time] : runs) ++readers[id];
  }
  std::map<protocol::NodeId, Nanos> shares;
  for (const auto& [node, runs] : needs) {
    Nanos& share = shares[node];
    for (const auto& [id, time] : runs) share += time / readers[id];
  }
  return shares;
}

Nanos RegisterReader::Read(const RegisterRuns& runs, Nanos asked) {
  busy_until_ = std::max(busy_until_, asked);
  for (const auto& [id, time] : runs) {
    if (read_.insert(id).second) busy_until_ += time;
  }
  return busy_until_;
}

}  // namespace needlepoint::switches
