// The label that gives several of a query's rows one alert between them.
#pragma once

#include <array>
#include <optional>

#include "base/status.h"
#include "query/query.h"

namespace needlepoint::query {

inline constexpr const char* kAlertsLabel = "alerts";  // With the value "off", a query has none.
inline constexpr const char* kGroupingLabel = "group_alerts_by";

struct GroupColumn {
  bool operator==(const GroupColumn&) const = default;

  std::string name;
  std::optional<std::array<int, 2>> lengths;  // Of its prefix: for IPv4, and for IPv6.
};
using Grouping = std::vector<GroupColumn>;  // With none, all rows are one group.

// Reads such as "customer, net.dst/24/48".
absl::StatusOr<Grouping> ParseGrouping(std::string_view text);

// Whether a query with this output can be grouped so.
absl::Status CheckGrouping(std::string_view text, const std::vector<Step>& steps);

}  // namespace needlepoint::query
