// Adds queries to a plan and removes them, taking nothing from those that run.
#pragma once

#include <span>

#include "allocate/chooser.h"
#include "allocate/planner.h"

namespace needlepoint::allocate {

// What admitting a query found out. With it, admitting the query to a later plan is quick.
struct Draft {
  std::shared_ptr<const Candidates> candidates;
  size_t first = 0;  // The earlier ones did not fit.
  std::string why;   // What stopped the best one.
};

// False for a removal, and for a standing query that the plan already has.
bool AddsQuery(const Change& change, const Allocation& plan);

Verdict VerdictOn(const Candidates& candidates, const Choice& choice);

// Amends the verdict on a query that was given a fallback, and says why.
void NoteFallback(const AllocatedQuery& query, std::string_view why, Verdict& verdict);

void RemoveQueries(std::span<const Change> changes, Decision& decision);

// Adds queries of different names, and appends their verdicts and drafts. Whole candidates go
// before coarse ones, and cheap ones before dear ones. The caller lays the plan out.
void AddQueries(std::span<const Change> changes, const Training& training, const Network& network,
                Decision& decision);

}  // namespace needlepoint::allocate
