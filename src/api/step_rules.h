// What adding up a query's results over longer steps has to know of the query.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "query/query.h"

namespace needlepoint::api {

struct StepRules {
  bool AddsUp(const std::string& column) const {
    return sums ? sums->contains(column) : !not_sums.contains(column);
  }

  // The value columns whose sum over windows is not their value over that time, such as a minimum,
  // a ratio or a count of distinct keys.
  std::set<std::string> not_sums;
  bool keys_repeat = false;  // Several rows of a result may have the same key.
  // The other value columns, if they are known. Rules may stand in for a version that had more.
  std::optional<std::set<std::string>> sums;
};

StepRules StepRulesOf(const query::Query& query);

// None if it does not compile, as when a table of it is not at hand.
std::optional<StepRules> StepRulesOf(const std::string& stored_text);

}  // namespace needlepoint::api
