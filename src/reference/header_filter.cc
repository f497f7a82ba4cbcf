#include "reference/header_filter.h"

#include <algorithm>

namespace needlepoint::reference {
namespace {

using query::Expr;
using query::Op;
using Kind = HeaderCondition::Kind;

constexpr size_t kMaxSetMembers = 16;  // Each is a test of its own.
constexpr int kHeaderWordBits = 32;

const FieldInfo* FieldOf(const Expr& expr, Storage storage) {
  const std::optional<Field> field = expr.op == Op::kColumn ? FindField(expr.column) : std::nullopt;
  return field && Info(*field).storage == storage ? &Info(*field) : nullptr;
}

// `field & mask` is from `low` to `high`.
HeaderCondition NumberRange(const FieldInfo& field, int64_t mask, __int128 low, __int128 high) {
  const uint32_t largest = ~0U >> (kHeaderWordBits - field.width);
  if (low > high || low > largest || high < 0) return {Kind::kAny};
  return {.present = field.present,
          .word = field.word,
          .bits = (largest & static_cast<uint32_t>(mask)) << field.shift,
          .low = static_cast<uint32_t>(std::max<__int128>(low, 0)) << field.shift,
          .high = static_cast<uint32_t>(std::min<__int128>(high, largest)) << field.shift};
}

std::optional<HeaderCondition> FromComparison(const Expr& test) {
  const Expr& left = test.args[0];
  const bool masked = left.op == Op::kBitAnd;
  const FieldInfo* field = FieldOf(masked ? left.args[0] : left, Storage::kBits);
  const std::optional<int64_t> mask = masked ? ConstantOf(left.args[1]) : -1;
  const std::optional<int64_t> constant = ConstantOf(test.args[1]);
  if (field == nullptr || !mask || !constant) return std::nullopt;

  const __int128 right = *constant;
  const auto up_to = [&](__int128 high) { return NumberRange(*field, *mask, 0, high); };
  const auto from = [&](__int128 low) { return NumberRange(*field, *mask, low, UINT32_MAX); };
  if (test.op == Op::kEqual) return NumberRange(*field, *mask, right, right);
  if (test.op == Op::kLess) return up_to(right - 1);
  if (test.op == Op::kLessEqual) return up_to(right);
  if (test.op == Op::kGreater) return from(right + 1);
  if (test.op == Op::kGreaterEqual) return from(right);
  return right == 0 ? from(1) : HeaderCondition{Kind::kAny, {up_to(right - 1), from(right + 1)}};
}

std::optional<HeaderCondition> FromMember(const Expr& value, const Value& member) {
  if (const FieldInfo* field = FieldOf(value, Storage::kBits)) {
    return NumberRange(*field, -1, std::get<int64_t>(member), std::get<int64_t>(member));
  }
  const FieldInfo* field = FieldOf(value, Storage::kAddress);
  if (field == nullptr || std::get<Prefix>(member).length > kHeaderWordBits) return std::nullopt;
  const auto& prefix = std::get<Prefix>(member);
  const auto first = static_cast<uint32_t>(prefix.high >> kHeaderWordBits);
  return HeaderCondition{
      .present = field->present & (prefix.v6 ? kHasIpv6 : kHasIpv4),
      .word = field->word,
      .bits = static_cast<uint32_t>(~uint64_t{0} << (kHeaderWordBits - prefix.length)),
      .low = first,
      .high = first};
}

// None if `convert` gives none for any of them.
std::optional<HeaderCondition> CombineConditions(Kind kind, const auto& parts,
                                                 const auto& convert) {
  HeaderCondition combined = {kind};
  for (const auto& part : parts) {
    std::optional<HeaderCondition> converted = convert(part);
    if (!converted) return std::nullopt;
    combined.parts.push_back(*std::move(converted));
  }
  return combined;
}

Mask Test(const HeaderCondition& condition, WordColumns& words) {
  if (condition.kind == Kind::kRange) {
    Mask passed = words.Having(condition.present);
    if (condition.bits == 0 && condition.low == 0) return passed;
    return passed &= InRange(words[condition.word], condition.bits, condition.low, condition.high);
  }
  Mask all = ~Mask();
  Mask any;
  for (const HeaderCondition& part : condition.parts) {
    const Mask passed = Test(part, words);
    all &= passed;
    any |= passed;
  }
  return condition.kind == Kind::kAll ? all : condition.kind == Kind::kAny ? any : ~any;
}

}  // namespace

std::optional<HeaderCondition> AsHeaderCondition(const Expr& condition) {
  switch (condition.op) {
    case Op::kAnd:
      return CombineConditions(Kind::kAll, condition.args, AsHeaderCondition);
    case Op::kOr:
      return CombineConditions(Kind::kAny, condition.args, AsHeaderCondition);
    case Op::kNot:
      return CombineConditions(Kind::kNone, condition.args, AsHeaderCondition);
    case Op::kIn:
      if (condition.literals.size() > kMaxSetMembers) return std::nullopt;
      return CombineConditions(Kind::kAny, condition.literals, [&](const Value& member) {
        return FromMember(condition.args[0], member);
      });
    case Op::kEqual:
    case Op::kNotEqual:
    case Op::kLess:
    case Op::kLessEqual:
    case Op::kGreater:
    case Op::kGreaterEqual:
      return FromComparison(condition);
    default:
      return std::nullopt;
  }
}

MaskedPackets& MaskedPackets::AddFilter(HeaderCondition condition) {
  auto& filter = filters_.emplace_back(std::move(condition), std::make_unique<MaskedPackets>());
  filter.second->scope_ = scope_;
  return *filter.second;
}

void MaskedPackets::PushMask(const Mask& rows, WordColumns& words) {
  if (HasConsumers()) {
    Selection selection;
    selection.SelectMarked(rows);
    Push(selection);
  }
  for (const auto& [condition, filter] : filters_) {
    Mask passed = Test(condition, words);
    passed &= rows;
    if (passed != Mask()) filter->PushMask(passed, words);
  }
}

void MaskedPackets::Flush() {
  for (const auto& [condition, filter] : filters_) filter->Flush();
  Operator::Flush();
}

}  // namespace needlepoint::reference
