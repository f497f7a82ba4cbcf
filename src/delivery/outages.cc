#include "delivery/outages.h"

#include <algorithm>

namespace needlepoint::delivery {
namespace {

// When a link fails at a switch that was only dropping packets, results name the same switches as
// before, but lose their upper bounds. That counts as an outage of its own, under this name.
constexpr const char* kUncountedLoss = "";

bool HasUpperBound(const Json& entry) {
  const auto bounds = entry.find("bounds");
  return bounds != entry.end() &&
         std::any_of(bounds->begin(), bounds->end(), [](const Json& range) {
           return range.is_array() && range.size() == 2 && !range[1].is_null();
         });
}

}  // namespace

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
  if (names.empty() && result.HasKeysInDoubt() && result.rows().empty()) return;
  std::set<std::string> silent = names;
  for (const Json& name : result.json().value("partial", Json::array())) {
    if (name.is_string()) silent.erase(name.get<std::string>());
  }
  const bool some_lose = silent.size() < names.size();
  const bool were_counted =
      std::exchange(losses_are_counted,
                    some_lose && std::ranges::all_of(result.json()["affected"], HasUpperBound));
  if (some_lose && !losses_are_counted &&
      ((were_counted && silent.empty()) || missing_since.contains(kUncountedLoss)))
    names.insert(kUncountedLoss);
  FollowNames(names, window, missing_since);
  FollowNames(silent, window, silent_since);
  dated_from = std::min(dated_from, window + 1);
}

bool Outages::BeganIn(Window first, Window last) const {
  const auto began = [&](const auto& outage) {
    return first <= outage.second && outage.second <= last;
  };
  return std::ranges::any_of(missing_since, began) || std::ranges::any_of(silent_since, began);
}

}  // namespace needlepoint::delivery
