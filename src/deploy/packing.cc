#include "deploy/packing.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace needlepoint::deploy {

std::vector<double> PeakLoads(const traffic::Scenario& scenario) {
  const Timeline::Stretch windows = scenario.traffic().timeline.stretches.at(0);
  const Window last = std::min(windows.last, windows.first + kMaxWindowsPacked - 1);
  std::vector<double> peaks = scenario.LoadsIn(windows.first);
  for (Window window = windows.first + 1; window <= last; ++window) {
    std::ranges::transform(peaks, scenario.LoadsIn(window), peaks.begin(), std::ranges::max);
  }
  return peaks;
}

Packing PackByLoad(const std::vector<double>& loads, const std::vector<std::string>& hosts) {
  struct Bin {
    int shares = 0;
    double load = 0;
  };
  std::map<std::string, Bin> bins;
  for (const std::string& host : hosts) ++bins[host].shares;
  std::vector<size_t> heaviest_first(loads.size());
  std::iota(heaviest_first.begin(), heaviest_first.end(), 0);
  std::ranges::stable_sort(heaviest_first, std::greater(), [&](size_t i) { return loads[i]; });

  Packing packing{.hosts = std::vector<std::string>(loads.size())};
  for (const size_t i : heaviest_first) {
    auto& [host, bin] = *std::ranges::min_element(bins, {}, [&](const auto& entry) {
      return (entry.second.load + loads[i]) / entry.second.shares;
    });
    bin.load += loads[i];
    packing.hosts[i] = host;
    packing.heaviest_share = std::max(packing.heaviest_share, bin.load / bin.shares);
  }
  return packing;
}

}  // namespace needlepoint::deploy
