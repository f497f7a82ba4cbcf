// Notices a mirror that shows packets twice in one port. It picks no frames: it only names the
// windows whose counts cannot be trusted, even as lower bounds. See journal/capture-rule.md.
#pragma once

#include <array>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "packet/frame.h"

namespace needlepoint {

class RepeatCheck {
 public:
  RepeatCheck() = default;
  RepeatCheck(const RepeatCheck&) = delete;
  RepeatCheck& operator=(const RepeatCheck&) = delete;

  // Takes the frames in the capture's order. Core ports have a sample of their own, as interfaces
  // are written in turns.
  void Add(const Frame& frame, Nanos time, Window window, bool is_core = false) {
    if (window != window_) [[unlikely]] {
      Enter(window);
    }
    if (uint32_t& taken = (*taken_here_)[is_core ? 1 : 0]; taken < kFramesPerWindow) {
      taken += Take(frame, time) ? 1 : 0;
    }
  }

  // The windows with a twin, or none if neither the whole capture nor any one window has enough
  // to show a mirror.
  std::set<Window> Finish();

 private:
  static constexpr uint32_t kFramesPerWindow = 1'000;

  struct Sample {
    Window window = 0;
    uint64_t key = 0;
    Nanos time = 0;
    std::string further;  // Not in the key, as a snap length may cut copies at different places.

    auto operator<=>(const Sample&) const = default;
  };

  void Enter(Window window);
  bool Take(const Frame& frame, Nanos time);  // False if it is not IP.
  static bool IsTwin(std::span<const Sample> of_one_key);
  void CountTwins();

  Window window_ = kNever;
  std::map<Window, std::array<uint32_t, 2>> taken_;
  std::array<uint32_t, 2>* taken_here_ = nullptr;
  std::vector<Sample> samples_;   // Those that CountTwins has not seen.
  std::set<uint64_t> twin_keys_;  // Up to as many as show a mirror.
  std::map<Window, uint32_t> twins_;
};

}  // namespace needlepoint
