// The events that a receiver has refused. They are kept and posted again, but hold up no others.
//
// Each alert's events stay in order: before one is posted, the earlier ones get another try. If the
// receiver refuses those and takes the later one, they are given up, as they would now undo it.
// After one refusal, a try goes on to the newest, so that it stays short as events pile up.
#pragma once

#include <deque>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/time.h"

namespace needlepoint::delivery {

inline constexpr size_t kMaxRefusedEvents = 1'000;
inline constexpr size_t kMaxRefusedBytes = 1'000'000;
inline constexpr Nanos kRefusedEventLife = kSecond * 7 * 86'400;

struct RefusedEvent {
  std::string line;
  Nanos since = 0;       // On the wall clock.
  size_t streak = 0;     // How many were refused in a row, up to this one.
  int64_t revision = 0;  // With the window, its place in the log.
  Window window = 0;
  bool operator==(const RefusedEvent&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RefusedEvent, line, since, streak, revision, window)

class RefusedEvents {
 public:
  explicit RefusedEvents(std::vector<RefusedEvent> kept = {});

  const std::vector<RefusedEvent>& kept() const { return kept_; }

  // A round tries them all. It pauses after some refusals, until its next turn.
  void BeginRound();
  void BeginTurn() { refusals_in_turn_ = 0; }

  // The kept event to post now, if any. `fresh` is the log's next one, or empty.
  const std::string* Next(std::string_view fresh);
  bool HasAlertOf(std::string_view line) const;

  // False if the receiver seems to refuse everything, so that the event must wait in the log.
  bool CanKeep(std::string_view line) const;

  // What became of an event, kept or fresh. The first two return how many were given up.
  size_t NoteTaken(const std::string& line);
  size_t NoteRefused(const std::string& line, Nanos now, int64_t revision = 0, Window window = 0);
  void NoteFailure();

 private:
  bool HasRoomFor(std::string_view line) const;
  void TryAlert(std::string id);

  std::vector<RefusedEvent> kept_;
  size_t streak_;
  std::deque<std::string> round_;  // The alerts' ids.
  size_t refusals_in_turn_ = 0;
  std::string tried_;              // The alert whose kept events are being tried, or just were,
  std::deque<std::string> again_;  // and those of them that are still to come.
};

}  // namespace needlepoint::delivery
