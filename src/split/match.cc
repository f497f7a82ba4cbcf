#include "split/match.h"

#include <algorithm>

#include "base/wire.h"
#include "program/key.h"
#include "program/match.h"
#include "query/limits.h"
#include "query/table.h"
#include "split/expressions.h"
#include "split/intersection.h"

namespace needlepoint::split {
namespace {

using program::Match;
using program::Operand;
using program::Rule;
using program::Test;
using query::Expr;
using query::Op;
using Ranges = std::vector<Test::Range>;

constexpr size_t kMaxRules = 64;
constexpr uint32_t kLastOriginId = 0xffff;
constexpr uint32_t kStandIns = 0x4000;

// A match that passes at least the packets of some condition.
struct Cover {
  Match match = {Rule{}};
  bool exact = true;
};

uint32_t LargestValue(Field field) { return ~0U >> (32 - std::min<int>(Info(field).width, 32)); }

// What the parser has always read by the time that it reads `header`.
uint32_t ParsedBefore(uint32_t header) {
  if (header == kHasTcpLen) return kHasTcpFlags;
  if (header == kHasTcpFlags) return kHasTcpPorts;
  if (header == kHasDnsAnswers) return kHasDnsFlags;
  if (header == kHasDnsFlags) return kHasUdp;
  if (header == kHasUdp) return kHasUdpPorts;
  return header == kHasTcpPorts || header == kHasUdpPorts ? kHasIp : kHasFrame;
}

bool Implies(Field known, Field field) {
  const uint32_t wanted = Info(field).present;
  for (uint32_t header = Info(known).present; (header & ~wanted) != 0;
       header = ParsedBefore(header)) {
    if (header == kHasFrame) return false;
  }
  return true;
}

Test PresenceTest(Field field) {
  if (Info(field).type == Type::kAddress) return {.field = field, .prefixes = WholeSpace(field)};
  return {.field = field, .ranges = {{0, LargestValue(field)}}};
}

// Sorts the test's values and joins those that overlap.
void Tidy(Test& test) {
  std::ranges::sort(test.ranges);
  Ranges ranges;
  for (const Test::Range& range : test.ranges) {
    if (!ranges.empty() && range.low <= uint64_t{ranges.back().high} + 1) {
      ranges.back().high = std::max(ranges.back().high, range.high);
    } else {
      ranges.push_back(range);
    }
  }
  test.ranges = std::move(ranges);
  test.prefixes = program::Outermost(std::move(test.prefixes));
}

bool HasNoValues(const Test& test) { return test.ranges.empty() && test.prefixes.empty(); }

bool Mergeable(const Test& a, const Test& b) {
  return a.field == b.field && a.mask == b.mask && !a.negated && !b.negated;
}

Test Intersect(const Test& a, const Test& b) {
  Test both{.field = a.field, .mask = a.mask};
  both.ranges = Intersection(
      a.ranges, b.ranges,
      [](const Test::Range& x, const Test::Range& y) {
        const Test::Range range{std::max(x.low, y.low), std::min(x.high, y.high)};
        return range.low <= range.high ? std::optional(range) : std::nullopt;
      },
      [](const Test::Range& x, const Test::Range& y) { return x.high < y.high; });
  both.prefixes = Intersection(
      a.prefixes, b.prefixes,
      [](const Prefix& x, const Prefix& y) -> std::optional<Prefix> {
        if (y.Contains(x)) return x;
        return x.Contains(y) ? std::optional(y) : std::nullopt;
      },
      [](const Prefix& x, const Prefix& y) { return y.Contains(x) || (x < y && !x.Contains(y)); });
  Tidy(both);
  return both;
}

// Returns false if no packet can pass the rule any more.
bool AddTest(Rule& rule, const Test& test) {
  for (Test& other : rule) {
    if (other == test) return true;
    if (Mergeable(other, test)) {
      other = Intersect(other, test);
      return !HasNoValues(other);
    }
  }
  rule.push_back(test);
  return true;
}

void DropImpliedPresence(Rule& rule) {
  for (size_t i = rule.size(); i-- > 0;) {
    const auto implies = [&](const Test& other) {
      return &other != &rule[i] && !other.negated && Implies(other.field, rule[i].field);
    };
    if (!OnlyTestsPresence(rule[i])) continue;
    if (Info(rule[i].field).present == kHasFrame || std::ranges::any_of(rule, implies)) {
      rule.erase(rule.begin() + static_cast<ptrdiff_t>(i));
    }
  }
}

// Gives conditions that differ only in order or redundancy the same match, so that they share.
Match Simplify(Match match) {
  for (Rule& rule : match) {
    std::ranges::sort(rule);
    DropImpliedPresence(rule);
  }
  std::ranges::sort(match, {}, &Rule::size);
  Match kept;
  for (Rule& rule : match) {
    const auto absorbs = [&](const Rule& wider) { return std::ranges::includes(rule, wider); };
    if (std::ranges::any_of(kept, absorbs)) continue;
    const auto sibling = std::ranges::find_if(
        kept, [&](const Rule& other) { return rule.size() == 1 && Mergeable(other[0], rule[0]); });
    if (sibling == kept.end()) {
      kept.push_back(std::move(rule));
      continue;
    }
    Test& test = sibling->front();
    std::ranges::copy(rule[0].ranges, std::back_inserter(test.ranges));
    std::ranges::copy(rule[0].prefixes, std::back_inserter(test.prefixes));
    Tidy(test);
  }
  std::ranges::sort(kept);
  return kept;
}

// Past the cap on rules, `b` is left untested.
Cover Both(const Cover& a, const Cover& b) {
  Match product;
  for (const Rule& x : a.match) {
    for (const Rule& y : b.match) {
      Rule rule = x;
      const auto add = [&](const Test& test) { return AddTest(rule, test); };
      if (std::ranges::all_of(y, add)) product.push_back(std::move(rule));
    }
  }
  product = Simplify(std::move(product));
  if (product.size() > kMaxRules) return {a.match, false};
  return {std::move(product), a.exact && b.exact};
}

Cover Either(Cover a, const Cover& b) {
  std::ranges::copy(b.match, std::back_inserter(a.match));
  a.match = Simplify(std::move(a.match));
  if (a.match.size() > kMaxRules) return {.exact = false};
  return {std::move(a.match), a.exact && b.exact};
}

Cover Constant(bool holds) { return holds ? Cover{} : Cover{.match = {}}; }

Cover Passing(Test test, bool negated) {
  Tidy(test);
  if (HasNoValues(test)) return Constant(negated);
  test.negated = negated;
  return {.match = {{std::move(test)}}};
}

Cover FieldPresence(Field field) {
  const auto has = [](Field shallow) { return Passing(PresenceTest(shallow), false); };
  if (Info(field).storage != Storage::kDeep) return has(field);
  if (field != Field::kPayload) return {has(Field::kDnsResponse).match, false};
  return Either(has(Field::kTcpFlags), has(Field::kUdpLength));
}

// The packets for which `expr` has a value.
Cover Presence(const Expr& expr) {
  if (IsCondition(expr)) return {};
  if (expr.op == Op::kColumn) return FieldPresence(*FindField(expr.column));
  // A `left lookup` gives its zeros even without a key.
  if (expr.op == Op::kLookup && expr.literals[2] != Value()) return {.exact = false};
  Cover cover;
  for (const Expr& arg : expr.args) cover = Both(cover, Presence(arg));
  cover.exact &= !MayGiveNothing(expr);
  return cover;
}

Op Mirrored(Op op) {
  if (op == Op::kLess) return Op::kGreater;
  if (op == Op::kGreater) return Op::kLess;
  if (op == Op::kLessEqual) return Op::kGreaterEqual;
  return op == Op::kGreaterEqual ? Op::kLessEqual : op;
}

void AddNumbers(Op op, int64_t literal, int shift, Test& test) {
  const int64_t largest = LargestValue(test.field) >> shift;
  const int64_t value = std::clamp<int64_t>(literal, -1, largest + 1);
  int64_t low = value;
  int64_t high = value;
  if (op == Op::kLess || op == Op::kLessEqual) low = 0;
  if (op == Op::kGreater || op == Op::kGreaterEqual) high = largest;
  low = std::max<int64_t>(low + (op == Op::kGreater ? 1 : 0), 0);
  high = std::min(high - (op == Op::kLess ? 1 : 0), largest);
  if (low > high || (low == high && ((low << shift) & ~test.mask) != 0)) return;
  test.ranges.push_back(
      {static_cast<uint32_t>(low << shift),
       static_cast<uint32_t>(((high + 1) << shift) - 1) & LargestValue(test.field)});
}

void AddAddresses(Op op, const Operand& operand, const Prefix& literal, Test& test) {
  const int bits = literal.v6 ? operand.v6_bits : operand.v4_bits;
  if ((Info(test.field).present & (literal.v6 ? kHasIpv6 : kHasIpv4)) == 0) return;
  if (op == Op::kIn ? literal.length <= bits : literal.length == bits) {
    test.prefixes.push_back(literal);
  }
}

void AddOrigins(Op op, const std::string& literal, const Topology& topology, Test& test) {
  const bool sites = test.field == Field::kSite;
  const size_t count = sites ? topology.sites.size() : topology.switches.size();
  const size_t before = test.ranges.size();
  for (uint32_t i = 0; i < count; ++i) {
    const std::string& name = sites ? topology.sites[i] : topology.switches[i].name;
    if (op == Op::kContains ? name.find(literal) != std::string::npos : name == literal) {
      test.ranges.push_back({i, i});
    }
  }
  // An id that nothing has stands in for one that may join, so the query is split the same then.
  const auto unused = static_cast<uint32_t>(kLastOriginId - wire::Fingerprint(literal) % kStandIns);
  if (test.ranges.size() == before && unused >= count) test.ranges.push_back({unused, unused});
}

Cover Compare(const Operand& operand, Op op, const std::vector<Value>& literals, bool negated,
              const Topology& topology) {
  if (op == Op::kNotEqual) {
    const Cover present = Passing(PresenceTest(operand.field), negated);
    const Cover differs = Compare(operand, Op::kEqual, literals, !negated, topology);
    return negated ? Either(present, differs) : Both(present, differs);
  }
  Test test{.field = operand.field, .mask = operand.mask};
  for (const Value& literal : literals) {
    if (const auto* number = std::get_if<int64_t>(&literal))
      AddNumbers(op, *number, operand.shift, test);
    if (const auto* prefix = std::get_if<Prefix>(&literal))
      AddAddresses(op, operand, *prefix, test);
    if (const auto* text = std::get_if<std::string>(&literal))
      AddOrigins(op, *text, topology, test);
  }
  return Passing(std::move(test), negated);
}

// A switch tests a table that could as well be a set.
Cover MatchOfTable(const Expr& expr, bool negated, const Topology& topology) {
  const std::optional<Operand> operand = AsOperand(expr.args[0]);
  if (operand && expr.args.size() == 1 && expr.table->size() <= query::kMaxSetMembers) {
    return Compare(*operand, Op::kIn, expr.table->columns()[0].values, negated, topology);
  }
  Cover cover{.exact = false};
  for (const Expr& key : expr.args) {
    if (!negated) cover = Both(cover, Presence(key));
  }
  return cover;
}

Cover Comparison(const Expr& expr, bool negated, const Topology& topology) {
  if (expr.op == Op::kInTable) return MatchOfTable(expr, negated, topology);
  const Expr& left = expr.args.front();
  const Expr& right = expr.args.back();
  if (expr.op == Op::kEqual && left == right && !negated) return Presence(left);
  if (const auto operand = AsOperand(left)) {
    if (expr.op == Op::kIn) return Compare(*operand, expr.op, expr.literals, negated, topology);
    if (right.op == Op::kLiteral) {
      return Compare(*operand, expr.op, right.literals, negated, topology);
    }
  }
  const auto operand = AsOperand(right);
  if (operand && left.op == Op::kLiteral && expr.op != Op::kContains) {
    return Compare(*operand, Mirrored(expr.op), left.literals, negated, topology);
  }
  if (negated) return {.exact = false};
  return {Both(Presence(left), Presence(right)).match, false};
}

Cover Translate(const Expr& expr, bool negated, const Topology& topology) {
  if (expr.op == Op::kNot) return Translate(expr.args[0], !negated, topology);
  if (expr.op == Op::kLiteral) return Constant((expr != NumberExpr(0)) != negated);
  if (!IsCondition(expr)) {
    const Op nonzero = AsOperand(expr) ? Op::kGreater : Op::kNotEqual;
    return Comparison(Apply(nonzero, expr, NumberExpr(0)), negated, topology);
  }
  if (expr.op != Op::kAnd && expr.op != Op::kOr) return Comparison(expr, negated, topology);
  const bool all = (expr.op == Op::kAnd) != negated;
  Cover cover = Constant(all);
  for (const Expr& arg : expr.args) {
    const Cover next = Translate(arg, negated, topology);
    cover = all ? Both(cover, next) : Either(std::move(cover), next);
  }
  return cover;
}

}  // namespace

Filter MakeFilter(const std::vector<Expr>& conjuncts, const Topology& topology) {
  Filter filter{.match = {Rule{}}};
  for (const Expr& conjunct : conjuncts) {
    Cover cover = Both({filter.match}, Translate(conjunct, false, topology));
    filter.match = std::move(cover.match);
    if (!cover.exact) filter.residual.push_back(conjunct);
  }
  return filter;
}

bool Guarantees(const Match& match, Field field) {
  if (Info(field).present == kHasFrame) return true;
  const auto implies = [&](const Test& test) {
    return !test.negated && Implies(test.field, field);
  };
  return std::ranges::all_of(match,
                             [&](const Rule& rule) { return std::ranges::any_of(rule, implies); });
}

bool Guarantees(const Match& match, const Expr& expr) {
  if (IsCondition(expr)) return true;
  if (expr.op == Op::kColumn) {
    const Field field = *FindField(expr.column);
    return Info(field).storage != Storage::kDeep && Guarantees(match, field);
  }
  return !MayGiveNothing(expr) &&
         std::ranges::all_of(expr.args, [&](const Expr& arg) { return Guarantees(match, arg); });
}

Match Assuming(Match match, const std::vector<Field>& present) {
  for (Rule& rule : match) {
    std::erase_if(rule, [&](const Test& test) {
      const auto implies = [&](Field known) { return Implies(known, test.field); };
      return OnlyTestsPresence(test) && std::ranges::any_of(present, implies);
    });
  }
  return Simplify(std::move(match));
}

bool OnlyTestsPresence(const Test& test) { return !test.negated && program::TestsPresence(test); }

std::vector<Prefix> WholeSpace(Field field) {
  std::vector<Prefix> space;
  if ((Info(field).present & kHasIpv4) != 0) space.push_back(Prefix::All(false));
  if ((Info(field).present & kHasIpv6) != 0) space.push_back(Prefix::All(true));
  return space;
}

}  // namespace needlepoint::split
