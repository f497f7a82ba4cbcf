#include "allocate/margin.h"

#include <algorithm>

#include "allocate/slot_room.h"
#include "program/limits.h"

namespace needlepoint::allocate {
namespace {

// Of the registers.
constexpr double kGrowthShare = 2.0 / 64;
constexpr double kMarginShare = kGrowthShare + 1.0 / 64;
constexpr double kFreeShare = kMarginShare + 1.0 / 64;
constexpr double kRoomyFreeShare = 1.0 / 3;        // If queries get all that they want.
constexpr double kSmallNewcomerShare = 1.0 / 512;  // The most that a small newcomer adds.

}  // namespace

int64_t UsableRegisterBits(const SwitchLimits& limits) {
  // The first stage looks fields up, and the last one meters.
  return std::max<int64_t>(1, limits.stages - 2) * limits.register_bits_per_stage;
}

int64_t RegisterBitsOf(const program::Program& program, const SwitchLimits& limits) {
  int64_t bits = 0;
  for (const program::Table& table : program.tables) {
    for (const program::Array& array : program::ArraysOf(table, limits)) bits += array.Bits();
  }
  return bits;
}

Margin::Margin(Use use, const Allocation& plan, const Network& network)
    : use_(use),
      limits_(network.IsBaseline() ? nullptr : &network.config.limits),
      bits_(RegisterBitsOf(WithoutSlots(plan.program), network.config.limits)),
      grown_share_(plan.grown_share) {}

absl::Status Margin::Check(const program::Program& changed, double kept_spare,
                           double for_slots) const {
  const double added = ShareAddedBy(changed);
  if (added <= 0) return absl::OkStatus();
  const double for_growth = std::max(0.0, kGrowthShare - grown_share_);
  if (GivesSpareRoom())
    return CheckLeaves(changed, std::max({kFreeShare, kept_spare * kRoomyFreeShare, for_slots}));
  if (use_ == Use::kGrowth && added <= for_growth) return absl::OkStatus();
  const bool small = use_ == Use::kNewcomers && added <= kSmallNewcomerShare;
  return CheckLeaves(changed, small ? for_growth : kMarginShare);
}

double Margin::GrownShare(const program::Program& grown) const {
  if (limits_ == nullptr || CheckLeaves(grown, kMarginShare).ok()) return 0;
  return std::clamp(grown_share_ + ShareAddedBy(grown), 0.0, kGrowthShare);
}

double Margin::ShareAddedBy(const program::Program& program) const {
  if (limits_ == nullptr) return 0;
  return static_cast<double>(RegisterBitsOf(program, *limits_) - bits_) /
         static_cast<double>(UsableRegisterBits(*limits_));
}

absl::Status Margin::CheckLeaves(program::Program program, double share) const {
  SwitchLimits smaller = *limits_;
  int64_t& bits = smaller.register_bits_per_stage;
  bits -= static_cast<int64_t>(share * static_cast<double>(bits));
  return program::Place(program, smaller);
}

}  // namespace needlepoint::allocate
