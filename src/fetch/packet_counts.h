// Bounds a key's distinct count by its packets, where some other view counts every one of them.
//
// A sample cannot clear a key that is within a fifth of its threshold. But each packet of a spoofed
// flood has a source of its own, so a victim's packets are hardly more than its sources.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "fetch/round_builder.h"
#include "fetch/view_map.h"

namespace needlepoint::fetch {

class PacketCounts {
 public:
  // The references outlive it. The distinct table is read at all of the topology's switches.
  PacketCounts(const program::Program& program, const program::Table& distinct,
               const Topology& topology, Window window)
      : program_(program), distinct_(distinct), topology_(topology), window_(window) {}

  // Whether asking these switches could yet give a bound.
  bool CanCount(const program::Key& key, std::span<const uint32_t> askable) const;
  void Ask(const program::Key& key, std::span<const uint32_t> askable, RoundBuilder& round);

  // Takes every answer of the run.
  void Absorb(uint32_t s, const program::Ask& ask, const program::Section& section);

  // At the switches that are not absent; kUnbounded until all of those have told.
  uint64_t Most(const program::Key& key, const std::vector<bool>& absent) const;

 private:
  struct Asked {
    uint64_t view = 0;
    std::vector<std::optional<uint64_t>> most;  // By switch.
  };

  const ViewMap* ViewFor(const program::Key& key) const;

  const program::Program& program_;
  const program::Table& distinct_;
  const Topology& topology_;
  const Window window_;
  mutable std::optional<std::vector<std::unique_ptr<ViewMap>>> views_;  // Most runs need none.
  absl::flat_hash_map<program::Key, Asked> asked_;
};

}  // namespace needlepoint::fetch
