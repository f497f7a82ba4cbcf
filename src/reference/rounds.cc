#include "reference/rounds.h"

#include <atomic>
#include <mutex>
#include <utility>

#include "reference/groups.h"
#include "reference/sight_filter.h"

namespace needlepoint::reference {
namespace {

constexpr size_t kUnsettledCells = 1 << 22;
constexpr size_t kMaxSettlingBytes = 1 << 30;  // Of bounds. Past it, the round settles nothing.
constexpr size_t kPrefetchRows = 48;
constexpr const char* kFirstSight = "first sight";  // No query can have a column of this name.

class FineRound : public Round {
 public:
  FineRound(SieveState& state, size_t cells)
      : state_(state), key_filter_(cells), counts_(AllocateZeros(cells)) {}

  std::unique_ptr<Consumer> NewWriter(const Scope& input) override {
    return std::make_unique<Writer>(*this, input);
  }

  void End() override {
    for (size_t cell = 0; cell < key_filter_.cells(); ++cell) {
      uint64_t count = counts_.get()[cell];
      for (const auto& own : own_counts_)
        count += reinterpret_cast<const uint8_t*>(own.get())[cell];
      if (std::cmp_greater(count, state_.thresholded.threshold)) key_filter_.Open(cell);
    }
    state_.key_filters.push_back(std::move(key_filter_));
  }

 private:
  class Writer : public Consumer {
   public:
    Writer(FineRound& round, const Scope& input)
        : round_(round),
          keys_(round.state_.thresholded.keys, input),
          own_counts_(round.NewOwnCounts()) {}

    void Push(const Selection& rows) override {
      Selection left = rows;
      const Hashes keys = keys_.Hash(left);
      KeepPassing(round_.state_.key_filters, keys, left);
      const KeyFilter& key_filter = round_.key_filter_;
      for (const size_t row : left) __builtin_prefetch(own_counts_ + key_filter.CellOf(keys[row]));
      for (const size_t row : left) {
        const size_t cell = key_filter.CellOf(keys[row]);
        if (++own_counts_[cell] == 0) round_.Add(cell, UINT8_MAX + 1);
      }
    }

   private:
    FineRound& round_;
    RowHasher keys_;
    uint8_t* const own_counts_;  // Only what overflows touches the cells that threads share.
  };

  uint8_t* NewOwnCounts() {
    const std::lock_guard lock(mutex_);
    own_counts_.push_back(AllocateZeros(key_filter_.cells() / sizeof(uint32_t) + 1));
    return reinterpret_cast<uint8_t*>(own_counts_.back().get());
  }

  // A cell stops once it is over, so that it cannot wrap around.
  void Add(size_t cell, uint32_t packets) {
    const std::atomic_ref count(counts_.get()[cell]);
    if (count.load(std::memory_order_relaxed) <= state_.thresholded.threshold) count += packets;
  }

  SieveState& state_;
  KeyFilter key_filter_;
  const std::shared_ptr<uint32_t[]> counts_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<uint32_t[]>> own_counts_;  // For each writer, a byte a cell.
};

// Ends in a `reduce` of the grouping step's input, by the sieve's keys, to two bounds.
query::Query BoundsQuery(const SieveState& state) {
  query::Query query = state.query;
  query::Step reduce = query.steps[state.thresholded.reduce];
  reduce.inputs = state.grouping().inputs;
  reduce.items = state.thresholded.keys;
  reduce.aggregates = {
      {"at most", query::Fold::kCount, state.thresholded.weight},
      {"at least", query::Fold::kSum, {query::Op::kColumn, Type::kNumber, kFirstSight}}};
  reduce.columns.back().name = "at most";
  reduce.columns.push_back({"at least", Type::kNumber});
  query.steps.push_back(std::move(reduce));
  return query;
}

class SettlingRound : public Round {
 public:
  SettlingRound(SieveState& state, TrialShares shares, size_t bytes)
      : state_(state),
        shares_(std::move(shares)),
        query_(BoundsQuery(state)),
        codec_(query_, query_.steps.size() - 1, {}, /*seed=*/0),
        bounds_(codec_),
        seen_(shares_.rows() + KeyCells::kRowsPerSampledRow, bytes) {}

  std::unique_ptr<Consumer> NewWriter(const Scope& input) override {
    return std::make_unique<Writer>(*this, input);
  }

  void End() override {
    if (GaveUp()) return;
    TableScan scan(query_.steps.back().columns);
    auto owned = std::make_unique<Sorter>(state_.thresholded, scan.scope());
    Sorter& sorter = *owned;
    scan.AddConsumer(std::move(owned));
    for (size_t part = 0; part < bounds_.parts(); ++part) scan.Feed(bounds_, part);

    // A key that passes along with an unsettled one gets its true count, and needs no other.
    state_.key_filters.push_back(std::move(sorter.unsettled));
    for (auto& [key_hash, row] : sorter.settled) {
      if (!PassesAll(state_.key_filters, key_hash)) state_.settled.push_back(std::move(row));
    }
  }

 private:
  class Writer : public Consumer {
   public:
    Writer(SettlingRound& round, const Scope& input)
        : round_(round),
          keys_(round.state_.thresholded.keys, input),
          whole_rows_(round.state_.grouping().items, input) {
      for (const query::Item& item : round.state_.grouping().items)
        values_.Add(Bind(item.expr, input));
      Scope scope = input;
      scope[kFirstSight] = first_sight_;
      bounds_ = round.bounds_.NewWriter(scope);
    }

    void Push(const Selection& rows) override {
      if (round_.GaveUp()) return;
      Selection left = rows;
      const Hashes keys = keys_.Hash(left);
      KeepPassing(round_.state_.key_filters, keys, left);
      values_.ReadComplete(left);
      const Hashes whole = whole_rows_.Hash(left);
      for (const size_t row : left) first_sight_->cells.SetNumber(row, 0);
      Selection tried;
      tried.SelectIf(left, [&](size_t row) { return round_.shares_.Tries(keys[row], whole[row]); });
      MarkFirstSights(tried, whole);
      bounds_->Push(left);
    }

    void Flush() override { bounds_->Flush(); }

   private:
    void MarkFirstSights(const Selection& rows, Hashes whole) {
      const uint16_t* ahead = rows.begin();
      const auto prefetch = [&] {
        if (ahead != rows.end()) round_.seen_.Prefetch(whole[*ahead++]);
      };
      for (size_t i = 0; i < kPrefetchRows; ++i) prefetch();
      for (const size_t row : rows) {
        prefetch();
        first_sight_->cells.SetNumber(row, round_.seen_.IsFirstSight(whole[row]) ? 1 : 0);
      }
    }

    SettlingRound& round_;
    RowHasher keys_;
    RowHasher whole_rows_;
    ExpressionList values_;
    const std::shared_ptr<StoredColumn> first_sight_ =
        std::make_shared<StoredColumn>(Type::kNumber);
    std::unique_ptr<Consumer> bounds_;
  };

  // Takes each key with its bounds. One that cannot pass the threshold is dropped.
  class Sorter : public Consumer {
   public:
    Sorter(const Thresholded& thresholded, const Scope& input)
        : thresholded_(thresholded), hasher_(Copies(thresholded.keys), input) {
      for (const query::Item& key : thresholded.keys) keys_.Add(input.at(key.name));
      bounds_.Add(input.at("at least"));
      bounds_.Add(input.at("at most"));
    }

    void Push(const Selection& rows) override {
      const Hashes hashes = hasher_.Hash(rows);
      const auto& bounds = bounds_.Read(rows);
      const auto& keys = keys_.Read(rows);
      for (const size_t row : rows) {
        const int64_t least = bounds[0]->numbers[row];
        const int64_t most = bounds[1]->numbers[row];
        if (most <= thresholded_.threshold) continue;
        const auto in_doubt = [&](int64_t test) { return least <= test && test < most; };
        if (std::ranges::any_of(thresholded_.only_tests, in_doubt)) {
          unsettled.Open(hashes[row]);
          continue;
        }
        query::Row& values = settled.emplace_back(hashes[row], query::Row()).second;
        for (const Cells* key : keys) values.push_back(key->Get(row));
        values.emplace_back(least);
      }
    }

    KeyFilter unsettled{kUnsettledCells};
    std::vector<std::pair<uint64_t, query::Row>> settled;  // With the key's hash.

   private:
    static std::vector<query::Item> Copies(std::vector<query::Item> items) {
      for (query::Item& item : items) item.expr = {query::Op::kColumn, item.expr.type, item.name};
      return items;
    }

    const Thresholded& thresholded_;
    RowHasher hasher_;
    ExpressionList keys_;
    ExpressionList bounds_;
  };

  bool GaveUp() const { return bounds_.bytes() > kMaxSettlingBytes; }

  SieveState& state_;
  const TrialShares shares_;
  const query::Query query_;
  GroupCodec codec_;
  Groups bounds_;
  SightFilter seen_;
};

}  // namespace

std::unique_ptr<Round> MakeFineRound(SieveState& state, size_t cells) {
  return std::make_unique<FineRound>(state, cells);
}

std::unique_ptr<Round> MakeSettlingRound(SieveState& state, TrialShares shares, size_t bytes) {
  return std::make_unique<SettlingRound>(state, std::move(shares), bytes);
}

}  // namespace needlepoint::reference
