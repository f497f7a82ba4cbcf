#include "capture/possible_copies.h"

#include <absl/container/flat_hash_map.h>

#include "packet/fingerprint.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

constexpr Nanos kLongestDelay = kSecond;  // Of a copy that falls into another window.

using SeenKeys = std::map<Window, absl::flat_hash_map<uint64_t, Nanos>>;

bool IsFirstSighting(SeenKeys& seen, Window window, uint64_t key, Nanos time) {
  if (!seen[window].insert_or_assign(key, time).second) return false;
  return std::ranges::none_of(std::array{window - 1, window + 1}, [&](Window neighbour) {
    const auto keys = seen.find(neighbour);
    if (keys == seen.end()) return false;
    const auto same = keys->second.find(key);
    return same != keys->second.end() && std::abs(time - same->second) <= kLongestDelay;
  });
}

// For each doubled window and its neighbours, the last record that is compared with its keys.
std::map<Window, uint64_t> LastUses(const CaptureIndex& index) {
  std::map<Window, uint64_t> uses;
  for (const CaptureIndex::Run& run : index.runs) {
    for (const auto& [window, span] : run) {
      if (!index.doubled.contains(window)) continue;
      for (const Window near : {window - 1, window, window + 1}) {
        uses[near] = std::max(uses[near], span.last_record);
      }
    }
  }
  return uses;
}

}  // namespace

absl::Status MarkPossibleCopies(CaptureIndex& index) {
  if (index.doubled.empty()) return absl::OkStatus();
  const std::map<Window, uint64_t> last_uses = LastUses(index);
  SeenKeys seen;
  NP_ASSIGN_OR_RETURN(CaptureReader reader, index.OpenReader());
  for (CaptureReader::Record record; reader.record() < index.extent.packets; reader.Advance()) {
    if (!reader.Peek(record)) return reader.Changed();
    const uint64_t number = reader.record();
    while (!seen.empty() && last_uses.at(seen.begin()->first) < number) seen.erase(seen.begin());
    const Window window = WindowOf(record.time, index.window_length);
    if (!last_uses.contains(window) || !index.Take(record)) continue;
    // A router may have cut a fragment from a packet that the capture has too.
    const std::optional<IpView> ip = IpView::Of(record.frame);
    const bool is_first = ip && !ip->IsFragment() &&
                          IsFirstSighting(seen, window, Fingerprint(*ip).Key(), record.time);
    if (!is_first && index.doubled.contains(window)) index.doubtful.Add(number);
  }
  return absl::OkStatus();
}

}  // namespace needlepoint
