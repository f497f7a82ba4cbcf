// Notices a mirror that shows packets twice in one port. It picks no frames: it only names the
// windows whose counts cannot be trusted, even as lower bounds. See journal/capture-rule.md.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/time.h"
#include "packet/frame.h"

namespace needlepoint {

class RepeatCheck {
 public:
  RepeatCheck() = default;
  RepeatCheck(const RepeatCheck&) = delete;
  RepeatCheck& operator=(const RepeatCheck&) = delete;

  // Takes the frames that count, in the capture's order.
  void Add(const Frame& frame, Nanos time, Window window) {
    if (window != window_) [[unlikely]] {
      Enter(window);
    }
    if (*taken_here_ < kFramesPerWindow) Take(frame, time);
  }

  // The windows with a twin, or none if the whole capture has too few twins to show a mirror.
  std::set<Window> Finish();

 private:
  static constexpr uint32_t kFramesPerWindow = 1'000;

  struct Sample {
    Window window = 0;
    uint64_t key = 0;
    Nanos time = 0;

    auto operator<=>(const Sample&) const = default;
  };

  void Enter(Window window);
  void Take(const Frame& frame, Nanos time);
  void CountTwins();

  Window window_ = kNever;
  std::map<Window, uint32_t> taken_;
  uint32_t* taken_here_ = nullptr;
  std::vector<Sample> samples_;  // Those that CountTwins has not seen.
  uint64_t twins_ = 0;
  std::set<uint64_t> twin_keys_;  // Up to as many as show a mirror.
  std::set<Window> with_twins_;
};

}  // namespace needlepoint
