// The language's steps, over relations known within bounds.
#pragma once

#include <vector>

#include "dataflow/relation.h"

namespace needlepoint::dataflow {

Relation Filter(const query::Step& step, Relation input);
Relation Reduce(const query::Step& step, Relation input);  // Also distinct.
Relation Join(const query::Step& step, Relation left, const Relation& right);
Relation Top(const query::Step& step, Relation input);

// Map. A row for each input row: the items, all present, then the aggregates' arguments.
Relation Project(const query::Step& step, Relation input);

// Runs the steps over their leaves. No row of the output is certainly absent.
Relation Evaluate(const std::vector<query::Step>& steps, std::vector<Relation> leaves);

}  // namespace needlepoint::dataflow
