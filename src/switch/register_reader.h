// The time that the agent takes to read a sealed window's totals out of the registers.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>

#include "emulator/data_plane.h"

namespace needlepoint::switches {

// It reads one run of registers at a time: those that asks wait for, in turn, and others while no
// ask waits. It never reads one twice, so all are read by the program's program::ReadTime.
class RegisterReader {
 public:
  // The banks were swapped at `began`.
  explicit RegisterReader(Nanos began) : busy_until_(began) {}

  // What the asks would take if nothing had been read yet.
  static Nanos TimeFor(const emulator::Snapshot& snapshot, std::span<const program::Ask> asks);

  // When these asks can be answered, after all the earlier ones. They were put at `asked`.
  Nanos Read(const emulator::Snapshot& snapshot, std::span<const program::Ask> asks, Nanos asked);

 private:
  Nanos busy_until_;
  absl::flat_hash_set<uint64_t> read_;
};

}  // namespace needlepoint::switches
