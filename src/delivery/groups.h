// A result as its alerts see it, if a label groups its rows.
#pragma once

#include "delivery/result_view.h"
#include "delivery/victim_prefixes.h"
#include "query/alert_grouping.h"

namespace needlepoint::delivery {

inline constexpr size_t kLargestRowsOfGroup = 5;

struct Groups {
  // It has a row for each group, with the sums of the values and `rows_in_group`. A group is in
  // doubt if any key that it could hold is.
  ResultView result;
  // By a group's key, as JSON text: its largest rows by their first value, or else its suspects.
  std::map<std::string, std::vector<const Json*>> largest;
  std::map<std::string, Victims> victims;  // Likewise, of its rows, unless the key says as much.
};

// None if each key has its own alert.
std::optional<query::Grouping> GroupingOf(const Json& labels);

// Likewise. They point into the result.
std::optional<Groups> GroupRows(const ResultView& result);

}  // namespace needlepoint::delivery
