#include "archive/recent_ends.h"

#include <absl/strings/str_split.h>

#include "archive/archive.h"
#include "archive/archiver.h"
#include "base/compress.h"
#include "delivery/alerts.h"

namespace needlepoint::archive {
namespace {

constexpr size_t kMaxEndBytes = 4'000'000;
constexpr Window kWindowsToArchiveEnd = 3 * kSegmentWindows;

}  // namespace

std::map<std::string, std::string> RecentEnds::Find(const std::vector<Batch>& batches,
                                                    const std::set<std::string>& ids) {
  std::map<std::string, std::string> found;
  for (const Batch& batch : batches) {
    const std::string lines =
        Decompress(batch.lines.bytes, batch.lines.inflated_bytes).value_or("");
    for (const auto line : absl::StrSplit(lines, '\n', absl::SkipEmpty())) {
      const std::string_view end(line.data(), line.size());
      if (const std::string id(delivery::AlertIdIn(end)); ids.contains(id)) found[id] = end;
    }
  }
  return found;
}

void RecentEnds::AddEarlier(const std::vector<Batch>& batches) {
  for (const Batch& batch : batches) bytes_ += batch.lines.bytes.size();
  batches_.insert(batches_.begin(), batches.begin(), batches.end());
}

void RecentEnds::Note(Window window, const std::vector<std::string>& events) {
  std::string lines;
  for (const std::string& event : events) {
    if (delivery::WindowOfEnd(event)) lines.append(event).push_back('\n');
  }
  if (!lines.empty()) {
    batches_.push_back({window, {lines.size(), Compress(lines)}});
    bytes_ += batches_.back().lines.bytes.size();
  }
  while (!batches_.empty() &&
         (bytes_ > kMaxEndBytes || batches_.front().window < window - kWindowsToArchiveEnd)) {
    bytes_ -= batches_.front().lines.bytes.size();
    batches_.pop_front();
  }
}

}  // namespace needlepoint::archive
