// The time that the agent takes to read a sealed window's totals out of the registers.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <span>

#include "emulator/data_plane.h"
#include "protocol/messages.h"

namespace needlepoint::switches {

using RegisterRuns = absl::flat_hash_map<uint64_t, Nanos>;  // The time of each, by its id.

// Those that must be read before the asks can be answered.
RegisterRuns RunsFor(const emulator::Snapshot& snapshot, std::span<const program::Ask> asks);

// Each node's part of the reading, if those that need a run share its time evenly.
std::map<protocol::NodeId, Nanos> ShareOut(const std::map<protocol::NodeId, RegisterRuns>& needs);

// It reads one run of registers at a time: those that asks wait for, in turn, and others while no
// ask waits. It never reads one twice, so all are read by the program's program::ReadTime.
class RegisterReader {
 public:
  // The banks were swapped at `began`.
  explicit RegisterReader(Nanos began) : busy_until_(began) {}

  // When these runs will have been read, after all the earlier ones. They were wanted at `asked`.
  Nanos Read(const RegisterRuns& runs, Nanos asked);

 private:
  Nanos busy_until_;
  absl::flat_hash_set<uint64_t> read_;
};

}  // namespace needlepoint::switches
