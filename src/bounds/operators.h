// The language's steps, over relations known within bounds.
#pragma once

#include <vector>

#include "bounds/doubt_bundles.h"
#include "bounds/relation.h"
#include "bounds/work.h"

namespace needlepoint::bounds {

Relation Top(const query::Step& step, Relation input, DoubtBundles& bundles);

// These five spend the work that the sizes of their inputs do not tell. If it runs out, their
// output means nothing. Reduce is also distinct.
Relation Filter(const query::Step& step, Relation input, Work& work);
Relation Reduce(const query::Step& step, Relation input, DoubtBundles& bundles, Work& work);
Relation Join(const query::Step& step, Relation left, const Relation& right, Work& work);
// Map. A row for each input row: the items, all present, then the aggregates' arguments.
Relation Project(const query::Step& step, Relation input, Work& work);
Relation LookUp(const query::Step& step, Relation input, Work& work);

// Runs the steps over their leaves. No row of the output is certainly absent. If the work runs out,
// the output is one row for anything, which has the doubts of all the leaves' inexact rows.
Relation Evaluate(const std::vector<query::Step>& steps, std::vector<Relation> leaves, Work& work,
                  std::span<const Relation> earlier = {});  // By number. Without it, any rows.
Relation Evaluate(const std::vector<query::Step>& steps, std::vector<Relation> leaves);

}  // namespace needlepoint::bounds
