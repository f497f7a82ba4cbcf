// Adds up one scan's groups over the records of a span of windows, at a switch.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/dice.h"
#include "past/record.h"
#include "past/scans.h"
#include "protocol/messages.h"

namespace needlepoint::past {

inline constexpr size_t kMostGroupBytes = 32 << 20;

// None unless the key has just these columns.
std::optional<bounds::Cells> DecodeKey(std::string_view key, std::span<const query::Item> items);

// By the place in a group's values. The first is the count of packets.
query::Fold FoldAt(const Scan& scan, size_t place);
inline bool Adds(query::Fold fold) { return fold <= query::Fold::kSum; }

class Groups {
 public:
  // The scan must outlive it. Past `most_bytes`, it forgets the smaller half of its groups.
  Groups(const Scan& scan, std::string switch_name, size_t most_bytes = kMostGroupBytes);

  // Thins the record first, if its samples stand for fewer packets than `one_in`.
  void Add(const Record& record, int64_t one_in, Dice& dice);

  // Lists the largest groups, and then begins anew.
  protocol::RecordedScan Finish(size_t rows);

  size_t bytes() const { return bytes_; }

 private:
  struct Group {
    absl::InlinedVector<bounds::Wide, 3> values;
    uint64_t absent = ~uint64_t{0};
  };

  void AddSample(int64_t weight);
  // Gives the most that one of the others had, by place.
  std::vector<int64_t> KeepLargest(size_t count);
  void Clear();

  const Scan& scan_;
  const std::string switch_name_;
  const size_t most_bytes_;
  const size_t places_;
  PacketSteps steps_;
  absl::flat_hash_map<std::string, Group> groups_;
  size_t bytes_ = 0;
  std::string key_;
  protocol::RecordedScan totals_;
};

}  // namespace needlepoint::past
