#include "sampled/thinned_lanes.h"

#include <random>

#include "base/hash.h"

namespace needlepoint::sampled {
namespace {

class ThinnedLane final : public PacketSource {
 public:
  ThinnedLane(std::unique_ptr<PacketSource> lane, uint32_t one_in, uint64_t seed)
      : lane_(std::move(lane)), random_(seed), gaps_(1.0 / one_in), next_(gaps_(random_)) {}

  void SkipTo(Nanos time) override { lane_->SkipTo(time); }

  absl::Status Read(Nanos until, PacketBatch& batch) override {
    for (batch.Clear(); batch.size == 0;) {
      NP_RETURN_IF_ERROR(lane_->Read(until, all_));
      batch.switch_index = all_.switch_index;
      batch.site_index = all_.site_index;
      if (all_.size == 0) break;
      for (; next_ < all_.size; next_ += 1 + gaps_(random_))
        batch.Add(all_.times[next_], all_.packets[next_], all_.Payload(next_));
      next_ -= all_.size;
    }
    return absl::OkStatus();
  }

  uint64_t Lost() override { return lane_->Lost(); }
  bool Lacks(Window window) const override { return lane_->Lacks(window); }
  bool IsEmpty(Window window) const override { return lane_->IsEmpty(window); }
  bool CanWait() const override { return lane_->CanWait(); }

 private:
  PacketBatch all_;
  const std::unique_ptr<PacketSource> lane_;
  std::mt19937_64 random_;
  std::geometric_distribution<uint32_t> gaps_;
  uint32_t next_;  // The place of the next sample, among the packets to come.
};

}  // namespace

Lanes Thin(Lanes lanes, uint32_t one_in, uint64_t seed) {
  for (std::unique_ptr<PacketSource>& lane : lanes)
    lane = std::make_unique<ThinnedLane>(std::move(lane), one_in, seed = Mix(seed));
  return lanes;
}

}  // namespace needlepoint::sampled
