#include "archive/fetcher.h"

#include "archive/archive.h"

namespace needlepoint::archive {
namespace {

constexpr Nanos kPartPatience = 2 * kSecond;
constexpr int kTriesPerPart = 3;

}  // namespace

void Fetcher::Fetch(const Inventory& inventory, Layer layer, Window window,
                    std::optional<uint32_t> self, control::Callback<Segment> done) {
  NP_CHECK(!copy_);
  copy_ = {.layer = layer, .window = window, .lineage = inventory.lineage, .done = std::move(done)};
  for (uint32_t planner = 0; planner < inventory.held.size(); ++planner) {
    if (planner != self && contains(inventory.HeldOf(layer)[planner], window)) {
      copy_->planners.push_back(planner);
    }
  }
  std::ranges::stable_partition(copy_->planners, [&](uint32_t one) { return one != last_source_; });
  environment_.After(0, [this] { Ask(kTriesPerPart); });
}

// A repeat has the same id, so that a slow answer still counts.
void Fetcher::Ask(int tries_left) {
  if (copy_->planners.empty()) {
    return Finish(absl::UnavailableError(
        fmt::format("no planner that has archived window {} gives it", copy_->window)));
  }
  if (tries_left == kTriesPerPart) copy_->request = environment_.Random();
  protocol::FetchSegment fetch{copy_->request, copy_->window, copy_->bytes.size()};
  if (copy_->layer == Layer::kUndone) fetch.undone = true;
  environment_.Send({protocol::Role::kPlanner, copy_->planners.back()}, fetch);
  environment_.After(static_cast<Nanos>(kPartPatience * speed_),
                     [this, tries_left, request = copy_->request] {
                       if (!copy_ || copy_->request != request) return;
                       tries_left > 1 ? Ask(tries_left - 1) : TryNextPlanner();
                     });
}

void Fetcher::Receive(protocol::SegmentPart part) {
  if (!copy_ || part.id != copy_->request || copy_->planners.empty()) return;
  if (!part.bytes) return TryNextPlanner();
  copy_->bytes += *part.bytes;
  if (part.bytes->size() == kPartBytes) return Ask(kTriesPerPart);
  absl::StatusOr<Segment> segment = CheckSegment(std::exchange(copy_->bytes, {}));
  if (!segment.ok() ||
      !contains(copy_->lineage.ValidIn(segment->id, copy_->layer), copy_->window)) {
    return TryNextPlanner();
  }
  last_source_ = copy_->planners.back();
  Finish(std::move(segment));
}

void Fetcher::TryNextPlanner() {
  copy_->planners.pop_back();
  copy_->bytes.clear();
  Ask(kTriesPerPart);
}

void Fetcher::Finish(absl::StatusOr<Segment> segment) {
  std::exchange(copy_, std::nullopt)->done(std::move(segment));
}

}  // namespace needlepoint::archive
