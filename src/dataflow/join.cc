#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "dataflow/operators.h"

namespace needlepoint::dataflow {
namespace {

using query::StepKind;

// Past either limit the output is "anything", which is sound and keeps time and memory bounded.
constexpr size_t kMaxJoinRows = 500'000;
constexpr size_t kMaxJoinComparisons = 50'000'000;

ColumnSet IndexesOf(const Relation& relation, const std::vector<std::string>& names) {
  ColumnSet set;
  for (const std::string& name : names) set.push_back(relation.IndexOf(name));
  return set;
}

class Joiner {
 public:
  Joiner(const query::Step& step, Relation left, const Relation& right)
      : kind_(step.kind),
        left_(std::move(left)),
        right_(right),
        left_on_(IndexesOf(left_, step.on)),
        right_on_(IndexesOf(right, step.on)),
        one_match_(right.IsKeyedWithin(right_on_)),
        output_{.columns = left_.columns, .key = left_.key} {
    for (uint32_t i = 0; i < right.columns.size() && kind_ != StepKind::kAntiJoin; ++i) {
      if (std::ranges::find(right_on_, i) != right_on_.end()) continue;
      added_.push_back(i);
      output_.columns.push_back(right.columns[i]);
    }
    right_points_.reserve(right.rows.size());
    for (const Row& row : right.rows) {
      if (std::optional<Point> point = PointOf(row, right_on_)) {
        right_points_[*std::move(point)].push_back(&row);
      } else if (row.most > 0) {
        right_loose_.push_back(&row);
      }
    }
    const auto is_loose = [&](const Row& row) { return row.most > 0 && !IsPoint(row, left_on_); };
    if (!left_.IsKeyedWithin(left_on_) || std::ranges::none_of(left_.rows, is_loose)) return;
    left_owned_.reserve(left_.rows.size());
    for (const Row& row : left_.rows) {
      if (std::optional<Point> point = PointOf(row, left_on_))
        left_owned_.insert(*std::move(point));
    }
  }

  Relation Run() && {
    output_.rows.reserve(left_.rows.size());
    for (Row& row : left_.rows) {
      const Matches matches = row.most > 0 ? Match(row) : Matches{};
      Emit(std::move(row), matches);
      if (output_.rows.size() > kMaxJoinRows || comparisons_ > kMaxJoinComparisons) {
        return {.columns = output_.columns, .rows = {AnyRow(output_.columns)}};
      }
    }
    return std::move(output_);
  }

 private:
  struct Matches {
    absl::InlinedVector<const Row*, 2> rows;
    size_t equal = 0;  // The first so many certainly have the left row's key.
    bool certain = false;
  };

  Matches Match(const Row& row) {
    Matches matches;
    const std::optional<Point> point = PointOf(row, left_on_);
    if (const auto found = point ? right_points_.find(*point) : right_points_.end();
        found != right_points_.end()) {
      for (const Row* other : found->second) {
        if (other->most > 0) matches.rows.push_back(other);
        matches.certain |= other->fewest > 0;
      }
      matches.equal = matches.rows.size();
      if (one_match_) return matches;
    }
    if (point) {
      comparisons_ += right_loose_.size();
      for (const Row* other : right_loose_) {
        if (MayAgree(row, left_on_, *other, right_on_)) matches.rows.push_back(other);
      }
      return matches;
    }
    comparisons_ += right_.rows.size();
    for (const Row& other : right_.rows) {
      if (other.most == 0 || !MayAgree(row, left_on_, other, right_on_)) continue;
      const std::optional<Point> key = PointOf(other, right_on_);
      if (!key || !left_owned_.contains(*key)) matches.rows.push_back(&other);
    }
    return matches;
  }

  void Emit(Row row, const Matches& matches) {
    if (kind_ == StepKind::kAntiJoin || matches.rows.empty()) {
      EmitUnmatched(std::move(row), matches);
    } else if (one_match_ && (kind_ == StepKind::kLeftJoin || IsPoint(row, left_on_))) {
      EmitOnce(std::move(row), matches);
    } else {
      EmitPairs(row, matches);
      if (kind_ == StepKind::kLeftJoin) EmitUnmatched(std::move(row), matches);
    }
  }

  Bound Unmatched(uint32_t right_column) const {
    return right_.columns[right_column].type == Type::kNumber ? Bound::Of(int64_t{0}) : Bound();
  }

  void EmitUnmatched(Row row, const Matches& matches) {
    Row& out = output_.rows.emplace_back(std::move(row));
    for (const uint32_t column : added_) out.cells.push_back(Unmatched(column));
    if (kind_ == StepKind::kJoin || !matches.rows.empty()) out.fewest = 0;
    if (kind_ == StepKind::kJoin || matches.certain) out.most = 0;
    for (const Row* other : matches.rows) out.AddDoubts(other->doubts);
  }

  // With at most one match, a left row that is certainly there stays certain, whichever it is.
  void EmitOnce(Row row, const Matches& matches) {
    const Row hull = matches.rows.size() > 1 ? Hull(matches.rows) : Row{};
    const Row& other = matches.rows.size() > 1 ? hull : *matches.rows[0];
    Row& out = output_.rows.emplace_back(std::move(row));
    for (const uint32_t column : added_) {
      Bound& cell = out.cells.emplace_back(other.cells[column]);
      if (kind_ == StepKind::kLeftJoin && !matches.certain) cell.Widen(Unmatched(column));
    }
    if (kind_ == StepKind::kJoin && !matches.certain) out.fewest = 0;
    out.AddDoubts(other.doubts);
  }

  void EmitPairs(const Row& row, const Matches& matches) {
    output_.key.reset();
    for (size_t i = 0; i < matches.rows.size(); ++i) {
      const Row& other = *matches.rows[i];
      Row& out = output_.rows.emplace_back(row);
      for (size_t k = 0; k < left_on_.size(); ++k) {
        Bound& cell = out.cells[left_on_[k]];
        cell = (other.cells[right_on_[k]].IsSingle() ? other.cells[right_on_[k]] : cell).Present();
      }
      for (const uint32_t column : added_) out.cells.push_back(other.cells[column]);
      out.fewest = i < matches.equal ? MultiplyCounts(row.fewest, other.fewest) : 0;
      out.most = one_match_ ? row.most : MultiplyCounts(row.most, other.most);
      out.AddDoubts(other.doubts);
    }
  }

  const StepKind kind_;
  Relation left_;
  const Relation& right_;
  const ColumnSet left_on_;
  const ColumnSet right_on_;
  const bool one_match_;
  ColumnSet added_;
  absl::flat_hash_map<Point, absl::InlinedVector<const Row*, 1>, PointHash> right_points_;
  std::vector<const Row*> right_loose_;
  absl::flat_hash_set<Point, PointHash> left_owned_;
  size_t comparisons_ = 0;
  Relation output_;
};

}  // namespace

Relation Join(const query::Step& step, Relation left, const Relation& right) {
  return Joiner(step, std::move(left), right).Run();
}

}  // namespace needlepoint::dataflow
