#include "etcd/etcd_distances.h"

#include <algorithm>

namespace needlepoint::etcd {
namespace {

constexpr size_t kTripsToJudge = 3;
constexpr int kFarTripsPerElection = 2;  // The manual asks for ten.
constexpr int kNearTripsPerFarOne = 4;

}  // namespace

void Distances::Note(size_t member, std::optional<Nanos> round_trip) {
  std::deque<Nanos>& trips = trips_[member];
  if (!round_trip) return trips.clear();
  trips.push_back(*round_trip);
  if (trips.size() > kTripsToJudge) trips.pop_front();
}

bool Distances::IsFar(size_t member) const {
  if (trips_[member].size() < kTripsToJudge) return false;
  const Nanos least = std::ranges::min(trips_[member]);
  for (size_t other = 0; other < trips_.size(); ++other) {
    if (other == member || other == self_) continue;
    const std::deque<Nanos>& trips = trips_[other];
    if (trips.size() < kTripsToJudge || kNearTripsPerFarOne * std::ranges::max(trips) > least)
      return false;
  }
  return kFarTripsPerElection * least > election_;
}

}  // namespace needlepoint::etcd
