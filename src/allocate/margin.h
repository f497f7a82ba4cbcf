// Keeps some of each stage's registers free, so that a newcomer finds room without a cut to a
// running query, and leaves those queries room to grow.
#pragma once

#include "allocate/sizing.h"

namespace needlepoint::allocate {

// Register bits that programs can really use, as arrays never fill every stage.
int64_t UsableRegisterBits(const SwitchLimits& limits);

int64_t RegisterBitsOf(const program::Program& program, const SwitchLimits& limits);

// What a change to a plan must leave free. The margin has two parts: one for small newcomers, and
// one for the growth of running queries. Neither can take the other's.
class Margin {
 public:
  enum class Use : uint8_t {
    kSpareRoom,  // Leaves the margin, and a little more for large newcomers.
    kNewcomers,
    kGrowth,
  };

  Margin() = default;  // Leaves nothing.
  // For a change to the program that the plan has now.
  Margin(Use use, const Allocation& plan, const Network& network);

  bool GivesSpareRoom() const { return use_ == Use::kSpareRoom; }

  // On failure names the limit. A program that has not grown always passes. The more of their wants
  // that queries get for good, `kept_spare`, the more spare room must leave free.
  absl::Status Check(const program::Program& changed, double kept_spare, double for_slots) const;

  // What Plan::grown_share is with that program.
  double GrownShare(const program::Program& grown) const;

 private:
  double ShareAddedBy(const program::Program& program) const;
  absl::Status CheckLeaves(program::Program program, double share) const;

  Use use_ = Use::kGrowth;
  const SwitchLimits* limits_ = nullptr;  // Null if it leaves nothing.
  int64_t bits_ = 0;
  double grown_share_ = 0;
};

}  // namespace needlepoint::allocate
