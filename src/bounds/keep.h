// The rows that a query keeps for `earlier` travel with its answer, so one run settles them all.
//
// A kKeep step has the columns of its first input, then its items, which name columns of the
// second, and then a mark. A row of either input is absent in the other's columns, and only the
// second's have the mark.
#pragma once

#include "bounds/relation.h"

namespace needlepoint::bounds {

// Keeps these columns of step `kept` beside the last step's rows.
void AddKeepStep(uint32_t kept, const std::vector<query::Column>& columns, int64_t number,
                 std::vector<query::Step>& steps);

// The step that gives the query's answer.
uint32_t AnswerStepOf(const std::vector<query::Step>& steps);

// Whether the answer depends on each window that `earlier` reads, as a sum of them does. It does
// not if it takes only their keys and largest values, for which any one window of steady traffic
// serves.
bool NeedsWholePast(const std::vector<query::Step>& steps);

// Its key is that of `answer`, and holds only among those rows.
Relation Keep(const query::Step& step, Relation answer, const Relation& kept);

// Leaves only the answer in what the steps gave, and returns the kept rows, by number.
std::vector<std::vector<Row>> TakeKept(const std::vector<query::Step>& steps, Relation& all);

}  // namespace needlepoint::bounds
