#include "reference/screen.h"

#include <algorithm>

namespace needlepoint::reference {
namespace {

class Gate : public Operator {
 public:
  Gate(const std::vector<query::Item>& keys, std::span<const Screen> screens, const Scope& input)
      : keys_(keys, input), screens_(screens) {
    scope_ = &input;
  }

  void Push(const Selection& rows) override {
    Selection passed = rows;
    Sift(screens_, keys_.Hash(passed), passed);
    Operator::Push(passed);
  }

 private:
  RowHasher keys_;
  const std::span<const Screen> screens_;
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

bool PassesAll(std::span<const Screen> screens, uint64_t key_hash) {
  return std::ranges::all_of(screens, [&](const Screen& each) { return each.Passes(key_hash); });
}

void Sift(std::span<const Screen> screens, Hashes keys, Selection& rows) {
  for (const Screen& screen : screens) {
    rows.SelectIf(rows, [&](size_t row) { return screen.Passes(keys[row]); });
  }
}

bool AreShut(std::span<const Screen> screens) {
  return std::ranges::count(screens, 0, &Screen::open_cells) > 0;
}

std::unique_ptr<Operator> MakeGate(const std::vector<query::Item>& keys,
                                   std::span<const Screen> screens, const Scope& input) {
  return std::make_unique<Gate>(keys, screens, input);
}

}  // namespace needlepoint::reference
