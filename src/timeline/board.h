// Gathers what switches and stream nodes report about the latest windows.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <vector>

#include "protocol/messages.h"

namespace needlepoint::timeline {

inline constexpr Window kDetailedWindows = 100;
inline constexpr size_t kMostRecords = 400'000;  // Of all windows. They take 90 to 140 MB.
// A seal waits for the switch's next word to a planner, and then for that planner's to the others.
inline constexpr Nanos kReportingTime = protocol::kWatchPeriod * 5 / 2;

// Any record may be missing, or there twice.
struct WindowRecords {
  size_t size() const { return seals.size() + runs.size() + commits.size(); }

  Window window = 0;
  absl::flat_hash_map<uint32_t, protocol::SealTimes> seals;  // By switch.
  std::vector<protocol::RunTimes> runs;
  std::vector<protocol::CommitTimes> commits;
  std::map<uint32_t, Nanos> cpu;  // By stream node.
};

// It holds no window that was over when it started, as some of its reports have then gone by.
class Board {
 public:
  // Gets each window that has records, once and in order, when all its reports are due.
  using OnFinal = std::function<void(const WindowRecords&)>;

  Board(Nanos window_length, OnFinal on_final)
      : window_length_(window_length), on_final_(std::move(on_final)) {}

  // The time may go back.
  void Advance(Nanos now);
  // Makes every window up to that one final.
  void Finish(Window last);

  // Takes what a WatchPlans, a UsageReport or a TimelineReport says. Call Advance first.
  void Hear(protocol::NodeId from, const protocol::Message& message);

  const WindowRecords* Find(Window window) const;
  bool IsFinal(Window window) const { return window < first_open_; }

 private:
  WindowRecords* Admit(Window window);
  void Add(const protocol::TimelineReport& report);
  void Add(protocol::SealTimes seal);
  void DropOldest();

  const Nanos window_length_;
  const OnFinal on_final_;
  std::map<Window, WindowRecords> windows_;
  size_t records_ = 0;
  Window current_ = kNever;
  Window oldest_ = kNever;  // That it takes records of.
  Window first_open_ = kNever;
};

}  // namespace needlepoint::timeline
