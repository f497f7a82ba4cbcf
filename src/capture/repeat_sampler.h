// A quick look at one sender's frames, to spare most captures the search for a bridge's copies.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "capture/copy_rules.h"
#include "capture/doubled_links.h"

namespace needlepoint {

class RepeatSampler {
 public:
  // Takes a frame's hash, and gives whether it is known to have come before.
  bool Add(uint64_t frame, Nanos time) {
    const bool repeats = Add(frame, time, tiers_[0]);
    for (size_t i = 1; i < tiers_.size() && frame >> (64 - kBitsPerTier * i) == 0; ++i) {
      Add(frame, time, tiers_[i]);
    }
    return repeats;
  }

  void StartPeriod() {
    may_show_bridge_ = MayShowBridge();
    for (Tier& tier : tiers_) tier.frames = tier.seen_at_each_side = 0;
  }

  // Whether most frames of some period came as often as a bridge has sides.
  bool MayShowBridge() const {
    const auto forgot_few = [](const Tier& tier) { return tier.frames < kSlots / 4; };
    const Tier& tier = *std::find_if(tiers_.begin(), tiers_.end() - 1, forgot_few);
    return may_show_bridge_ || 2 * tier.seen_at_each_side > tier.frames;
  }

 private:
  static constexpr int kBitsPerTier = 3;
  static constexpr int64_t kSlots = 4'096;

  struct Slot {
    uint64_t frame = 0;
    Nanos first = 0;
    int64_t count = 0;
  };
  // Each takes fewer of the frames than the one before, and so remembers them longer.
  struct Tier {
    std::array<Slot, kSlots> slots;
    int64_t frames = 0;  // That were new in this period.
    int64_t seen_at_each_side = 0;
  };

  static bool Add(uint64_t frame, Nanos time, Tier& tier) {
    Slot& slot = tier.slots[frame % kSlots];
    if (slot.frame != frame || time - slot.first > kLongestForwarding) {
      slot = {frame, time, 1};
      ++tier.frames;
      return false;
    }
    ++slot.count;
    tier.seen_at_each_side += slot.count == 2 ? 1 : slot.count == kMostSides + 1 ? -1 : 0;
    return true;
  }

  std::array<Tier, 4> tiers_;
  bool may_show_bridge_ = false;
};

}  // namespace needlepoint
