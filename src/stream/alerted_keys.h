// A stream node's guess at which keys have an alert already, from the rows that it has seen. It
// only spares the store needless notices: a wrong guess costs a notice, or an alert's head start.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "config/config.h"
#include "query/result.h"
#include "stream/pending_results.h"

namespace needlepoint::stream {

// So many of a result's keys are remembered. A query has no more alerts than that.
inline constexpr size_t kMostAlertedKeys = 1'000;

// For each of the first rows, a hash of its key.
std::vector<uint64_t> HashKeys(const query::Result& result);

class AlertedKeys {
 public:
  explicit AlertedKeys(const Config& config) : config_(config) {}

  // The keys are rows of that result. Returns the places of those whose alert that would start.
  std::vector<size_t> Note(const Pending& pending, std::span<const uint64_t> keys);

  // Whether the query has no room for another alert.
  bool IsFull(const Pending& pending) const;

 private:
  struct Run {  // Of windows in which a key was a row, with gaps of less than the end hold.
    Window first = 0;
    Window last = 0;
  };
  struct Keys {
    Window noted = 0;
    Window kept_through = 0;
    absl::flat_hash_map<uint64_t, Run> runs;
  };

  Window Reach(const Pending& pending) const;

  const Config& config_;
  std::map<std::string, Keys> by_query_;
  Window swept_in_ = 0;
};

}  // namespace needlepoint::stream
