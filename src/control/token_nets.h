// Which traffic a token that is limited to a label may ask about.
#pragma once

#include <set>
#include <span>

#include "base/status.h"
#include "control/caller.h"
#include "packet/prefix.h"
#include "query/query.h"

namespace needlepoint::control {

// In place of a prefix. Only such a token may inspect, as the room for that is everybody's.
inline constexpr std::string_view kAllNets = "all";

class TokenNets {
 public:
  explicit TokenNets(const Caller& by);
  explicit TokenNets(std::span<const Caller> tokens, const TokenNets* others = nullptr);  // United.

  // Unless the token has all nets, the query must filter its packets to those from or to the
  // token's, before it does anything else with them. If it asks for its victims to be blocked, they
  // must be the token's too.
  absl::Status Check(const query::Query& query) const;
  bool Has(const Prefix& prefix) const;

 private:
  absl::Status CheckVictims(const query::Query& query) const;

  bool has_all_ = false;
  std::vector<Prefix> merged_;
};

// Labels say whose a query and its alerts are, and Alertmanager takes key columns for labels too.
// So a limited token may give neither the name of one that tokens are limited to, but for its own.
absl::Status CheckLabelsAreOwn(const query::Query& query, const Caller& by,
                               std::set<std::string> token_labels);

}  // namespace needlepoint::control
