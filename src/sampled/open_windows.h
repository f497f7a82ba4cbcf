// What has come to light about the windows that are not sealed yet.
#pragma once

#include <map>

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
  void NoteLoss(Nanos from, Nanos to, uint64_t packets) {
    Note(from, to, [=](WindowSamples& window) {
      window.lost = std::min(window.lost + packets, kMostLost);
      window.partial |= window.lost == kMostLost;
    });
  }
  void NoteUnknownLoss(Nanos from, Nanos to) {
    Note(from, to, [](WindowSamples& window) { window.partial = true; });
  }

  WindowSamples Seal(Window window) {
    WindowSamples sealed = std::move(windows_[window]);
    sealed.partial |= window < first_;
    Forget(window + 1);
    return sealed;
  }

 private:
  static constexpr Window kMostOpen = 16;
  static constexpr uint64_t kMostLost = uint64_t{1} << 40;

  void Forget(Window first) {
    windows_.erase(windows_.begin(), windows_.lower_bound(first));
    first_ = first;
  }

  Nanos length_;
  Window first_ = 0;
  std::map<Window, WindowSamples> windows_;
};

}  // namespace needlepoint::sampled
