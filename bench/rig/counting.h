// One switch's window as bytes: made from its packets, and turned back into what its agent holds.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "deploy/inputs.h"
#include "emulator/sealed_window.h"
#include "emulator/sharing_plane.h"

namespace needlepoint::rig {

// The switches that a rig runs.
struct Network {
  static Network Of(const deploy::Inputs& inputs);  // With a scenario.

  SwitchLimits limits;
  Traffic traffic;
  std::function<std::vector<double>(Window)> loads;  // By switch.

  std::unique_ptr<emulator::SharingPlane> MakePlane(uint32_t index) const;
  std::vector<uint32_t> BusiestFirst(Window window) const;
};

// What all switches run one window with. Besides the network, nothing else decides what they count.
struct Tables {
  Window window = 0;
  program::Program program;
  std::vector<emulator::TableEntries> entries;  // By table.
};

// Sends each of the switch's packets through the real pipeline, in the order of their times.
absl::StatusOr<std::string> Count(const Network& network, const Tables& tables, uint32_t index);

// What a switch's data plane gives its agent in one window.
struct Counted {
  std::unique_ptr<emulator::Preview> preview;  // May be null, like the data plane's.
  std::unique_ptr<emulator::Snapshot> snapshot;
};

// If there is none, one that knows nothing.
std::unique_ptr<emulator::Snapshot> SnapshotOf(Counted counted);

// All the switches' snapshots of a window share one copy of its program and its entries.
class Restorer {
 public:
  // `network` outlives it.
  explicit Restorer(const Network& network)
      : network_(network), pasts_(network.traffic.topology.switches.size()) {}

  // Windows ascend.
  void Begin(const Tables& tables);

  // Takes what Count gave. Different switches may be restored at once.
  absl::StatusOr<Counted> Restore(uint32_t index, std::string_view bytes);

 private:
  const Network& network_;
  uint64_t program_hash_ = 0;
  std::shared_ptr<const emulator::ProgramLayout> layout_;
  std::vector<std::shared_ptr<const emulator::Refinement>> refinements_;
  std::vector<emulator::LastWindow> pasts_;  // By switch.
};

}  // namespace needlepoint::rig
