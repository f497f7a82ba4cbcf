// Lets several threads read a switch's lanes together.
#pragma once

#include <atomic>
#include <limits>
#include <mutex>
#include <vector>

#include "base/parallel.h"
#include "packet/source.h"

namespace needlepoint {

// A worker keeps to one lane while it can, as a lane's state then stays in one core's cache. When
// that lane ends it helps with the others, so no worker waits for a slower one. Thread-safe.
class LaneSharer {
 public:
  // Reads the packets before `until`. The lanes must outlive it.
  LaneSharer(const Lanes& lanes, Nanos until, int workers);

  // Overwrites the batch. False once every lane has ended or failed. Each thread needs a `worker`
  // number of its own.
  bool Read(int worker, PacketBatch& batch);

  Nanos until() const { return until_; }
  // Lanes that had ended go on to that time, so that a worker without a core holds up only its own.
  void Extend(Nanos until);

  bool HasEnded() const;
  // Whether a worker has been left without packets, since it was made or extended.
  bool HasIdled() const { return idled_; }

  // The first lane's error. No worker may be reading.
  absl::Status status() const;

 private:
  struct alignas(kLineBytes) Turn {
    std::timed_mutex mutex;  // Guards the lane and its status.
    std::atomic<Nanos> read_until = std::numeric_limits<Nanos>::min();
    absl::Status status;
  };

  bool HasEnded(const Turn& turn) const { return turn.read_until >= until_; }
  // Needs the lane's lock.
  bool ReadLane(size_t lane, PacketBatch& batch);

  const Lanes& lanes_;
  std::atomic<Nanos> until_;
  std::atomic<bool> idled_ = false;
  std::vector<Turn> turns_;      // By lane.
  std::vector<size_t> current_;  // By worker: its lane.
};

}  // namespace needlepoint
