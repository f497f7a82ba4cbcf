// The tables that plans' queries look rows up in.
//
//   tables/<sequence>-<hash>/<n>  the chunks of a table that the plan with this sequence brought
//
// A plan's head says where each of its tables lies. It either inherits a table from the plan
// before, or writes it with its own body. So a table that the oldest plan has not inherited is of
// no use to any later one, and deleting it cannot race with a change that brings the same table
// back.
//
// A head also lists the tables that plans have lately dropped, so that a change can be undone. No
// plan inherits one of those: it is read, and written anew.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "query/table_ref.h"
#include "runtime/environment.h"
#include "store/catalog.h"
#include "store/store.h"

namespace needlepoint::store {

struct TablePlace {
  std::string prefix;  // Of its keys.
  int64_t chunks = 0;
  int64_t bytes = 0;  // Earlier releases stored none.
};
using TablePlaces = std::map<std::string, TablePlace>;  // By id.
// With their ids, the last to be dropped first. Some may have been deleted for their size.
using FormerTables = std::vector<std::pair<std::string, TablePlace>>;

using Tables = std::map<std::string, query::TableRef>;  // By id.

// Of a plan or an allocation.
template <typename Plan>
Tables TablesOf(const Plan& plan) {
  Tables tables;
  for (const auto& query : plan.queries) {
    for (const query::TableRef& table : query.split.tables) tables.emplace(table.id(), table);
  }
  return tables;
}

// Where a new plan's tables will lie, and those of its failed queries. Adds the writes of those
// that the plan before it lacks to `body`.
TablePlaces PlaceTables(const Tables& tables, const Catalog& catalog, const TablePlaces& before,
                        int64_t sequence, std::vector<Txn>& body);

// Those of a plan that has `now`, if the plan before it has `before` and `former`.
FormerTables RetireTables(const TablePlaces& before, const FormerTables& former,
                          const TablePlaces& now);

// Reads those that the node does not hold, and unpacks them off the role's thread. kNotFound: one
// is gone, as its plans were deleted.
void LoadTables(Store& store, runtime::Environment& environment, const TablePlaces& places,
                const Tables& held, std::function<void(absl::StatusOr<Tables>)> done);

// Deletes the tables that came before the oldest plan, but for those that it inherited, and for
// as many of the latest plan's former ones as fit in so many bytes.
std::vector<Operation> DeleteTablesBefore(int64_t sequence, const TablePlaces& inherited,
                                          const FormerTables& former = {},
                                          int64_t former_bytes = 0);

}  // namespace needlepoint::store
