// Finds the rules for adding up each version of a query, which its results do not tell.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "api/client.h"
#include "api/step_rules.h"

namespace needlepoint::cli {

class StepRulesFinder {
 public:
  // `running` is that field of the history's first page. The client outlives it.
  StepRulesFinder(api::Client& client, std::string name, const api::Json& running);

  // An earlier version's come from the log of changes. If that does not tell, the running version
  // stands in, and only the sums that it has too are added up. None if there is neither.
  std::optional<api::StepRules> For(int64_t version, Window window);

 private:
  void ReadChanges();

  api::Client& client_;
  const std::string name_;
  int64_t running_version_ = 0;
  std::optional<api::StepRules> running_;
  std::optional<std::vector<api::Json>> changes_;  // The newest first.
};

}  // namespace needlepoint::cli
