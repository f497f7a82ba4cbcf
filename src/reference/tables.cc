#include "reference/tables.h"

#include <algorithm>

#include "base/hash.h"

namespace needlepoint::reference {

class RowList::Writer : public Consumer {
 public:
  Writer(RowList& list, const Scope& input) : list_(list) {
    for (const query::Column& column : list.columns_) columns_.Add(input.at(column.name));
  }

  void Push(const Selection& rows) override {
    const auto& columns = columns_.Read(rows);
    for (const size_t row : rows) {
      query::Row& values = rows_.emplace_back();
      for (const Cells* column : columns) values.push_back(column->Get(row));
    }
    if (list_.top_ != nullptr && std::ssize(rows_) / 2 > list_.top_->limit) list_.KeepTop(rows_);
  }

  void Flush() override {
    const std::lock_guard lock(list_.mutex_);
    std::ranges::move(rows_, std::back_inserter(list_.rows_));
    rows_.clear();
    if (list_.top_ != nullptr) list_.KeepTop(list_.rows_);
  }

 private:
  RowList& list_;
  ExpressionList columns_;
  std::vector<query::Row> rows_;
};

std::unique_ptr<Consumer> RowList::NewWriter(const Scope& input) {
  return std::make_unique<Writer>(*this, input);
}

void RowList::KeepTop(std::vector<query::Row>& rows) const {
  const size_t by =
      std::ranges::find(columns_, top_->on[0], &query::Column::name) - columns_.begin();
  std::erase_if(rows, [&](const query::Row& row) { return IsAbsent(row[by]); });
  if (std::ssize(rows) <= top_->limit) return;
  std::nth_element(rows.begin(), rows.begin() + top_->limit, rows.end(),
                   [&](const query::Row& a, const query::Row& b) {
                     return a[by] != b[by] ? a[by] > b[by] : a < b;
                   });
  rows.resize(top_->limit);
}

void RowList::Scan(size_t /*part*/, const std::vector<Cells*>& columns,
                   const std::function<void(size_t)>& emit) {
  for (size_t first = 0; first < rows_.size(); first += kChunkRows) {
    const size_t count = std::min(kChunkRows, rows_.size() - first);
    for (size_t row = 0; row < count; ++row) {
      for (size_t i = 0; i < columns.size(); ++i) columns[i]->Set(row, rows_[first + row][i]);
    }
    emit(count);
  }
}

class JoinIndex::Writer : public Consumer {
 public:
  Writer(JoinIndex& index, const Scope& input) : index_(index) {
    for (const std::string& name : index.join_.on) keys_.Add(input.at(name));
    for (const query::Column& column : index.added_) added_.Add(input.at(column.name));
  }

  // A row that lacks a key is left out, so a left row that lacks one finds nothing.
  void Push(const Selection& rows) override {
    Selection complete = rows;
    const auto& keys = keys_.ReadComplete(complete);
    const auto& added = added_.Read(complete);
    for (const size_t row : complete) {
      EncodeRow(keys, row, key_);
      Shard& shard = index_.shards_[ShardOf(key_)];
      const std::lock_guard lock(shard.mutex);
      std::string& matches = shard.rows[key_];
      if (index_.join_.kind == query::StepKind::kAntiJoin && !matches.empty()) continue;
      matches += '\0';
      for (const Cells* column : added) column->Encode(row, matches);
    }
  }

 private:
  JoinIndex& index_;
  ExpressionList keys_;
  ExpressionList added_;
  std::string key_;
};

JoinIndex::JoinIndex(const query::Step& join, const std::vector<query::Column>& right_columns)
    : join_(join) {
  if (join.kind == query::StepKind::kAntiJoin) return;
  for (const query::Column& column : right_columns) {
    if (std::ranges::find(join.on, column.name) == join.on.end()) added_.push_back(column);
  }
}

std::unique_ptr<Consumer> JoinIndex::NewWriter(const Scope& input) {
  return std::make_unique<Writer>(*this, input);
}

size_t JoinIndex::ShardOf(std::string_view key) { return HashBytes(key) % kShards; }

std::string_view JoinIndex::Find(std::string_view key) const {
  const auto& rows = shards_[ShardOf(key)].rows;
  const auto found = rows.find(absl::string_view(key.data(), key.size()));
  return found == rows.end() ? std::string_view() : found->second;
}

}  // namespace needlepoint::reference
