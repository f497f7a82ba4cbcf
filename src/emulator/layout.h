// A program as one switch runs it. Immutable, and shared by the windows that run under it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <limits>

#include <memory>
#include <span>
#include <vector>

#include "base/hash.h"
#include "config/config.h"
#include "emulator/classifier.h"
#include "program/limits.h"

namespace needlepoint::emulator {

using Words = std::span<const uint32_t>;

// Where one word of a key, an element or a measure comes from.
struct WordSource {
  uint8_t word = 0;
  uint8_t shift = 0;
  std::array<uint32_t, 2> masks{};  // For IPv4 and for IPv6.
  uint32_t constant = 0;            // The word is at least this.
};

// A table's registers are slots: each region's cells, then its pins. As regions pool their pins,
// where they start is settled for each window, by its Refinement.
struct RegionLayout {
  uint32_t first_slot = 0;
  uint32_t cells = 0;
  uint32_t first_set = 0;  // The cache has sets of two ways.
  uint32_t sets = 0;
  uint32_t pins = 0;
  uint32_t spill_quota = 0;
  uint32_t pool_draw = 0;
  uint32_t thinning = 1;
  uint32_t sample_shift = 0;
  uint32_t spill_reserve = 0;
  uint32_t own_slots = 0;  // See KeySlots.

  int64_t MostSpills() const { return int64_t{spill_quota} + pool_draw; }
  // How many of a window's spills are worth a look at the meters, which must see the first loss.
  int64_t Credit() const {
    if (spill_reserve > 0 || own_slots > 0) return std::numeric_limits<int64_t>::max();
    return MostSpills() > 0 ? MostSpills() + 1 : 0;
  }
  bool ReservesSamples() const { return spill_reserve > 0 && sample_shift > 0; }
  uint32_t FirstPin() const { return first_slot + cells; }
  uint32_t EndSlot() const { return FirstPin() + pins; }
  bool ThinsOut(uint64_t& draws) const {
    return thinning > 1 && Spread(Mix(++draws), thinning) != 0;
  }
};

struct TableLayout {
  TableLayout(const program::Table& table, const Classifier& classifier, const Origin& origin,
              const SwitchLimits& limits, uint64_t secret, uint32_t lendable,
              const program::PrefixRow* prefix_row);

  uint32_t RegionOfClass(uint32_t address_class) const {
    const uint32_t route = route_of_class[address_class];
    return route == program::kNoRegion ? program::kNoRegion
                                       : route & ((1U << program::kRegionBits) - 1);
  }

  // The region that counts the key, or kNoRegion. It has one region, or its keys tell the region.
  uint32_t RegionOf(Words key) const;
  // The region that counts the key for the view, or kNoRegion.
  uint32_t RegionFor(const program::View& view, Words key) const;

  // Where a counter stops. Minima and maxima never do.
  uint64_t Ceiling(uint32_t measure) const {
    const program::Measure& counter = table.measures[measure];
    return program::Adds(counter) ? (uint64_t{1} << counter.bits) - 1 : ~uint64_t{0};
  }

  // The same in a cell or a key slot. Such a total still reads as Ceiling once it has stopped.
  uint64_t CellCeiling(uint32_t measure) const {
    if (!table.narrow_cells || !program::Adds(table.measures[measure])) return Ceiling(measure);
    return (uint64_t{1} << table.narrow_cells->counters[measure]) - 1;
  }

  // What a counter reads once it has taken in two readings.
  uint64_t Fold(uint32_t measure, uint64_t a, uint64_t b) const {
    const query::Fold fold = table.measures[measure].fold;
    if (fold <= query::Fold::kSum) return std::min(a + b, Ceiling(measure));
    return fold == query::Fold::kMin ? std::min(a, b) : std::max(a, b);
  }

  const program::Table& table;
  const uint64_t secret;
  const uint32_t key_words;
  const uint32_t measures;
  // The key's, then the elements' or those of the measures after the count.
  std::vector<WordSource> sources;
  std::vector<RegionLayout> regions;  // With no slots yet.
  uint32_t pins = 0;
  const uint32_t lendable;  // Counters of the host rows, which are laid out as more pins.
  const program::PrefixRow* const prefix_row;  // Or null.
  const uint32_t prefix_word;  // Where in a key the address starts, if it has either.
  uint32_t slots = 0;          // Without any that are lent.
  double slot_read_time = 0;   // In nanoseconds.
  Nanos key_slots_read_time = 0;
  Nanos prefix_row_read_time = 0;
  uint32_t sets = 0;
  uint32_t thinnest_shift = 0;
  bool thins = false;
  bool spills = false;
  const bool has_key_slots = program::SlotsOf(table) > 0;
  const uint32_t voting_measure;
  const uint32_t incumbent_votes;  // For each of its packets. Above 1 only if the count votes.
  const uint32_t most_votes;
  const uint32_t fingerprint_padding;  // These low bits are set, where the elector has fewer.

  const AddressClasses* classes = nullptr;  // If it has routes.
  // kNoRegion, or a region with its sample shift above it. Without routes there is one class.
  std::vector<uint32_t> route_of_class;
  // If every packet that matches has a region, and none is sampled, its class can stand for its
  // route until it gets its cell. That saves a lookup.
  bool places_by_class = false;
  std::optional<uint32_t> routed_word;  // Where in a key the routed address starts, if it is there.
};

struct ProgramLayout {
  // The program has passed Check.
  ProgramLayout(std::shared_ptr<const program::Program> checked, const Topology& topology,
                uint32_t switch_index, const SwitchLimits& limits);

  const std::shared_ptr<const program::Program> program;
  const Origin origin;
  const Classifier classifier;
  const Nanos leases_read_time;
  const Nanos host_block_read_time;
  std::vector<TableLayout> tables;
  absl::flat_hash_map<uint64_t, const program::View*> views;
};

}  // namespace needlepoint::emulator
