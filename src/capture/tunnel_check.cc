#include "capture/tunnel_check.h"

namespace needlepoint {

void TunnelCheck::FindLosses(CaptureIndex& index) const {
  SequenceCheck sequences;
  const SequenceNumbers none;
  uint64_t lost = 0;
  bool is_uncounted = false;
  for (auto next = tallies_.begin(); next != tallies_.end();) {
    const auto& [window, tally] = *next++;
    const SequenceCheck::Loss loss = sequences.Check(
        window, tally.numbers(), next == tallies_.end() ? none : next->second.numbers());
    if (loss.since <= window) index.lacking.add(WindowSet::interval_type(loss.since, window));
    if (tally.unreadable() > 0) index.lacking.add(window);
    lost += loss.frames;
    is_uncounted |= loss.is_uncounted;
  }
  if (lost > 0) {
    index.warnings.push_back(fmt::format(
        "the tunnel has lost {} frames, by its sequence numbers, so their windows are degraded",
        lost));
  }
  if (is_uncounted) {
    index.warnings.push_back(fmt::format("{}, so results are degraded there", kNumbersOutOfTurn));
  }
}

// A window with few packets says little, so the whole capture decides for it.
void TunnelCheck::FindHiddenMirror(const TunnelTally& whole, CaptureIndex& index) const {
  const std::optional<std::string> in_whole = whole.FindHiddenMirror();
  std::optional<std::string> found = in_whole;
  std::optional<Window> last_marked;
  for (const auto& [window, tally] : tallies_) {
    const bool says_little = tally.packets() < TunnelTally::kEnoughPackets;
    const auto here = says_little ? std::nullopt : tally.FindHiddenMirror();
    if (!here && !(in_whole && (says_little || tally.HasTunnels()))) {
      last_marked.reset();
      continue;
    }
    index.lacking.add(WindowSet::interval_type(last_marked.value_or(window), window));
    last_marked = window;
    if (!found) found = here;
  }
  if (found) {
    index.warnings.push_back("results are degraded where " + *found);
  } else if (whole.erspan() > 0) {
    index.warnings.emplace_back(
        "some packets are ERSPAN, and queries do not see the mirror inside them: see --tunnel");
  }
}

void TunnelCheck::Finish(CaptureIndex& index) {
  FindLosses(index);
  TunnelTally whole;
  for (auto& [window, tally] : tallies_) {
    tally.ForgetNumbers();
    whole.Add(tally);
  }
  FindHiddenMirror(whole, index);
  if (whole.unreadable() > 0) {
    index.warnings.push_back(
        fmt::format("{} {}, so their windows are degraded", whole.unreadable(), kCannotUnwrap));
  }
  const uint64_t outside = whole.packets() - whole.unwrapped();
  if (!Unwraps(setting_) || outside == 0) return;
  if (whole.unwrapped() == 0) {
    index.lacking.add(WindowSet::interval_type(tallies_.begin()->first, tallies_.rbegin()->first));
    index.warnings.push_back(fmt::format("{}, so results are degraded", kNothingInTunnel));
  } else {
    index.warnings.push_back(
        fmt::format("{} packets are outside the tunnel, and do not count", outside));
  }
}

}  // namespace needlepoint
