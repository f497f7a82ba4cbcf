// Lets several threads read a switch's lanes together.
#pragma once

#include <mutex>
#include <vector>

#include "base/parallel.h"
#include "packet/source.h"

namespace needlepoint {

// A worker keeps to one lane while it can, as a lane's state then stays in one core's cache. When
// that lane ends it helps with the others, so no worker waits for a slower one.
class LaneSharer {
 public:
  // Reads the packets before `until`. The lanes must outlive it.
  LaneSharer(const Lanes& lanes, Nanos until, int workers);

  // Overwrites the batch. False once every lane has ended or failed. Each thread needs a `worker`
  // number of its own.
  bool Read(int worker, PacketBatch& batch);

  // The first lane's error. No worker may be reading.
  absl::Status status() const;

 private:
  struct alignas(kLineBytes) Turn {
    std::mutex mutex;  // Guards the lane and the two below.
    bool ended = false;
    absl::Status status;
  };

  // Needs the lane's lock.
  bool ReadLane(size_t lane, PacketBatch& batch);

  const Lanes& lanes_;
  const Nanos until_;
  std::vector<Turn> turns_;      // By lane.
  std::vector<size_t> current_;  // By worker: its lane.
};

}  // namespace needlepoint
