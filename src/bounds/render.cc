#include "bounds/render.h"

#include <algorithm>
#include <map>
#include <span>

#include "bounds/expression.h"

namespace needlepoint::bounds {
namespace {

// Wide entries are compared in pairs, so past this many they all get the same bounds.
constexpr size_t kMaxComparedEntries = 512;

// Each named key is compared with each wide entry. Past this, neighbouring entries count as one.
constexpr size_t kMaxCoverTests = 4'000'000;

// Ceilings stand in for "unknown", and are not shown as if they had been measured.
query::Range RangeOf(const Bound& bound) {
  constexpr int64_t kVast = kMaxPacketsPerSecond / 2;
  const bool narrow = Wide{bound.high()} - bound.low() < kVast;
  query::Range range;
  if (narrow || bound.low() > -kVast) range.low = bound.low();
  if (narrow || bound.high() < kVast) range.high = bound.high();
  return range;
}

using ColumnRange = std::pair<const std::string, query::Range>;

bool Holds(const ColumnRange& outer, const ColumnRange& inner) {
  const auto& [low, high] = outer.second;
  return (!low || (inner.second.low && *low <= *inner.second.low)) &&
         (!high || (inner.second.high && *inner.second.high <= *high));
}

size_t RowsThatFit(const Relation& answer, size_t max_rows) {
  max_rows = std::min(max_rows, kMaxRenderedCells / std::max<size_t>(answer.columns.size(), 1));
  Wide total = 0;
  size_t widest = 0;
  for (const Row& row : answer.rows) {
    size_t bytes = 0;
    for (const Bound& cell : row.cells) bytes += cell.IsText() ? cell.text().size() : 0;
    total += Wide{bytes} * std::max<Wide>(std::min<Wide>(row.fewest, max_rows), 1);
    widest = std::max(widest, bytes);
  }
  if (total <= kMaxRenderedTextBytes) return max_rows;
  return std::min(max_rows, kMaxRenderedTextBytes / widest);
}

// Sorts as its values do, but holds no copy of a text.
using PointView = absl::InlinedVector<std::variant<int64_t, Prefix, std::string_view>, 2>;

PointView ViewOf(const Row& row, const ColumnSet& columns) {
  PointView point;
  for (const uint32_t column : columns) {
    const Bound& cell = row.cells[column];
    if (const std::optional<Prefix> prefix = cell.enclosing()) {
      point.emplace_back(*prefix);
    } else if (cell.IsNumber()) {
      point.emplace_back(cell.low());
    } else {
      point.emplace_back(std::string_view(cell.text()));
    }
  }
  return point;
}

class Renderer {
 public:
  Renderer(const Relation& answer, const std::function<query::Reason(const Row&)>& reason_of,
           size_t max_rows)
      : answer_(answer), reason_of_(reason_of), max_rows_(RowsThatFit(answer, max_rows)) {
    result_.columns = answer.columns;
    for (uint32_t i = 0; i < answer.columns.size(); ++i) {
      (answer.columns[i].is_value ? values_ : keys_).push_back(i);
    }
    for (const Row& row : answer.rows) {
      if (IsPoint(row, keys_)) {
        points_[ViewOf(row, keys_)].push_back(&row);
      } else {
        unnamed_.push_back(&row);
        if (!row.IsExact()) wide_.push_back(Pattern(row));
      }
    }
  }

  query::Result Run(size_t few_entries) && {
    const std::vector<Row> covers = Covers();
    for (const auto& [point, rows] : points_) RenderPoint(rows, covers);
    for (const Row* row : unnamed_) AddRows(*row, *row);
    const size_t first_wide = result_.affected.size();
    RenderWide();
    if (overflowed_ || result_.affected.size() > max_rows_) {
      CoverAll();
    } else if (result_.affected.size() > few_entries) {
      DropSpareEntries(first_wide);
    }
    return std::move(result_);
  }

 private:
  // What an entry for the row covers: it cannot say "absent", nor "either version".
  Row Pattern(Row row) const {
    for (const uint32_t key : keys_) {
      if (row.cells[key].MayBeAbsent())
        row.cells[key] = Bound::Any(answer_.columns[key].type).OrAbsent();
    }
    return row;
  }

  bool MayCover(const Row& pattern, const Row& row) const {
    return std::ranges::all_of(keys_, [&](uint32_t key) {
      return pattern.cells[key].MayBeAbsent() || IsOpen(pattern.cells[key]) ||
             pattern.cells[key].MayEqual(row.cells[key]);
    });
  }

  // A range with an open end is left out of an entry's keys, so it matches anything.
  static bool IsOpen(const Bound& cell) {
    if (!cell.IsNumber()) return !cell.IsSingle() && !cell.enclosing();
    const query::Range range = RangeOf(cell);
    return !range.low || !range.high;
  }

  void WidenValues(Row& entry, const Row& row) const {
    for (const uint32_t value : values_) entry.cells[value].Widen(row.cells[value]);
  }

  // Rows that cover all that the wide entries do, and are few enough to compare each named key
  // with.
  std::vector<Row> Covers() const {
    const size_t each = 1 + wide_.size() * points_.size() / kMaxCoverTests;
    std::vector<Row> covers;
    for (size_t first = 0; first < wide_.size(); first += each) {
      std::vector<const Row*> rows;
      for (size_t i = first; i < std::min(first + each, wide_.size()); ++i)
        rows.push_back(&wide_[i]);
      covers.push_back(Hull(rows));
    }
    return covers;
  }

  // A named key gets an entry of its own when a wider one covers it, since that one's bounds
  // describe only the keys that could not be named.
  void RenderPoint(const std::vector<const Row*>& rows, const std::vector<Row>& covers) {
    Row entry = Hull(rows);
    const Row* cause = nullptr;
    for (const Row& wide : covers) {
      if (values_.empty() || !MayCover(wide, entry)) continue;
      cause = &wide;
      if (answer_.IsKeyedWithin(keys_)) break;
      WidenValues(entry, wide);
    }
    if (!std::ranges::all_of(rows, &Row::IsExact)) cause = &entry;
    if (cause != nullptr) {
      AddEntry(entry, reason_of_(*cause));
      has_row_.push_back(std::ranges::any_of(rows, [](const Row* row) { return row->fewest > 0; }));
    }
    for (const Row* row : rows) AddRows(*row, cause != nullptr ? entry : *row);
  }

  // A pattern of one address is printed as that key is, whose own entry has allowed for it.
  bool IsOfNamedKey(const Row& wide) const {
    const auto is_one_value = [&](uint32_t key) {
      const Bound& cell = wide.cells[key];
      const std::optional<Prefix> prefix = cell.enclosing();
      return cell.IsPoint() || (prefix && prefix->length == (prefix->v6 ? 128 : 32));
    };
    return !values_.empty() && std::ranges::all_of(keys_, is_one_value) &&
           points_.contains(ViewOf(wide, keys_));
  }

  void RenderWide() {
    std::erase_if(wide_, [this](const Row& wide) { return IsOfNamedKey(wide); });
    if (wide_.empty()) return;
    const Row all = Hull(unnamed_);
    const bool compare = unnamed_.size() <= kMaxComparedEntries;
    const auto first = std::ssize(result_.affected);
    for (Row& wide : wide_) {
      const query::Reason reason = reason_of_(wide);
      if (!compare) WidenValues(wide, all);
      for (size_t i = 0; compare && i < unnamed_.size(); ++i) {
        if (MayCover(wide, *unnamed_[i])) WidenValues(wide, *unnamed_[i]);
      }
      AddEntry(wide, reason);
      // A crowd and the remainder can cover the same keys.
      const auto last = result_.affected.end() - 1;
      const auto repeats = [&](const query::Affected& entry) {
        return entry.keys == last->keys && entry.bounds == last->bounds;
      };
      if (compare && std::any_of(result_.affected.begin() + first, last, repeats))
        result_.affected.pop_back();
    }
  }

  bool AreBoundsOf(std::span<const query::Affected> wide, const query::Affected& named) const {
    query::Row key(answer_.columns.size());
    for (const uint32_t column : keys_) {
      const auto found = named.keys.find(answer_.columns[column].name);
      if (found == named.keys.end() || !std::holds_alternative<Value>(found->second)) return false;
      key[column] = std::get<Value>(found->second);
    }
    bool covered = false;
    for (const query::Affected& entry : wide) {
      if (!query::Covers(entry, answer_.columns, key)) continue;
      covered =
          entry.reason == named.reason && std::ranges::equal(entry.bounds, named.bounds, Holds);
      if (!covered) break;
    }
    return covered;
  }

  void DropSpareEntries(size_t first_wide) {
    std::vector<query::Affected>& entries = result_.affected;
    const std::span wide = std::span(entries).subspan(first_wide);
    if (wide.size() * first_wide > kMaxCoverTests) return;
    std::vector<query::Affected> kept;
    for (size_t i = 0; i < entries.size(); ++i) {
      if (i >= first_wide || has_row_[i] || !AreBoundsOf(wide, entries[i]))
        kept.push_back(std::move(entries[i]));
    }
    entries = std::move(kept);
  }

  void CoverAll() {
    std::vector<const Row*> rows;
    for (const Row& row : answer_.rows) rows.push_back(&row);
    query::Reason reason = query::Reason::kOverflow;
    for (const query::Affected& entry : result_.affected) reason = std::max(reason, entry.reason);
    result_.affected.clear();
    AddEntry(Pattern(Hull(rows)), reason);
  }

  void AddRows(const Row& row, const Row& bounds) {
    if (row.fewest == 0) return;
    query::Row out(row.cells.size());
    for (const uint32_t key : keys_) {
      if (!row.cells[key].IsExact()) return;
      out[key] = row.cells[key].value();
    }
    for (const uint32_t value : values_) {
      const Bound& cell = bounds.cells[value];
      if (const auto low = RangeOf(cell).low; low && !cell.MayBeAbsent()) out[value] = *low;
    }
    const size_t room = max_rows_ - result_.rows.size();
    overflowed_ |= static_cast<uint64_t>(row.fewest) > room;
    result_.rows.insert(result_.rows.end(), std::min<uint64_t>(row.fewest, room), out);
  }

  void AddEntry(const Row& row, query::Reason reason) {
    query::Affected& entry = result_.affected.emplace_back();
    entry.reason = reason;
    // CoverAll will replace these, and reads only their reasons. The first may yet be a repeat.
    if (result_.affected.size() > max_rows_ + 1) return;
    for (const uint32_t key : keys_) {
      const Bound& cell = row.cells[key];
      if (cell.MayBeAbsent() || IsOpen(cell)) continue;
      auto& match = entry.keys[answer_.columns[key].name];
      if (cell.IsSingle()) {
        match = cell.value();
      } else if (cell.IsNumber()) {
        match = RangeOf(cell);
      } else {
        match = Value(*cell.enclosing());
      }
    }
    for (const uint32_t value : values_) {
      const Bound& cell = row.cells[value];
      entry.bounds[answer_.columns[value].name] =
          cell.MayBeAbsent() ? query::Range{} : RangeOf(cell);
    }
  }

  const Relation& answer_;
  const std::function<query::Reason(const Row&)>& reason_of_;
  const size_t max_rows_;
  ColumnSet keys_;
  ColumnSet values_;
  // Ordered, so that results read the same way.
  std::map<PointView, std::vector<const Row*>> points_;
  std::vector<const Row*> unnamed_;
  std::vector<Row> wide_;
  std::vector<bool> has_row_;  // For each entry of a named key.
  bool overflowed_ = false;
  query::Result result_;
};

}  // namespace

query::Result Render(const Relation& answer,
                     const std::function<query::Reason(const Row&)>& reason_of, size_t max_rows,
                     size_t few_entries) {
  return Renderer(answer, reason_of, max_rows).Run(few_entries);
}

}  // namespace needlepoint::bounds
