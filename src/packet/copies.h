// What the searches for packets that a capture shows twice have in common.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdlib>
#include <set>
#include <utility>
#include <vector>

#include "packet/timeline.h"

namespace needlepoint {

inline constexpr Nanos kLongestForwarding = kSecond;
inline constexpr size_t kMostPlacesOfAPacket = 64;

// The records that are left out of a replay.
class Copies {
 public:
  explicit Copies(Nanos window_length = kSecond, bool doubt_all = false)
      : window_length_(window_length), doubt_all_(doubt_all) {}

  bool Has(uint64_t record) const { return record < records_.size() && records_[record]; }
  uint64_t count() const { return count_; }
  // These may lack packets, as a record that was left out may have been no copy.
  const std::set<Window>& doubtful() const { return doubtful_; }

  void Add(uint64_t record, Nanos time, bool certain) {
    if (Mark(record) && (doubt_all_ || !certain)) doubtful_.insert(WindowOf(time, window_length_));
  }

  void Add(const Copies& others) {
    for (uint64_t record = 0; record < others.records_.size(); ++record) {
      if (others.records_[record]) Mark(record);
    }
    doubtful_.insert(others.doubtful_.begin(), others.doubtful_.end());
  }

 private:
  // False if it was marked before.
  bool Mark(uint64_t record) {
    if (Has(record)) return false;
    if (record >= records_.size()) records_.resize(record + 1);
    records_[record] = true;
    ++count_;
    return true;
  }

  Nanos window_length_;
  bool doubt_all_;
  std::vector<bool> records_;
  uint64_t count_ = 0;
  std::set<Window> doubtful_;
};

// Keeps an entry for at least kLongestForwarding, or until kMostEntries more have come.
template <typename Value>
class RecentPackets {
 public:
  static constexpr size_t kMostEntries = 1 << 19;

  void MoveTo(Nanos time) {
    if (std::abs(time - since_) <= kLongestForwarding && recent_.size() < kMostEntries) return;
    older_ = std::exchange(recent_, {});
    since_ = time;
  }

  Value& operator[](uint64_t key) { return recent_[key]; }

  // The newer entry first. Each is null if there is none.
  std::array<Value*, 2> Find(uint64_t key) { return {FindIn(recent_, key), FindIn(older_, key)}; }

 private:
  using Map = absl::flat_hash_map<uint64_t, Value>;

  static Value* FindIn(Map& map, uint64_t key) {
    const auto found = map.find(key);
    return found == map.end() ? nullptr : &found->second;
  }

  Map recent_;
  Map older_;
  Nanos since_ = 0;
};

}  // namespace needlepoint
