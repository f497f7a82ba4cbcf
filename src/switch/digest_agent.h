// Chooses which of the open window's counts to send to the stream nodes that watch them, within
// each one's credit. Its choices decide only how soon an alert can come.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "emulator/data_plane.h"
#include "protocol/messages.h"
#include "switch/digest_news.h"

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

  // For the reading of those asks, on any thread. It passes all that Choose could want then.
  emulator::DigestFilter FilterAt(Window window, double progress);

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
  struct Watched {
    DigestNews::Subject SubjectOf(size_t ask, std::span<const uint32_t> key) const {
      return {sources[ask].node, sources[ask].threshold, (*asks)[ask], key};
    }

    Asks asks;
    std::vector<Source> sources;
    DigestNews news;
  };
  struct Offer {
    DigestNews::News news;
    size_t ask = 0;
    program::Digest* digest = nullptr;
  };

  std::map<uint32_t, Watcher> by_node_;
  bool changed_ = false;
  const std::shared_ptr<Watched> watched_ = std::make_shared<Watched>();  // With a filter.
};

}  // namespace needlepoint::switches
