#include "split/by_route.h"

#include <algorithm>
#include <map>
#include <set>

#include "program/key.h"
#include "query/table.h"
#include "split/step_list.h"

namespace needlepoint::split {
namespace {

using query::Expr;

// False if the expression reads the address in any other way.
bool OnlyLooksUp(const Expr& expr, const std::string& address, std::vector<Expr>& lookups) {
  if (!expr.table.empty() && expr.args.size() == 1 && expr.args[0].column == address) {
    lookups.push_back(expr);
    return true;
  }
  return expr.column != address && std::ranges::all_of(expr.args, [&](const Expr& arg) {
           return OnlyLooksUp(arg, address, lookups);
         });
}

// Empty unless only filters and then one grouping read the leaf, and they only look its key up.
std::vector<Expr> LookupsOfKey(const std::vector<query::Step>& steps) {
  uint32_t last = 1;
  while (last < steps.size() && steps[last].kind == query::StepKind::kFilter) ++last;
  if (last == steps.size() || !IsAggregate(steps[last])) return {};
  std::vector<Expr> lookups;
  for (uint32_t i = 1; i < steps.size(); ++i) {
    if (i > last) {
      if (std::ranges::any_of(steps[i].inputs, [&](uint32_t input) { return input < last; }))
        return {};
      continue;
    }
    std::vector<query::Item> computed = query::ColumnsComputed(steps[i]);
    computed.push_back({.expr = steps[i].condition});
    for (const query::Item& item : computed) {
      if (!OnlyLooksUp(item.expr, steps[0].columns[0].name, lookups)) return {};
    }
  }
  return lookups;
}

// A part of `prefix` that holds none of the other routes, if there is one.
std::optional<Prefix> FreePartOf(const Prefix& prefix, const std::set<Prefix>& routes) {
  const auto next = routes.upper_bound(prefix);
  if (next == routes.end() || !prefix.Contains(*next)) return prefix;
  for (const Prefix& half : {prefix.Half(false), prefix.Half(true)}) {
    if (routes.contains(half)) continue;
    if (const std::optional<Prefix> part = FreePartOf(half, routes)) return part;
  }
  return std::nullopt;
}

// Of the prefix's first address.
program::Key KeyOfAddress(const Prefix& prefix, const program::Operand& operand) {
  program::Key key;
  if (Info(operand.field).present == kHasIp) key.push_back(prefix.v6 ? 1 : 0);
  for (const uint64_t half : {prefix.high, prefix.low})
    key.insert(key.end(), {static_cast<uint32_t>(half >> 32), static_cast<uint32_t>(half)});
  key.resize(program::WordsOf(operand));
  return key;
}

// For each lookup, 0 without a row, and else a number for its value.
std::vector<uint32_t> OutcomeAt(const Value& address, const std::vector<Expr>& lookups) {
  std::vector<uint32_t> outcome;
  for (const Expr& lookup : lookups) {
    const query::Table& table = *lookup.table;
    const std::optional<uint32_t> row = table.Find({&address, 1});
    outcome.push_back(row ? 1 : 0);
    if (!row || lookup.op != query::Op::kLookup) continue;
    outcome.back() +=
        table.columns()[table.IndexOf(std::get<std::string>(lookup.literals[1]))].codes[*row];
  }
  return outcome;
}

}  // namespace

std::optional<Split> CountedByRoute(const Split& split, size_t most_routes) {
  const bounds::Leaf& leaf = split.query.leaves[0];
  const Source& source = split.sources[0];
  if (split.sources.size() > 1 || leaf.kind != program::TableKind::kReduce || leaf.key_count != 1 ||
      split.query.steps[0].kind != query::StepKind::kLeaf || !ScopedKey(source))
    return std::nullopt;
  const std::vector<Expr> lookups = LookupsOfKey(split.query.steps);
  if (lookups.empty()) return std::nullopt;

  const program::Operand& key = source.shape.keys[0];
  std::set<Prefix> routes(source.scope.begin(), source.scope.end());
  for (const Expr& lookup : lookups) {
    for (const Value& value : std::span(lookup.table->columns()[0].values).subspan(1)) {
      const Prefix& prefix = std::get<Prefix>(value);
      const auto after = std::ranges::upper_bound(source.scope, prefix);
      const bool in_scope = after != source.scope.begin() && std::prev(after)->Contains(prefix);
      // The key is a prefix too, and no longer one holds it.
      if (in_scope && prefix.length <= (prefix.v6 ? key.v6_bits : key.v4_bits))
        routes.insert(prefix);
      if (routes.size() > most_routes) return std::nullopt;
    }
  }
  Split routed = split;
  program::Table& shape = routed.sources[0].shape;
  std::map<std::vector<uint32_t>, uint32_t> regions;
  for (const Prefix& route : routes) {
    const std::optional<Prefix> part = FreePartOf(route, routes);
    if (!part) continue;
    const auto [region, is_new] = regions.try_emplace(OutcomeAt(*part, lookups), regions.size());
    if (is_new) shape.region_keys.push_back(KeyOfAddress(*part, key));
    shape.routes.push_back({route, region->second});
  }
  return routed;
}

}  // namespace needlepoint::split
