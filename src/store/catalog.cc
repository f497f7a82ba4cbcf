#include "store/catalog.h"

#include "store/record.h"

namespace needlepoint::store {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Catalog::Query, name, version, text, first_window, last_window)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Catalog, queries, last_versions, drained)

Catalog MakeCatalog(const planning::Plan& plan, const Topology& topology,
                    std::map<std::string, int64_t> last_versions) {
  Catalog catalog{.last_versions = std::move(last_versions)};
  for (const planning::PlannedQuery& query : plan.queries) {
    catalog.queries.push_back(
        {query.name, query.version, query.text, query.first_window, query.last_window});
    int64_t& last = catalog.last_versions[query.name];
    last = std::max(last, query.version);
  }
  for (const uint32_t index : plan.drained)
    catalog.drained.push_back(topology.switches[index].name);
  return catalog;
}

std::string FormatCatalog(const Catalog& catalog) { return FormatRecord(catalog); }

absl::StatusOr<Catalog> ParseCatalog(std::string_view text) { return ParseRecord<Catalog>(text); }

}  // namespace needlepoint::store
