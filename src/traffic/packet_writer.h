// Writes the packets that are most of the traffic, in vectors.
#pragma once

#include <span>

#include "traffic/flows.h"
#include "traffic/random.h"
#include "traffic/stream.h"

namespace needlepoint::traffic {

// Spaces the batch's packets evenly from `start` on, and empties their payloads. Lists its places,
// each `step` after the last and wrapping at its size.
void LayOutBatch(PacketBatch& batch, Nanos start, Nanos gap, uint32_t first, uint32_t step,
                 Placer::List& places);

// Writes one packet of each of `count` flows from `first` on: the one that `ks` lists, of the
// `packets` that each flow has. The list needs kMostLanes more.
void WritePackets(const Flows& flows, size_t first, size_t count, const uint32_t* ks,
                  uint32_t packets, Placer& placer);

struct SynFlood {
  uint64_t key = 0;  // Of its bots.
  bool v6 = false;
  std::array<Packet, 2> shapes;                  // Less their flows: a plain one, and one with ECN.
  std::vector<std::array<uint32_t, 4>> victims;  // As a Packet's words.
};

// Writes the SYNs with the seeds `first`, `first + step` and so on. Without a `choice`, the victims
// share them evenly.
void WriteSyns(const SynFlood& flood, const WeightedChoice* choice, uint64_t first, uint64_t step,
               size_t count, Placer& placer);

}  // namespace needlepoint::traffic
