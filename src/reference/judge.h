// Whether one result keeps its promise: exact, or degraded with the truth inside its bounds.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "query/result.h"

namespace needlepoint::reference {

// Says what is wrong with `result`, if anything is. `truth` is the reference's for its window.
std::optional<std::string> FindFault(const query::Result& result, const query::Result& truth);

// The row's key columns.
query::Row KeyOf(const query::Row& row, const std::vector<query::Column>& columns);
std::set<query::Row> KeysOf(const std::vector<query::Row>& rows, const query::Result& of);

// Finds the `affected` entries that cover a row, without trying each one.
class Coverage {
 public:
  // `result` must outlive it.
  explicit Coverage(const query::Result& result);

  std::vector<const query::Affected*> Of(const query::Row& row) const;

 private:
  using Entries = std::vector<const query::Affected*>;

  const query::Result& result_;
  // Each entry is under its longest prefix, by that one's column and length.
  std::map<std::pair<size_t, int>, std::map<Prefix, Entries>> by_prefix_;
  Entries without_prefix_;
};

}  // namespace needlepoint::reference
