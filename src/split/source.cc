#include "split/source.h"

#include <algorithm>

#include "program/key.h"
#include "program/match.h"
#include "split/match.h"

namespace needlepoint::split {
namespace {

using program::Operand;
using program::Rule;
using program::Table;
using program::Test;

bool IsAddress(Field field) { return Info(field).storage == Storage::kAddress; }
bool IsDestination(Field field) { return IsAddress(field) && Info(field).word == kDstWord; }

// An address test that every rule has: on a key if there is one, and then on a destination.
std::optional<Test> BestScope(const Table& shape) {
  if (shape.match.empty()) return std::nullopt;
  const auto merit = [&](const Test& test) {
    const bool keyed = std::ranges::count(shape.keys, test.field, &Operand::field) > 0;
    return std::tuple(!OnlyTestsPresence(test), keyed, IsDestination(test.field));
  };
  std::optional<Test> best;
  for (const Test& test : shape.match.front()) {
    const auto has_it = [&](const Rule& rule) { return std::ranges::count(rule, test) > 0; };
    if (!IsAddress(test.field) || test.negated || !std::ranges::all_of(shape.match, has_it))
      continue;
    if (!best || merit(test) > merit(*best)) best = test;
  }
  return best;
}

// A scope of one IP version lets keys of either version take only that one's words.
void NarrowToVersion(Table& shape, Test& scope) {
  const bool v6 = scope.prefixes.front().v6;
  if (scope.prefixes.back().v6 != v6) return;
  const auto narrowed = [&](Field field) {
    if (field == Field::kNetSrc) return v6 ? Field::kIpv6Src : Field::kIpSrc;
    if (field == Field::kNetDst) return v6 ? Field::kIpv6Dst : Field::kIpDst;
    return field;
  };
  scope.field = narrowed(scope.field);
  for (auto* operands : {&shape.keys, &shape.elements}) {
    for (Operand& operand : *operands) {
      if (narrowed(operand.field) == operand.field) continue;
      operand.field = narrowed(operand.field);
      (v6 ? operand.v4_bits : operand.v6_bits) = v6 ? 32 : 128;
    }
  }
}

std::optional<Field> FieldToRouteBy(const Table& shape) {
  std::optional<Field> best;
  for (const Operand& key : shape.keys) {
    if (IsAddress(key.field) && (!best || IsDestination(key.field))) best = key.field;
  }
  return best;
}

}  // namespace

Source MakeSource(Table shape) {
  Source source;
  std::vector<Field> present;
  if (std::optional<Test> scope = BestScope(shape)) {
    for (Rule& rule : shape.match) std::erase(rule, *scope);
    NarrowToVersion(shape, *scope);
    present.push_back(scope->field);
    // A scope of all addresses says no more than a key of the same header does.
    const std::optional<Field> key = FieldToRouteBy(shape);
    if (!OnlyTestsPresence(*scope) || !key || Info(*key).present != Info(scope->field).present) {
      source.scope_field = scope->field;
      source.scope = std::move(scope->prefixes);
    }
  }
  if (!source.scope_field) {
    source.scope_field = FieldToRouteBy(shape);
    if (source.scope_field) source.scope = WholeSpace(*source.scope_field);
  }
  std::ranges::copy(CountedFields(shape), std::back_inserter(present));
  shape.match = Assuming(std::move(shape.match), present);
  source.shape = std::move(shape);
  return source;
}

std::optional<uint32_t> ScopedKey(const Source& source) {
  Table routed{.keys = source.shape.keys, .route_field = source.scope_field};
  for (const Prefix& prefix : source.scope) routed.routes.push_back({prefix, 0});
  return program::RoutedKey(routed);
}

std::optional<Source> ScopedByKey(Source source, uint32_t key) {
  if (ScopedKey(source) == key) return source;
  // Packets that lack a key are skipped, so a scope of all its addresses says nothing.
  if (!ScopedKey(source) || source.scope != WholeSpace(*source.scope_field)) return std::nullopt;
  source.scope_field = source.shape.keys[key].field;
  source.scope = WholeSpace(*source.scope_field);
  return ScopedKey(source) == key ? std::optional(source) : std::nullopt;
}

Source WithScope(Source source, std::vector<Prefix> scope) {
  Test test{.field = *source.scope_field, .prefixes = std::move(scope)};
  NarrowToVersion(source.shape, test);
  return {std::move(source.shape), test.field, std::move(test.prefixes)};
}

bool IsNetworkWide(const Source& source) {
  return std::ranges::all_of(source.scope, [](const Prefix& prefix) { return prefix.length == 0; });
}

bool OnlyOpens(const program::Table& shape) {
  static const program::Table kOngoing{
      .match = {{{.field = Field::kTcpFlags, .mask = 0x10, .ranges = {{0x10, 0x10}}}},
                {{.field = Field::kUdpSrcPort, .ranges = {{0, 0xffff}}}}}};
  static const program::Reach kOngoingReach(kOngoing);
  return program::Reach(shape).Excludes(kOngoingReach);
}

std::vector<Field> CountedFields(const Table& shape) {
  std::vector<Field> fields;
  for (const Operand& key : shape.keys) fields.push_back(key.field);
  for (const Operand& element : shape.elements) fields.push_back(element.field);
  for (const program::Measure& measure : shape.measures) {
    if (measure.fold != query::Fold::kCount) fields.push_back(measure.operand.field);
  }
  return fields;
}

}  // namespace needlepoint::split
