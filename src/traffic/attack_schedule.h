// When attacks happen, whom they hit and where they enter.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "traffic/attack_packets.h"
#include "traffic/query_set.h"
#include "traffic/stream.h"

namespace needlepoint::traffic {

struct PlannedAttack {
  Attack summary;  // Its times count from the scenario's start. No kind: part of the last.
  AttackPackets packets;
  std::vector<uint32_t> switches;  // They take its packets in turn.

  // The part of it that a lane gets.
  std::unique_ptr<Stream> StreamFor(const Network& network, const LaneWindow& where) const;
};

// Thread-safe. An attack is planned when first asked for, from its own query's threshold alone.
class AttackSchedule {
 public:
  using Attacks = std::vector<std::shared_ptr<const PlannedAttack>>;

  AttackSchedule(const Network& network, const QuerySet& query_set);

  // `window` counts from the scenario's first.
  Attacks In(int64_t window) const;

 private:
  struct Timing {
    Nanos start = 0;
    Nanos end = 0;
    bool pulse = false;
  };

  Timing TimingOf(int64_t number) const;
  Kind KindOf(int64_t number) const;
  std::shared_ptr<const PlannedAttack> Drawn(int64_t number) const;
  PlannedAttack Plan(const DrawnQuery& query, double multiple, const Timing& timing, bool spread,
                     const std::optional<Prefix>& victim, Random& random) const;
  std::optional<Destinations::Host> DrawVictim(const DrawnQuery& query, Random& random) const;
  void AddSurge();
  void AddSurgeWave(std::span<const uint32_t> nets, double share, const Timing& timing,
                    const std::set<uint32_t>& sites, Random& random);

  const Network& network_;
  const QuerySet& query_set_;
  Attacks fixed_;  // The listed ones and the surge.
  mutable std::mutex mutex_;
  mutable std::map<int64_t, std::shared_ptr<const PlannedAttack>> recent_;
};

}  // namespace needlepoint::traffic
