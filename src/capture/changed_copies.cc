#include "capture/changed_copies.h"

#include <algorithm>
#include <utility>

#include "capture/copy_rules.h"

namespace needlepoint {

bool ChangedCopies::Original::MayBecome(const Sighting& copy) const {
  const Innermost& other = copy.innermost;
  const Place& to = copy.place;
  const Nanos delay = copy.time - time;
  const bool is_translated =
      other.source != packet.source || other.destination != packet.destination;
  const bool shares_host = (other.source != 0 && other.source == packet.source) ||
                           (other.destination != 0 && other.destination == packet.destination);
  if (delay > kLongestQueueing || other.ttl > packet.ttl || !shares_host ||
      std::ranges::none_of(data, [&](Segment part) { return part.Overlaps(other.segment); })) {
    return false;
  }
  const bool one_interface = to.interface == place.interface && to.names_interface;
  if (one_interface && to.sender == place.sender && to.direction == place.direction) return false;
  if (other.layers != packet.layers) {
    // Only what leaves waits in a queue.
    return to.direction != Direction::kIn ||
           (other.layers < packet.layers && delay <= kLongestForwarding);
  }
  // DecideFates has seen both, and a flood from many addresses may repeat its TCP numbers.
  if (is_translated && delay <= kLongestForwarding) return false;
  if (to.direction != Direction::kUnknown && place.direction != Direction::kUnknown) {
    return place.direction == Direction::kIn && to.direction == Direction::kOut;
  }
  // Without directions, only a step through one router or one bridge is a sign.
  const bool one_sender = to.sender != 0 && to.sender == place.sender;
  const bool one_receiver = to.receiver != 0 && to.receiver == place.receiver;
  return other.is_numbered && (one_sender ? one_receiver && other.ttl == packet.ttl
                                          : !one_receiver && other.ttl + 1 == packet.ttl);
}

void ChangedCopies::Original::Extend(Segment segment) {
  constexpr size_t kMostStretches = 16;
  for (Segment& part : data) {
    if (const uint32_t offset = segment.first - part.first; offset <= part.bytes) {
      part.bytes = std::max(part.bytes, offset + segment.bytes);
      return;
    }
  }
  if (data.size() == kMostStretches) data.erase(data.begin());
  data.push_back(segment);
}

bool ChangedCopies::Add(const Sighting& seen) {
  const bool is_copy = FindOrKeep(seen);
  if (seen.piece.datagram == 0) return is_copy;
  // Only a packet's first fragment shows what it carries.
  const std::pair datagram(FlowOf(seen), seen.piece.datagram);
  if (!seen.piece.is_first) return is_copy || fragmented_copies_.contains(datagram);
  if (fragmented_copies_.size() == kRemembered) fragmented_copies_.clear();
  fragmented_copies_.erase(datagram);
  if (is_copy) fragmented_copies_.insert(datagram);
  return is_copy;
}

bool ChangedCopies::FindOrKeep(const Sighting& seen) {
  const Innermost& packet = seen.innermost;
  if (packet.key == 0) return false;
  for (const auto& generation : generations_) {
    const auto found = generation.find(packet.key);
    if (found != generation.end() && found->second.MayBecome(seen)) return true;
  }
  if (generations_[0].size() == kRemembered) generations_[1] = std::exchange(generations_[0], {});
  Original& original = generations_[0][packet.key];
  if (original.packet.source != packet.source || original.place != seen.place ||
      original.packet.destination != packet.destination) {
    original.data.clear();
  }
  original.time = seen.time;
  original.place = seen.place;
  original.packet = packet;
  original.Extend(packet.segment);
  return false;
}

}  // namespace needlepoint
