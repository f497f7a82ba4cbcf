// When attacks happen, whom they hit and where they enter.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "traffic/planned_attack.h"
#include "traffic/query_set.h"

namespace needlepoint::traffic {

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
    Nanos ramp = 0;
  };

  // Drawn attacks take the kinds of the drawn queries in turn, and then the customers' limits.
  size_t Targets() const;
  std::optional<uint32_t> LimitOf(int64_t number) const;
  DrawnQuery TargetOf(int64_t number, const Timing& timing, Random& random) const;
  Timing TimingOf(int64_t number) const;
  Kind KindOf(int64_t number) const;
  std::shared_ptr<const PlannedAttack> Drawn(int64_t number) const;
  PlannedAttack Plan(const DrawnQuery& query, double multiple, const Timing& timing, bool spread,
                     const std::optional<Prefix>& victim, Random& random) const;
  std::optional<Destinations::Host> DrawVictim(const DrawnQuery& query, Random& random) const;

  const Network& network_;
  const QuerySet& query_set_;
  Attacks fixed_;  // The listed ones and the surge.
  mutable std::mutex mutex_;
  mutable std::map<int64_t, std::shared_ptr<const PlannedAttack>> recent_;
};

}  // namespace needlepoint::traffic
