// What adding up a query's results over longer steps has to know of the query.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "query/query.h"

namespace needlepoint::api {

struct StepRules {
  // The value columns whose sum over windows is not their value over that time, such as a minimum,
  // a ratio or a count of distinct keys.
  std::set<std::string> not_sums;
  bool keys_repeat = false;  // Several rows of a result may have the same key.
};

StepRules StepRulesOf(const query::Query& query);

// None if it does not compile, as when a table of it is not at hand.
std::optional<StepRules> StepRulesOf(const std::string& stored_text);

}  // namespace needlepoint::api
