// Shares a scenario's switches among hosts by their loads, which differ by a factor of six or more.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "traffic/scenario.h"

namespace needlepoint::deploy {

// A longer run is packed for this many of its first windows.
inline constexpr int64_t kMaxWindowsPacked = 200;

// The most packets a second that each switch sees in any window.
std::vector<double> PeakLoads(const traffic::Scenario& scenario);

struct Packing {
  std::vector<std::string> hosts;  // By switch.
  double heaviest_share = 0;       // The largest load of a host, over the times that it is listed.
};

// A host takes a share of the load for each time that it is listed.
Packing PackByLoad(const std::vector<double>& loads, const std::vector<std::string>& hosts);

}  // namespace needlepoint::deploy
