#include "traffic/network.h"

#include <utility>

namespace needlepoint::traffic {
namespace {

constexpr uint32_t kLanesOfLargeSwitch = 8;
constexpr double kLargeSwitchPacketsPerSecond = 2e6;

// Padded, so that names sort as their numbers do.
std::string Numbered(std::string_view stem, int64_t index, int64_t count) {
  return fmt::format("{}-{:0{}}", stem, index + 1, std::to_string(count).size());
}

}  // namespace

Network::Network(Settings given)
    : settings(std::move(given)),
      destinations(settings.seed, settings.network),
      sources{Sources(settings.seed, settings.network, false),
              Sources(settings.seed, settings.network, true)},
      ingress(settings.seed, settings.network.switches, destinations) {
  const int64_t switches = settings.network.switches;
  const int64_t sites = std::min(settings.network.sites, switches);
  const bool make_sites = settings.config.sites.empty();
  std::vector<std::string> names;
  for (int64_t i = 0; i < switches; ++i) {
    names.push_back(Numbered("switch", i, switches));
    if (!make_sites) continue;
    settings.config.sites[Numbered("site", i * sites / switches, sites)].push_back(names.back());
  }
  topology = MakeTopology(settings.config, names);
}

uint32_t Network::Lanes() const {
  const double mean = settings.network.packets_per_second / settings.network.switches;
  return mean >= kLargeSwitchPacketsPerSecond ? kLanesOfLargeSwitch : 1;
}

}  // namespace needlepoint::traffic
