// Remembers a few of the rows that a database has committed, and where each came in the log. A
// failover to a standby that lagged, or a restore, takes the newest rows away. The marks then tell
// from where to write again.
#pragma once

#include <functional>
#include <optional>

#include "delivery/log.h"

namespace needlepoint::api {

class WriteMarks {
 public:
  using RowKey = std::vector<std::string>;

  // That row is the last of a write, and `first` is the position after the write's first line.
  void Note(const delivery::Position& first, RowKey row, Nanos now);

  // Looks for the marked rows, the newest first. If that one is gone, a rewind is due.
  absl::Status Check(const std::function<absl::StatusOr<bool>(const RowKey&)>& has_row, Nanos now);
  bool IsRewindDue() const { return first_lost_.has_value(); }
  // A position before all that was lost. Its marks are forgotten.
  std::optional<delivery::Position> TakeRewind();

  std::string ToString() const;
  static WriteMarks Parse(const std::string& text);  // Any other text gives no marks.

 private:
  // It stands for a run of writes, which is the longer the older it is.
  struct Mark {
    delivery::Position before;
    int64_t began = 0;  // In seconds on the wall clock, like the next.
    int64_t ended = 0;
    RowKey last_row;
  };

  std::vector<Mark> marks_;  // The oldest first.
  std::optional<size_t> first_lost_;
};

}  // namespace needlepoint::api
