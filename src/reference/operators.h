// The steps that rows pass straight through, and the two places that they start from.
#pragma once

#include <memory>
#include <vector>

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
  void Finish() override;

 protected:
  Scope columns_;
  const Scope* scope_ = &columns_;

 private:
  std::vector<std::unique_ptr<Consumer>> consumers_;
};

// `input` and `right` must outlive the operator.
std::unique_ptr<Operator> MakeFilter(const query::Step& step, const Scope& input);
std::unique_ptr<Operator> MakeMap(const query::Step& step, const Scope& input);
std::unique_ptr<Operator> MakeJoin(const query::Step& step, const Scope& input,
                                   const JoinIndex& right);

// Gives the packets of batches as rows, except those from core-facing ports.
class PacketScan : public Operator {
 public:
  explicit PacketScan(const Topology& topology);
  void Feed(const PacketBatch& batch);

 private:
  class FieldColumn;

  const Topology& topology_;
  const PacketBatch* batch_ = nullptr;
  uint64_t batches_ = 0;
};

class TableScan : public Operator {
 public:
  explicit TableScan(const std::vector<query::Column>& columns);
  void Feed(const ScannableTable& table, size_t part);

 private:
  std::vector<Cells*> cells_;
};

}  // namespace needlepoint::reference
