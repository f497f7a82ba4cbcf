// Moves packets from a switch's lanes through its data plane, off the role's thread.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "emulator/data_plane.h"
#include "packet/source.h"
#include "packet/transit_sample.h"
#include "runtime/environment.h"
#include "switch/recorder.h"

namespace needlepoint::switches {

using OpenLanes = std::function<absl::StatusOr<Lanes>()>;
// How long after each window's close a slow switch seals it.
using DelayByWindow = std::function<Nanos(Window)>;

// One step at a time: call the next only after the last one's `done`.
class Pump {
 public:
  struct Change {
    std::shared_ptr<const program::Program> program;  // Null keeps the last one.
    std::vector<program::Focus> focus;
    emulator::DataPlane::Serves serves;  // With a program.
  };
  struct Opening {
    Window window = 0;
    Nanos from = 0;  // Earlier packets are discarded.
    bool reopen = false;
    std::optional<uint64_t> sample_seed;  // Without one, it takes no TransitSample.
    std::shared_ptr<CopyFilter> copy_filter;
  };
  struct Slice {
    absl::Status status;          // After an error, each slice has it until the lanes are reopened.
    bool lost_packets = false;    // An unknown number.
    uint64_t dropped = 0;         // Of any time up to now.
    uint64_t shed = 0;            // Dropped too, but from before `shed_until`.
    Nanos until = 0;              // That it ran to.
    uint64_t carried_over = 0;    // Into the open window so far: see PacketSource.
    bool can_wait = false;        // All the lanes can.
    bool awaits_packets = false;  // The next slice may be run before its time.
    std::vector<std::string> down_links;
    std::vector<std::string> doubts;  // See PacketSource.
    int crew = 1;                     // In the end.
  };

  // Without a `plane`, it makes an emulator.
  Pump(const runtime::Cluster& cluster, uint32_t index, runtime::Environment& environment,
       Lanes lanes, int workers, OpenLanes reopen, std::unique_ptr<emulator::DataPlane> plane);
  ~Pump();

  void RecordWith(std::shared_ptr<Recorder> recorder);  // Before any step.

  bool CanReopen() const;
  bool HasSeveralLanes() const;
  int workers() const { return static_cast<int>(offloaded_.size()); }
  int64_t packets() const;
  std::vector<program::Focus> Wanted() const;  // Only while none of its work runs.
  TransitSample SampledPackets() const;        // Of the last window, between slices.

  // Makes the change for the next window, and then opens that if there is an `opening`. `done` is
  // told why, if the program was refused; the last one then stays. Without an `opening`, it may
  // overlap calls of other functions.
  void Prepare(Change change, std::optional<Opening> opening,
               std::function<void(absl::Status)> done);
  // With no window open, empties the lanes that cannot wait of their packets before `until`.
  void Discard(Nanos until, std::function<void(Slice)> done);
  // Wakes only the first `crew` workers. Live lanes drop their packets before `shed_until`.
  void Run(Nanos until, Nanos shed_until, int crew, std::function<void(Slice)> done);
  // May be called at any time. Doubles the crew of a slice that is running.
  void Reinforce();
  // May be called at any time. If a slice is running and some of its workers have run out of
  // packets, lets them go on to that later time.
  void Extend(Nanos until);
  void Peek(std::function<void(std::unique_ptr<emulator::Preview>)> done);
  void ReadDigests(std::shared_ptr<const std::vector<program::DigestAsk>> asks,
                   emulator::DigestFilter filter,
                   std::function<void(std::vector<std::vector<program::Digest>>)> done);
  void Seal(std::function<void(std::unique_ptr<emulator::Snapshot>)> done);

 private:
  struct Shared;  // With work in flight, which may outlive the pump.

  // Each worker has its own thread, so that its caches stay warm from one slice to the next.
  void Offload(int worker, std::function<void()> work, std::function<void()> done);
  int FreeWorker() const;  // The first that has come back from its slices.
  // The first thread that is free does the work, and the data plane may have the others help.
  void OffloadToAll(const std::function<void()>& work, const std::function<void()>& done);
  void CallCrew();
  void Wake(int worker);
  void EndSliceIfOver();

  std::vector<bool> offloaded_;  // By worker: it has been woken for a slice, and has not come back.
  int crew_ = 1;
  std::function<void(Slice)> slice_done_;
  uint64_t helpers_round_ = 0;
  // The open window is an empty one of a replay. Waking a thread would cost more than its work.
  bool light_ = false;
  runtime::Environment& environment_;
  const std::shared_ptr<Shared> shared_;
};

}  // namespace needlepoint::switches
