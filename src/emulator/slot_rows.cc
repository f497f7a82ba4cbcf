#include "emulator/slot_rows.h"

#include <algorithm>

namespace needlepoint::emulator {

// Both words start again from 0, so the incumbent's never exceeds the total's. Nor does kRowWanted
// exceed the count's.
void SlotRows::CarryOver(uint32_t slot, size_t m, uint64_t total, uint64_t named) {
  uint32_t* const row = Row(slot);
  Carry& carry = carries_[slot];
  carry.counters[2 * m] += total;
  carry.counters[2 * m + 1] += named;
  carry.wanted += std::exchange(row[kRowWanted], 0);
  std::fill_n(row + kRowKey + layout_.key_words + 2 * m, 2, 0);
  row[kRowElected] |= kCarried;
}

uint32_t SlotRows::OustLarge(uint32_t slot, Records& records) {
  program::Counts& counts = records.large.emplace_back();
  for (size_t m = 0; m < layout_.measures; ++m) {
    counts.push_back(Named(slot, m));
    carries_.at(slot).counters[2 * m + 1] = 0;
  }
  return kCarried + (records.large.size() - 1);
}

void SlotRows::AddToOwnSlot(uint32_t slot, Words key, uint32_t tag,
                            std::span<const uint64_t> sums) {
  uint32_t* const row = Row(slot);
  row[kRowElected] = (row[kRowElected] & kCarried) | tag / kLowestTag | layout_.fingerprint_padding;
  uint32_t* const counters = std::ranges::copy(key, row + kRowKey).out;
  for (size_t m = 0; m < layout_.measures; ++m) {
    const uint64_t total = counters[2 * m] + sums[m];
    counters[2 * m] = counters[2 * m + 1] = total;
    if (total >= kCarried) CarryOver(slot, m, total, total);
  }
}

// The other's votes stand for packets of its incumbent that no rival has cancelled. Those that it
// spends on ousting this row's incumbent are not counted under its name, as in CountEach.
void SlotRows::TakeRow(SlotRows& other, uint32_t slot) {
  uint32_t* const row = Row(slot);
  const uint32_t* const theirs = other.Row(slot);
  const bool agrees = IsEmpty(slot) || std::ranges::equal(KeyOf(slot), other.KeyOf(slot));
  const uint64_t votes = row[kRowVotes];
  const uint64_t weight = theirs[kRowVotes] / layout_.incumbent_votes;
  const bool ousts = !agrees && weight > votes;

  Carry sums{.wanted = Wanted(slot) + other.Wanted(slot) + (agrees ? 0 : 1)};
  for (size_t m = 0; m < layout_.measures; ++m) {
    const uint64_t named = other.Named(slot, m);
    sums.counters[2 * m] = Total(slot, m) + other.Total(slot, m);
    sums.counters[2 * m + 1] =
        ousts
            ? named -
                  static_cast<uint64_t>(__uint128_t{named} * votes /
                                        std::max(other.Named(slot, layout_.voting_measure), weight))
            : Named(slot, m) + (agrees ? named : 0);
  }
  const uint64_t left = agrees  ? std::min<uint64_t>(votes + theirs[kRowVotes], layout_.most_votes)
                        : ousts ? (weight - votes) * layout_.incumbent_votes
                                : votes - weight;
  if (agrees || ousts) std::copy_n(theirs, kRowKey + layout_.key_words, row);
  row[kRowVotes] = left;
  other.Clear(slot);

  uint32_t* const counters = row + kRowKey + layout_.key_words;
  if (std::ranges::max(sums.counters) >= kCarried) {
    carries_[slot] = std::exchange(sums, {});
    row[kRowElected] |= kCarried;
  }
  row[kRowWanted] = sums.wanted;
  std::copy_n(sums.counters.begin(), 2 * layout_.measures, counters);
}

uint64_t SlotRows::Read(uint32_t slot, size_t counter) const {
  const uint32_t low =
      Row(slot)[kRowKey + layout_.key_words + counter] ^ Shape<>{layout_}.Inversion(counter / 2);
  if (carries_.empty()) return low;
  const auto carry = carries_.find(slot);
  return low + (carry == carries_.end() ? 0 : carry->second.counters[counter]);
}

uint64_t SlotRows::Wanted(uint32_t slot) const {
  const auto carry = carries_.empty() ? carries_.end() : carries_.find(slot);
  return Row(slot)[kRowWanted] + (carry == carries_.end() ? 0 : carry->second.wanted);
}

void SlotRows::Clear(uint32_t slot) {
  std::fill_n(Row(slot), row_words_, 0);
  if (!carries_.empty()) carries_.erase(slot);
}

}  // namespace needlepoint::emulator
