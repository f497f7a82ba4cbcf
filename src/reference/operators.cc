#include "reference/operators.h"

#include <optional>

namespace needlepoint::reference {
namespace {

class Filter : public Operator {
 public:
  Filter(const query::Step& step, const Scope& input) : condition_(Bind(step.condition, input)) {
    scope_ = &input;
  }

  void Push(const Selection& rows) override {
    Selection passed;
    condition_->Narrow(rows, passed);
    Operator::Push(passed);
  }

 private:
  const ExpressionPtr condition_;
};

class Map : public Operator {
 public:
  Map(const query::Step& step, const Scope& input) {
    for (const query::Item& item : step.items) {
      items_.Add(Bind(item.expr, input));
      columns_[item.name] = outputs_.emplace_back(std::make_shared<Output>());
    }
  }

  void Push(const Selection& rows) override {
    Selection complete = rows;
    const auto& items = items_.ReadComplete(complete);
    for (size_t i = 0; i < items.size(); ++i) outputs_[i]->cells = items[i];
    Operator::Push(complete);
  }

 private:
  struct Output : Expression {
    const Cells& Read(const Selection& /*rows*/) override { return *cells; }
    const Cells* cells = nullptr;
  };

  ExpressionList items_;
  std::vector<std::shared_ptr<Output>> outputs_;
};

class Join : public Operator {
 public:
  Join(const query::Step& step, const Scope& input, const JoinIndex& right)
      : kind_(step.kind), right_(right) {
    for (const std::string& name : step.on) keys_.Add(input.at(name));
    columns_ = input;
    for (const query::Column& column : right.added()) {
      const auto stored = std::make_shared<StoredColumn>(column.type);
      columns_[column.name] = stored;
      added_.push_back(&stored->cells);
    }
  }

  void Push(const Selection& rows) override {
    const auto& keys = keys_.Read(rows);
    for (const size_t row : rows) {
      EncodeRow(keys, row, key_);
      matches_[row] = right_.Find(key_);
    }
    if (kind_ != query::StepKind::kJoin) PushUnmatched(rows);
    if (kind_ != query::StepKind::kAntiJoin) PushMatched(rows);
  }

 private:
  void PushUnmatched(Selection rows) {
    rows.SelectIf(rows, [&](size_t row) { return matches_[row].empty(); });
    for (Cells* column : added_) {
      for (const size_t row : rows)
        column->Set(row, column->type == Type::kNumber ? Value(0) : Value());
    }
    Operator::Push(rows);
  }

  // Each round pairs every left row with its next match.
  void PushMatched(Selection rows) {
    while (!rows.empty()) {
      rows.SelectIf(rows, [&](size_t row) { return !matches_[row].empty(); });
      for (const size_t row : rows) {
        matches_[row].remove_prefix(1);
        for (Cells* column : added_) column->Decode(row, matches_[row]);
      }
      Operator::Push(rows);
    }
  }

  const query::StepKind kind_;
  const JoinIndex& right_;
  ExpressionList keys_;
  std::vector<Cells*> added_;
  std::string key_;
  std::array<std::string_view, kChunkRows> matches_;
};

}  // namespace

void Operator::Push(const Selection& rows) {
  if (rows.empty()) return;
  for (const auto& consumer : consumers_) consumer->Push(rows);
}

void Operator::Finish() {
  for (const auto& consumer : consumers_) consumer->Finish();
}

std::unique_ptr<Operator> MakeFilter(const query::Step& step, const Scope& input) {
  return std::make_unique<Filter>(step, input);
}

std::unique_ptr<Operator> MakeMap(const query::Step& step, const Scope& input) {
  return std::make_unique<Map>(step, input);
}

std::unique_ptr<Operator> MakeJoin(const query::Step& step, const Scope& input,
                                   const JoinIndex& right) {
  return std::make_unique<Join>(step, input, right);
}

// A header field is read once for the whole batch; any other only for the rows that ask.
class PacketScan::FieldColumn : public Expression {
 public:
  FieldColumn(const PacketScan& scan, Field field) : scan_(scan), field_(field) {}

  const Cells& Read(const Selection& rows) override {
    if (!cells_) cells_.emplace(Info(field_).type);
    const Storage storage = Info(field_).storage;
    if (storage == Storage::kDeep || storage == Storage::kOrigin) {
      for (const size_t row : rows) {
        cells_->Set(row, ReadField(field_, *scan_.batch_, row, scan_.topology_));
      }
    } else if (loaded_batch_ != scan_.batches_) {
      loaded_batch_ = scan_.batches_;
      LoadHeaderField(field_, *scan_.batch_, *cells_);
    }
    return *cells_;
  }

 private:
  static void LoadHeaderField(Field field, const PacketBatch& batch, Cells& cells) {
    const std::span<const Packet> packets(batch.packets.data(), batch.size);
    for (size_t row = 0; row < packets.size(); ++row) cells.present[row] = packets[row].Has(field);
    if (cells.type == Type::kNumber) {
      for (size_t row = 0; row < packets.size(); ++row)
        cells.numbers[row] = packets[row].Bits(field);
    } else {
      for (size_t row = 0; row < packets.size(); ++row) {
        cells.prefixes[row] = packets[row].Address(field);
      }
    }
  }

  const PacketScan& scan_;
  const Field field_;
  std::optional<Cells> cells_;
  uint64_t loaded_batch_ = 0;
};

PacketScan::PacketScan(const Topology& topology) : topology_(topology) {
  for (size_t i = 0; i < kFields.size(); ++i) {
    columns_.emplace(kFields[i].name, std::make_shared<FieldColumn>(*this, static_cast<Field>(i)));
  }
}

void PacketScan::Feed(const PacketBatch& batch) {
  batch_ = &batch;
  ++batches_;
  Selection rows;
  rows.SelectFirst(batch.size);
  const Topology::Switch& origin = topology_.switches[batch.switch_index];
  rows.SelectIf(rows, [&](size_t row) { return origin.Counts(batch.packets[row]); });
  Push(rows);
}

TableScan::TableScan(const std::vector<query::Column>& columns) {
  for (const query::Column& column : columns) {
    const auto stored = std::make_shared<StoredColumn>(column.type);
    columns_[column.name] = stored;
    cells_.push_back(&stored->cells);
  }
}

void TableScan::Feed(const ScannableTable& table, size_t part) {
  table.Scan(part, cells_, [&](size_t count) {
    Selection rows;
    rows.SelectFirst(count);
    Push(rows);
  });
}

}  // namespace needlepoint::reference
