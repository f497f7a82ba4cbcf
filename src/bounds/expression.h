// Expressions over bounds: the outcome holds every value that the true row could give.
#pragma once

#include <vector>

#include "bounds/lookup.h"
#include "bounds/member_set.h"
#include "bounds/relation.h"
#include "bounds/work.h"

namespace needlepoint::bounds {

// An expression tied to a relation's columns. It spends the work that depends on the sizes of
// texts and sets. `expr` and `work` must outlive it.
class Expression {
 public:
  Expression(const query::Expr& expr, const Relation& input, Work& work);

  Bound Evaluate(const Row& row) const { return column_ ? row.cells[*column_] : Compute(row); }
  Truth Test(const Row& row) const;

  // Cuts the row's numbers, but for those in `kept`, to what they can be if this condition holds.
  // Returns whether it may have cut any.
  bool Narrow(Row& row, const ColumnSet& kept) const;

  // The input column, if that is all that the expression is.
  std::optional<uint32_t> column() const { return column_; }

  // Or else it gives a column or a literal, whose text is shared.
  bool Computes() const { return !args_.empty(); }

 private:
  Bound Compute(const Row& row) const;
  TableMatches MatchesOf(const Row& row) const;

  const query::Expr* expr_;
  Work* work_;
  std::optional<uint32_t> column_;
  Bound literal_;           // Or what a lookup gives with no match.
  uint32_t looked_up_ = 0;  // The table's column.
  std::optional<MemberSet> members_;
  std::vector<Expression> args_;
};

// For one row, apart from what the Expression spends: see work.h.
int64_t WorkOf(const query::Expr& expr);

__extension__ using Wide = __int128;

// What a 64-bit number that wraps around can be, if its unwrapped value lies in [low, high].
Bound Wrapped(Wide low, Wide high);

}  // namespace needlepoint::bounds
