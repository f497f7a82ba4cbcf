// Decides in which form each of a request's queries runs, within the switches' limits and the
// stream budget.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "allocate/budget.h"
#include "allocate/lending.h"
#include "allocate/sizing.h"
#include "allocate/training.h"

namespace needlepoint::allocate {

using Candidates = std::vector<AllocatedQuery>;  // Of one query, best first.

// What admitting a query found out. With it, admitting the query to a later plan is quick.
struct Draft {
  AllocatedQuery best;
  std::optional<AllocatedQuery> form;  // None fits.
  std::string why;                     // What stopped the best one, if something did.
};

struct Applicant {
  const query::Query* query = nullptr;
  Draft* draft = nullptr;
};

// Whether the switches hold these forms beside the running queries.
using RoomCheck = std::function<absl::Status(std::vector<AllocatedQuery> forms)>;

// What the running queries leave.
struct Vacancy {
  Claim claim = Claim::kFirstQueries;
  Ledger tuples;
  RoomCheck room;
  absl::flat_hash_set<std::string> tables;  // Theirs, by SharingKey.
  std::stop_token abandoned;                // Ends the search.
};

// Gives a form to as many of the drafts as it can: whole ones before coarse ones, and cheap ones
// before dear ones. A coarse newcomer is late, so Claim::kNewcomers gets whole ones only.
void ChooseForms(std::span<const Applicant> applicants, const Vacancy& vacancy,
                 const Training& training, const Network& network);

// Whether it takes no more than a fair share of what is left for so many coarse queries.
bool IsModest(const AllocatedQuery& candidate, int64_t left, int64_t among, const Config& config);

double WorthOf(const AllocatedQuery& candidate);

// Its parts of the budget and of the registers, as either may run out first, for what it is worth.
double CostOf(const AllocatedQuery& candidate, const Network& network);

// The table that the tap would need if it shared none, and the registers of all such tables.
program::Table AloneInTable(const Tap& tap);
double CandidateRegisterBits(const AllocatedQuery& candidate, const Config& config);

}  // namespace needlepoint::allocate
