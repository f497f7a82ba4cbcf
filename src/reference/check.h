// Scores a run's results against the truth and the attacks that were injected.
#pragma once

#include <string>
#include <vector>

#include "reference/owed_results.h"
#include "reference/report.h"

namespace needlepoint::reference {

struct Injection {
  std::string kind;
  std::string query;    // The one that it is sized against; empty for a surge.
  double multiple = 0;  // Of that query's threshold, over a whole window.
  Nanos start = 0;
  Nanos end = 0;
  // Each list is sorted, with no prefix inside another. Sources are empty if spoofed or many.
  std::vector<Prefix> sources;
  std::vector<Prefix> victims;
  int windows_to_name = 1;        // Its rows need not be named any sooner.
  std::vector<Packet> packets;    // Of a surge: typical ones, to tell which queries it reaches.
  double packets_per_victim = 0;  // Of a surge, in a window, each from another source.
  bool abrupt = false;            // Its first window has the packets of a whole one.
};

Report Score(const OwedResults& owed_results, const std::vector<Injection>& attacks);

}  // namespace needlepoint::reference
