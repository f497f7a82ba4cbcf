#include "archive/recent_ends.h"

#include <absl/strings/str_split.h>

#include "archive/archive.h"
#include "archive/archiver.h"
#include "base/compress.h"
#include "delivery/alerts.h"

namespace needlepoint::archive {
namespace {

constexpr size_t kMaxEndBytes = 4'000'000;
constexpr size_t kMaxUnarchivedEndBytes = 64'000'000;
constexpr Window kWindowsToArchiveEnd = 3 * kSegmentWindows;
constexpr char kLabelsMark = '=';  // Begins a line with long labels of the ends that follow.

}  // namespace

std::map<std::string, std::string> RecentEnds::Find(const std::vector<Batch>& batches,
                                                    const std::set<std::string>& ids) {
  std::map<std::string, std::string> found;
  for (const Batch& batch : batches) {
    const std::string lines =
        Decompress(batch.lines.bytes, batch.lines.inflated_bytes).value_or("");
    delivery::LongLabels long_labels;
    for (const auto line : absl::StrSplit(lines, '\n', absl::SkipEmpty())) {
      const std::string_view end(line.data(), line.size());
      if (end.starts_with(kLabelsMark)) {
        long_labels.Shorten(std::string(end.substr(1)));
      } else if (const std::string id(delivery::AlertIdIn(end)); ids.contains(id)) {
        found[id] = long_labels.RestoreIn(std::string(end));
      }
    }
  }
  return found;
}

void RecentEnds::AddEarlier(const std::vector<Batch>& batches) {
  for (const Batch& batch : batches) bytes_ += batch.lines.bytes.size();
  batches_.insert(batches_.begin(), batches.begin(), batches.end());
}

void RecentEnds::Note(Window window, const std::vector<std::string>& events,
                      const delivery::LongLabels& long_labels, Window unarchived) {
  std::string lines;
  for (const std::string& event : events) {
    if (delivery::WindowOfEnd(event)) lines.append(event).push_back('\n');
  }
  if (!lines.empty()) {
    for (const auto& [number, labels] : long_labels.by_number)
      lines.insert(0, kLabelsMark + labels + '\n');
    batches_.push_back({window, {lines.size(), Compress(lines)}});
    bytes_ += batches_.back().lines.bytes.size();
  }
  for (; !batches_.empty(); batches_.pop_front()) {
    const Window oldest = batches_.front().window;
    // One that lies far ahead was dated by a wrong clock.
    const bool is_awaited = oldest >= unarchived && oldest <= window + kWindowsToArchiveEnd;
    if (bytes_ <= (is_awaited ? kMaxUnarchivedEndBytes : kMaxEndBytes) &&
        oldest >= window - kWindowsToArchiveEnd)
      break;
    bytes_ -= batches_.front().lines.bytes.size();
  }
}

bool RecentEnds::AreManyIn(Window first, Window end) const {
  size_t bytes = 0;
  for (const Batch& batch : batches_) {
    if (first <= batch.window && batch.window < end) bytes += batch.lines.bytes.size();
  }
  return bytes > kMaxEndBytes / 2;
}

}  // namespace needlepoint::archive
