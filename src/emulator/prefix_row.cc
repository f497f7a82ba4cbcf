#include "emulator/prefix_row.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <numeric>

#include "program/key.h"

namespace needlepoint::emulator {
namespace {

using program::kLevelBits;

uint32_t CountersUnder(const Prefix& zoom, int finest) {
  return 1U << (program::LevelUnder(zoom.length, finest) - zoom.length);
}

// The outermost routes to the regions, in order.
std::vector<Prefix> OuterRoutes(const program::Table& table, std::span<const uint32_t> regions) {
  if (!table.route_field) return {Prefix::All(program::HasIpv6Keys(table))};
  const absl::flat_hash_set<uint32_t> asked(regions.begin(), regions.end());
  std::vector<Prefix> routes;
  for (const program::Route& route : table.routes) {
    if (asked.contains(route.region)) routes.push_back(route.prefix);
  }
  return program::Outermost(std::move(routes));
}

}  // namespace

void AddStandingZooms(const TableLayout& layout, std::span<const Loan> loans,
                      std::vector<Prefix>& zooms) {
  if (layout.prefix_row == nullptr) return;
  for (const Loan& loan : loans) {
    if (!loan.is_net) continue;
    zooms.insert(zooms.begin(),
                 Prefix::V4(loan.key[layout.prefix_word]).Truncated(program::kNetLength));
  }
  const std::ptrdiff_t asked = std::ssize(zooms);
  const int finest = program::FinestLevel(layout.table);
  for (const program::Route& route : layout.table.routes) {
    if (route.prefix.length >= kLevelBits) zooms.push_back(route.prefix.Truncated(finest));
  }
  std::ranges::stable_sort(zooms.begin() + asked, zooms.end(), {},
                           [&](const Prefix& zoom) { return CountersUnder(zoom, finest); });
}

std::vector<Prefix> GrantZooms(const program::Table& table, const program::PrefixRow& row,
                               std::span<const Prefix> wanted) {
  const int finest = program::FinestLevel(table);
  std::vector<Prefix> granted = {Prefix::All(program::HasIpv6Keys(table))};
  absl::flat_hash_set<Prefix> seen = {granted[0]};
  uint32_t room = row.counters - program::kBlockCounters;
  for (const Prefix& asked : wanted) {
    if (asked.v6 != granted[0].v6 || asked.length > finest || granted.size() > row.zooms) continue;
    const Prefix zoom = Prefix{asked.v6, asked.high, 0, 128}.Truncated(asked.length);
    if (CountersUnder(zoom, finest) > room || !seen.insert(zoom).second) continue;
    room -= CountersUnder(zoom, finest);
    granted.push_back(zoom);
  }
  std::ranges::sort(granted, {}, [](const Prefix& zoom) { return std::pair(zoom.length, zoom); });
  return granted;
}

PrefixIndex::PrefixIndex(std::vector<Prefix> granted, int finest_level)
    : zooms_(std::move(granted)), entries_(program::kBlockCounters) {
  for (const Prefix& zoom : zooms_) {
    uint64_t address = zoom.high;
    size_t at = address >> (64 - kLevelBits);
    for (int level = kLevelBits; level < program::LevelUnder(zoom.length, finest_level);
         level += kLevelBits) {
      if (const uint32_t wider = entries_[at]; wider < kTrieNode) {
        entries_[at] = kTrieNode + entries_.size();
        entries_.insert(entries_.end(), program::kBlockCounters, wider);
      }
      address <<= kLevelBits;
      at = entries_[at] - kTrieNode + (address >> (64 - kLevelBits));
    }
    const auto block = std::span(entries_).subspan(at, CountersUnder(zoom, finest_level));
    std::iota(block.begin(), block.end(), counters_);
    counters_ += block.size();
  }
}

std::vector<program::PrefixCount> PrefixesOver(uint64_t cutoff, const PrefixCounts& row,
                                               const TableLayout& layout,
                                               std::span<const uint32_t> regions) {
  std::vector<program::PrefixCount> over;
  if (row.counts.empty()) return over;
  const int finest = program::FinestLevel(layout.table);
  const uint64_t ceiling = layout.Ceiling(layout.voting_measure);
  const std::vector<Prefix> routes = OuterRoutes(layout.table, regions);
  auto count = row.counts.begin();
  for (const Prefix& zoom : row.zooms) {
    const auto level = static_cast<uint8_t>(program::LevelUnder(zoom.length, finest));
    for (uint64_t i = 0; i < CountersUnder(zoom, finest); ++i, ++count) {
      const uint64_t most = *count >= ceiling ? program::kUnbounded : *count;
      if (most <= cutoff) continue;
      for (const Prefix& part :
           program::Overlap({zoom.v6, zoom.high | i << (64 - level), 0, level}, routes)) {
        const auto counts_it = [&](const Prefix& finer) {
          return finer.length > zoom.length && finer.Contains(part);
        };
        if (std::ranges::none_of(row.zooms, counts_it)) over.push_back({part, most});
      }
    }
  }
  std::ranges::sort(over, {}, &program::PrefixCount::prefix);
  return over;
}

void Coarsen(std::vector<program::PrefixCount>& prefixes, size_t most) {
  if (most == 0) prefixes.clear();
  for (int length = 64; prefixes.size() > most; --length) {
    std::vector<program::PrefixCount> wider;
    for (const auto& [prefix, count] : prefixes) {
      if (wider.empty() || wider.back().prefix != prefix.Truncated(length))
        wider.push_back({prefix.Truncated(length)});
      wider.back().most = std::max(wider.back().most, count);
    }
    prefixes = std::move(wider);
  }
}

}  // namespace needlepoint::emulator
