#include "split/warnings.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "bounds/operators.h"
#include "config/config.h"
#include "program/match.h"
#include "query/format.h"
#include "query/rates.h"
#include "query/table.h"
#include "split/expressions.h"
#include "split/missing_values.h"
#include "split/split.h"

namespace needlepoint::split {
namespace {

using query::Expr;
using query::Op;
using query::Query;
using query::Step;
using query::StepKind;

void CollectParts(const Expr& expr, std::vector<Expr>& parts) {
  parts.push_back(expr);
  for (const Expr& arg : expr.args) CollectParts(arg, parts);
}

// Every expression of the query, and all their parts.
std::vector<Expr> PartsOf(const Query& query) {
  std::vector<Expr> parts;
  for (const Step& step : query.steps) {
    CollectParts(step.condition, parts);
    for (const query::Item& item : ColumnsComputed(step)) CollectParts(item.expr, parts);
  }
  return parts;
}

// What a column is computed from, if the query gives that name to only one thing.
Expr OriginOf(const Query& query, const Expr& expr) {
  std::vector<Expr> origins;
  for (const Step& step : query.steps) {
    for (const query::Item& item : step.items) {
      if (item.name == expr.column && item.expr != expr) origins.push_back(item.expr);
    }
  }
  const bool one =
      !origins.empty() && std::ranges::count(origins, origins[0]) == std::ssize(origins);
  return one ? origins[0] : expr;
}

// A test, and how to speak of it.
struct NamedTest {
  std::string name;
  Expr test;
};

// The tests of the query. Each key of a table stands as a set of its values.
std::vector<NamedTest> TestsOf(const Query& query, const std::vector<Expr>& parts) {
  std::vector<NamedTest> tests;
  std::set<std::string> seen;
  for (const Expr& part : parts) {
    if (!IsCondition(part) || part.op <= Op::kNot) continue;
    const std::string name = query::FormatExpr(part);
    if (!seen.insert(name).second) continue;
    Expr test = part;
    for (Expr& arg : test.args) arg = OriginOf(query, arg);
    if (test.op != Op::kInTable) tests.push_back({name, test});
    for (size_t i = 0; test.op == Op::kInTable && i < test.args.size(); ++i) {
      tests.push_back(
          {name,
           {.op = Op::kIn, .literals = test.table->columns()[i].values, .args = {test.args[i]}}});
    }
  }
  return tests;
}

// A network that has every switch and site that the query may ask for, and one that it does not.
Topology NetworkFor(const std::vector<Expr>& parts) {
  std::set<std::string> names = {"\n"};
  std::string all;
  for (const Expr& part : parts) {
    for (const Value& literal : part.literals) {
      const auto* text = std::get_if<std::string>(&literal);
      if (text != nullptr && names.insert(*text).second) all += *text;
    }
  }
  names.insert(all);
  return MakeTopology({}, {names.begin(), names.end()});
}

bool CountsNothing(const Source& source) {
  program::Table table = source.shape;
  table.route_field = source.scope_field;
  for (const Prefix& prefix : source.scope) table.routes.push_back({prefix, 0});
  const program::Reach reach(table);
  return reach.Excludes(reach);
}

bool NeverGivesARow(const Query& query, const std::vector<Expr>& parts) {
  Split split = SplitAt(Depth::kAggregates, query, NetworkFor(parts));
  std::vector<bounds::Relation> leaves = bounds::UnknownLeaves(split.query);
  for (size_t i = 0; i < leaves.size(); ++i) {
    if (CountsNothing(split.sources[i])) leaves[i].rows.clear();
  }
  return bounds::Evaluate(split.query.steps, std::move(leaves)).rows.empty();
}

// Whether the query ends in a `reduce` and tests of its values that a key with no packets would
// pass.
bool LooksForMissingKeys(const Query& query) {
  std::vector<Step> steps;
  const Step* at = &query.steps.back();
  for (;
       at->kind == StepKind::kFilter || at->kind == StepKind::kMap || at->kind == StepKind::kLookup;
       at = &query.steps[at->inputs[0]]) {
    steps.insert(steps.begin(), *at);
  }
  if (at->kind != StepKind::kReduce) return false;
  steps.insert(steps.begin(), {.kind = StepKind::kLeaf, .columns = at->columns});
  for (uint32_t i = 1; i < steps.size(); ++i) steps[i].inputs = {i - 1};
  const auto passes = [&](int64_t total) {
    bounds::Row row = bounds::AnyRow(at->columns);
    for (size_t i = 0; i < at->aggregates.size(); ++i) {
      if (at->aggregates[i].fold > query::Fold::kSum) continue;
      row.cells[at->items.size() + i] = bounds::Bound::Of(total);
    }
    return !bounds::Evaluate(steps, {{.rows = {row}}}).rows.empty();
  };
  return passes(0) && !passes(bounds::kMaxPacketsPerWindow);
}

// Why no value of `address` can lie in the prefix, or "".
std::string WhyNeverIn(const Expr& address, const Prefix& prefix) {
  if (address.op == Op::kPrefix) {
    const bool is_wider = std::get<int64_t>(address.literals[prefix.v6 ? 1 : 0]) < prefix.length;
    const std::string why = WhyNeverIn(address.args[0], prefix);
    return why.empty() && is_wider ? "It is the wider of the two." : why;
  }
  const std::optional<Field> field = FindField(address.column);
  if (!field || (Info(*field).present & (prefix.v6 ? kHasIpv6 : kHasIpv4)) != 0) return "";
  return fmt::format("`net.{}` has the addresses of both IP versions.",
                     address.column.substr(address.column.rfind('.') + 1));
}

// Such as `ip.dst in {192.0.2.0/24, 2001:db8::/32}`, with no other test for the second prefix.
std::optional<std::string> UnmatchablePrefix(const std::vector<NamedTest>& tests) {
  const auto is_matched = [&](const Value& member) {
    return std::ranges::any_of(tests, [&](const NamedTest& one) {
      return one.test.op == Op::kIn && std::ranges::binary_search(one.test.literals, member) &&
             WhyNeverIn(one.test.args[0], std::get<Prefix>(member)).empty();
    });
  };
  for (const auto& [name, test] : tests) {
    if (test.op != Op::kIn) continue;
    for (const Value& member : test.literals) {
      const auto* prefix = std::get_if<Prefix>(&member);
      const std::string why = prefix == nullptr ? "" : WhyNeverIn(test.args[0], *prefix);
      if (why.empty() || is_matched(member)) continue;
      return fmt::format("`{}` is never in {}. {}", query::FormatExpr(test.args[0]),
                         FormatPrefix(*prefix), why);
    }
  }
  return std::nullopt;
}

bool IsNameAsSent(const Expr& expr) {
  return expr.op == Op::kSuffix ? IsNameAsSent(expr.args[0]) : expr.column == "dns.qry.name";
}

bool HasText(const Expr& expr, bool (*is_wanted)(unsigned char)) {
  return std::ranges::any_of(expr.literals, [&](const Value& literal) {
    const auto* text = std::get_if<std::string>(&literal);
    return text != nullptr && std::ranges::any_of(*text, is_wanted);
  });
}

// Whether it compares something of one kind with a text that has a character of another.
bool Compares(const Expr& test, const std::function<bool(const Expr&)>& is_kind,
              bool (*is_wanted)(unsigned char)) {
  const auto has_text = [&](const Expr& expr) { return HasText(expr, is_wanted); };
  return IsCondition(test) && std::ranges::any_of(test.args, is_kind) &&
         (has_text(test) || std::ranges::any_of(test.args, has_text));
}

bool IsLowered(const Expr& expr) {
  return expr.op == Op::kSuffix ? IsLowered(expr.args[0]) : expr.op == Op::kLower;
}

bool IsName(const Expr& expr) {
  const bool derived = expr.op == Op::kSuffix || expr.op == Op::kLower;
  return derived ? IsName(expr.args[0]) : expr.column == "dns.qry.name";
}

// As zone files and `dig` write names.
bool ComparesNameWithFinalDot(const Expr& test) {
  const auto has_final_dot = [](const Expr& expr) {
    return std::ranges::any_of(expr.literals, [](const Value& literal) {
      const auto* text = std::get_if<std::string>(&literal);
      return text != nullptr && text->ends_with('.');
    });
  };
  return IsCondition(test) && test.op != Op::kContains && std::ranges::any_of(test.args, IsName) &&
         (has_final_dot(test) || std::ranges::any_of(test.args, has_final_dot));
}

}  // namespace

std::vector<std::string> WarningsFor(const Query& written) {
  const Query query = query::ForWindow(written, Config{}.window_length);
  std::vector<std::string> warnings;
  const std::vector<Expr> parts = PartsOf(query);
  if (NeverGivesARow(query, parts)) {
    warnings.emplace_back(
        "It can never give a row: no packet has all the fields that it uses and passes its tests, "
        "or no value does. One packet is never both TCP and UDP, or both IPv4 and IPv6.");
  }
  if (LooksForMissingKeys(query)) {
    warnings.emplace_back(
        "It gives no row when traffic stops altogether, as `reduce` has no row for a key with no "
        "packets. List the keys that you expect with `rows(...)`, as the template `silent_port` "
        "does.");
  }
  const std::vector<NamedTest> tests = TestsOf(query, parts);
  if (std::optional<std::string> warning = UnmatchablePrefix(tests)) {
    warnings.push_back(*std::move(warning));
  }
  for (const auto& [name, part] : tests) {
    if (Compares(part, IsNameAsSent, absl::ascii_isalpha)) {
      warnings.push_back(fmt::format(
          "`{}` depends on case, and resolvers vary the case of names. Use `lower(dns.qry.name)`.",
          name));
    } else if (Compares(part, IsLowered, absl::ascii_isupper)) {
      warnings.push_back(fmt::format("`{}` looks for capitals, which `lower` never gives.", name));
    }
    if (ComparesNameWithFinalDot(part)) {
      warnings.push_back(fmt::format("`{}` looks for a final dot, which names do not have.", name));
    }
  }
  std::set<std::string> seen;
  for (const Expr& part : parts) {
    if (!IsCondition(part) || part.op <= Op::kNot || !seen.insert(query::FormatExpr(part)).second)
      continue;
    if (auto warning = WarnOfMissingValue(query, part)) warnings.push_back(*std::move(warning));
  }
  const auto alerts = query.labels.find("alerts");
  if (alerts != query.labels.end() && alerts->second != "off" && alerts->second != "on") {
    warnings.emplace_back("It raises alerts: only the label `alerts = \"off\"` turns them off.");
  }
  return warnings;
}

}  // namespace needlepoint::split
