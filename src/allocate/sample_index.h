// The training sample, ordered by address, so that the packets of a prefix are found at once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "allocate/memo.h"
#include "packet/source.h"
#include "split/source.h"

namespace needlepoint::allocate {

// The smallest networks that are routed on their own.
inline constexpr int kNetBitsV4 = 24;
inline constexpr int kNetBitsV6 = 48;

// Thread-safe.
class SampleIndex {
  struct Entry {
    uint64_t address;  // Its first 64 bits: longer prefixes are not told apart.
    uint32_t packet;
    uint32_t version;  // Presence bits; 0 if it is not IP.
  };

  // Every layout asks for the same few thousand prefixes, and a search of the sample is slow.
  struct Range {
    uint32_t begin = 0;  // Places.
    uint32_t end = 0;
    uint32_t first_selected = 0;
    uint32_t selected = 0;
    uint32_t nets = 0;
  };
  struct Selected {
    std::vector<uint32_t> places;
    mutable std::mutex mutex;
    mutable absl::flat_hash_map<std::tuple<bool, uint64_t, uint8_t>, Range> ranges;
  };

 public:
  // The packets that reach a table, whatever its routes, by one of their addresses.
  class Selection {
   public:
    // Places in the order of addresses.
    std::span<const uint32_t> All() const { return selected_->places; }
    std::span<const uint32_t> In(const Prefix& prefix) const;

    // Of all the sample's packets, selected or not.
    size_t CountAllIn(const Prefix& prefix) const;
    // The /24s and /48s that they have.
    size_t CountNetsIn(const Prefix& prefix) const;

    std::pair<const PacketBatch&, uint32_t> At(uint32_t place) const;

   private:
    friend class SampleIndex;
    Range RangeOf(const Prefix& prefix) const;
    Range Search(const Prefix& prefix) const;

    const TrafficSample* sample_ = nullptr;
    std::span<const Entry> entries_;
    std::span<const uint32_t> net_starts_;
    std::shared_ptr<const Selected> selected_;
  };

  explicit SampleIndex(TrafficSample sample);

  const TrafficSample& sample() const { return sample_; }
  size_t size() const { return orders_[0].size(); }

  // In the order of `address`, or of destinations if there is none.
  Selection Select(const program::Table& shape, std::optional<Field> address) const;

 private:
  static constexpr size_t kMaxSelections = 256;

  void Sort(size_t order, Field address);
  std::vector<uint32_t> Classify(const program::Match& match, const std::vector<Field>& fields,
                                 std::span<const Entry> order) const;

  const TrafficSample sample_;
  std::array<std::vector<Entry>, 2> orders_;         // By destination, and by source.
  std::array<std::vector<uint32_t>, 2> net_starts_;  // Places in those.
  mutable Memo<std::shared_ptr<Selected>> selections_{kMaxSelections};
};

}  // namespace needlepoint::allocate
