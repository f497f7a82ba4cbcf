// One query's answer for one window. docs/reference/results.md gives the meaning.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "query/query.h"

namespace needlepoint::query {

using Row = std::vector<Value>;  // In the order of the columns.

// Closed; no value is an open end.
struct Range {
  std::optional<int64_t> low;
  std::optional<int64_t> high;
  bool operator==(const Range&) const = default;
};

enum class Reason : uint8_t {
  kRefining,
  kOverflow,
  kThrottled,
  kCoarse,
  kDeadline,
  kSwitchMissing,
  kSampled
};

// In the order of Reason.
inline constexpr std::array<std::string_view, 7> kReasonNames = {
    "refining", "overflow", "throttled", "coarse", "deadline", "switch_missing", "sampled"};

struct Affected {
  // By column name. A Prefix matches all that it contains.
  std::map<std::string, std::variant<Value, Range>> keys;
  Reason reason = Reason::kRefining;
  std::map<std::string, Range> bounds;
  std::vector<std::string> switches;  // With kSwitchMissing.
};

// Of a result that rests on switches which see only a sample of their packets.
struct Sampling {
  int64_t switches = 0;
  int64_t unchecked = 0;  // Those of them whose samples no counters have confirmed.
  int64_t one_in = 1;     // The sparsest.
  double chance = 0;      // That any bound fails.
  std::vector<Row> estimate;
  // The most windows, up to this one, that still await the counters of a router that sends some.
  std::optional<int64_t> awaited_windows;
};

struct Result {
  bool IsExact() const { return affected.empty() && !sampled; }

  std::string query;
  int64_t version = 1;
  Window window = 0;
  Nanos start = 0;
  std::map<std::string, std::string> labels;
  std::vector<Column> columns;
  std::vector<Row> rows;
  std::vector<Affected> affected;
  std::optional<std::vector<Row>> suspects;  // With a switch missing: the answer on the others.
  bool suspects_over_threshold = false;  // Each has certainly passed one: see bounds/threshold.h.
  bool suspects_complete = false;        // Nothing is in doubt on those switches.
  std::vector<std::string> partial;      // Missing switches that reported some of their packets.
  std::vector<std::string> drained;
  Nanos length = 0;                          // Only with `every`.
  std::vector<std::string> missing_earlier;  // Missing switches that only `earlier` lacks.
  std::vector<std::string> partly_drained;  // Drained switches that count for a part of the window.
  // Switches that count for only a part of the window, which may be why they have rows.
  std::vector<std::string> cut_short;
  bool suspects_cut_short =
      false;  // The switches that reported leave a doubt that no pin will end.
  std::vector<std::string> drained_earlier;  // In the windows that `previous` or `earlier` reads.
  std::vector<std::string> back_from_drain;  // Those of them whose return may be why it has rows.
  std::map<std::string, Window> link_down_since;  // By partial switch: its latest link to fail.
  std::optional<Sampling> sampled;
};

std::string_view ReasonName(Reason reason);

// Text as results show it: valid UTF-8, in which \xHH stands for one byte.
std::string EscapeText(std::string_view bytes);

// A value as results show it, without quotes; "null" if absent.
std::string FormatValue(const Value& value, Type type);

// One line of JSON, without the newline.
std::string FormatResult(const Result& result);

// Column types cannot be told from JSON, so the caller gives the query's output columns.
absl::StatusOr<Result> ParseResult(std::string_view line, const std::vector<Column>& columns);

// Whether the entry's keys match the row.
bool Covers(const Affected& entry, const std::vector<Column>& columns, const Row& row);

}  // namespace needlepoint::query
