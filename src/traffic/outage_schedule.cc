#include "traffic/outage_schedule.h"

#include <algorithm>
#include <ranges>

#include "traffic/planned_attack.h"

namespace needlepoint::traffic {

OutageSchedule::OutageSchedule(const Network& network)
    : network_(network), order_(AllSwitches(network)) {
  Random random(Key(network.settings.seed, Topic::kOutage));
  random.Shuffle(order_);
  for (const ListedOutage& listed : network.settings.listed_outages) AddListed(listed, random);
}

void OutageSchedule::AddListed(const ListedOutage& listed, Random& random) {
  const Topology& topology = network_.topology;
  const auto name_of = [&](const Topology::Switch& at) {
    return listed.of_site ? topology.sites[at.site] : at.name;
  };
  const std::string drawn = name_of(topology.switches[random.Below(topology.switches.size())]);
  const std::string& name = listed.name.empty() ? drawn : listed.name;
  const Window first = network_.settings.first_window + listed.start_window;
  const size_t before = listed_.size();
  for (const Topology::Switch& at : topology.switches) {
    if (name_of(at) != name) continue;
    listed_.push_back({at.name, {first, first + listed.windows - 1}, listed.keeps_counting});
  }
  if (listed_.size() > before) return;
  names_.Update(BadInput("an [[outage]] names `{}`, which is no {} of this network; one is `{}`",
                         name, listed.of_site ? "site" : "switch", drawn));
}

// With n switches at a time, turn k + n begins where turn k ends. So they change one at a time,
// evenly spaced.
std::vector<OutageSchedule::Turn> OutageSchedule::TurnsIn(const RotationSettings& rotation,
                                                          Window window) const {
  const Settings& settings = network_.settings;
  const int64_t at_once = settings.SwitchesIn(rotation);
  const Window first = settings.first_window + rotation.start_window;
  if (at_once == 0 || window < first) return {};
  const double gap = rotation.seconds / settings.WindowSeconds() / at_once;
  const auto end_of = [&](int64_t number) {
    return first + std::max<int64_t>(0, std::llround((number + 0.5) * gap));
  };
  // A turn lasts a window or more.
  const auto numbers = std::views::iota(int64_t{0}, (window - first + 2) * at_once);
  const int64_t oldest = *std::ranges::partition_point(
      numbers, [&](int64_t number) { return end_of(number) <= window; });
  std::vector<Turn> turns;
  for (int64_t number = oldest; number < oldest + at_once; ++number)
    turns.push_back({number % order_.size(), {end_of(number - at_once), end_of(number) - 1}});
  return turns;
}

std::vector<Outage> OutageSchedule::In(Window window) const {
  std::vector<Outage> outages;
  std::ranges::copy_if(listed_, std::back_inserter(outages), [&](const Outage& outage) {
    return outage.windows.first <= window && window <= outage.windows.last;
  });
  for (const auto& [place, windows] : TurnsIn(network_.settings.outages, window))
    outages.push_back({network_.topology.switches[order_[place]].name, windows});
  return outages;
}

bool OutageSchedule::IsSlow(uint32_t switch_index, Window window) const {
  return std::ranges::any_of(TurnsIn(network_.settings.slow, window), [&](const Turn& turn) {
    return order_[order_.size() - 1 - turn.place] == switch_index;
  });
}

}  // namespace needlepoint::traffic
