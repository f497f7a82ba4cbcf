#include "packet/timeline.h"

#include <spdlog/spdlog.h>

namespace needlepoint {

Timeline ReplayTimeline(const std::set<Window>& occupied) {
  Timeline timeline;
  for (const Window window : occupied) {
    if (timeline.stretches.empty() ||
        window - timeline.stretches.back().last - 1 > kMaxEmptyWindows) {
      timeline.stretches.push_back({window, window});
    }
    timeline.stretches.back().last = window;
  }
  return timeline;
}

Timeline ToEndsOf(const std::vector<Period>& periods, const Timeline& timeline) {
  Timeline longer{.lost = timeline.lost};
  for (const auto [first, last] : timeline.stretches) {
    if (longer.stretches.empty() || longer.stretches.back().last + 1 < first)
      longer.stretches.push_back({first, last});
    Window& end = longer.stretches.back().last;
    for (const Period period : periods) end = std::max(end, period.LastOf(last));
  }
  return longer;
}

void LogSkippedWindows(const Timeline& timeline) {
  for (size_t i = 1; i < timeline.stretches.size(); ++i) {
    spdlog::info("skipping windows {} to {}, of which no capture has a packet",
                 timeline.stretches[i - 1].last + 1, timeline.stretches[i].first - 1);
  }
}

int64_t CountWindows(const Timeline& timeline) {
  int64_t count = 0;
  for (const Timeline::Stretch& stretch : timeline.stretches) {
    if (stretch.last == kNever) return kNever;
    count += stretch.last - stretch.first + 1;
  }
  return count;
}

absl::Status ReadUntil(PacketSource& source, Nanos until,
                       const std::function<void(const PacketBatch&)>& visit) {
  const auto batch = std::make_unique<PacketBatch>();
  while (true) {
    NP_RETURN_IF_ERROR(source.Read(until, *batch));
    if (batch->size == 0) return absl::OkStatus();
    visit(*batch);
  }
}

absl::Status ReadWindows(PacketSource& source, Timeline::Stretch windows, Nanos window_length,
                         const std::function<void(const PacketBatch&)>& visit) {
  source.SkipTo(windows.first * window_length);
  for (Window window = windows.first; window <= windows.last; ++window) {
    NP_RETURN_IF_ERROR(ReadUntil(source, (window + 1) * window_length, visit));
  }
  return absl::OkStatus();
}

}  // namespace needlepoint
