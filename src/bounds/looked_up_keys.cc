#include "bounds/looked_up_keys.h"

#include "base/wire.h"
#include "bounds/lookup.h"

namespace needlepoint::bounds {
namespace {

// The step that makes a column, and the column's name there.
struct Definition {
  bool IsLookup() const { return expr != nullptr && expr->op == query::Op::kLookup; }
  // These two are of a lookup. The row past the table's end stands for keys that have none.
  uint32_t Column() const { return expr->table->IndexOf(std::get<std::string>(expr->literals[1])); }
  const Value& At(uint32_t row) const {
    return row < expr->table->size() ? expr->table->At(Column(), row) : expr->literals[2];
  }
  bool operator==(const Definition&) const = default;

  uint32_t step = 0;
  std::string name;
  const query::Expr* expr = nullptr;  // If an item computes it.
};

Definition DefinitionOf(const std::vector<query::Step>& steps, uint32_t at, std::string name) {
  for (; !steps[at].inputs.empty(); at = steps[at].inputs[0]) {
    const query::Step& step = steps[at];
    const auto item = std::ranges::find(step.items, name, &query::Item::name);
    if (item != step.items.end()) {
      if (item->expr.op != query::Op::kColumn) return {at, name, &item->expr};
      name = item->expr.column;
    } else if (std::ranges::count(step.aggregates, name, &query::Aggregate::name) > 0 ||
               std::ranges::count(steps[step.inputs[0]].columns, name, &query::Column::name) == 0) {
      break;
    }
  }
  return {at, name};
}

bool AreOfOneRow(const Definition& one, const Definition& other) {
  return other.IsLookup() && one.step == other.step &&
         one.expr->table->id() == other.expr->table->id() &&
         wire::Encode(one.expr->args) == wire::Encode(other.expr->args);
}

void NarrowByKeys(const Definition& lookup, const ColumnSet& keys, uint32_t column,
                  Relation& relation) {
  for (Row& row : relation.rows) {
    Cells cells;
    for (const uint32_t key : keys) cells.push_back(row.cells[key]);
    Work work;
    row.cells[column] = TableMatches(*lookup.expr->table, cells)
                            .ValueOf(lookup.Column(), Bound::Of(lookup.expr->literals[2]), work);
  }
}

// `siblings` come from the same row of the table as the column does.
void NarrowBySiblings(const std::vector<Definition>& definitions, const ColumnSet& siblings,
                      uint32_t column, Relation& relation) {
  const auto values_of = [&](const auto& value_in) {
    std::vector<Value> values;
    for (const uint32_t sibling : siblings) values.push_back(value_in(sibling));
    return values;
  };
  std::map<std::vector<Value>, Bound> hulls;
  for (uint32_t row = 0; row <= definitions[column].expr->table->size(); ++row) {
    const Bound own = Bound::Of(definitions[column].At(row));
    hulls.try_emplace(values_of([&](uint32_t c) { return definitions[c].At(row); }), own)
        .first->second.Widen(own);
  }
  for (Row& row : relation.rows) {
    const auto hull = hulls.find(values_of([&](uint32_t c) { return row.cells[c].value(); }));
    if (hull != hulls.end()) row.cells[column] = hull->second;
  }
}

}  // namespace

void NarrowLookedUp(const std::vector<query::Step>& steps, uint32_t at, const ColumnSet& known,
                    Relation& relation) {
  std::vector<Definition> definitions;
  for (const query::Column& column : relation.columns)
    definitions.push_back(DefinitionOf(steps, at, column.name));
  for (uint32_t column = 0; column < definitions.size(); ++column) {
    const Definition& lookup = definitions[column];
    if (!lookup.IsLookup() || std::ranges::count(known, column) > 0) continue;
    ColumnSet keys;
    for (const query::Expr& arg : lookup.expr->args) {
      if (arg.op != query::Op::kColumn) continue;
      const auto key =
          std::ranges::find(known, DefinitionOf(steps, steps[lookup.step].inputs[0], arg.column),
                            [&](uint32_t c) { return definitions[c]; });
      if (key != known.end()) keys.push_back(*key);
    }
    ColumnSet siblings = known;
    std::erase_if(siblings, [&](uint32_t c) { return !AreOfOneRow(lookup, definitions[c]); });
    if (keys.size() == lookup.expr->args.size()) {
      NarrowByKeys(lookup, keys, column, relation);
    } else if (!siblings.empty()) {
      NarrowBySiblings(definitions, siblings, column, relation);
    }
  }
}

}  // namespace needlepoint::bounds
