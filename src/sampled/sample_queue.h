// Samples that wait for their turn to be counted, end to end in blocks that are used again.
#pragma once

#include <array>
#include <cstring>
#include <deque>
#include <memory>
#include <vector>

#include "base/time.h"
#include "sampled/sflow_datagram.h"

namespace needlepoint::sampled {

class SampleQueue {
 public:
  struct Sample {
    Nanos time = 0;
    uint32_t one_in = 0;
    Frame frame;
    Stripped stripped;
  };

  bool IsEmpty() const { return blocks_.empty(); }
  size_t Bytes() const { return blocks_.size() * sizeof(Block); }

  // The frame has at most 64 kB.
  void Push(const Sample& sample) {
    const Frame& frame = sample.frame;
    const Head head{sample.time,   sample.one_in,   frame.wire_length,
                    frame.in_port, sample.stripped, static_cast<uint16_t>(frame.bytes.size()),
                    frame.link};
    if (blocks_.empty() || blocks_.back()->used + sizeof(head) + head.bytes > kBlockBytes) Grow();
    Block& last = *blocks_.back();
    LoadAhead(&last.bytes[last.used]);
    std::memcpy(&last.bytes[last.used], &head, sizeof(head));
    std::memcpy(&last.bytes[last.used + sizeof(head)], frame.bytes.data(), head.bytes);
    last.used += sizeof(head) + head.bytes;
  }

  // These need a sample. Its frame lasts until it is popped.
  Sample Front() const {
    const char* at = &blocks_.front()->bytes[read_at_];
    LoadAhead(at);
    Head head;
    std::memcpy(&head, at, sizeof(head));
    return {head.time,
            head.one_in,
            {head.link, {at + sizeof(head), head.bytes}, head.wire_length, head.in_port},
            head.stripped};
  }
  void Pop(const Sample& front) {
    read_at_ += sizeof(Head) + front.frame.bytes.size();
    if (read_at_ < blocks_.front()->used) return;
    read_at_ = blocks_.front()->used = 0;
    if (spare_.size() < kMostSpare) spare_.push_back(std::move(blocks_.front()));
    blocks_.pop_front();
  }

 private:
  static constexpr size_t kBlockBytes = 256 << 10;
  static constexpr size_t kReadAhead = 1'024;
  static constexpr size_t kMostSpare = 256;

  struct Head {
    Nanos time;
    uint32_t one_in;
    uint32_t wire_length;
    uint32_t in_port;
    Stripped stripped;
    uint16_t bytes;
    Link link;
  };
  struct Block {
    size_t used = 0;
    std::array<char, kBlockBytes + 2 * kReadAhead> bytes;
  };

  // A second of samples outgrows the caches, and the usual one takes three lines.
  static void LoadAhead(const char* at) {
    __builtin_prefetch(at + kReadAhead);
    __builtin_prefetch(at + kReadAhead + 64);
    __builtin_prefetch(at + kReadAhead + 128);
  }

  void Grow() {
    if (spare_.empty()) return blocks_.push_back(std::make_unique_for_overwrite<Block>());
    blocks_.push_back(std::move(spare_.back()));
    spare_.pop_back();
  }

  std::deque<std::unique_ptr<Block>> blocks_;  // None is empty.
  std::vector<std::unique_ptr<Block>> spare_;
  size_t read_at_ = 0;
};

}  // namespace needlepoint::sampled
