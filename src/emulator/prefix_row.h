// One table's counters by prefix; see program::PrefixRow.
#pragma once

#include <vector>

#include "emulator/host_loans.h"
#include "program/readout.h"
#include "program/zoom_rows.h"

namespace needlepoint::emulator {

// To the zooms that readers want, if the table has a row. Nets with blocks go first, so that they
// leave no doubt on their neighbours, and the table's routes take what room is left.
void AddStandingZooms(const TableLayout& layout, std::span<const Loan> loans,
                      std::vector<Prefix>& zooms);

// Those of the wanted zooms that the row has room for, the widest first. The first is always of
// all addresses, and takes no entry.
std::vector<Prefix> GrantZooms(const program::Table& table, const program::PrefixRow& row,
                               std::span<const Prefix> wanted);

// Finds an address's counter: that in the block of the longest zoom that holds it.
class PrefixIndex {
 public:
  PrefixIndex() = default;
  PrefixIndex(std::vector<Prefix> granted, int finest_level);

  const std::vector<Prefix>& zooms() const { return zooms_; }
  uint32_t counters() const { return counters_; }

  // Nodes that each take a level's bits of the address, the root first. An entry is a counter, or
  // kTrieNode plus where a node starts.
  Words trie() const { return entries_; }

 private:
  std::vector<Prefix> zooms_;
  uint32_t counters_ = 0;
  std::vector<uint32_t> entries_;
};

struct PrefixCounts {
  std::vector<Prefix> zooms;     // As granted; none if the table has no row.
  std::vector<uint64_t> counts;  // Block after block; none if no packet came.
};

// The prefixes of the regions that are over the cutoff, in order. Each bounds the keys in it, but
// for those in a finer zoom.
std::vector<program::PrefixCount> PrefixesOver(uint64_t cutoff, const PrefixCounts& row,
                                               const TableLayout& layout,
                                               std::span<const uint32_t> regions);

// Widens the prefixes, which are in order, until they are at most `most`.
void Coarsen(std::vector<program::PrefixCount>& prefixes, size_t most);

}  // namespace needlepoint::emulator
