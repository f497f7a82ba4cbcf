// The tables of queries with windows of their own.
//
// A table that is laid out anew in mid-period has lost its counts. So a long query shares no table,
// and each later program gets a copy of those that it has. Only a plan that starts with one of its
// periods can give it others.
#pragma once

#include <map>

#include "allocate/sharing.h"
#include "allocate/spill_quotas.h"
#include "split/split.h"

namespace needlepoint::allocate {

// Makes the split count in the query's own windows.
void SetWindows(const query::Query& query, Nanos window_length, split::Split& split);

// Gives a long query's taps ids that only the same form of the same query has.
void KeepApart(AllocatedQuery& query);

// Puts the long tables last, and sets `fixed` in those that one of the queries has.
void FindLongTables(const std::vector<AllocatedQuery>& queries, std::vector<SharedTable>& shared);

void AddFixedViews(const std::vector<SharedTable>& shared, program::Program& program);

// Moves the long tables out of `claims` and `program`, and gives the new ones their spills. It
// lowers a switch's `budget` of spills, and the `memory` for them, by what they all take.
std::vector<program::Table> TakeLongTables(const std::vector<SharedTable>& shared, int64_t& budget,
                                           int64_t& memory,
                                           std::vector<std::vector<SpillClaim>>& claims,
                                           program::Program& program);

// Gives each long query its tables of the plan's program.
void FixLongTables(Allocation& plan);

// Gives a running long query the lists of switches and sites that `form` has, in the tables that it
// has. Their views keep their ids, as each earlier switch counts what it did. Returns false, and
// changes nothing, if the two differ in more than that.
bool MatchInPlace(const AllocatedQuery& form, AllocatedQuery& running);

// Whether a plan from that window on, and at that protocol level, can give the query other tables.
bool CanChangeTables(const AllocatedQuery& query, Window from, uint32_t level);

// For a query that comes from another plan than the one before `from`, in which it is `running`.
// `previous` must read the tables that have in fact counted.
void FollowTables(AllocatedQuery running, Window from, AllocatedQuery& query);

// A long table gives back what it was lent only when it is laid out anew. This has that done to as
// few younger queries as it takes for the oldest of `grown` to be lent the same share of its new
// wants. Those are by their places in the plan. Returns whether there were any.
bool RecallLoans(const std::map<size_t, AllocatedQuery>& grown, const Training& training,
                 const Network& network, Allocation& plan);

// Lays out anew the outgrown queries whose tables the plan can change, if there is room for that.
void RenewLongTables(Allocation& plan, const Training& training, const Network& network);

}  // namespace needlepoint::allocate
