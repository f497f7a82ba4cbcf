// Which counts of the open window are worth a digest, by what was seen and sent of their keys.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>

#include "program/digest.h"

namespace needlepoint::switches {

class DigestNews {
 public:
  struct Subject {
    uint32_t node = 0;
    uint64_t threshold = 0;  // Above 0.
    const program::DigestAsk& ask;
    std::span<const uint32_t> key;
  };
  struct News {
    bool urgent = false;  // Its key is followed, or it has much news.
    double size = 0;      // As a part of the threshold.
  };

  // `progress` is the part of the window that has been counted.
  void MoveTo(Window window, double progress);

  // It gives the same again for the same count, until that is sent.
  std::optional<News> Judge(const Subject& subject, uint64_t count);
  void NoteSent(const Subject& subject, uint64_t count);

 private:
  struct Progress {
    uint64_t seen = 0;
    uint64_t sent = 0;
    std::optional<uint64_t> last_seen;  // In the window before.
  };
  // By a secret hash of the node, the tap and the key. Two with one hash only delay an alert.
  using ByKey = absl::flat_hash_map<uint64_t, Progress>;

  Window window_ = 0;
  double progress_ = 0;
  ByKey open_;
  ByKey last_;
};

}  // namespace needlepoint::switches
