#include "reference/outages.h"

#include <algorithm>

namespace needlepoint::reference {
namespace {

// A result is due within two windows of its close, and needs the switch until then.
constexpr int64_t kWindowsToAnswer = 2;

}  // namespace

Outages::Outages(const std::vector<Outage>& outages) {
  for (const Outage& outage : outages) by_switch_.emplace(outage.switch_name, outage);
}

bool Outages::AnyIn(Window window) const {
  return std::ranges::any_of(by_switch_, [&](const auto& entry) {
    return entry.second.windows.first <= window && window <= entry.second.windows.last;
  });
}

bool Outages::Explain(const std::string& switch_name, Window window, int64_t lookback) const {
  const auto [first, end] = by_switch_.equal_range(switch_name);
  return std::any_of(first, end, [&](const auto& entry) {
    const Outage& outage = entry.second;
    return window + kWindowsToAnswer >= outage.windows.first &&
           window - (outage.keeps_counting ? 0 : lookback) <= outage.windows.last;
  });
}

}  // namespace needlepoint::reference
