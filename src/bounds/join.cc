#include <algorithm>

#include "bounds/hash_index.h"
#include "bounds/operators.h"
#include "bounds/overlap_index.h"

namespace needlepoint::bounds {
namespace {

using query::StepKind;

ColumnSet IndexesOf(const Relation& relation, const std::vector<std::string>& names) {
  ColumnSet set;
  for (const std::string& name : names) set.push_back(relation.IndexOf(name));
  return set;
}

constexpr uint32_t kNone = HashIndex::kNone;

// Turns the left side into the output where it lies. Only a row with several matches adds rows.
class Joiner {
 public:
  Joiner(const query::Step& step, Relation left, const Relation& right, Work& work)
      : kind_(step.kind),
        work_(work),
        output_(std::move(left)),
        right_(right),
        left_on_(IndexesOf(output_, step.on)),
        right_on_(IndexesOf(right, step.on)),
        one_match_(right.IsKeyedWithin(right_on_)) {
    for (uint32_t i = 0; i < right.columns.size() && kind_ != StepKind::kAntiJoin; ++i) {
      if (std::ranges::find(right_on_, i) != right_on_.end()) continue;
      added_.push_back(i);
      output_.columns.push_back(right.columns[i]);
    }
  }

  Relation Run() && {
    std::vector<Row>& rows = output_.rows;
    if (!work_.Spend(kWorkPerNewCell *
                     static_cast<int64_t>(rows.size() * added_.size() + right_.rows.size())))
      return {};
    const std::vector<uint32_t> first_equal = PairPoints();
    Matches matches;
    for (size_t i = 0; i < rows.size(); ++i) {
      matches.Clear();
      if (rows[i].most > 0) Match(rows[i], first_equal[i], matches);
      if (!work_.Spend(WorkOfEmitting(rows[i], matches))) return {};
      Emit(rows[i], matches);
    }
    // With no key left, a row that is certainly absent overrides nothing.
    if (!pairs_.empty()) std::erase_if(rows, [](const Row& row) { return row.most == 0; });
    std::ranges::move(pairs_, std::back_inserter(rows));
    return std::move(output_);
  }

 private:
  struct Matches {
    std::vector<const Row*> rows;
    size_t equal = 0;  // The first so many certainly have the left row's key.
    bool certain = false;

    void Clear() {
      rows.clear();
      equal = 0;
      certain = false;
    }
  };

  // For each left row that is a point, the first right row that is the same point.
  std::vector<uint32_t> PairPoints() {
    HashIndex index;
    index.Reserve(right_.rows.size());
    std::vector<uint32_t> firsts;  // Of each point.
    std::vector<uint32_t> lasts;
    const auto equals = [&](const Row& row, const ColumnSet& on) {
      return
          [&](uint32_t point) { return MayAgree(row, on, right_.rows[firsts[point]], right_on_); };
    };
    const auto prefetch = [&](uint32_t point) { Prefetch(right_.rows[firsts[point]]); };
    next_equal_.assign(right_.rows.size(), kNone);
    const auto hash_right = [&](size_t i) { return HashPoint(right_.rows[i], right_on_); };
    ForEachHashed(index, right_.rows.size(), hash_right, prefetch, [&](uint32_t i, uint64_t hash) {
      const Row& row = right_.rows[i];
      if (!IsPoint(row, right_on_)) return;
      if (const uint32_t point = index.FindOrAdd(hash, equals(row, right_on_));
          point < firsts.size()) {
        next_equal_[std::exchange(lasts[point], i)] = i;
      } else {
        firsts.push_back(i);
        lasts.push_back(i);
      }
    });

    const bool keyed = output_.IsKeyedWithin(left_on_);
    owned_.resize(right_.rows.size());
    std::vector<uint32_t> first_equal(output_.rows.size(), kNone);
    const auto hash_left = [&](size_t i) { return HashPoint(output_.rows[i], left_on_); };
    ForEachHashed(index, output_.rows.size(), hash_left, prefetch, [&](size_t i, uint64_t hash) {
      const Row& row = output_.rows[i];
      const uint32_t point =
          IsPoint(row, left_on_) ? index.Find(hash, equals(row, left_on_)) : kNone;
      if (point == kNone) return;
      first_equal[i] = firsts[point];
      for (uint32_t r = firsts[point]; keyed && r != kNone; r = next_equal_[r]) owned_[r] = true;
    });
    return first_equal;
  }

  void Match(const Row& row, uint32_t first_equal, Matches& matches) {
    for (uint32_t r = first_equal; r != kNone; r = next_equal_[r]) {
      const Row& other = right_.rows[r];
      if (other.most > 0) matches.rows.push_back(&other);
      matches.certain |= other.fewest > 0;
    }
    matches.equal = matches.rows.size();
    if (first_equal != kNone && one_match_) return;
    work_.Spend(Candidates(IsPoint(row, left_on_)).Find(row, left_on_, matches.rows));
  }

  // The right rows that may match a left row though they are not the same point.
  OverlapIndex& Candidates(bool for_point) {
    std::optional<OverlapIndex>& index = for_point ? loose_ : unowned_;
    if (index) return *index;
    std::vector<const Row*> rows;
    for (size_t r = 0; r < right_.rows.size(); ++r) {
      const Row& row = right_.rows[r];
      if (row.most > 0 && (for_point ? !IsPoint(row, right_on_) : !owned_[r])) rows.push_back(&row);
    }
    return index.emplace(std::move(rows), right_on_);
  }

  bool MakesPairs(const Row& row) const {
    return kind_ != StepKind::kAntiJoin &&
           !(one_match_ && (kind_ == StepKind::kLeftJoin || IsPoint(row, left_on_)));
  }

  int64_t WorkOfEmitting(const Row& row, const Matches& matches) const {
    int64_t work = MakesPairs(row) ? WorkOfNewRows(matches.rows.size(), output_.columns.size()) : 0;
    for (const Row* other : matches.rows)
      work += std::ssize(other->cells) + kWorkPerDoubt * std::ssize(other->doubts);
    return work;
  }

  void Emit(Row& row, const Matches& matches) {
    if (kind_ != StepKind::kAntiJoin && !matches.rows.empty()) {
      if (!MakesPairs(row)) return EmitOnce(row, matches);
      EmitPairs(row, matches);
    }
    EmitUnmatched(row, matches);
  }

  Bound Unmatched(uint32_t right_column) const {
    return right_.columns[right_column].type == Type::kNumber ? Bound::Between(0, 0) : Bound();
  }

  void EmitUnmatched(Row& row, const Matches& matches) {
    if (kind_ == StepKind::kJoin || !matches.rows.empty()) row.fewest = 0;
    if (kind_ == StepKind::kJoin || matches.certain) row.most = 0;
    for (const uint32_t column : added_) row.cells.push_back(Unmatched(column));
    if (row.most == 0) return;
    for (const Row* other : matches.rows) row.AddDoubts(other->doubts);
  }

  // With at most one match, a left row that is certainly there stays certain, whichever it is.
  void EmitOnce(Row& row, const Matches& matches) {
    const Row hull = matches.rows.size() > 1 ? Hull(matches.rows) : Row{};
    const Row& other = matches.rows.size() > 1 ? hull : *matches.rows[0];
    for (const uint32_t column : added_) {
      Bound& cell = row.cells.emplace_back(other.cells[column]);
      if (kind_ == StepKind::kLeftJoin && !matches.certain) cell.Widen(Unmatched(column));
    }
    if (kind_ == StepKind::kJoin && !matches.certain) row.fewest = 0;
    row.AddDoubts(other.doubts);
  }

  void EmitPairs(const Row& row, const Matches& matches) {
    output_.key.reset();
    for (size_t i = 0; i < matches.rows.size(); ++i) {
      const Row& other = *matches.rows[i];
      Row& out = pairs_.emplace_back(row);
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
  Work& work_;
  Relation output_;
  const Relation& right_;
  const ColumnSet left_on_;
  const ColumnSet right_on_;
  const bool one_match_;
  ColumnSet added_;
  std::vector<uint32_t> next_equal_;  // By right row: the next that is the same point.
  std::vector<bool> owned_;  // By right row: one left row stands for its key, and no other can.
  std::optional<OverlapIndex> loose_;
  std::optional<OverlapIndex> unowned_;
  std::vector<Row> pairs_;
};

}  // namespace

Relation Join(const query::Step& step, Relation left, const Relation& right, Work& work) {
  return Joiner(step, std::move(left), right, work).Run();
}

}  // namespace needlepoint::bounds
