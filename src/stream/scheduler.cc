#include "stream/scheduler.h"

#include <algorithm>
#include <numeric>

namespace needlepoint::stream {
namespace {

// A reservation that cannot finish its run goes after whole results of so many times `most_held`.
constexpr int64_t kLightRuns = 2;

// Returns what is firmly each claim's: its need if it finishes, and otherwise its reservation.
std::vector<int64_t> Allot(std::span<const Claim> claims, std::span<const size_t> cheapest_first,
                           std::vector<Ration>& rations) {
  std::vector<int64_t> firm(claims.size());
  int64_t taken = 0;
  const auto finish_if_room = [&](size_t i) {
    const int64_t more = claims[i].need - firm[i];
    if (rations[i].finishes || (more > 0 && taken + more > claims[i].capacity)) return;
    taken += more;
    firm[i] += more;
    rations[i].finishes = true;
  };
  for (const size_t i : cheapest_first) {
    if (claims[i].need <= claims[i].reserved) finish_if_room(i);
  }
  // With a failed node's work, reservations can add up to more than a node can take. Those that
  // do not finish their runs then leave half of the rest to whole results.
  const int64_t finishing = taken;
  for (const size_t i : cheapest_first) {
    if (rations[i].finishes) continue;
    const int64_t room = (claims[i].capacity - finishing) / 2 - (taken - finishing);
    firm[i] = std::max<int64_t>(std::min({claims[i].reserved, claims[i].need, room}), 0);
    taken += firm[i];
  }
  std::ranges::for_each(cheapest_first, finish_if_room);

  const int64_t unfinished = std::ranges::count(rations, false, &Ration::finishes);
  for (size_t i = 0; i < claims.size(); ++i) {
    const int64_t left = std::max<int64_t>(claims[i].capacity - taken, 0);
    rations[i].allowance = firm[i] + (rations[i].finishes ? left : left / unfinished);
  }
  return firm;
}

}  // namespace

std::vector<Ration> Schedule(std::span<const Claim> claims, const Supply& supply) {
  std::vector<size_t> order(claims.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t i) { return claims[i].price; });
  std::vector<Ration> rations(claims.size());
  const std::vector<int64_t> firm = Allot(claims, order, rations);

  // In time too the lightest goes first, and room is held for its later rounds.
  std::ranges::stable_sort(order, {}, [&](size_t i) {
    return rations[i].finishes ? claims[i].price : firm[i] + kLightRuns * supply.most_held;
  });
  int64_t available = supply.available;
  for (const size_t i : order) {
    const Claim& claim = claims[i];
    if (!rations[i].finishes && firm[i] == 0) continue;
    const int64_t most = rations[i].finishes
                             ? claim.round
                             : std::min(std::max(firm[i], claim.least), available - supply.kept);
    const int64_t grant = std::min({claim.round, most, available});
    if (grant >= claim.least) rations[i].grant = grant;
    const int64_t held = std::min(firm[i], supply.most_held) - claim.in_flight;
    available -= std::max({rations[i].grant, claim.least, held});
  }

  const int64_t granted = std::ranges::count_if(rations, &Ration::grant);
  for (Ration& ration : rations) {
    if (ration.grant > 0) ration.spare = std::max<int64_t>(available, 0) / 2 / granted;
  }

  available -= supply.kept;
  for (const size_t i : order) {
    const Claim& claim = claims[i];
    Ration& ration = rations[i];
    if (ration.finishes || ration.allowance == 0) continue;
    const int64_t grant =
        std::min({claim.round, std::max(ration.allowance, claim.least), ration.grant + available});
    if (grant < claim.least || grant <= ration.grant) continue;
    available -= grant - ration.grant;
    ration.grant = grant;
  }
  return rations;
}

}  // namespace needlepoint::stream
