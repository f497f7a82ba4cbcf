#include "packet/sample.h"

#include "base/hash.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

template <typename Visit>
absl::Status ForEachCountedPacket(const Traffic& traffic, Visit visit) {
  for (uint32_t index = 0; index < traffic.topology.switches.size(); ++index) {
    const Topology::Switch& origin = traffic.topology.switches[index];
    const auto visit_batch = [&](const PacketBatch& batch) {
      for (uint32_t i = 0; i < batch.size; ++i) {
        if (origin.Counts(batch.packets[i])) visit(batch, i);
      }
    };
    NP_ASSIGN_OR_RETURN(const Lanes lanes, traffic.open(index));
    for (const auto& lane : lanes) {
      for (const Timeline::Stretch& stretch : traffic.timeline.stretches) {
        NP_RETURN_IF_ERROR(ReadWindows(*lane, stretch, traffic.window_length, visit_batch));
      }
    }
  }
  return absl::OkStatus();
}

void Keep(const PacketBatch& from, uint32_t i, TrafficSample& sample) {
  auto& batches = sample.batches;
  if (batches.empty() || batches.back()->Full() ||
      batches.back()->switch_index != from.switch_index) {
    batches.push_back(std::make_unique_for_overwrite<PacketBatch>());
    batches.back()->switch_index = from.switch_index;
    batches.back()->site_index = from.site_index;
  }
  batches.back()->Add(from.times[i], from.packets[i], from.Payload(i));
}

}  // namespace

absl::StatusOr<TrafficSample> SampleTraffic(const Traffic& traffic, uint64_t max_packets) {
  const int64_t windows = CountWindows(traffic.timeline);
  if (windows == kNever) return BadInput("traffic without an end cannot be sampled");

  uint64_t total = 0;
  NP_RETURN_IF_ERROR(ForEachCountedPacket(traffic, [&](const PacketBatch&, uint32_t) { ++total; }));

  TrafficSample sample;
  sample.windows = static_cast<double>(windows);
  if (total > max_packets) {
    sample.windows *= static_cast<double>(max_packets) / static_cast<double>(total);
  }
  // Selection sampling: each packet is kept with probability wanted / left.
  uint64_t wanted = max_packets;
  uint64_t left = total;
  NP_RETURN_IF_ERROR(ForEachCountedPacket(traffic, [&](const PacketBatch& batch, uint32_t i) {
    if (left == 0) return;
    if (Mix(total, left) % left < wanted) {
      Keep(batch, i, sample);
      --wanted;
    }
    --left;
  }));
  return sample;
}

}  // namespace needlepoint
