#include "pipeline/address_classes.h"

#include <algorithm>

namespace needlepoint::pipeline {
namespace {

uint32_t ByteAt(const uint32_t* address, uint32_t bit) {
  return (address[bit / 32] >> (24 - bit % 32)) & 0xff;
}

}  // namespace

AddressClasses::AddressClasses(std::vector<Prefix> prefixes)
    : prefixes_(std::move(prefixes)), entries_(2U << kRootBits) {
  prefixes_.insert(prefixes_.end(), {Prefix::All(false), Prefix::All(true)});
  std::ranges::sort(prefixes_);
  prefixes_.erase(std::ranges::unique(prefixes_).begin(), prefixes_.end());
  // Each comes before all that it holds, so it never has to be pushed down into nodes.
  for (uint32_t i = 0; i < prefixes_.size(); ++i) Insert(prefixes_[i], i);
}

void AddressClasses::Insert(const Prefix& prefix, uint32_t value) {
  Packet holder{};
  holder.SetAddress(Field::kNetSrc, prefix);
  const uint32_t* address = &holder.words[kSrcWord];
  uint32_t at = uint32_t{prefix.v6} << kRootBits | address[0] >> (32 - kRootBits);
  uint32_t bits = kRootBits;
  for (; bits < prefix.length; bits += 8) {
    if (const uint32_t inherited = entries_[at]; (inherited & kNode) == 0) {
      entries_[at] = kNode | entries_.size();
      entries_.resize(entries_.size() + 256, inherited);
    }
    at = (entries_[at] & ~kNode) + ByteAt(address, bits);
  }
  std::fill_n(entries_.begin() + at, 1U << (bits - prefix.length), value);
}

uint32_t AddressClasses::Find(bool v6, const uint32_t* address) const {
  uint32_t entry = entries_[uint32_t{v6} << kRootBits | address[0] >> (32 - kRootBits)];
  for (uint32_t bit = kRootBits; (entry & kNode) != 0; bit += 8) {
    entry = entries_[(entry & ~kNode) + ByteAt(address, bit)];
  }
  return entry;
}

// Goes down a level at a time with the packets that are left, so that no branch depends on one.
void AddressClasses::FindAll(const PacketBatch& batch, Word field, std::span<uint32_t> selection,
                             uint32_t* classes) const {
  const uint32_t* entries = entries_.data();
  size_t left = 0;
  for (const uint32_t i : selection) {
    const auto& words = batch.packets[i].words;
    const uint32_t root = (words[kPresentWord] & kHasIpv6) / kHasIpv6 << kRootBits;
    const uint32_t entry = entries[root | words[field] >> (32 - kRootBits)];
    classes[i] = entry;
    selection[left] = i;
    left += entry / kNode;
  }
  for (uint32_t bit = kRootBits; left > 0; bit += 8) {
    const std::span<uint32_t> deeper = selection.first(std::exchange(left, 0));
    for (const uint32_t i : deeper) {
      const uint32_t entry =
          entries[(classes[i] & ~kNode) + ByteAt(&batch.packets[i].words[field], bit)];
      classes[i] = entry;
      selection[left] = i;
      left += entry / kNode;
    }
  }
}

}  // namespace needlepoint::pipeline
