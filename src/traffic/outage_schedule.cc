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

// The first window after a drawn outage. With n switches down, outage k + n begins there. So they
// change one at a time, evenly spaced.
Window OutageSchedule::EndOf(int64_t number) const {
  const Settings& settings = network_.settings;
  const double gap = settings.outages.seconds / settings.WindowSeconds() / settings.SwitchesDown();
  return settings.first_window + std::max<int64_t>(0, std::llround((number + 0.5) * gap));
}

std::vector<Outage> OutageSchedule::In(Window window) const {
  std::vector<Outage> outages;
  std::ranges::copy_if(listed_, std::back_inserter(outages), [&](const Outage& outage) {
    return outage.windows.first <= window && window <= outage.windows.last;
  });
  const int64_t down = network_.settings.SwitchesDown();
  if (down == 0) return outages;
  // An outage lasts a window or more.
  const auto numbers =
      std::views::iota(int64_t{0}, (window - network_.settings.first_window + 2) * down);
  const int64_t oldest = *std::ranges::partition_point(
      numbers, [&](int64_t number) { return EndOf(number) <= window; });
  for (int64_t number = oldest; number < oldest + down; ++number) {
    outages.push_back({network_.topology.switches[order_[number % order_.size()]].name,
                       {EndOf(number - down), EndOf(number) - 1}});
  }
  return outages;
}

}  // namespace needlepoint::traffic
