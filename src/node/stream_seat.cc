#include "node/stream_seat.h"

namespace needlepoint::node {

bool IsTakenByAnother(const std::vector<plan::Member>& streams, uint32_t id,
                      const std::string& address) {
  return id < streams.size() && !streams[id].address.empty() && streams[id].address != address;
}

uint32_t ChooseStreamId(const std::vector<plan::Member>& streams, uint32_t id,
                        const std::string& address, bool may_move) {
  std::optional<uint32_t> removed;
  for (uint32_t other = 0; other < streams.size(); ++other) {
    if (streams[other].address != address) continue;
    if (!streams[other].IsRemoved()) return other;
    removed = other;
  }
  if (!IsTakenByAnother(streams, id, address)) return id;
  if (may_move && !removed && !streams[id].IsRemoved()) return id;
  return removed.value_or(streams.size());
}

}  // namespace needlepoint::node
