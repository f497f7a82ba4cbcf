// Lets rows share long lists of doubts while a query is evaluated.
#pragma once

#include <vector>

#include "bounds/relation.h"

namespace needlepoint::bounds {

// A total has the doubts of all its members, and a join would copy them back into each. So a long
// list is kept here, and one doubt stands for it. Only the rows that reach the answer get copies.
class DoubtBundles {
 public:
  // Sorts the row's doubts and drops repeats, and bundles them if they are many.
  void Tidy(Row& row);

  // Replaces each bundle by its doubts. Past a limit, a bundle that some row already has is left at
  // a few of them, and the relation is marked. Uncertain rows are served first, exact ones last.
  void Unbundle(Relation& answer) const;

 private:
  std::vector<Doubts> bundles_;  // Each may hold earlier ones.
};

}  // namespace needlepoint::bounds
