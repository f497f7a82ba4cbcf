// An attack with its packets and the switches where they enter.
#pragma once

#include <cmath>
#include <vector>

#include "traffic/attack.h"
#include "traffic/attack_packets.h"
#include "traffic/network.h"
#include "traffic/stream.h"

namespace needlepoint::traffic {

struct PlannedAttack {
  Attack summary;  // Its times count from the scenario's start. No kind: part of the last.
  AttackPackets packets;
  std::vector<uint32_t> switches;  // They take its packets in turn.

  // The part of it that a lane gets: a stream for each burst.
  Streams StreamsFor(const Network& network, const LaneWindow& where) const;
};

std::vector<uint32_t> AllSwitches(const Network& network);

inline Nanos ToNanos(double seconds) { return std::llround(seconds * kSecond); }

}  // namespace needlepoint::traffic
