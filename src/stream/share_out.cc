#include "stream/share_out.h"

#include <algorithm>
#include <compare>
#include <limits>
#include <numeric>

namespace needlepoint::stream {
namespace {

// A hopeless run on the pool counts as this many times its size.
constexpr int64_t kOutgrownFactor = 4;

constexpr int64_t kNoLimit = std::numeric_limits<int64_t>::max();

enum class Tier : uint8_t {
  kOverdue,   // A last few rounds, before the next window's runs, which have time.
  kAssured,   // Of the hopeless, only the light.
  kOutgrown,  // May be exact, with more than was expected.
  kHopeless,
  kForPeer,
};

// The lesser goes first.
struct Turn {
  Tier tier = Tier::kAssured;
  int64_t size = 0;
  size_t claim = 0;
  int64_t most = 0;  // Of a grant.
  auto operator<=>(const Turn&) const = default;
};

void AddTurns(size_t i, const Claim& claim, int64_t assured, int64_t light,
              std::vector<Turn>& turns) {
  const int64_t size = claim.spent + assured;
  if (claim.hopeless || claim.for_peer) {
    const Tier tier = claim.for_peer ? Tier::kForPeer : Tier::kHopeless;
    const bool is_light = !claim.for_peer && size <= light;
    if (assured > 0) turns.push_back({is_light ? Tier::kAssured : tier, size, i, assured});
    turns.push_back(
        {tier, std::max(light + kOutgrownFactor * claim.spent + claim.wanted, size), i, kNoLimit});
    return;
  }
  if (claim.overdue) turns.push_back({Tier::kOverdue, size, i, light});
  // Among equals, the nearest to its end goes first.
  const int64_t to_go = std::max(assured, claim.usual - claim.spent);
  if (assured > 0)
    turns.push_back({Tier::kAssured, size <= light ? size : std::max(light, to_go), i, assured});
  // A round's price is far more than a light run takes, and cut down it would need many rounds.
  if (claim.spent < light) turns.push_back({Tier::kAssured, light + claim.spent, i, light});
  // These keep their order, so that one is finished at a time: equal shares leave all short.
  turns.push_back({Tier::kOutgrown, claim.usual, i, kNoLimit});
}

// A grant, and room for the next rounds. Room that is kept may go unused, so only a light run's
// worth is kept from those that can be exact.
struct Kept {
  int64_t from_all = 0;
  int64_t from_hopeless = 0;
};

Kept RoomFor(const Claim& claim, int64_t grant, int64_t assured, int64_t light) {
  int64_t next_rounds = std::max(assured, std::min(claim.spent, light));
  if (claim.hopeless || claim.for_peer) next_rounds = assured > 0 ? assured : claim.spent;
  const int64_t now = std::max(grant, claim.least);
  return {std::max(now, std::min(next_rounds, light) - claim.in_flight),
          std::max(now, next_rounds - claim.in_flight)};
}

}  // namespace

Allowances::Allowances(std::span<const Claim> claims, int64_t capacity)
    : claims_(claims), assured_(claims.size()) {
  std::vector<int64_t> beyond(claims.size());  // Usual needs, past the reservation.
  for (size_t i = 0; i < claims.size(); ++i) {
    const Claim& claim = claims[i];
    assured_[i] = std::max<int64_t>(claim.reserved - claim.spent, 0);
    beyond[i] = std::max<int64_t>(claim.usual - claim.spent - assured_[i], 0);
    if (!claim.parked) all_assured_ += assured_[i];
  }
  std::vector<size_t> order(claims.size());
  std::iota(order.begin(), order.end(), 0);
  // Each is met in full, as a part of it would leave the run inexact.
  std::ranges::stable_sort(order, {}, [&](size_t i) { return beyond[i]; });
  for (const size_t i : order) {
    const int64_t step = std::clamp<int64_t>(capacity - all_assured_, 0, beyond[i]);
    assured_[i] += step;
    if (!claims[i].parked) all_assured_ += step;
    if (!claims[i].parked && claims[i].hopeless) at_risk_ += step;
    if (!OnThePool(i)) continue;
    Crowd& crowd = claims[i].for_peer ? for_peers_ : own_;
    crowd = {crowd.runs + 1, crowd.spent + claims[i].spent};
  }
}

int64_t Allowances::AheadOfTheHopeless(size_t index, int64_t capacity) const {
  const int64_t own = assured_[index];
  return std::min(capacity, own + std::max<int64_t>(capacity - all_assured_ + at_risk_, 0));
}

int64_t Allowances::Of(size_t index, int64_t capacity) const {
  const Claim& claim = claims_[index];
  const int64_t own = assured_[index];
  const int64_t pool = std::max<int64_t>(capacity - all_assured_ - (claim.parked ? own : 0), 0);
  const int64_t base = claim.spent + own;
  Crowd crowd = own_;
  if (claim.for_peer) crowd = {crowd.runs + for_peers_.runs, crowd.spent + for_peers_.spent};
  if (!OnThePool(index)) crowd = {crowd.runs + 1, crowd.spent + base};
  const int64_t level = (pool + crowd.spent) / crowd.runs;
  return std::min(capacity, own + std::clamp<int64_t>(level - base, 0, pool));
}

void FavourLightRuns(int64_t light, Claim& claim) {
  claim.usual = std::max(claim.usual, claim.reserved);
  const int64_t firm = std::min(claim.usual, light);
  claim.reserved = claim.hopeless ? std::min(claim.reserved, firm) : std::max(claim.reserved, firm);
}

std::vector<int64_t> ShareOut(std::span<const Claim> claims, const Allowances& allowances,
                              const Supply& supply) {
  std::vector<Turn> turns;
  for (size_t i = 0; i < claims.size(); ++i) {
    if (claims[i].wanted == 0 && !claims[i].wants_more_soon) continue;
    AddTurns(i, claims[i], allowances.Assured(i), supply.light, turns);
  }
  std::ranges::sort(turns);

  std::vector<int64_t> grants(claims.size());
  std::vector<Kept> kept(claims.size());
  Kept all;
  const auto keep = [&](size_t i, Kept room) {
    all.from_all += room.from_all - kept[i].from_all;
    all.from_hopeless += room.from_hopeless - kept[i].from_hopeless;
    kept[i] = room;
  };
  for (size_t i = 0; i < claims.size(); ++i) {
    if (!claims[i].slight || claims[i].wanted > supply.available - all.from_all) continue;
    grants[i] = claims[i].wanted;
    keep(i, {grants[i], grants[i]});
  }
  for (const Turn& turn : turns) {
    const size_t i = turn.claim;
    const Claim& claim = claims[i];
    keep(i, {});
    const bool yields = turn.tier >= Tier::kHopeless;
    int64_t left = supply.available - (yields ? all.from_hopeless : all.from_all);
    if (yields) left -= supply.upcoming;
    const int64_t most = std::min(left, std::max(turn.most, claim.least));
    if (most >= claim.least) grants[i] = std::clamp(most, grants[i], claim.wanted);
    keep(i, RoomFor(claim, grants[i], allowances.Assured(i), supply.light));
  }
  return grants;
}

}  // namespace needlepoint::stream
