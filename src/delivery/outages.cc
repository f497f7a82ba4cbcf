#include "delivery/outages.h"

#include <algorithm>

namespace needlepoint::delivery {

void Outages::Note(const ResultView& result, Window window) {
  std::set<std::string> names = result.MissingSwitches();
  // Its run may have asked no switch.
  if (names.empty() && !result.exact() && result.rows().empty()) return;
  const auto follow = [&](std::map<std::string, Window>& since) {
    std::erase_if(since, [&](const auto& outage) { return !names.contains(outage.first); });
    for (const std::string& name : names) {
      Window& first = since.try_emplace(name, window).first->second;
      first = std::min(first, window);  // `set-time --discard` takes windows back.
    }
  };
  follow(missing_since);
  for (const Json& name : result.json().value("partial", Json::array())) {
    if (name.is_string()) names.erase(name.get<std::string>());
  }
  follow(silent_since);
}

bool Outages::BeganIn(Window first, Window last) const {
  const auto began = [&](const auto& outage) {
    return first <= outage.second && outage.second <= last;
  };
  return std::ranges::any_of(missing_since, began) || std::ranges::any_of(silent_since, began);
}

}  // namespace needlepoint::delivery
