// What has come to light about the windows that are not sealed yet.
#pragma once

#include <map>
#include <utility>

#include "packet/timeline.h"
#include "sampled/window_samples.h"

namespace needlepoint::sampled {

class OpenWindows {
 public:
  explicit OpenWindows(Nanos window_length) : length_(window_length) {}

  Window At(Nanos time) const { return WindowOf(time, length_); }
  Nanos StartOf(Window window) const { return window * length_; }

  // Changes each open window that has any of that time.
  void Note(Nanos from, Nanos to, const auto& change) {
    const Window last = At(to);
    if (last - kMostOpen > first_) Forget(last - kMostOpen);
    for (Window window = std::max(At(from), first_); window <= last; ++window)
      change(windows_[window]);
  }
  // These also doubt the windows of that time that are sealed.
  void NoteLoss(Nanos from, Nanos to, uint64_t packets) {
    DoubtSealed(from, packets);
    Note(from, to, [=](WindowSamples& window) {
      window.lost = std::min(window.lost + packets, kMostLost);
      window.partial |= window.lost == kMostLost;
    });
  }
  void NoteMissed(Nanos from, Nanos to, uint64_t packets) {
    DoubtSealed(from, packets);
    Note(from, to, [=](WindowSamples& window) { window.missed += packets; });
  }
  void NoteUnknownLoss(Nanos from, Nanos to) {
    DoubtSealed(from, std::nullopt);
    Note(from, to, [](WindowSamples& window) { window.partial = true; });
  }
  // Samples that have been counted may be too many.
  void NoteExcess(Nanos from, Nanos to) {
    excess_from_ = std::min(excess_from_, At(from));
    excess_to_ = std::max(excess_to_, At(to));
  }

  // It is `checked` unless it had an excess.
  WindowSamples Seal(Window window) {
    WindowSamples sealed = std::move(windows_[window]);
    sealed.partial |= window < first_;
    sealed.checked = window < excess_from_ || window > excess_to_;
    sealed.earlier = std::exchange(earlier_, {});
    if (window > excess_from_) sealed.earlier.over_from = excess_from_;
    if (window > excess_to_) excess_from_ = kNever;
    Forget(window + 1);
    return sealed;
  }

 private:
  static constexpr Window kMostOpen = 16;
  static constexpr uint64_t kMostLost = uint64_t{1} << 40;

  void DoubtSealed(Nanos from, std::optional<uint64_t> packets) {
    if (At(from) >= first_) return;
    earlier_.short_from = std::min(earlier_.short_from, At(from));
    if (packets && earlier_.short_by && *earlier_.short_by + *packets < kMostLost) {
      *earlier_.short_by += *packets;
    } else {
      earlier_.short_by.reset();
    }
  }

  void Forget(Window first) {
    windows_.erase(windows_.begin(), windows_.lower_bound(first));
    first_ = first;
  }

  Nanos length_;
  Window first_ = 0;
  std::map<Window, WindowSamples> windows_;
  Hindsight earlier_;
  Window excess_from_ = kNever;
  Window excess_to_ = 0;
};

}  // namespace needlepoint::sampled
