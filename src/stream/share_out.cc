#include "stream/share_out.h"

#include <algorithm>
#include <compare>
#include <numeric>

namespace needlepoint::stream {
namespace {

// A run on the pool has outgrown what was expected of it, so it counts as this many times its size.
constexpr int64_t kOutgrownFactor = 4;

// A claim has one turn for what it is assured of, and one at the pool. The lesser goes first.
struct Turn {
  bool for_peer = false;
  bool hopeless = false;
  int64_t size = 0;
  size_t claim = 0;
  bool from_pool = false;
  auto operator<=>(const Turn&) const = default;
};

// Hopeless runs take turns. Those that can be exact keep their order, so that each is finished
// before the next takes much: equal shares would leave them all short.
int64_t SizeOnThePool(const Claim& claim, int64_t assured_size, int64_t light) {
  if (claim.hopeless) {
    return std::max(light + kOutgrownFactor * claim.spent + claim.wanted, assured_size);
  }
  const bool assured = assured_size > claim.spent;
  return std::max(light + (claim.overdue ? 0 : claim.usual), assured ? assured_size : 0);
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
  std::ranges::stable_sort(order, {}, [&](size_t i) { return beyond[i]; });
  auto sharers = std::ssize(order);
  for (const size_t i : order) {
    const int64_t step = std::clamp<int64_t>((capacity - all_assured_) / sharers--, 0, beyond[i]);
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

std::vector<int64_t> ShareOut(std::span<const Claim> claims, const Allowances& allowances,
                              const Supply& supply) {
  std::vector<Turn> turns;
  for (size_t i = 0; i < claims.size(); ++i) {
    const Claim& claim = claims[i];
    if (claim.wanted == 0 && !claim.wants_more_soon) continue;
    const int64_t assured = allowances.Assured(i);
    const int64_t size = claim.spent + assured;
    if (assured > 0)
      turns.push_back({claim.for_peer, claim.hopeless && size > supply.light, size, i, false});
    turns.push_back(
        {claim.for_peer, claim.hopeless, SizeOnThePool(claim, size, supply.light), i, true});
  }
  std::ranges::sort(turns);

  std::vector<int64_t> grants(claims.size());
  std::vector<int64_t> kept(claims.size());  // The grant, and room for the next rounds.
  int64_t left = supply.available;
  for (size_t i = 0; i < claims.size(); ++i) {
    if (!claims[i].slight || claims[i].wanted > left) continue;
    kept[i] = grants[i] = claims[i].wanted;
    left -= kept[i];
  }
  for (const Turn& turn : turns) {
    const size_t i = turn.claim;
    const Claim& claim = claims[i];
    const int64_t assured = allowances.Assured(i);
    left += kept[i];
    const bool yields = claim.hopeless || claim.for_peer;
    const int64_t most = turn.from_pool ? left - (yields ? supply.upcoming : 0)
                                        : std::min(left, std::max(assured, claim.least));
    if (most >= claim.least) grants[i] = std::clamp(most, grants[i], claim.wanted);
    const int64_t unforeseen = yields ? claim.spent : std::min(claim.spent, supply.light);
    const int64_t next_rounds = assured > 0 && yields ? assured : std::max(assured, unforeseen);
    kept[i] = std::max({grants[i], claim.least, next_rounds - claim.in_flight});
    left -= kept[i];
  }
  return grants;
}

}  // namespace needlepoint::stream
