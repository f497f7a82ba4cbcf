// Everything that follows from a scenario's settings.
#pragma once

#include <utility>

#include "traffic/attack_schedule.h"
#include "traffic/network.h"
#include "traffic/outage_schedule.h"
#include "traffic/query_set.h"

namespace needlepoint::traffic {

struct World {
  explicit World(Settings settings)
      : network(std::move(settings)),
        query_set(network),
        attacks(network, query_set),
        outages(network) {}

  Network network;
  QuerySet query_set;
  AttackSchedule attacks;
  OutageSchedule outages;
};

}  // namespace needlepoint::traffic
