// What switches have counted so far for one query's keys in an open window, and which rows that
// proves. It has no I/O and no clock.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "fetch/query_run.h"
#include "fetch/tally.h"
#include "protocol/messages.h"

namespace needlepoint::stream {

class OpenCounts {
 public:
  // Whether the counts of the switch with that id may be added.
  using Counted = absl::FunctionRef<bool(uint32_t)>;

  // One for each of the query's thresholds that digests can show to be passed. The program outlives
  // them.
  static std::vector<OpenCounts> Of(const bounds::SplitQuery& query,
                                    const program::Program& program);

  protocol::WatchCounts::Item Request() const;  // It follows no key.
  bool Reads(const program::Digest& digest) const;

  // Safe on any that it reads. Returns the key's count so far, as a part of the least that passes.
  double Add(uint32_t switch_index, const program::Digest& digest);

  // The rows of the query's last step, whatever else the window has or will have.
  bounds::Relation Proved(const program::Key& key, const Topology& topology, Counted counted) const;

  // Those that it would have if the key's digests were all its packets. None if other keys add to
  // its rows, or if its sum can fall again.
  bounds::Relation Likely(const program::Key& key, const Topology& topology, Counted counted) const;

 private:
  using BySwitch = std::map<uint32_t, program::Digest>;
  struct Reported {
    BySwitch by_switch;
    double sum = 0;
  };

  OpenCounts(bounds::SplitQuery query, std::vector<const program::Table*> tables, uint32_t lead);

  fetch::Tally TallyOf(uint32_t leaf) const;
  // Null if no switch has a packet of it.
  std::optional<bounds::Row> RowOf(uint32_t leaf, const program::Key& key, const Topology& topology,
                                   Counted counted, bool is_all) const;

  bounds::SplitQuery query_;
  std::vector<const program::Table*> tables_;  // By leaf.
  uint32_t lead_;
  bool may_suspect_ = false;
  absl::flat_hash_map<program::Key, Reported> by_key_;
};

}  // namespace needlepoint::stream
