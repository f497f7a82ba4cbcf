// Plans the queries of a catalog from their texts, when the plan that they had is of no more use.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "allocate/planner.h"
#include "store/catalog.h"

namespace needlepoint::control {

// How the failure of a query begins that lacks only room.
inline constexpr const char* kNoLongerFits = "it no longer fits: ";

// A plan with room for each text of a catalog that can still run.
struct Rebuilt {
  allocate::Allocation all;
  std::map<std::string, std::string> failures;  // Why a text is not in it.
};

// Compiles the texts that have been neither planned nor given up.
std::vector<query::Query> CompileMissing(const std::vector<store::Catalog::Query>& listed,
                                         Rebuilt& rebuilt);

// Plans the standing queries as a cluster's first ones.
Rebuilt PlanStanding(allocate::Planner& planner, store::Catalog catalog, uint64_t secret);

// Drops the texts that the catalog lacks, and adds those that it has in the room that is left.
void PlanRest(allocate::Planner& planner, const store::Catalog& catalog, Window from,
              Rebuilt& rebuilt);

// The same, if results are due for `owed`.
void PlanOwed(allocate::Planner& planner, const store::Catalog& catalog, Window from,
              Timeline::Stretch owed, Rebuilt& rebuilt);

// Takes the queries that cannot run off the catalog's list, and keeps as failed those that owe
// results from `owed` on.
store::Catalog SetAside(store::Catalog catalog, const std::map<std::string, std::string>& failures,
                        Window owed);

// The part of `all` that the catalog lists, with its versions and windows.
allocate::Allocation Select(const allocate::Allocation& all, const store::Catalog& catalog);

}  // namespace needlepoint::control
