// Everything that follows from a scenario's settings.
#pragma once

#include <utility>

#include "traffic/attack_schedule.h"
#include "traffic/network.h"
#include "traffic/roster.h"

namespace needlepoint::traffic {

struct World {
  explicit World(Settings settings)
      : network(std::move(settings)), roster(network), attacks(network, roster) {}

  Network network;
  Roster roster;
  AttackSchedule attacks;
};

}  // namespace needlepoint::traffic
