#include "allocate/surge_room.h"

#include <algorithm>
#include <cmath>

#include "allocate/layout.h"
#include "program/key.h"

namespace needlepoint::allocate {
namespace {

using program::TableKind;

// A victim takes about a fifth of this, over all the tables that a flood reaches.
constexpr double kRegisterBitsPerVictim = 28'000;
constexpr double kMostVictims = 16'384;

constexpr double kCellsPerVictim = 5;
constexpr double kLightCellsPerVictim = 2;  // For a follower with little traffic.
constexpr double kCacheSlotsPerVictim = 8;  // Two victims in one set shut all other pairs out.
constexpr double kSlotsPerVictim = 4;
constexpr double kShelteredSlotsPerVictim = 0.4;
constexpr double kSlotsPerRow = 2;
constexpr double kPinsPerVictim = 2;  // Victims come and go.
// A table behind a narrow filter starts with room for this part, and grows if it is hit.
constexpr double kShelteredShare = 0.2;

// At each switch that sees much of it, a count of hosts needs a spill for each host.
constexpr double kHostsPerVictim = 2;
constexpr int64_t kSampleReserve = 96;
constexpr double kLeastHostReserve = 64;

constexpr size_t kMostPrefixesOfOneNetwork = 64;
constexpr int64_t kPinnedReserveDivisor = 6;  // Of the spills that the busiest switch wants.

double Victims(const Network& network) {
  const auto bits = static_cast<double>(UsableRegisterBits(network.config.limits));
  return std::min(bits / kRegisterBitsPerVictim, kMostVictims);
}

bool IsKeyedByDestination(const std::vector<program::Operand>& operands) {
  return operands.size() == 1 && Info(operands[0].field).word == kDstWord;
}

bool CountsAllOpens(const program::Table& shape) {
  return split::OnlyOpens(shape) && std::ranges::any_of(shape.match, [](const program::Rule& rule) {
           return std::ranges::count(rule, Field::kTcpDstPort, &program::Test::field) == 0;
         });
}

bool CountsHosts(const Tap& tap) {
  const program::Table& shape = tap.source.shape;
  return tap.thinning > 1 && IsKeyedByDestination(shape.keys) &&
         IsKeyedByDestination(shape.elements) && !HasPinBitmaps(tap);
}

}  // namespace

bool HasPinBitmaps(const Tap& tap) {
  return tap.role == Role::kFollower && tap.want.pins > 0 &&
         program::BitmapMask(tap.source.shape) != 0;
}

double SurgeCells(const Tap& tap, const Network& network) {
  const program::Table& shape = tap.source.shape;
  if (!IsKeyedByDestination(shape.keys) || !split::IsNetworkWide(tap.source) || tap.load.small ||
      !shape.zoom_levels.empty()) {
    return 0;
  }
  const bool counts = shape.kind == TableKind::kReduce && shape.measures.size() == 1;
  // A follower's cells must hold little, to show that a victim has little.
  if (tap.role == Role::kFollower && counts)
    return (tap.load.hot ? kCellsPerVictim : kLightCellsPerVictim) * Victims(network);
  if (tap.role != Role::kLeader) return 0;
  // Floods of opens are the usual attack on many hosts.
  return (counts && split::OnlyOpens(shape) ? kCellsPerVictim : 0.5) * Victims(network);
}

double SurgeCacheSlots(const Tap& tap, const Network& network) {
  return CountsHosts(tap) ? kCacheSlotsPerVictim * Victims(network) : 0;
}

double SurgeSlots(const Tap& tap, const Network& network) {
  const program::Table& shape = tap.source.shape;
  const std::optional<uint32_t> key = split::ScopedKey(tap.source);
  if (!key || !IsKeyedByDestination({shape.keys[*key]})) return 0;
  if (HasPinBitmaps(tap)) return Victims(network);
  if (tap.role != Role::kLeader) return 0;
  const bool exposed = shape.keys.size() == 1 && CountsAllOpens(shape);
  return std::max(Victims(network) * (exposed ? kSlotsPerVictim : kShelteredSlotsPerVictim),
                  kSlotsPerRow * tap.load.rows);
}

double SurgePins(const Tap& tap, const Network& network) {
  const program::Table& shape = tap.source.shape;
  const std::optional<uint32_t> key = split::ScopedKey(tap.source);
  if (network.IsBaseline() || tap.want.pins == 0 || !key ||
      !IsKeyedByDestination({shape.keys[*key]}))
    return 0;
  const bool counts_for_leader = tap.role == Role::kFollower && shape.kind == TableKind::kReduce;
  const bool exposed =
      shape.keys.size() == 1 && (tap.load.hot || split::OnlyOpens(shape) || counts_for_leader);
  return kPinsPerVictim * Victims(network) * (exposed ? 1 : kShelteredShare);
}

double SurgeSkips(const Tap& tap, const Network& network) {
  // A skipped element widens every count, so it suits only queries that output none.
  const program::Table& shape = tap.source.shape;
  const auto is_destination = [](const program::Operand& key) {
    return IsKeyedByDestination({key});
  };
  const bool suits = tap.role == Role::kLeader && !tap.exact_counts && !tap.load.small &&
                     IsKeyedByDestination(shape.elements) &&
                     std::ranges::none_of(shape.keys, is_destination);
  return suits && !network.IsBaseline() ? kPinsPerVictim * Victims(network) : 0;
}

int64_t SurgeReserve(const Tap& tap, double net_share, const Network& network) {
  const double victims = net_share * Victims(network);
  if (CountsHosts(tap)) return std::llround(kLeastHostReserve + kHostsPerVictim * victims);
  const program::Table& shape = tap.source.shape;
  const bool exposed = tap.sample_shift > 0 && shape.keys.size() == 1 && !split::OnlyOpens(shape);
  return exposed ? kSampleReserve : 0;
}

bool HasScatteredScope(const Tap& tap) {
  return !tap.load.small && tap.source.scope.size() > kMostPrefixesOfOneNetwork;
}

// Among thousands of thresholds some keys are always close, and one lost spill leaves such a key in
// doubt.
int64_t PinnedReserve(const Tap& tap) {
  const program::Table& shape = tap.source.shape;
  const bool suits = shape.kind == TableKind::kDistinct && tap.role == Role::kLeader &&
                     !shape.anonymous && tap.sample_shift == 0 && HasScatteredScope(tap);
  return suits ? tap.want.spills / kPinnedReserveDivisor : 0;
}

}  // namespace needlepoint::allocate
