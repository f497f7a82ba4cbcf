// What matches mean, for use off the packet path.
#pragma once

#include <bitset>
#include <span>
#include <vector>

#include "packet/packet.h"
#include "program/program.h"

namespace needlepoint::program {

bool Passes(const Test& test, const Packet& packet, uint32_t switch_index, uint32_t site_index);
bool MatchesPacket(const Match& match, const PacketBatch& batch, uint32_t i);

// True only if every packet that passes `narrow` passes `wide`.
bool Covers(const Match& wide, const Match& narrow);

// Also needs the fields that the table reads, and an element that is not common. Leaves out routes.
bool ReachesTable(const Table& table, const PacketBatch& batch, uint32_t i);

// The fields that a packet must have for the table to count it.
std::vector<Field> NeededFields(const Table& table);

bool InRanges(std::span<const Test::Range> ranges, uint32_t value);

// The test asks only whether the packet has the field.
bool TestsPresence(const Test& test);

// A way through the parser: an IP version or none, then a transport header or none.
inline constexpr int kTransports = 5;
inline constexpr int kParsePaths = 3 * kTransports;
using PathSet = std::bitset<kParsePaths>;

// The Presence bits that a packet on the path can have.
uint32_t PresenceOn(int path);

using TcpFlagSet = std::bitset<1 << Info(Field::kTcpFlags).width>;  // By value of `tcp.flags`.

// A superset of the packets that a table counts.
class Reach {
 public:
  explicit Reach(const Table& table);  // Which must outlive it.

  PathSet paths() const { return paths_; }

  // True only if no packet reaches both.
  bool Excludes(const Reach& other) const;

 private:
  struct RuleReach {
    const Rule* rule;
    PathSet paths;
    TcpFlagSet tcp_flags;  // Those that a TCP packet can have.
    bool needs_tcp_flags = false;
  };
  static bool Exclusive(const RuleReach& a, const RuleReach& b);

  PathSet paths_;
  std::vector<RuleReach> rules_;
};

}  // namespace needlepoint::program
