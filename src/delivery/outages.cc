#include "delivery/outages.h"

#include <algorithm>

namespace needlepoint::delivery {

void FollowNames(const std::set<std::string>& names, Window window,
                 std::map<std::string, Window>& since) {
  std::erase_if(since, [&](const auto& entry) { return !names.contains(entry.first); });
  for (const std::string& name : names) {
    Window& first = since.try_emplace(name, window).first->second;
    first = std::min(first, window);  // `set-time --discard` takes windows back.
  }
}

void Outages::Note(const ResultView& result, Window window) {
  std::set<std::string> names = result.MissingSwitches();
  // Its run may have asked no switch.
  if (names.empty() && !result.exact() && result.rows().empty()) return;
  FollowNames(names, window, missing_since);
  for (const Json& name : result.json().value("partial", Json::array())) {
    if (name.is_string()) names.erase(name.get<std::string>());
  }
  FollowNames(names, window, silent_since);
}

bool Outages::BeganIn(Window first, Window last) const {
  const auto began = [&](const auto& outage) {
    return first <= outage.second && outage.second <= last;
  };
  return std::ranges::any_of(missing_since, began) || std::ranges::any_of(silent_since, began);
}

bool Outages::PartialSince(Window first, Window last) const {
  return std::ranges::any_of(missing_since, [&](const auto& outage) {
    const auto silent = silent_since.find(outage.first);
    return first < outage.second && outage.second <= last &&
           (silent == silent_since.end() || silent->second > last);
  });
}

}  // namespace needlepoint::delivery
