// Has switches send digests of the open window for this node's queries, and gives the notifier the
// rows that those prove. Nothing waits for it: what it misses is left to the window's run.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>

#include "stream/digest_credits.h"
#include "stream/notifier.h"
#include "stream/open_counts.h"

namespace needlepoint::stream {

class DigestWatcher {
 public:
  DigestWatcher(const Context& context, PendingResults& results, Puller& puller, Notifier& notifier)
      : context_(context), results_(results), puller_(puller), notifier_(notifier) {}

  // Call in each step, while the node's time is not ahead.
  void Advance();
  void Forget() { windows_.clear(); }  // Otherwise.

  void Receive(uint32_t switch_index, const protocol::Digests& message, size_t bytes);

  int64_t Headroom() { return credits_.Headroom(); }
  void HoldForEarlierProcess() { credits_.HoldForEarlierProcess(); }

 private:
  using KeyOfTap = std::pair<uint64_t, program::Key>;
  struct Watch {
    Pending pending;
    OpenCounts counts;
    std::set<program::Key> due;                 // They have passed the threshold, and grown since.
    absl::flat_hash_set<program::Key> noticed;  // They have had their notice.
  };
  struct OpenWindow {
    std::shared_ptr<const plan::Plan> plan;
    store::Revision guard = 0;
    std::vector<Watch> watches;
    absl::flat_hash_set<KeyOfTap> passed;
    std::map<uint32_t, std::pair<Nanos, std::vector<uint64_t>>> samples;  // The latest, by switch.
    std::optional<std::set<uint32_t>> recounting;                         // Unset if out of date.
  };

  void Open(Window window);
  bool IsOwn(const Pending& pending) const;
  void Take(uint32_t switch_index, const program::Digest& digest, Window window, Watch& watch);
  void Follow(const KeyOfTap& key, Window window);
  void ProveSoon();
  void Prove(OpenWindow& open, Watch& watch);
  const std::set<uint32_t>& Recounting(Window window, OpenWindow& open);
  void RequestIfDue();
  void Compose(const OpenWindow& open);
  void Request(uint32_t switch_index);

  const Context& context_;
  PendingResults& results_;
  Puller& puller_;
  Notifier& notifier_;
  std::map<Window, OpenWindow> windows_;  // A slow switch is still in the one before the present.
  std::map<KeyOfTap, Window> followed_;   // With the last window in which each came near.
  bool proving_ = false;                  // A call is due.

  DigestCredits credits_{context_};
  protocol::WatchCounts request_;  // The last.
  size_t request_bytes_ = 0;
  Nanos requests_paid_off_ = 0;  // In awake time.
  Window refreshed_in_ = 0;
  enum class Change : uint8_t { kNone, kMinor, kUrgent } change_ = Change::kNone;
  uint64_t requested_ = 0;  // A hash of the last request's items, without their keys.
};

}  // namespace needlepoint::stream
