// The customers of a query that looks addresses up in a table, and which of them a result doubts.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "query/query.h"
#include "query/result.h"
#include "query/table.h"

namespace needlepoint::reference {

class Customers {
 public:
  // None unless the query has a table by prefix alone with a column `customer`.
  static std::optional<Customers> Of(const query::Query& query);

  int64_t size() const { return std::ssize(all_); }

  // Those with a key that an `affected` entry may cover.
  int64_t CountAffected(const query::Result& result) const;

  // The row's value as a multiple of its customer's limit, if the query has a filter `value >
  // limit` and outputs that value and the address.
  std::optional<double> MultipleOf(const query::Row& row,
                                   const std::vector<query::Column>& columns) const;
  bool HasLimits() const { return limit_column_.has_value(); }

 private:
  Customers(query::TableRef table, std::string address_column);

  void FindLimit(const query::Query& query);
  void AddOwnersOf(const Prefix& prefix, std::set<Value>& owners) const;

  query::TableRef table_;
  std::string address_column_;
  std::string value_column_;
  std::optional<uint32_t> limit_column_;  // In the table.
  std::map<Prefix, Value> by_prefix_;
  std::set<Value> all_;
};

}  // namespace needlepoint::reference
