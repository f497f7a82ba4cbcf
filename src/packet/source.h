// Where a switch's packets come from: a capture, a generator or an interface.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "packet/packet.h"

namespace needlepoint {

class TransitSample;

// Marks a Read's failure after which the packets already read give no lower bounds, as some may
// have been doubled or altered.
inline absl::Status AsMiscount(const absl::Status& status) {
  return status.ok() ? status : absl::AbortedError(status.message());
}
inline bool IsMiscount(const absl::Status& status) { return absl::IsAborted(status); }

// Yields packets window after window; inside a window they need not be in time order.
// Not thread-safe.
class PacketSource {
 public:
  virtual ~PacketSource() = default;

  // Discards the packets before `time`. Moves forward only, and is cheap over any distance.
  virtual void SkipTo(Nanos time) = 0;

  // A source that cannot wait then counts its packets before `time` as dropped, which is quicker
  // than to yield them.
  virtual void ShedUntil(Nanos /*time*/) {}

  // Overwrites `batch` with the next packets from before `until`; size 0 means that none is left.
  // When `until` is a window boundary, every packet before it has been yielded by then. Otherwise
  // some may be held for a later call. Sets the batch's switch and site.
  virtual absl::Status Read(Nanos until, PacketBatch& batch) = 0;

  // Rises whenever an unknown number of packets may have gone, as when a link was down.
  virtual uint64_t Lost() { return 0; }

  // The names of the links that bring its packets and are down, as of the last Read that gave none.
  virtual std::vector<std::string> DownLinks() const { return {}; }

  // For a person: what has made Lost rise since the last call, where that is known.
  virtual std::vector<std::string> TakeDoubts() { return {}; }

  // The packets that have gone and were counted, as of the last Read that gave none.
  virtual uint64_t Dropped() const { return 0; }
  // Those of them that ShedUntil dropped, whose times are therefore known.
  virtual uint64_t Shed() const { return 0; }

  // A digest of the packets from before the last SkipTo that came too late, and were yielded since.
  // Those of several lanes add up.
  virtual uint64_t CarriedOver() const { return 0; }

  // A source that cannot be compared with others beforehand, as a capture is, adds the packets that
  // it reads from now on to `sample`, unless that is null, and yields only those that it passes.
  virtual void SampleInto(TransitSample* /*sample*/) {}

  // Whether Read may be given a time that is a little ahead, and then yields packets as they come.
  virtual bool AwaitsPackets() const { return false; }

  // Whether it is known to lack some of a window's packets, as a capture that recorded drops does.
  virtual bool Lacks(Window /*window*/) const { return false; }

  // Whether it is known to have none at all.
  virtual bool IsEmpty(Window /*window*/) const { return false; }

  // Whether its packets are the same however late they are read. An interface's are not.
  virtual bool CanWait() const { return false; }
};

// Together the lanes hold one switch's packets. Each may be read by a thread of its own.
using Lanes = std::vector<std::unique_ptr<PacketSource>>;

// A whole network's packets. `open` is thread-safe, and starts afresh on each call.
struct Traffic {
  Topology topology;
  Nanos window_length = 3 * kSecond;
  Timeline timeline;
  std::function<absl::StatusOr<Lanes>(uint32_t switch_index)> open;
};

inline constexpr uint64_t kMaxTrainingPackets = 4'000'000;  // A planner holds them in memory.

// A uniform sample of a network's packets, to plan from.
struct TrafficSample {
  std::vector<std::unique_ptr<PacketBatch>> batches;
  double windows = 0;  // How many windows' worth of packets it holds; below 1 for a large network.
};

}  // namespace needlepoint
