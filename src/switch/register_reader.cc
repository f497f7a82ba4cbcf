#include "switch/register_reader.h"

#include <algorithm>

namespace needlepoint::switches {

Nanos RegisterReader::TimeFor(const emulator::Snapshot& snapshot,
                              std::span<const program::Ask> asks) {
  return RegisterReader(0).Read(snapshot, asks, 0);
}

Nanos RegisterReader::Read(const emulator::Snapshot& snapshot, std::span<const program::Ask> asks,
                           Nanos asked) {
  busy_until_ = std::max(busy_until_, asked);
  for (const program::Ask& ask : asks) {
    for (const emulator::RegisterRun& run : snapshot.TotalsOf(ask.view)) {
      if (read_.insert(run.id).second) busy_until_ += run.read_time;
    }
  }
  return busy_until_;
}

}  // namespace needlepoint::switches
