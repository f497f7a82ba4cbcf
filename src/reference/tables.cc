#include "reference/tables.h"

#include <algorithm>

#include "base/hash.h"

namespace needlepoint::reference {
namespace {

// A thread folds this many groups by itself before it merges them into the shared table.
constexpr size_t kLocalGroups = 8'192;

size_t ShardOf(uint64_t hash) { return (hash >> 32) % kShards; }

}  // namespace

class Groups::Writer : public Consumer {
 public:
  Writer(Groups& groups, const Scope& input)
      : groups_(groups), aggregates_(groups.step_.aggregates), values_(aggregates_.size()) {
    for (const query::Item& item : groups.step_.items) keys_.Add(Bind(item.expr, input));
    for (const query::Aggregate& each : aggregates_) arguments_.Add(Bind(each.argument, input));
  }

  void Push(const Selection& rows) override {
    Selection complete = rows;
    const auto& keys = keys_.ReadComplete(complete);
    const auto& arguments = arguments_.ReadComplete(complete);
    for (const size_t row : complete) {
      EncodeRow(keys, row, key_);
      for (size_t i = 0; i < values_.size(); ++i) values_[i] = arguments[i]->numbers[row];
      local_.Fold(key_, HashBytes(key_), aggregates_, values_.data());
    }
    if (local_.size() >= kLocalGroups) Merge();
  }

  void Finish() override { Merge(); }

 private:
  struct Pending {
    uint32_t hash;
    size_t offset;
  };

  void Merge() {
    std::string_view key;
    uint64_t hash = 0;
    for (size_t offset = 0, next = 0; offset < local_.end(); offset = next) {
      next = local_.Read(offset, key, values_);
      hash = HashBytes(key);
      pending_[ShardOf(hash)].push_back({static_cast<uint32_t>(hash), offset});
    }
    // Starting anywhere keeps the threads from queueing behind each other.
    for (size_t i = 0; i < kShards; ++i) MergeShard((hash + i) % kShards);
    local_.Clear();
  }

  void MergeShard(size_t index) {
    if (pending_[index].empty()) return;
    Shard& shard = groups_.shards_[index];
    const std::lock_guard lock(shard.mutex);
    for (const Pending& group : pending_[index]) shard.table.Prefetch(group.hash);
    for (const Pending& group : pending_[index]) {
      std::string_view key;
      local_.Read(group.offset, key, values_);
      shard.table.Fold(key, group.hash, aggregates_, values_.data());
    }
    pending_[index].clear();
  }

  Groups& groups_;
  const GroupTable::Aggregates aggregates_;
  ExpressionList keys_;
  ExpressionList arguments_;
  GroupTable local_;
  std::string key_;
  std::vector<int64_t> values_;
  std::array<std::vector<Pending>, kShards> pending_;
};

std::unique_ptr<Consumer> Groups::NewWriter(const Scope& input) {
  return std::make_unique<Writer>(*this, input);
}

size_t Groups::size() const {
  size_t size = 0;
  for (const Shard& shard : shards_) size += shard.table.size();
  return size;
}

void Groups::Scan(size_t part, const std::vector<Cells*>& columns,
                  const std::function<void(size_t)>& emit) const {
  const GroupTable& table = shards_[part].table;
  const size_t keys = step_.items.size();
  std::vector<int64_t> values(step_.aggregates.size());
  for (size_t offset = 0; offset < table.end();) {
    size_t row = 0;
    for (; row < kChunkRows && offset < table.end(); ++row) {
      std::string_view key;
      offset = table.Read(offset, key, values);
      for (size_t i = 0; i < keys; ++i) columns[i]->Decode(row, key);
      for (size_t i = 0; i < values.size(); ++i) columns[keys + i]->SetNumber(row, values[i]);
    }
    emit(row);
  }
}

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

  void Finish() override {
    const std::lock_guard lock(list_.mutex_);
    std::ranges::move(rows_, std::back_inserter(list_.rows_));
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
                   const std::function<void(size_t)>& emit) const {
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
      Shard& shard = index_.shards_[ShardOf(HashBytes(key_))];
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

std::string_view JoinIndex::Find(std::string_view key) const {
  const auto& rows = shards_[ShardOf(HashBytes(key))].rows;
  const auto found = rows.find(absl::string_view(key.data(), key.size()));
  return found == rows.end() ? std::string_view() : found->second;
}

}  // namespace needlepoint::reference
