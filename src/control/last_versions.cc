#include "control/last_versions.h"

#include <algorithm>

namespace needlepoint::control {
namespace {

constexpr char kAnyOtherName[] = "*";  // No query can have it.

}  // namespace

int64_t LastVersionOf(const store::Catalog& catalog, const std::string& name) {
  auto last = catalog.last_versions.find(name);
  if (last == catalog.last_versions.end()) last = catalog.last_versions.find(kAnyOtherName);
  return last == catalog.last_versions.end() ? 0 : last->second;
}

void ForgetOldNames(store::Catalog& catalog) {
  if (catalog.last_versions.size() <= kMaxRemovedNames) return;
  std::set<std::string> in_use = {kAnyOtherName};
  for (const store::Catalog::Query& query : catalog.queries) in_use.insert(query.name);
  for (const auto& [name, failed] : catalog.failed) in_use.insert(name);
  std::vector<int64_t> versions;
  for (const auto& [name, version] : catalog.last_versions) {
    if (!in_use.contains(name)) versions.push_back(version);
  }
  if (versions.size() <= kMaxRemovedNames) return;
  std::ranges::sort(versions, std::greater());
  int64_t& forgotten = catalog.last_versions[kAnyOtherName];
  forgotten = std::max(forgotten, versions[kMaxRemovedNames]);
  std::erase_if(catalog.last_versions, [&](const auto& entry) {
    return entry.second <= forgotten && !in_use.contains(entry.first);
  });
}

}  // namespace needlepoint::control
