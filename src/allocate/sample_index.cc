#include "allocate/sample_index.h"

#include <algorithm>
#include <set>
#include <thread>

#include "base/parallel.h"
#include "base/wire.h"
#include "program/match.h"

namespace needlepoint::allocate {

constexpr uint32_t kBatch = PacketBatch::kCapacity;
constexpr size_t kMaxRanges = 1 << 17;  // Remembered for one selection: twice the most routes.

SampleIndex::Range SampleIndex::Selection::Search(const Prefix& prefix) const {
  const uint32_t version = prefix.v6 ? kHasIpv6 : kHasIpv4;
  const uint64_t last = prefix.high | (prefix.length >= 64 ? 0 : ~0ULL >> prefix.length);
  const auto order = [](const Entry& entry) { return std::pair(entry.version, entry.address); };
  Range range;
  range.begin = std::ranges::lower_bound(entries_, std::pair(version, prefix.high), {}, order) -
                entries_.begin();
  range.end =
      std::ranges::upper_bound(entries_, std::pair(version, last), {}, order) - entries_.begin();
  const auto before = [](std::span<const uint32_t> places, uint32_t place) {
    return static_cast<uint32_t>(std::ranges::lower_bound(places, place) - places.begin());
  };
  range.first_selected = before(All(), range.begin);
  range.selected = before(All(), range.end) - range.first_selected;
  range.nets = before(net_starts_, range.end) - before(net_starts_, range.begin);
  return range;
}

SampleIndex::Range SampleIndex::Selection::RangeOf(const Prefix& prefix) const {
  const auto lock = LockEagerly(selected_->mutex);
  if (selected_->ranges.size() == kMaxRanges) selected_->ranges.clear();
  const auto [entry, added] =
      selected_->ranges.try_emplace({prefix.v6, prefix.high, prefix.length});
  if (added) entry->second = Search(prefix);
  return entry->second;
}

std::span<const uint32_t> SampleIndex::Selection::In(const Prefix& prefix) const {
  const Range range = RangeOf(prefix);
  return All().subspan(range.first_selected, range.selected);
}

size_t SampleIndex::Selection::CountAllIn(const Prefix& prefix) const {
  const Range range = RangeOf(prefix);
  return range.end - range.begin;
}

size_t SampleIndex::Selection::CountNetsIn(const Prefix& prefix) const {
  return RangeOf(prefix).nets;
}

std::pair<const PacketBatch&, uint32_t> SampleIndex::Selection::At(uint32_t place) const {
  const uint32_t packet = entries_[place].packet;
  return {*sample_->batches[packet / kBatch], packet % kBatch};
}

SampleIndex::SampleIndex(TrafficSample sample) : sample_(std::move(sample)) {
  const std::jthread sources([&] { Sort(1, Field::kNetSrc); });
  Sort(0, Field::kNetDst);
}

void SampleIndex::Sort(size_t order, Field address) {
  std::vector<Entry>& entries = orders_[order];
  for (uint32_t b = 0; b < sample_.batches.size(); ++b) {
    for (uint32_t i = 0; i < sample_.batches[b]->size; ++i) {
      const Packet& packet = sample_.batches[b]->packets[i];
      entries.push_back(
          {packet.Address(address).high, b * kBatch + i, packet.words[kPresentWord] & kHasIp});
    }
  }
  std::ranges::sort(entries, [](const Entry& a, const Entry& b) {
    return a.version != b.version ? a.version < b.version : a.address < b.address;
  });
  const auto net = [&](uint32_t place) {
    const Entry& entry = entries[place];
    return std::pair(entry.version,
                     entry.address >> (64 - (entry.version == kHasIpv6 ? kNetBitsV6 : kNetBitsV4)));
  };
  for (uint32_t place = 0; place < entries.size(); ++place) {
    if (place == 0 || net(place) != net(place - 1)) net_starts_[order].push_back(place);
  }
}

SampleIndex::Selection SampleIndex::Select(const program::Table& shape,
                                           std::optional<Field> address) const {
  const size_t order = address && Info(*address).word == kSrcWord ? 1 : 0;
  std::vector<Field> fields = split::CountedFields(shape);
  if (address) fields.push_back(*address);
  std::set<uint32_t> headers;
  for (const Field field : fields) headers.insert(Info(field).present);

  Selection selection;
  selection.sample_ = &sample_;
  selection.entries_ = orders_[order];
  selection.net_starts_ = net_starts_[order];
  selection.selected_ = *selections_.Get(
      wire::Encode(shape.match, std::vector(headers.begin(), headers.end()), order), [&] {
        auto selected = std::make_shared<Selected>();
        selected->places = Classify(shape.match, fields, orders_[order]);
        return selected;
      });
  return selection;
}

std::vector<uint32_t> SampleIndex::Classify(const program::Match& match,
                                            const std::vector<Field>& fields,
                                            std::span<const Entry> order) const {
  std::vector<bool> passes(sample_.batches.size() * kBatch);
  for (size_t b = 0; b < sample_.batches.size(); ++b) {
    const PacketBatch& batch = *sample_.batches[b];
    for (uint32_t i = 0; i < batch.size; ++i) {
      const auto has = [&](Field field) { return batch.packets[i].Has(field); };
      passes[b * kBatch + i] =
          std::ranges::all_of(fields, has) && program::MatchesPacket(match, batch, i);
    }
  }
  std::vector<uint32_t> places;
  for (uint32_t place = 0; place < order.size(); ++place) {
    if (passes[order[place].packet]) places.push_back(place);
  }
  return places;
}

}  // namespace needlepoint::allocate
