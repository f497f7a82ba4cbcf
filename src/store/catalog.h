// The part of a plan that cannot be recomputed. It is stored as JSON, so that a release with
// another binary layout can still read what operators asked for.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "packet/packet.h"
#include "plan/plan.h"

namespace needlepoint::store {

struct Catalog {
  struct Query {
    std::string name;
    int64_t version = 1;
    std::string text;
    Window first_window = 0;
    Window last_window = kNever;
    Period period;
    bool operator==(const Query&) const = default;
  };
  // A query that this release could not compile or fit. It stays until it is replaced or removed,
  // or would have ended.
  struct Failed {
    int64_t version = 1;
    std::string text;
    std::string why;
    Window last_window = kNever;  // The queries may list a version that is to follow it.
    bool operator==(const Failed&) const = default;
  };
  std::vector<Query> queries;
  std::map<std::string, int64_t> last_versions;  // The highest ever, also of removed queries.
  std::vector<plan::Drain> drains;
  std::optional<plan::Members> members;     // None if an old release wrote it.
  std::map<std::string, Failed> failed;     // By name.
  std::set<std::string> drained_by_policy;  // The switches that no operator has to undrain.
  // For each query whose name had been removed, the version with which it was added again.
  std::map<std::string, int64_t> first_versions;
  // Who last added each query. The first plan's have none, nor do those of an earlier release.
  std::map<std::string, std::string> authors;

  // Null unless the name's newest version has failed, and was not to end.
  const Failed* FailedForGood(const std::string& name) const {
    const auto found = failed.find(name);
    return found != failed.end() && found->second.last_window == kNever ? &found->second : nullptr;
  }
};

std::string FormatCatalog(const Catalog& catalog);
absl::StatusOr<Catalog> ParseCatalog(std::string_view text);

}  // namespace needlepoint::store
