// Draws a uniform sample of one window's packets, of at most about a wanted size.
//
// Each packet has a depth, which is at least d with probability 2^-d. A sample of level d has the
// packets of that depth or more. The level follows only from the number of packets, and never from
// the draws, so each packet is in the sample with exactly that probability, whatever the others do.
#pragma once

#include <atomic>
#include <cstdint>
#include <random>
#include <vector>

#include "base/parallel.h"
#include "packet/packet.h"

namespace needlepoint::past {

// The lowest at which so many packets leave at most `wanted` on average.
int LevelFor(int64_t packets, int64_t wanted);

struct Sample {
  // Needs a level of at least its own.
  std::vector<Packet> AtLevel(int thinner) const;

  int level = 0;
  int64_t packets = 0;  // That it was drawn from, with those of core ports.
  std::vector<std::vector<Packet>> by_worker;
  std::vector<std::vector<uint8_t>> depths;  // Likewise.
};

// Only Take may run on several threads at once, each with a `worker` number of its own.
class Sampler {
 public:
  Sampler(Topology::Switch self, int64_t wanted, int workers, uint64_t seed);

  void Begin();
  void Take(const PacketBatch& batch, int worker);
  int64_t Mirrored() const;  // Since Begin.
  Sample Finish();

 private:
  struct alignas(kLineBytes) Worker {
    explicit Worker(uint64_t seed) : random(seed) {}

    std::mt19937_64 random;
    int level = -1;
    std::geometric_distribution<int64_t> gaps;
    int64_t next = 0;  // The place of the next sample, among the packets to come.
    std::vector<Packet> packets;
    std::vector<uint8_t> depths;
  };

  const Topology::Switch self_;
  const int64_t wanted_;
  int first_level_ = 0;  // The last window's, so that steady traffic mirrors nothing in vain.
  std::vector<Worker> workers_;
  std::atomic<int64_t> packets_ = 0;
};

}  // namespace needlepoint::past
