// What a scenario tells of an attack.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "packet/prefix.h"
#include "traffic/kinds.h"

namespace needlepoint::traffic {

struct Attack {
  // From the attack's start.
  struct Burst {
    Nanos start = 0;
    Nanos end = 0;
  };

  // A stretch of one window in which packets come evenly. All are fractions of a whole window's.
  struct Piece {
    double start = 0;
    double end = 0;
    double part = 0;  // Of the packets at full strength.
  };

  std::string kind;     // A stock query's name, or "surge".
  std::string query;    // The one that it is sized against; empty for the surge.
  double multiple = 0;  // Of that query's threshold, over a whole window at full strength.
  Nanos start = 0;
  Nanos end = 0;
  bool spread = false;          // Evenly over all switches.
  std::vector<Prefix> sources;  // Empty if spoofed or many.
  std::vector<Prefix> victims;
  bool abrupt = false;  // Its first window has the packets of a whole one.
  // Of a surge with spoofed sources: the fewest, in a whole window.
  double packets_per_victim = 0;
  std::optional<Kind> surge_kind;
  Nanos ramp = 0;             // It rises evenly from nothing to full strength for so long.
  std::vector<Burst> bursts;  // In order. None: it never lets up.

  std::vector<Piece> PiecesIn(Window window, Nanos window_length) const;
  // The sum of their parts.
  double PartIn(Window window, Nanos window_length) const;
};

}  // namespace needlepoint::traffic
