#include "reference/customers.h"

#include <algorithm>

namespace needlepoint::reference {
namespace {

constexpr const char* kCustomerColumn = "customer";

bool ListsCustomers(const query::Table& table) {
  return table.key_count() == 1 && table.columns()[0].type == Type::kPrefix &&
         std::ranges::count(table.other_columns(), kCustomerColumn, &query::TableColumn::name) > 0;
}

const Value* OneValueOf(const query::Affected& entry, const std::string& column) {
  const auto found = entry.keys.find(column);
  return found == entry.keys.end() ? nullptr : std::get_if<Value>(&found->second);
}

}  // namespace

std::optional<Customers> Customers::Of(const query::Query& query) {
  for (const query::Step& step : query.steps) {
    for (const query::Item& item : step.items) {
      if (item.expr.op == query::Op::kLookup && ListsCustomers(*item.expr.table))
        return Customers(item.expr.table, item.expr.args[0].column);
    }
  }
  return std::nullopt;
}

Customers::Customers(query::TableRef table, std::string address_column)
    : table_(std::move(table)), address_column_(std::move(address_column)) {
  const uint32_t column = table_->IndexOf(kCustomerColumn);
  for (uint32_t row = 0; row < table_->size(); ++row) {
    by_prefix_[std::get<Prefix>(table_->At(0, row))] = table_->At(column, row);
    all_.insert(table_->At(column, row));
  }
}

int64_t Customers::CountAffected(const query::Result& result) const {
  std::set<Value> affected;
  for (const query::Affected& entry : result.affected) {
    if (const Value* customer = OneValueOf(entry, kCustomerColumn)) {
      if (all_.contains(*customer)) affected.insert(*customer);
    } else if (const auto* prefix = std::get_if<Prefix>(OneValueOf(entry, address_column_))) {
      AddOwnersOf(*prefix, affected);
    } else {
      return size();
    }
  }
  return std::ssize(affected);
}

void Customers::AddOwnersOf(const Prefix& prefix, std::set<Value>& owners) const {
  const Value key = prefix;
  if (const std::optional<uint32_t> around = table_->Find({&key, 1}))
    owners.insert(table_->At(table_->IndexOf(kCustomerColumn), *around));
  for (auto inside = by_prefix_.lower_bound(prefix);
       inside != by_prefix_.end() && prefix.Contains(inside->first); ++inside)
    owners.insert(inside->second);
}

}  // namespace needlepoint::reference
