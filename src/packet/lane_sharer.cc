#include "packet/lane_sharer.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace needlepoint {
namespace {

// A read takes microseconds, which is far less than a sleep does.
constexpr int kTriesBeforeSleep = 1'000;
// A lane's reader may have lost its core, and other lanes may have packets again meanwhile.
constexpr std::chrono::milliseconds kLongestSleep{2};

}  // namespace

LaneSharer::LaneSharer(const Lanes& lanes, Nanos until, int workers)
    : lanes_(lanes), until_(until), turns_(lanes.size()), current_(workers) {
  for (size_t worker = 0; worker < current_.size(); ++worker) {
    current_[worker] = worker * lanes.size() / workers;
  }
}

void LaneSharer::Extend(Nanos until) {
  until_ = until;
  idled_ = false;
}

bool LaneSharer::HasEnded() const {
  return std::ranges::all_of(turns_, [this](const Turn& turn) { return HasEnded(turn); });
}

bool LaneSharer::ReadLane(size_t lane, PacketBatch& batch) {
  Turn& turn = turns_[lane];
  const Nanos until = until_;
  if (turn.read_until >= until) return false;
  turn.status = lanes_[lane]->Read(until, batch);
  if (turn.status.ok() && batch.size > 0) return true;
  turn.read_until = turn.status.ok() ? until : kNever;
  return false;
}

bool LaneSharer::Read(int worker, PacketBatch& batch) {
  for (int tries = 0; !HasEnded(); tries = std::min(tries + 1, kTriesBeforeSleep)) {
    bool may_sleep = tries == kTriesBeforeSleep;
    for (size_t step = 0; step < turns_.size(); ++step) {
      const size_t lane = (current_[worker] + step) % turns_.size();
      if (HasEnded(turns_[lane])) continue;
      std::unique_lock lock(turns_[lane].mutex, std::try_to_lock);
      if (!lock && std::exchange(may_sleep, false) &&
          !lock.try_lock_until(std::chrono::system_clock::now() + kLongestSleep))
        idled_ = true;
      if (!lock || !ReadLane(lane, batch)) continue;
      if (step > 0) current_[worker] = lane;
      return true;
    }
  }
  idled_ = true;
  return false;
}

absl::Status LaneSharer::status() const {
  absl::Status first;
  for (const Turn& turn : turns_) first.Update(turn.status);
  return first;
}

}  // namespace needlepoint
