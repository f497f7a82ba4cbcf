#include "traffic/planned_attack.h"

#include <algorithm>
#include <numeric>

namespace needlepoint::traffic {
namespace {

class AttackStream final : public Stream {
 public:
  // Holds the attack's packets `first`, `first + step` and so on.
  AttackStream(Extent extent, const AttackPackets& packets, int64_t window, uint64_t first,
               uint64_t step)
      : Stream(extent), packets_(packets), window_(window), first_(first), step_(step) {}

  void Write(uint64_t first, uint64_t end, Placer& placer) override {
    packets_.Write(first_ + first * step_, step_, end - first, window_, placer);
  }

 private:
  const AttackPackets& packets_;
  int64_t window_;
  uint64_t first_;
  uint64_t step_;
};

}  // namespace

Streams PlannedAttack::StreamsFor(const Network& network, const LaneWindow& where) const {
  Streams streams;
  const auto entry = std::ranges::find(switches, where.switch_index);
  if (entry == switches.end()) return streams;
  const uint64_t step = switches.size() * network.Lanes();
  const uint64_t first = where.lane * switches.size() + (entry - switches.begin());
  uint64_t total = 0;
  uint64_t taken = 0;  // By this lane, in the window's earlier bursts.
  for (const Attack::Piece& piece :
       summary.PiecesIn(where.window, network.settings.config.window_length)) {
    total += static_cast<uint64_t>(std::ceil(piece.part * packets.per_window()));
    const Stream::Extent extent = {(total + step - 1 - first) / step - taken, piece.start,
                                   piece.end};
    streams.push_back(
        std::make_unique<AttackStream>(extent, packets, where.window, first + taken * step, step));
    taken += extent.packets;
  }
  return streams;
}

std::vector<uint32_t> AllSwitches(const Network& network) {
  std::vector<uint32_t> switches(network.topology.switches.size());
  std::iota(switches.begin(), switches.end(), 0);
  return switches;
}

}  // namespace needlepoint::traffic
