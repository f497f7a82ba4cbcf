#include "pipeline/address_classes.h"

#include <algorithm>

namespace needlepoint::pipeline {
namespace {

// Vectors walk the trie for the whole batch, which pays from one packet in so many.
constexpr uint32_t kShareToWalkTogether = 4;

static_assert(kTrieNodeBits == 8);
uint32_t ByteAt(const uint32_t* address, uint32_t bit) {
  return (address[bit / 32] >> (24 - bit % 32)) & 0xff;
}

}  // namespace

AddressClasses::AddressClasses(std::vector<Prefix> prefixes)
    : prefixes_(std::move(prefixes)), entries_(2U << kTrieRootBits) {
  prefixes_.insert(prefixes_.end(), {Prefix::All(false), Prefix::All(true)});
  std::ranges::sort(prefixes_);
  prefixes_.erase(std::unique(prefixes_.begin(), prefixes_.end()), prefixes_.end());
  // Each comes before all that it holds, so it never has to be pushed down into nodes.
  for (uint32_t i = 0; i < prefixes_.size(); ++i) Insert(prefixes_[i], i);
}

void AddressClasses::Insert(const Prefix& prefix, uint32_t value) {
  Packet holder{};
  holder.SetAddress(Field::kNetSrc, prefix);
  const uint32_t* address = &holder.words[kSrcWord];
  uint32_t at = uint32_t{prefix.v6} << kTrieRootBits | address[0] >> (32 - kTrieRootBits);
  uint32_t bits = kTrieRootBits;
  for (; bits < prefix.length; bits += kTrieNodeBits) {
    if (const uint32_t inherited = entries_[at]; (inherited & kTrieNode) == 0) {
      entries_[at] = kTrieNode | entries_.size();
      entries_.resize(entries_.size() + (1U << kTrieNodeBits), inherited);
    }
    at = (entries_[at] & ~kTrieNode) + ByteAt(address, bits);
  }
  std::fill_n(entries_.begin() + at, 1U << (bits - prefix.length), value);
}

uint32_t AddressClasses::Find(bool v6, const uint32_t* address) const {
  uint32_t entry = entries_[uint32_t{v6} << kTrieRootBits | address[0] >> (32 - kTrieRootBits)];
  for (uint32_t bit = kTrieRootBits; (entry & kTrieNode) != 0; bit += kTrieNodeBits) {
    entry = entries_[(entry & ~kTrieNode) + ByteAt(address, bit)];
  }
  return entry;
}

void AddressClasses::FindAll(const PacketBatch& batch, const Columns& columns, Word field,
                             const PacketMask& mask, Column& scratch, Column& classes) const {
  uint32_t count = Select(mask, scratch);
  if (count >= batch.size / kShareToWalkTogether) {
    const PacketMask left =
        WalkTrie(entries_.data(), columns[field], columns[kPresentWord], batch.size, classes);
    count = Select(left, scratch);
  }
  for (const uint32_t i : std::span(scratch).first(count)) {
    const auto& words = batch.packets[i].words;
    classes[i] = Find((words[kPresentWord] & kHasIpv6) != 0, &words[field]);
  }
}

}  // namespace needlepoint::pipeline
