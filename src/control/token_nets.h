// Which traffic a token that is limited to a label may ask about.
#pragma once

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

  // Unless the token has all nets, the query must filter its packets to those from or to the
  // token's, before it does anything else with them.
  absl::Status Check(const query::Query& query) const;
  bool Has(const Prefix& prefix) const;

 private:
  bool has_all_;
  std::vector<Prefix> merged_;
};

}  // namespace needlepoint::control
