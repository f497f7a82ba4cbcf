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
      if (item.expr.op != query::Op::kLookup || !ListsCustomers(*item.expr.table)) continue;
      Customers customers(item.expr.table, item.expr.args[0].column);
      customers.FindLimit(query);
      return customers;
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

void Customers::FindLimit(const query::Query& query) {
  for (const query::Step& step : query.steps) {
    if (step.kind != query::StepKind::kFilter || step.condition.op != query::Op::kGreater) continue;
    const std::string& limit = step.condition.args[1].column;
    if (std::ranges::count(table_->other_columns(), limit, &query::TableColumn::name) == 0)
      continue;
    value_column_ = step.condition.args[0].column;
    limit_column_ = table_->IndexOf(limit);
  }
}

std::optional<double> Customers::MultipleOf(const query::Row& row,
                                            const std::vector<query::Column>& columns) const {
  const auto cell = [&](const std::string& name) {
    const size_t place = std::ranges::find(columns, name, &query::Column::name) - columns.begin();
    return place < columns.size() ? row[place] : Value();
  };
  const Value address = cell(address_column_);
  const Value value = cell(value_column_);
  const std::optional<uint32_t> own = table_->Find({&address, 1});
  if (!limit_column_ || !own || !std::holds_alternative<int64_t>(value)) return std::nullopt;
  const auto* limit = std::get_if<int64_t>(&table_->At(*limit_column_, *own));
  if (limit == nullptr) return std::nullopt;
  return static_cast<double>(std::get<int64_t>(value)) /
         static_cast<double>(std::max<int64_t>(*limit, 1));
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
