// What a result can wait for, between its window's close and its commit.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/time.h"

namespace needlepoint::timeline {

// Nodes send their waits in this order, so new ones go last.
enum class Wait : uint8_t {
  kStart,          // For its first run to begin, as after a takeover.
  kFirstHalf,      // For half of the first round's answers.
  kLaterHalves,    // Likewise, of later rounds.
  kOtherHalves,    // For the rest of each round's.
  kSlowSwitches,   // For switches that the rounds went on without.
  kBudget,         // For tuples.
  kTurn,           // For other runs' rounds, whose messages or answers it shares.
  kComputing,      // Or for its node's threads.
  kParts,          // For a part to be placed again, or for a peer's findings.
  kEarlierResult,  // Of the same query, which must be committed first.
  kCommit,
};

enum class Cause : uint8_t { kSwitches, kBudget, kComputing, kOtherRuns, kTakeover, kStore };
inline constexpr size_t kCauses = static_cast<size_t>(Cause::kStore) + 1;

struct WaitKind {
  std::string_view name;
  Cause cause;
};
inline constexpr auto kWaitKinds = std::to_array<WaitKind>({
    {"start", Cause::kTakeover},
    {"first_half", Cause::kSwitches},
    {"later_halves", Cause::kSwitches},
    {"other_halves", Cause::kSwitches},
    {"slow_switches", Cause::kSwitches},
    {"budget", Cause::kBudget},
    {"turn", Cause::kOtherRuns},
    {"computing", Cause::kComputing},
    {"parts", Cause::kOtherRuns},
    {"earlier_result", Cause::kOtherRuns},
    {"commit", Cause::kStore},
});
static_assert(kWaitKinds.size() == static_cast<size_t>(Wait::kCommit) + 1);

struct Waits {
  Nanos& operator[](Wait wait) { return all[static_cast<size_t>(wait)]; }
  Nanos operator[](Wait wait) const { return all[static_cast<size_t>(wait)]; }

  Nanos For(Cause cause) const {
    Nanos sum = 0;
    for (size_t i = 0; i < all.size(); ++i) sum += kWaitKinds[i].cause == cause ? all[i] : 0;
    return sum;
  }

  Cause MainCause() const {
    Cause most = Cause::kSwitches;
    for (size_t i = 0; i < kCauses; ++i) {
      if (For(static_cast<Cause>(i)) > For(most)) most = static_cast<Cause>(i);
    }
    return most;
  }

  std::array<Nanos, kWaitKinds.size()> all{};
};

}  // namespace needlepoint::timeline
