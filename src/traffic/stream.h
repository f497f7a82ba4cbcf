// A lane's window is a few streams, each a numbered run of packets, shuffled together.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "packet/packet.h"

namespace needlepoint::traffic {

// Hands out the places of a batch, each `step` after the last and wrapping at its size.
class Placer {
 public:
  Placer(PacketBatch& batch, uint32_t first, uint32_t step)
      : batch_(&batch), size_(batch.size), step_(step), next_(first) {}

  PacketBatch& batch() const { return *batch_; }

  uint32_t Next() {
    const uint32_t place = next_;
    next_ += step_;
    next_ -= next_ >= size_ ? size_ : 0;
    return place;
  }

 private:
  PacketBatch* batch_;
  uint32_t size_;
  uint32_t step_;
  uint32_t next_;
};

class Stream {
 public:
  // The packets are spaced evenly over [start, end), which are fractions of the window.
  struct Extent {
    uint64_t packets = 0;
    double start = 0;
    double end = 1;
  };

  explicit Stream(Extent extent) : extent_(extent) {}
  virtual ~Stream() = default;

  const Extent& extent() const { return extent_; }

  // A packet depends on its number alone, but runs that follow each other are cheapest.
  // The payloads of the batch must start out empty.
  virtual void Write(uint64_t first, uint64_t end, Placer& placer) = 0;

  virtual void WriteScattered(std::span<const uint64_t> indices, Placer& placer) {
    for (const uint64_t index : indices) Write(index, index + 1, placer);
  }

 private:
  Extent extent_;
};

using Streams = std::vector<std::unique_ptr<Stream>>;

// One lane of one switch in one window, which counts from the scenario's first.
struct LaneWindow {
  uint32_t switch_index = 0;
  uint32_t lane = 0;
  int64_t window = 0;
};

}  // namespace needlepoint::traffic
