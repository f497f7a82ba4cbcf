// The parts of a scenario's network that never change.
#pragma once

#include <array>

#include "traffic/destinations.h"
#include "traffic/ingress.h"
#include "traffic/settings.h"
#include "traffic/sources.h"

namespace needlepoint::traffic {

struct Network {
  // Lists the sites in the config, unless it has some.
  explicit Network(Settings given);

  // A switch's packets are dealt to this many independent lanes.
  uint32_t Lanes() const;

  Settings settings;
  Topology topology;
  Destinations destinations;
  std::array<Sources, 2> sources;  // IPv4, IPv6.
  Ingress ingress;
};

}  // namespace needlepoint::traffic
