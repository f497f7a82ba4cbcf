// Chooses which of the open window's counts to send to the stream nodes that watch them, within
// each one's credit. Its choices decide only how soon an alert can come.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "protocol/messages.h"

namespace needlepoint::switches {

class DigestAgent {
 public:
  using Asks = std::shared_ptr<const std::vector<program::DigestAsk>>;
  struct Moment {
    Window window = 0;
    double progress = 0;  // The part of it that has been counted.
    Nanos clock = 0;
    Nanos steady = 0;
  };

  static constexpr size_t kMostItems = 4'096;  // Of one node, like the next.
  static constexpr size_t kMostFollowed = 256;

  void Take(uint32_t node, protocol::WatchCounts request, Nanos now, Nanos steady);

  bool Watches() const { return !by_node_.empty(); }

  // What to ask the data plane, or null if nobody watches. Give Choose the answer before the next
  // call.
  Asks NextAsks(Nanos steady);

  // By node.
  std::map<uint32_t, std::vector<program::Digest>> Choose(
      std::vector<std::vector<program::Digest>> by_ask, Moment moment);

 private:
  struct Watcher {
    protocol::WatchCounts request;
    Nanos until = 0;         // In steady time, like the next.
    Nanos paid_off = 0;      // When it will have all of its burst again.
    std::deque<Nanos> sent;  // The clock at each of the latest digests.
  };
  struct Source {  // Of an ask.
    uint32_t node = 0;
    uint64_t threshold = 0;
  };
  struct Progress {
    uint64_t seen = 0;
    uint64_t sent = 0;
  };
  struct Offer {
    bool urgent = false;  // Its key is followed, or it has much news.
    double news = 0;      // As a part of the threshold.
    uint64_t count = 0;
    program::Digest* digest = nullptr;
  };
  using ByKey = absl::flat_hash_map<std::tuple<uint32_t, uint64_t, program::Key>, Progress>;

  std::optional<Offer> OfferOf(size_t index, program::Digest& digest, double progress);

  std::map<uint32_t, Watcher> by_node_;
  bool changed_ = false;
  Asks asks_;
  std::vector<Source> sources_;
  Window window_ = 0;
  ByKey open_;  // By node, tap and key.
  ByKey last_;
};

}  // namespace needlepoint::switches
