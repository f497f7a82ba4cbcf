// The two logs that clients follow, and a reader's position in one.
//
//   results/<window>/<query>              one result
//   events/<window>/<query>               the alert events that the result caused
//   events/<window>/.<revision>.<query>   those that notices caused, which sort before the others
#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "delivery/long_labels.h"
#include "store/result_log.h"

namespace needlepoint::delivery {

struct Record {
  size_t Bytes() const;  // In memory.
  bool IsLarge() const;  // Too large to parse on the role's thread.

  // What its key has after the window. Records are ordered by that.
  const std::string& Name() const { return early_name.empty() ? query : early_name; }
  void SetName(std::string name);

  // These count the earlier windows that share its key.
  Window FirstWindow() const { return repeats.First(window); }
  size_t LineCount() const { return lines.size() + repeats.count; }

  store::Revision revision = 0;
  Window window = 0;
  std::string query;
  Nanos committed = 0;             // For a result.
  std::vector<std::string> lines;  // JSON.
  size_t stored_bytes = 0;
  store::Repeats repeats;  // For a result.
  LongLabels long_labels;  // For events, whose lines lack them.
  std::string early_name;  // For events that notices caused.
};

// The revision is that of the alerter's cursor, so each of its transactions has its own names.
std::string EarlyEventsName(const std::string& query, store::Revision revision);
std::string QueryNamedBy(const std::string& name);

using SharedRecord = std::shared_ptr<const Record>;

// All the wanted records of some windows, in the order of their keys.
struct Batch {
  std::vector<SharedRecord> records;
  Window end = 0;                               // After the last of those windows.
  std::vector<store::RepeatedWindows> damaged;  // The records that were left out as unreadable.
};

struct Log {
  bool HoldsEvents() const;

  // Sets all but the lines, which cost more.
  absl::StatusOr<Record> DecodeKey(const store::Entry& entry) const;
  absl::StatusOr<Record> Decode(const store::Entry& entry) const;

  store::WindowKeys keys;
  store::WindowMark settled;  // Every record of a window before it is in the log.
};
inline constexpr Log kResultLog{store::kResults, store::kSettled};
inline constexpr Log kEventLog{{"events/"}, {"alerts/settled"}};

// One or more events, in a form that nodes of that protocol level can read.
std::string EncodeEvents(std::vector<std::string> lines, uint32_t level = 1,
                         const LongLabels& long_labels = {});

// 0 if the mark is damaged: that claims nothing, so it is always safe.
Window DecodeSettled(const std::vector<store::Entry>& found);

absl::Status PastRetention(Window window, Window oldest_kept);
absl::Status FromAnotherStore();

// What a reader has had. It means the same at every planner, and outlives compaction.
//
// It has had every record committed up to revision `done`. Of those committed after that and up to
// `through`, it has had the ones before (window, query), and `lines` lines of that one.
struct Position {
  Window low = 0;  // No record that is committed after `through` and wanted lies below this window.
  store::Revision done = 0;
  store::Revision through = 0;
  Window window = 0;
  std::string query;  // A Record::Name.
  size_t lines = 0;
  // Earlier windows are not wanted, even where a later record is repeated in them.
  Window from = 0;

  // At the first line of that record, or of the first after it.
  void MoveTo(Window record_window, std::string record_query = {});

  // The lowest window that the reader may still get a record of.
  Window Oldest() const { return done < through ? std::min(low, window) : low; }

  // Whether `earlier` was in the middle of a pass, and the reader is now between two.
  bool EndsPassOf(const Position& earlier) const {
    return earlier.done < earlier.through && done == through;
  }

  // How many of the record's lines the reader has had.
  size_t LinesHad(const Record& record) const;

  std::string ToString() const;
  static absl::StatusOr<Position> Parse(const std::string& text);
};

}  // namespace needlepoint::delivery
