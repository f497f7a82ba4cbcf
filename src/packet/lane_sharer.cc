#include "packet/lane_sharer.h"

namespace needlepoint {

LaneSharer::LaneSharer(const Lanes& lanes, Nanos until, int workers)
    : lanes_(lanes), until_(until), turns_(lanes.size()), current_(workers) {
  for (size_t worker = 0; worker < current_.size(); ++worker) {
    current_[worker] = worker * lanes.size() / workers;
  }
}

bool LaneSharer::ReadLane(size_t lane, PacketBatch& batch) {
  Turn& turn = turns_[lane];
  if (turn.ended) return false;
  turn.status = lanes_[lane]->Read(until_, batch);
  turn.ended = !turn.status.ok() || batch.size == 0;
  return !turn.ended;
}

bool LaneSharer::Read(int worker, PacketBatch& batch) {
  for (const bool waits : {false, true}) {
    for (size_t step = 0; step < turns_.size(); ++step) {
      const size_t lane = (current_[worker] + step) % turns_.size();
      std::unique_lock lock(turns_[lane].mutex, std::try_to_lock);
      if (waits && !lock) lock = LockEagerly(turns_[lane].mutex);
      if (!lock || !ReadLane(lane, batch)) continue;
      if (step > 0) current_[worker] = lane;
      return true;
    }
  }
  return false;
}

absl::Status LaneSharer::status() const {
  absl::Status first;
  for (const Turn& turn : turns_) first.Update(turn.status);
  return first;
}

}  // namespace needlepoint
