#include "packet/memory_source.h"

#include <algorithm>
#include <span>

#include "packet/sample.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

using PacketsBySwitch = std::vector<std::vector<MemoryPacket>>;

class MemorySource : public PacketSource {
 public:
  MemorySource(std::shared_ptr<const PacketsBySwitch> all, uint32_t switch_index, uint32_t site)
      : all_(std::move(all)),
        unread_((*all_)[switch_index]),
        switch_index_(switch_index),
        site_(site) {}

  void SkipTo(Nanos time) override {
    unread_ = {std::ranges::lower_bound(unread_, time, {}, &MemoryPacket::time), unread_.end()};
  }

  absl::Status Read(Nanos until, PacketBatch& batch) override {
    batch.Clear();
    batch.switch_index = switch_index_;
    batch.site_index = site_;
    for (; !batch.Full() && !unread_.empty() && unread_[0].time < until;
         unread_ = unread_.subspan(1)) {
      batch.Add(unread_[0].time, unread_[0].packet, unread_[0].payload);
    }
    return absl::OkStatus();
  }

 private:
  const std::shared_ptr<const PacketsBySwitch> all_;
  std::span<const MemoryPacket> unread_;
  const uint32_t switch_index_;
  const uint32_t site_;
};

}  // namespace

Traffic MemoryTraffic(Topology topology, Nanos window_length, std::vector<MemoryPacket> packets) {
  auto all = std::make_shared<PacketsBySwitch>(topology.switches.size());
  std::set<Window> occupied;
  for (MemoryPacket& packet : packets) {
    NP_CHECK(packet.switch_index < all->size());
    occupied.insert(WindowOf(packet.time, window_length));
    (*all)[packet.switch_index].push_back(std::move(packet));
  }
  // A stable sort would need a temporary buffer, which ignores the alignment of Packet.
  for (auto& of_switch : *all) std::ranges::sort(of_switch, {}, &MemoryPacket::time);

  auto open = [all, switches = topology.switches](uint32_t index) -> absl::StatusOr<Lanes> {
    Lanes lanes;
    lanes.push_back(std::make_unique<MemorySource>(all, index, switches[index].site));
    return lanes;
  };
  return {std::move(topology), window_length, ReplayTimeline(occupied), std::move(open)};
}

TrafficSample MemorySample(Topology topology, Nanos window_length,
                           std::vector<MemoryPacket> packets) {
  const size_t count = packets.size();
  auto sample =
      SampleTraffic(MemoryTraffic(std::move(topology), window_length, std::move(packets)), count);
  NP_CHECK(sample.ok());
  return *std::move(sample);
}

}  // namespace needlepoint
