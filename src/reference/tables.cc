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
      : groups_(groups), aggregates_(groups.step_.aggregates) {
    for (const query::Item& item : groups.step_.items) keys_.Add(Bind(item.expr, input));
    for (const query::Aggregate& each : aggregates_) arguments_.Add(Bind(each.argument, input));
  }

  void Push(const Selection& rows) override {
    Selection complete = rows;
    const auto& keys = keys_.ReadComplete(complete);
    const auto& arguments = arguments_.ReadComplete(complete);
    thread_local Chunk chunk;
    size_t count = 0;
    chunk.values.resize(kChunkRows * arguments.size());
    int64_t* value = chunk.values.data();
    for (const size_t row : complete) {
      std::string& key = chunk.keys[count];
      EncodeRow(keys, row, key);
      chunk.groups[count++] = {key, reinterpret_cast<const char*>(value), HashBytes(key)};
      for (const Cells* argument : arguments) *value++ = argument->numbers[row];
    }
    local_.Fold({chunk.groups.data(), count}, aggregates_);
    if (local_.size() >= kLocalGroups) Merge();
  }

  void Finish() override { Merge(); }

 private:
  // Scratch space is shared by a thread's writers, so that it stays in the cache.
  struct Chunk {
    std::array<std::string, kChunkRows> keys;
    std::vector<int64_t> values;
    std::array<GroupTable::Group, kChunkRows> groups;
  };

  void Merge() {
    thread_local std::array<std::vector<GroupTable::Group>, kShards> by_shard;
    GroupTable::Group group;
    for (size_t offset = 0; offset < local_.end();) {
      group = local_.Next(offset, aggregates_);
      group.hash = HashBytes(group.key);
      by_shard[ShardOf(group.hash)].push_back(group);
    }
    for (size_t i = 0; i < kShards; ++i) {
      // Starting anywhere keeps the threads from queueing behind each other.
      const size_t index = (group.hash + i) % kShards;
      if (by_shard[index].empty()) continue;
      Shard& shard = groups_.shards_[index];
      const std::lock_guard lock(shard.mutex);
      shard.table.Fold(by_shard[index], aggregates_);
      by_shard[index].clear();
    }
    local_.Clear();
  }

  Groups& groups_;
  const GroupTable::Aggregates aggregates_;
  ExpressionList keys_;
  ExpressionList arguments_;
  GroupTable local_;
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
  for (size_t offset = 0; offset < table.end();) {
    size_t row = 0;
    for (; row < kChunkRows && offset < table.end(); ++row) {
      GroupTable::Group group = table.Next(offset, step_.aggregates);
      for (size_t i = 0; i < keys; ++i) columns[i]->Decode(row, group.key);
      for (size_t i = keys; i < columns.size(); ++i)
        columns[i]->SetNumber(row, group.Value(i - keys));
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
