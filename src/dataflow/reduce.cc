#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "dataflow/expression.h"
#include "dataflow/operators.h"

namespace needlepoint::dataflow {
namespace {

using query::Fold;

// Each group is compared with each row whose group is unknown, so past this many they are merged.
constexpr size_t kMaxLooseRows = 128;

// Far past any 64-bit number, and far from overflowing.
constexpr Wide kWideLimit = Wide{1} << 120;

Wide Limited(Wide value) { return std::clamp(value, -kWideLimit, kWideLimit); }

// One aggregate of a group, given that the group has a row.
class Accumulator {
 public:
  explicit Accumulator(Fold fold) : fold_(fold) {}

  void Add(const Bound& value, int64_t fewest, int64_t most) {
    const Wide low = value.low();
    const Wide high = value.high();
    sum_low_ = Limited(sum_low_ + Limited(std::min(low * fewest, low * most)));
    sum_high_ = Limited(sum_high_ + Limited(std::max(high * fewest, high * most)));
    least_ = std::min(least_, value.low());
    greatest_ = std::max(greatest_, value.high());
    if (fewest == 0) return;
    min_at_most_ = std::min(min_at_most_, value.high());
    max_at_least_ = std::max(max_at_least_, value.low());
  }

  Bound Finish() const {
    if (fold_ == Fold::kMin) return Bound::Between(least_, std::min(min_at_most_, greatest_));
    if (fold_ == Fold::kMax) return Bound::Between(std::max(max_at_least_, least_), greatest_);
    if (sum_low_ == kWideLimit || sum_high_ == -kWideLimit) return Bound::Any(Type::kNumber);
    return Wrapped(least_ > 0 ? std::max(sum_low_, Wide{least_}) : sum_low_, sum_high_);
  }

 private:
  Fold fold_;
  Wide sum_low_ = 0;
  Wide sum_high_ = 0;
  int64_t least_ = kHighest;
  int64_t greatest_ = kLowest;
  int64_t min_at_most_ = kHighest;
  int64_t max_at_least_ = kLowest;
};

class Group {
 public:
  Group(const query::Step& step, const Row& member) : row_{.fewest = 0, .most = 0} {
    row_.cells.reserve(member.cells.size());
    row_.cells.assign(member.cells.begin(), member.cells.begin() + std::ssize(step.items));
    for (const query::Aggregate& aggregate : step.aggregates) folds_.emplace_back(aggregate.fold);
  }

  const Row& key() const { return row_; }

  void Add(const Row& member, int64_t fewest) {
    if (member.most == 0) return;
    if (fewest > 0) row_.fewest = 1;
    row_.most = 1;
    row_.AddDoubts(member.doubts);
    for (size_t i = 0; i < folds_.size(); ++i) {
      folds_[i].Add(member.cells[row_.cells.size() + i], fewest, member.most);
    }
  }

  Row Finish() && {
    for (const Accumulator& fold : folds_)
      row_.cells.push_back(row_.most > 0 ? fold.Finish() : Bound());
    return std::move(row_);
  }

 private:
  Row row_;
  absl::InlinedVector<Accumulator, 1> folds_;
};

}  // namespace

Relation Reduce(const query::Step& step, Relation input) {
  const Relation members = Project(step, std::move(input));
  const ColumnSet key = FirstColumns(step.items.size());
  Relation output{.columns = members.columns, .key = key};

  std::vector<Group> groups;
  absl::flat_hash_map<Point, size_t, PointHash> group_of;
  std::vector<const Row*> loose;
  for (const Row& row : members.rows) {
    if (std::optional<Point> point = PointOf(row, key)) {
      const auto [slot, is_new] = group_of.try_emplace(*std::move(point), groups.size());
      if (is_new) groups.emplace_back(step, row);
      groups[slot->second].Add(row, row.fewest);
    } else if (row.most > 0) {
      loose.push_back(&row);
    }
  }
  Row merged;
  if (loose.size() > kMaxLooseRows) {
    merged = Hull(loose);
    loose = {&merged};
  }
  const auto add_loose = [&](Group& group) {
    for (const Row* row : loose) {
      if (MayAgree(group.key(), key, *row, key)) group.Add(*row, 0);
    }
  };

  for (Group& group : groups) {
    // A keyed input's point row is the only one of its key, and so of its group.
    if (!members.key) add_loose(group);
    output.rows.push_back(std::move(group).Finish());
  }
  // A group that has no row above is made of loose rows alone.
  for (const Row* row : loose) {
    Group group(step, *row);
    add_loose(group);
    output.rows.push_back(std::move(group).Finish());
    output.rows.back().most = row->most;
  }
  return output;
}

}  // namespace needlepoint::dataflow
