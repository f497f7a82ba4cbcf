#include "reference/key_cells.h"

#include <algorithm>
#include <numeric>

namespace needlepoint::reference {
namespace {

constexpr size_t kCells = 1 << 15;  // Each thread has its own, which stay in its cache.

}  // namespace

class KeyCells::Writer : public Consumer {
 public:
  Writer(KeyCells& table, const Scope& input)
      : table_(table),
        keys_(table.keys_, input),
        whole_rows_(table.grouping_.items, input),
        weight_(Bind(table.weight_, input)) {}

  // A row that lacks a value counts too, which can only open a cell.
  void Push(const Selection& rows) override {
    const int64_t* weights = weight_->Read(rows).numbers.data();
    const Hashes keys = keys_.Hash(rows);
    weights_.resize(kCells);
    uint32_t* cells = weights_.data();
    for (const size_t row : rows) {
      const size_t cell = keys[row] % kCells;
      const uint64_t sum = cells[cell] + weights[row];
      cells[cell] = sum;
      if (sum > UINT32_MAX) Carry(cell, sum - cells[cell]);
    }
    if (table_.grouping_.kind != query::StepKind::kDistinct) return;
    const Hashes whole = whole_rows_.Hash(rows);
    for (const size_t row : rows) {
      if (whole[row] % kRowsPerSampledRow == 0) sample_.emplace(whole[row], keys[row]);
    }
  }

  void Flush() override {
    if (weights_.empty()) return;
    const std::lock_guard lock(table_.mutex_);
    table_.weights_.resize(kCells);
    for (size_t cell = 0; cell < kCells; ++cell) table_.weights_[cell] += weights_[cell];
    table_.sample_.merge(sample_);
    weights_.clear();
  }

 private:
  void Carry(size_t cell, uint64_t weight) {
    const std::lock_guard lock(table_.mutex_);
    table_.weights_.resize(kCells);
    table_.weights_[cell] += weight;
  }

  KeyCells& table_;
  RowHasher keys_;
  RowHasher whole_rows_;
  const ExpressionPtr weight_;
  std::vector<uint32_t> weights_;  // Narrow, to take less of the cache.
  Sample sample_;
};

std::unique_ptr<Consumer> KeyCells::NewWriter(const Scope& input) {
  return std::make_unique<Writer>(*this, input);
}

KeyFilter KeyCells::Over(int64_t threshold) const {
  KeyFilter key_filter(kCells);
  for (size_t cell = 0; cell < weights_.size(); ++cell) {
    if (std::cmp_greater(weights_[cell], threshold)) key_filter.Open(cell);
  }
  return key_filter;
}

uint64_t KeyCells::TotalWeight() const { return std::reduce(weights_.begin(), weights_.end()); }

size_t KeyCells::DistinctRows(std::span<const KeyFilter> key_filters) const {
  const auto passes = [&](const auto& row) { return PassesAll(key_filters, row.second); };
  return kRowsPerSampledRow * std::ranges::count_if(sample_, passes);
}

KeyCells::SampleSizes KeyCells::SampledRows(std::span<const KeyFilter> key_filters) const {
  SampleSizes sizes;
  for (const auto& [row_hash, key_hash] : sample_) {
    if (PassesAll(key_filters, key_hash)) ++sizes[key_hash];
  }
  return sizes;
}

}  // namespace needlepoint::reference
