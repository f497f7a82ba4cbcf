#include <algorithm>

#include "bounds/expression.h"
#include "bounds/hash_index.h"
#include "bounds/operators.h"
#include "bounds/totals.h"

namespace needlepoint::bounds {
namespace {

using query::Fold;

// Each group is compared with each row whose group is unknown, so past this many they are merged.
constexpr size_t kMaxLooseRows = 128;

// Far past any 64-bit number, and far from overflowing.
constexpr Wide kWideLimit = Wide{1} << 120;

// So many rows of any number but 0 add up to more than 64 bits can hold.
constexpr Wide kRowsThatWrap = Wide{1} << 64;

Wide Limited(Wide value) { return std::clamp(value, -kWideLimit, kWideLimit); }

// One aggregate of a group, given that the group has a row.
class Accumulator {
 public:
  // `total` is what the values of all groups can add up to, if that is known.
  Accumulator(Fold fold, std::optional<int64_t> total) : fold_(fold), total_(total) {}

  void Add(const Bound& value, int64_t fewest, int64_t most) {
    may_skip_ |= value.MayBeAbsent();
    if (!value.MayBePresent()) return;
    if (value.MayBeAbsent()) fewest = 0;
    const Wide low = total_ && value.high() >= 0 ? std::max<int64_t>(value.low(), 0) : value.low();
    const Wide high = value.high();
    const Wide rows = most == kUncounted ? kRowsThatWrap : most;
    sum_low_ = Limited(sum_low_ + Limited(std::min(low * fewest, low * rows)));
    sum_high_ = Limited(sum_high_ + Limited(std::max(high * fewest, high * rows)));
    least_ = std::min(least_, value.low());
    greatest_ = std::max(greatest_, value.high());
    if (fewest == 0) return;
    has_value_ = true;
    min_at_most_ = std::min(min_at_most_, value.high());
    max_at_least_ = std::max(max_at_least_, value.low());
  }

  Bound Finish() const {
    const bool may_be_empty = may_skip_ && !has_value_;
    if (fold_ > Fold::kSum) return least_ > greatest_ ? Bound() : Extreme().OrAbsent(may_be_empty);
    if (sum_low_ == kWideLimit || sum_high_ == -kWideLimit) return Bound::Any(Type::kNumber);
    const bool positive = least_ > 0 && !may_be_empty;
    const Wide low = positive ? std::max(sum_low_, Wide{least_}) : sum_low_;
    return Wrapped(low, total_ && low <= *total_ ? std::min<Wide>(sum_high_, *total_) : sum_high_);
  }

 private:
  Bound Extreme() const {
    return fold_ == Fold::kMin ? Bound::Between(least_, std::min(min_at_most_, greatest_))
                               : Bound::Between(std::max(max_at_least_, least_), greatest_);
  }

  Fold fold_;
  bool may_skip_ = false;   // Some row may lack the value.
  bool has_value_ = false;  // Some row certainly has it.
  std::optional<int64_t> total_;
  Wide sum_low_ = 0;
  Wide sum_high_ = 0;
  int64_t least_ = kHighest;
  int64_t greatest_ = kLowest;
  int64_t min_at_most_ = kHighest;
  int64_t max_at_least_ = kLowest;
};

// Makes the output's rows. Until Finish each holds only its key.
class Groups {
 public:
  Groups(const query::Step& step, const Totals& totals, std::vector<Row>& rows)
      : step_(step), rows_(rows) {
    for (const query::Aggregate& aggregate : step.aggregates) {
      const auto total = totals.find(aggregate.name);
      empty_.emplace_back(aggregate.fold,
                          total != totals.end() ? std::optional(total->second) : std::nullopt);
    }
  }

  void Open(const Row& member) {
    Row& row = rows_.emplace_back();
    row.cells.assign(member.cells.begin(), member.cells.begin() + std::ssize(step_.items));
    row.fewest = row.most = 0;
    folds_.insert(folds_.end(), empty_.begin(), empty_.end());
  }

  void Add(size_t group, const Row& member, int64_t fewest) {
    if (member.most == 0) return;
    Row& row = rows_[group];
    if (fewest > 0) row.fewest = 1;
    row.most = 1;
    if (!member.doubts.empty()) row.AddDoubts(member.doubts);
    size_t column = step_.items.size();
    for (Accumulator& fold : FoldsOf(group)) fold.Add(member.cells[column++], fewest, member.most);
  }

  void Finish(size_t group) {
    Row& row = rows_[group];
    for (const Accumulator& fold : FoldsOf(group)) {
      row.cells.push_back(row.most > 0 ? fold.Finish() : Bound());
    }
  }

 private:
  std::span<Accumulator> FoldsOf(size_t group) {
    return std::span(folds_).subspan(group * step_.aggregates.size(), step_.aggregates.size());
  }

  const query::Step& step_;
  std::vector<Row>& rows_;
  std::vector<Accumulator> empty_;  // By aggregate.
  std::vector<Accumulator> folds_;
};

}  // namespace

Relation Reduce(const query::Step& step, Relation input, DoubtBundles& bundles, Work& work) {
  const Totals totals = TotalsAfter(step, input, input);
  const Relation members = Project(step, std::move(input), work);
  if (work.ran_out()) return {};
  const ColumnSet key = FirstColumns(step.items.size());
  Relation output{.columns = members.columns, .key = key};

  // An accumulator takes the room of two more cells.
  const int64_t work_of_group = WorkOfNewRows(1, key.size() + 3 * step.aggregates.size());

  output.rows.reserve(members.rows.size());
  Groups groups(step, totals, output.rows);
  HashIndex index;
  std::vector<const Row*> loose;
  const auto hash_of = [&](size_t i) { return HashPoint(members.rows[i], key); };
  const auto prefetch = [&](uint32_t group) { Prefetch(output.rows[group]); };
  ForEachHashed(index, members.rows.size(), hash_of, prefetch, [&](size_t i, uint64_t hash) {
    if (work.ran_out()) return;
    const Row& row = members.rows[i];
    if (IsPoint(row, key)) {
      const uint32_t group = index.FindOrAdd(
          hash, [&](uint32_t known) { return MayAgree(output.rows[known], key, row, key); });
      if (group == output.rows.size()) {
        work.Spend(work_of_group);
        groups.Open(row);
      }
      groups.Add(group, row, row.fewest);
    } else if (row.most > 0) {
      loose.push_back(&row);
    }
  });
  Row merged;
  if (loose.size() > kMaxLooseRows) {
    merged = Hull(loose);
    bundles.Tidy(merged);
    loose = {&merged};
  }
  const auto add_loose = [&](size_t group) {
    if (!work.Spend(std::ssize(loose))) return;
    for (const Row* row : loose) {
      if (!MayAgree(output.rows[group], key, *row, key)) continue;
      work.Spend(std::ssize(row->cells) + kWorkPerDoubt * std::ssize(row->doubts));
      groups.Add(group, *row, 0);
    }
  };

  for (size_t group = 0; group < output.rows.size(); ++group) {
    // A keyed input's point row is the only one of its key, and so of its group.
    if (!members.key) add_loose(group);
    groups.Finish(group);
  }
  // A group that has no row above is made of loose rows alone.
  for (const Row* row : loose) {
    const size_t group = output.rows.size();
    groups.Open(*row);
    add_loose(group);
    groups.Finish(group);
    output.rows[group].most = row->most;
  }
  return output;
}

}  // namespace needlepoint::bounds
