// Holds a switch's spills to `mirrors_per_second` in each second of a window.
//
// Each region has its own queue to the agent. Those that their meters have already refused lose
// first, and then the longest, so a flood in one region costs the others nothing. Workers read
// their lanes at their own pace, so the queues are judged only when the agent looks, by the
// packets' times.
#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "emulator/helpers.h"
#include "emulator/table_state.h"

namespace needlepoint::emulator {

class MirrorRate {
 public:
  MirrorRate(int64_t per_second, Nanos window_length)
      : per_second_(per_second), window_length_(window_length) {}

  // From 0 on. A packet from outside the window is taken for its first or last.
  uint32_t SecondOf(Nanos time, Window window) const {
    return std::clamp<Nanos>(time - window * window_length_, 0, window_length_ - 1) / kSecond;
  }

  void Begin();  // A window.
  // Each window's spills then have that much less room, evenly over its seconds.
  void Charge(int64_t packets) { charged_ = packets * kSecond / window_length_; }

  // No worker may be running.
  void DropExcess(std::deque<TableState>& tables, Helpers& helpers);

 private:
  // A window's last second may be a short one.
  int64_t RoomIn(uint32_t second) const;
  // Adds the spills since the last call to `held_`, and returns whether each second has room.
  bool Admit(const std::deque<TableState>& tables);

  int64_t per_second_;
  Nanos window_length_;
  std::vector<int64_t> held_;   // By second: at most so many mirrored spills.
  std::vector<size_t> judged_;  // By table: its first so many spills are in `held_`.
  int64_t charged_ = 0;         // Of `per_second_`.
};

}  // namespace needlepoint::emulator
