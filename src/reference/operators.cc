#include "reference/operators.h"

#include <absl/strings/str_join.h>

namespace needlepoint::reference {
namespace {

// A join of packets has every field as a column, but no query keeps them all.
constexpr size_t kMostColumnsKept = 8;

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

class Lookup : public Operator {
 public:
  Lookup(const query::Step& step, const Scope& input) {
    columns_ = input;
    for (const query::Item& item : step.items) columns_[item.name] = Bind(item.expr, input);
  }
};

class Renaming : public Operator {
 public:
  Renaming(const std::vector<query::Column>& from, const std::vector<query::Column>& to,
           const Scope& input) {
    for (size_t i = 0; i < to.size(); ++i) columns_[to[i].name] = input.at(from[i].name);
  }
};

class Join : public Operator {
 public:
  Join(const query::Step& step, const Scope& input, const JoinIndex& right, PairLimit& limit)
      : step_(step), right_(right), limit_(limit) {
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
    if (step_.kind != query::StepKind::kJoin) PushUnmatched(rows);
    if (step_.kind != query::StepKind::kAntiJoin) PushMatched(rows);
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
    for (bool first = true; !rows.empty(); first = false) {
      rows.SelectIf(rows, [&](size_t row) { return !matches_[row].empty(); });
      size_t count = 0;
      for (const size_t row : rows) {
        ++count;
        matches_[row].remove_prefix(1);
        for (Cells* column : added_) column->Decode(row, matches_[row]);
      }
      if (!first && count > 0 && !limit_.Count(step_, count)) return;
      Operator::Push(rows);
    }
  }

  const query::Step& step_;
  const JoinIndex& right_;
  PairLimit& limit_;
  ExpressionList keys_;
  std::vector<Cells*> added_;
  std::string key_;
  std::array<std::string_view, kChunkRows> matches_;
};

class ReduceByPart : public TableScan {
 public:
  ReduceByPart(const query::Step& step, const Scope& input, GroupCodec& codec)
      : TableScan(step.columns), codec_(codec), packer_(codec, input), table_(codec.shape()) {}

  void Push(const Selection& rows) override { table_.Fold(packer_.Pack(rows)); }

  void Flush() override {
    table_.Drain([&](GroupTable::Groups chunk) { PushFirst(codec_.Unpack(chunk, cells_)); });
    Operator::Flush();
  }

 private:
  const GroupCodec& codec_;
  GroupCodec::Packer packer_;
  GroupTable table_;
};

}  // namespace

bool PairLimit::Count(const query::Step& join, size_t rows) {
  const size_t each =
      sizeof(query::Row) + std::min(join.columns.size(), kMostColumnsKept) * sizeof(Value);
  bytes_ += rows * each;
  if (bytes_ <= limit_) return true;
  const query::Step* none = nullptr;
  stopped_.compare_exchange_strong(none, &join);
  return false;
}

absl::Status PairLimit::status() const {
  const query::Step* join = stopped_;
  if (join == nullptr) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("a join on {} makes over {} MB of rows in one window: leave its query out with "
                  "--skip, or raise --memory",
                  absl::StrJoin(join->on, ", "), limit_ / 1'000'000));
}

void Operator::Push(const Selection& rows) {
  if (rows.empty()) return;
  for (const auto& consumer : consumers_) consumer->Push(rows);
}

void Operator::Flush() {
  for (const auto& consumer : consumers_) consumer->Flush();
}

std::unique_ptr<Operator> MakeFilter(const query::Step& step, const Scope& input) {
  return std::make_unique<Filter>(step, input);
}

std::unique_ptr<Operator> MakeMap(const query::Step& step, const Scope& input) {
  return std::make_unique<Map>(step, input);
}

std::unique_ptr<Operator> MakeLookup(const query::Step& step, const Scope& input) {
  return std::make_unique<Lookup>(step, input);
}

std::unique_ptr<Operator> MakeJoin(const query::Step& step, const Scope& input,
                                   const JoinIndex& right, PairLimit& limit) {
  return std::make_unique<Join>(step, input, right, limit);
}

std::unique_ptr<Operator> MakeRenaming(const std::vector<query::Column>& from,
                                       const std::vector<query::Column>& to, const Scope& input) {
  return std::make_unique<Renaming>(from, to, input);
}

std::unique_ptr<Operator> MakeReduceByPart(const query::Step& step, const Scope& input,
                                           GroupCodec& codec) {
  return std::make_unique<ReduceByPart>(step, input, codec);
}

TableScan::TableScan(const std::vector<query::Column>& columns) {
  for (const query::Column& column : columns) {
    const auto stored = std::make_shared<StoredColumn>(column.type);
    columns_[column.name] = stored;
    cells_.push_back(&stored->cells);
  }
}

void TableScan::Feed(ScannableTable& table, size_t part) {
  table.Scan(part, cells_, [&](size_t count) { PushFirst(count); });
  Flush();
}

void TableScan::PushFirst(size_t count) {
  Selection rows;
  rows.SelectFirst(count);
  Operator::Push(rows);
}

}  // namespace needlepoint::reference
