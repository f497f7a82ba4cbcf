// When switches were really out of reach, and which results may say so.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "packet/source.h"

namespace needlepoint::reference {

struct Outage {
  std::string switch_name;
  Timeline::Stretch windows;
  bool keeps_counting = false;  // It was only cut off, so it has those windows once it is back.
};

class Outages {
 public:
  explicit Outages(const std::vector<Outage>& outages);

  bool AnyIn(Window window) const;

  // Whether a result for `window`, which also reads `lookback` earlier ones, could lack the switch.
  bool Explain(const std::string& switch_name, Window window, int64_t lookback) const;

 private:
  std::multimap<std::string, Outage> by_switch_;
};

}  // namespace needlepoint::reference
