// Looks up keys that are known only within bounds. They get the range of every row of the table
// that they may match, and "no match" unless one row holds them all.
#pragma once

#include <span>

#include "bounds/member_set.h"
#include "bounds/work.h"
#include "query/table.h"

namespace needlepoint::bounds {

class TableMatches {
 public:
  TableMatches(const query::Table& table, std::span<const Bound> keys);

  Truth Exist() const;

  // What the column can hold for the keys. It is `unmatched` if no row matches.
  Bound ValueOf(uint32_t column, const Bound& unmatched, Work& work) const;

 private:
  const query::Table& table_;
  query::Table::Rows rows_;          // Each may be the match.
  std::optional<uint32_t> holding_;  // So may this one, which holds all that the keys can be.
  bool certain_ = true;
};

}  // namespace needlepoint::bounds
