// Kept rows stay in the order of columns that began their past, whatever the present version's is.
#pragma once

#include "fetch/kept_rows.h"

namespace needlepoint::fetch {

// The names of the columns of all its lists, one list after another.
std::vector<std::string> KeptColumns(const bounds::SplitQuery& query);

class KeptOrder {
 public:
  // `stored` is as KeptColumns gives it, or empty for the query's own order.
  KeptOrder(const bounds::SplitQuery& query, std::span<const std::string> stored);

  // Only for KeptRows: its other steps do not fit that order.
  bounds::SplitQuery Stored(bounds::SplitQuery query) const;
  KeptWindow Stored(KeptWindow kept) const;
  // A column of numbers may also have become one of text, or the reverse.
  Earlier Own(Earlier earlier) const;

 private:
  std::map<size_t, std::vector<query::Column>> own_;  // By list.
  // By list, for those that differ: each column's place in the other order.
  std::map<size_t, bounds::ColumnSet> in_own_;
  std::map<size_t, bounds::ColumnSet> in_stored_;
};

}  // namespace needlepoint::fetch
