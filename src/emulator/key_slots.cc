#include "emulator/key_slots.h"

#include <algorithm>

#include "program/key.h"

namespace needlepoint::emulator {
namespace {

// A lease runs down by the records that it turns away, and not by the clock. So a key keeps its
// slot while it has more than a fifth of the slot's records, at any rate and through any gap.
// journal/leased-slots.md has the figures for other values.
constexpr int kFirstLease = 1;
constexpr int kLeaseExtension = 4;
constexpr int kLongestLease = (1 << program::kLeaseBits) - 1;

}  // namespace

KeySlots::KeySlots(const TableLayout& layout)
    : layout_(layout),
      record_words_(kRecordKey + layout.key_words + program::WordsOf(layout.table.elements) +
                    2 * size_t{layout.measures}),
      way_size_(layout.table.shared_slots / program::kSharedWays),
      first_own_{layout.table.shared_slots} {
  for (const program::Region& region : layout.table.regions)
    first_own_.push_back(first_own_.back() + region.own_slots);
  leases_.resize(first_own_.back());
  records_.resize(first_own_.back() * record_words_);
}

void KeySlots::Begin(uint64_t seed) {
  seed_ = seed;
  for (const uint32_t index : used_) {
    std::fill_n(&records_[index * record_words_], record_words_, 0);
    leases_[index] = {};
  }
  used_.clear();
}

// No two ways have a lease in common, so all records can try one way before any tries the next.
// That leaves no branch on what a lease holds.
void KeySlots::TryLeases(std::span<uint32_t> pending, std::span<uint64_t> hashes, Column& indexes) {
  std::array<uint16_t, PacketBatch::kCapacity> fingerprints;
  for (const uint32_t i : pending) fingerprints[i] = hashes[i] >> (64 - program::kFingerprintBits);
  Lease* const leases = leases_.data();
  for (uint32_t next_way = 0; !pending.empty() && next_way < first_own_[0]; next_way += way_size_) {
    size_t turned_away = 0;
    for (const uint32_t i : pending) {
      const int fingerprint = fingerprints[i];
      Lease& lease = leases[indexes[i]];
      const int holder = lease.fingerprint;
      const int left = lease.left;
      const int holds = -int{holder == fingerprint};
      const int refused = ~holds & -int{left != 0};
      const int extended = std::min(left + kLeaseExtension, kLongestLease);
      lease.fingerprint = (holder & refused) | (fingerprint & ~refused);
      lease.left = (extended & holds) | ((left - 1) & refused) | (kFirstLease & ~(holds | refused));
      pending[turned_away] = i;
      turned_away += refused & 1;
    }
    pending = pending.first(turned_away);
    for (const uint32_t i : pending) {
      hashes[i] = Mix(hashes[i]);
      indexes[i] = next_way + Spread(static_cast<uint32_t>(hashes[i]), way_size_);
      __builtin_prefetch(&leases[indexes[i]], 1);
    }
  }
}

std::vector<Words> KeySlots::Held() const {
  // Most are ordered by their cell and one word of their key, with no look at their slots.
  std::vector<std::pair<uint64_t, Words>> order;
  order.reserve(used_.size());
  for (const uint32_t index : used_) {
    const Words record = Words(records_).subspan(index * record_words_, record_words_);
    const uint32_t last_word = record[kRecordKey + layout_.key_words - 1];
    order.emplace_back(uint64_t{record[kRecordCell]} << 32 | last_word, record);
  }
  std::ranges::sort(order, [](const auto& a, const auto& b) {
    return a.first != b.first ? a.first < b.first
                              : std::ranges::lexicographical_compare(a.second, b.second);
  });
  std::vector<Words> held;
  held.reserve(order.size());
  for (const auto& [place, record] : order) held.push_back(record);
  return held;
}

}  // namespace needlepoint::emulator
