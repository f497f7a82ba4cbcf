#include "traffic/attack.h"

#include <algorithm>

namespace needlepoint::traffic {

std::vector<Attack::Piece> Attack::PiecesIn(Window window, Nanos window_length) const {
  const Nanos opens = window * window_length - start;
  const auto fraction = [&](Nanos time) {
    return static_cast<double>(time - opens) / window_length;
  };
  std::vector<Piece> pieces;
  const auto add = [&](const Burst& burst) {
    const Nanos from = std::max(burst.start, opens);
    const Nanos to = std::min(burst.end, opens + window_length);
    if (from >= to) return;
    const double strength = ramp > 0 ? std::min(1.0, (from + to) / 2.0 / ramp) : 1;
    const double part = abrupt && opens < 0 ? 1 : fraction(to) - fraction(from);
    pieces.push_back({fraction(from), fraction(to), part * strength});
  };
  if (bursts.empty()) add({0, end - start});
  for (auto burst = std::ranges::upper_bound(bursts, opens, {}, &Burst::end);
       burst != bursts.end() && burst->start < opens + window_length; ++burst) {
    add(*burst);
  }
  return pieces;
}

double Attack::PartIn(Window window, Nanos window_length) const {
  double part = 0;
  for (const Piece& piece : PiecesIn(window, window_length)) part += piece.part;
  return part;
}

}  // namespace needlepoint::traffic
