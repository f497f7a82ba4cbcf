// Where rows come to rest: the steps that need all their input before they can give a row.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "query/result.h"
#include "reference/expression.h"

namespace needlepoint::reference {

// Takes one thread's chunks.
class Consumer {
 public:
  virtual ~Consumer() = default;
  virtual void Push(const Selection& rows) = 0;

  // Passes on whatever it has held back. More rows may follow.
  virtual void Flush() {}
};

// Any number of threads fill a table, each through a writer of its own. It may be read once they
// have all flushed. The steps given to a constructor must outlive the table.
class Table {
 public:
  virtual ~Table() = default;
  // Null if the table needs nothing from this reading.
  virtual std::unique_ptr<Consumer> NewWriter(const Scope& input) = 0;
};

// A table that later steps read from. Its parts may be scanned at the same time.
class ScannableTable : public Table {
 public:
  virtual size_t parts() const = 0;
  virtual size_t size() const = 0;

  // Loads `columns` chunk by chunk, and calls `emit` with each chunk's number of rows.
  virtual void Scan(size_t part, const std::vector<Cells*>& columns,
                    const std::function<void(size_t)>& emit) = 0;
};

// For `top`, for the left side of a join, and for a query's output.
class RowList : public ScannableTable {
 public:
  // Keeps every row if `top` is null.
  RowList(const std::vector<query::Column>& columns, const query::Step* top)
      : columns_(columns), top_(top) {}
  std::unique_ptr<Consumer> NewWriter(const Scope& input) override;
  size_t parts() const override { return 1; }
  size_t size() const override { return rows_.size(); }
  void Scan(size_t part, const std::vector<Cells*>& columns,
            const std::function<void(size_t)>& emit) override;

  const std::vector<query::Row>& rows() const { return rows_; }
  void Append(const std::vector<query::Row>& rows) {
    rows_.insert(rows_.end(), rows.begin(), rows.end());
  }

 private:
  class Writer;
  void KeepTop(std::vector<query::Row>& rows) const;

  const std::vector<query::Column>& columns_;
  const query::Step* const top_;
  std::mutex mutex_;
  std::vector<query::Row> rows_;
};

// The right side of a join.
class JoinIndex : public Table {
 public:
  JoinIndex(const query::Step& join, const std::vector<query::Column>& right_columns);
  std::unique_ptr<Consumer> NewWriter(const Scope& input) override;

  // The columns that the join adds to a left row.
  const std::vector<query::Column>& added() const { return added_; }

  // The rows with this encoded key, end to end. Each is a filler byte, then the added columns.
  std::string_view Find(std::string_view key) const;

 private:
  // Enough that threads seldom wait for the same one.
  static constexpr size_t kShards = 256;

  class Writer;
  struct Shard {
    std::mutex mutex;
    absl::flat_hash_map<std::string, std::string> rows;
  };

  static size_t ShardOf(std::string_view key);

  const query::Step& join_;
  std::vector<query::Column> added_;
  std::array<Shard, kShards> shards_;
};

}  // namespace needlepoint::reference
