// Reads the results or the alert events of a span of time, wherever they are kept.
#pragma once

#include "archive/archive.h"

namespace needlepoint::archive {

// What is left to read. It means the same at every planner.
struct HistoryCursor {
  static HistoryCursor Of(Window first, Window last) { return {first, first, last}; }
  std::string ToString() const;
  static absl::StatusOr<HistoryCursor> Parse(const std::string& text);

  Window first = 0;
  // No wanted record is stored under an earlier window. A repeated result is under its last.
  Window stored = 0;
  Window last = 0;
  // Unless it is 0, the hash of the last event that was had of the window `stored`.
  uint64_t after_event = 0;
};

struct HistoryPage {
  std::vector<std::string> lines;   // By window, and then by query.
  Windows lost;                     // Wanted windows that no planner has whole.
  std::optional<Window> kept_from;  // Set if earlier windows were wanted.
  std::optional<HistoryCursor> next;
};

struct HistoryRequest {
  delivery::Feed& feed;
  std::set<std::string> queries;  // One for results. For events, none means all.
  HistoryCursor cursor;
};

// A page may be empty and yet have a next. kUnavailable if this planner has yet to catch up.
void ReadHistory(const control::Context& context, Archive& archive, HistoryRequest request,
                 control::Callback<HistoryPage> done);

}  // namespace needlepoint::archive
