// What would be in doubt even if sampled switches' estimates were the truth. Sampling is the reason
// only for the rest, which the estimate then answers in full.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "fetch/reader_set.h"

namespace needlepoint::fetch {

class EstimateDoubts {
 public:
  explicit EstimateDoubts(const std::vector<bounds::Row>& estimate) {
    for (const bounds::Row& row : estimate) {
      if (row.IsExact()) continue;
      const bool overflows = ReaderSet::HasOverflow(row);
      for (const uint64_t packed : row.doubts) overflows_[IdOf(packed)] |= overflows;
    }
  }

  // None if only sampling leaves the row in doubt.
  std::optional<query::Reason> ReasonFor(const bounds::Row& row) const {
    std::optional<query::Reason> reason;
    for (const uint64_t packed : row.doubts) {
      const auto found = overflows_.find(IdOf(packed));
      if (found == overflows_.end()) continue;
      if (found->second) return query::Reason::kOverflow;
      reason = query::Reason::kRefining;
    }
    return reason;
  }

 private:
  // Keys with no name share one, as samples can merge their rows.
  static uint64_t IdOf(uint64_t packed) {
    Doubt doubt = Doubt::Unpack(packed);
    if (doubt.about == Doubt::About::kFullPin) doubt.about = Doubt::About::kKey;
    return (doubt.about == Doubt::About::kKey ? doubt : Doubt{}).Pack();
  }

  absl::flat_hash_map<uint64_t, bool> overflows_;
};

}  // namespace needlepoint::fetch
