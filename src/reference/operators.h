// The steps that rows pass straight through, and the scan of a table.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/status.h"
#include "reference/group_codec.h"
#include "reference/tables.h"

namespace needlepoint::reference {

// One thread's instance of a step. It passes chunks on to its consumers; a row keeps its number.
class Operator : public Consumer {
 public:
  const Scope& scope() const { return *scope_; }
  void AddConsumer(std::unique_ptr<Consumer> consumer) {
    consumers_.push_back(std::move(consumer));
  }

  void Push(const Selection& rows) override;
  void Flush() override;

 protected:
  bool HasConsumers() const { return !consumers_.empty(); }

  Scope columns_;
  const Scope* scope_ = &columns_;

 private:
  std::vector<std::unique_ptr<Consumer>> consumers_;
};

// Only a join can make more rows than it is given. All the joins of one pass share a limit on the
// size of those, and give no more rows once it is passed.
class PairLimit {
 public:
  explicit PairLimit(size_t bytes) : limit_(bytes) {}

  // False if the limit is passed.
  bool Count(const query::Step& join, size_t rows);

  absl::Status status() const;

 private:
  const size_t limit_;
  std::atomic<size_t> bytes_ = 0;
  std::atomic<const query::Step*> stopped_ = nullptr;
};

// `input`, `right` and `limit` must outlive the operator.
std::unique_ptr<Operator> MakeFilter(const query::Step& step, const Scope& input);
std::unique_ptr<Operator> MakeMap(const query::Step& step, const Scope& input);
std::unique_ptr<Operator> MakeLookup(const query::Step& step, const Scope& input);
std::unique_ptr<Operator> MakeJoin(const query::Step& step, const Scope& input,
                                   const JoinIndex& right, PairLimit& limit);

// Gives each column of `from` the name at the same place in `to`.
std::unique_ptr<Operator> MakeRenaming(const std::vector<query::Column>& from,
                                       const std::vector<query::Column>& to, const Scope& input);

// A `reduce` whose input has all the rows of a key between one flush and the next.
std::unique_ptr<Operator> MakeReduceByPart(const query::Step& step, const Scope& input,
                                           GroupCodec& codec);

class TableScan : public Operator {
 public:
  explicit TableScan(const std::vector<query::Column>& columns);

  // Flushes at the end of the part.
  void Feed(ScannableTable& table, size_t part);

 protected:
  void PushFirst(size_t count);

  std::vector<Cells*> cells_;
};

}  // namespace needlepoint::reference
