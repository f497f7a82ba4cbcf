#include "reference/key_filter.h"

#include <algorithm>

namespace needlepoint::reference {
namespace {

class Gate : public Operator {
 public:
  Gate(const std::vector<query::Item>& keys, std::span<const KeyFilter> key_filters,
       const Scope& input)
      : keys_(keys, input), key_filters_(key_filters) {
    scope_ = &input;
  }

  void Push(const Selection& rows) override {
    Selection passed = rows;
    KeepPassing(key_filters_, keys_.Hash(passed), passed);
    Operator::Push(passed);
  }

 private:
  RowHasher keys_;
  const std::span<const KeyFilter> key_filters_;
};

class ValueHashes : public Expression {
 public:
  explicit ValueHashes(ExpressionPtr values) : values_(std::move(values)) {}

  const Cells& Read(const Selection& rows) override {
    const Cells& cells = values_->Read(rows);
    const auto fill = [&, out = out_.numbers.data()](const auto* values, auto hash) {
      for (const size_t row : rows) out[row] = static_cast<int64_t>(hash(values[row]));
    };
    if (cells.type == Type::kNumber) {
      fill(cells.numbers.data(), [](int64_t number) { return Mix(number); });
    } else if (cells.type == Type::kText) {
      fill(cells.texts.data(), [](const std::string& text) { return HashBytes(text); });
    } else {
      fill(cells.prefixes.data(),
           [](const Prefix& each) { return HashAddress(each.high, each.low); });
    }
    return out_;
  }

 private:
  const ExpressionPtr values_;
  Cells out_{Type::kNumber};
};

}  // namespace

RowHasher::RowHasher(const std::vector<query::Item>& items, const Scope& input) {
  for (const query::Item& item : items) {
    const auto offered = input.find(HashColumnName(item.expr.column));
    value_hashes_.Add(offered != input.end()
                          ? offered->second
                          : std::make_shared<ValueHashes>(Bind(item.expr, input)));
  }
}

Hashes RowHasher::Hash(const Selection& rows) {
  Hashes so_far = nullptr;
  for (const Cells* cells : value_hashes_.Read(rows)) {
    const auto* next = reinterpret_cast<Hashes>(cells->numbers.data());
    if (so_far != nullptr) {
      for (const size_t row : rows) combined_[row] = so_far[row] * kMixMultiplier + next[row];
    }
    so_far = so_far == nullptr ? next : combined_.data();
  }
  return so_far;
}

bool PassesAll(std::span<const KeyFilter> key_filters, uint64_t key_hash) {
  return std::ranges::all_of(key_filters,
                             [&](const KeyFilter& each) { return each.Passes(key_hash); });
}

void KeepPassing(std::span<const KeyFilter> key_filters, Hashes keys, Selection& rows) {
  for (const KeyFilter& key_filter : key_filters) {
    rows.SelectIf(rows, [&](size_t row) { return key_filter.Passes(keys[row]); });
  }
}

bool PassNothing(std::span<const KeyFilter> key_filters) {
  return std::ranges::count(key_filters, 0, &KeyFilter::open_cells) > 0;
}

std::unique_ptr<Operator> MakeGate(const std::vector<query::Item>& keys,
                                   std::span<const KeyFilter> key_filters, const Scope& input) {
  return std::make_unique<Gate>(keys, key_filters, input);
}

}  // namespace needlepoint::reference
