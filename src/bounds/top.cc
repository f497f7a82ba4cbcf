#include <algorithm>
#include <functional>

#include "bounds/operators.h"

namespace needlepoint::bounds {
namespace {

// Counts the rows above a value.
class Ladder {
 public:
  void Add(int64_t value, int64_t rows) { rungs_.emplace_back(value, rows); }

  void Finish() {
    std::ranges::sort(rungs_, std::greater());
    for (size_t i = 1; i < rungs_.size(); ++i) rungs_[i].second += rungs_[i - 1].second;
  }

  int64_t Above(int64_t value, bool or_equal) const {
    const auto end = std::ranges::partition_point(rungs_, [&](const auto& rung) {
      return rung.first > value || (or_equal && rung.first == value);
    });
    return end == rungs_.begin() ? 0 : std::prev(end)->second;
  }

 private:
  std::vector<std::pair<int64_t, int64_t>> rungs_;
};

bool ValuesBefore(const Row& a, const Row& b) {
  return std::ranges::lexicographical_compare(a.cells, b.cells, {}, &Bound::value, &Bound::value);
}

// A known row's place is unsure only because of its rivals, so it takes on their doubts.
void BlameRivals(const std::vector<Row*>& known, const std::vector<Row*>& in_doubt, uint32_t by,
                 DoubtBundles& bundles) {
  Row rivals;
  std::vector<Row*> unsure;
  std::ranges::copy_if(known, std::back_inserter(unsure),
                       [](const Row* row) { return !row->IsExact(); });
  if (unsure.empty()) return;
  // The last is the lowest, so it has the most rivals.
  for (const Row* rival : in_doubt) {
    if (rival->most == 0 || rival->cells[by].high() < unsure.back()->cells[by].low()) continue;
    rivals.AddDoubts(rival->doubts);
  }
  bundles.Tidy(rivals);
  for (Row* row : unsure) row->AddDoubts(rivals.doubts);
}

}  // namespace

Relation Top(const query::Step& step, Relation input, DoubtBundles& bundles) {
  const uint32_t by = input.IndexOf(step.on[0]);
  // Counts past the limit change nothing, and capping them keeps the sums from overflowing.
  const auto capped = [&](int64_t rows) { return std::min(rows, step.limit); };

  // Ties can be broken only between rows whose every value is known.
  std::vector<Row*> known;
  std::vector<Row*> vague;
  std::vector<Row*> in_doubt;
  Ladder certain;
  Ladder possible;
  for (Row& row : input.rows) {
    Bound& rank = row.cells[by];
    if (rank.MayBeAbsent()) row.fewest = 0;
    if (!rank.MayBePresent()) row.most = 0;
    if (row.most == 0) continue;
    rank = rank.Present();
    (std::ranges::all_of(row.cells, &Bound::IsExact) ? known : vague).push_back(&row);
    if (!row.IsExact()) in_doubt.push_back(&row);
    certain.Add(rank.low(), capped(row.fewest));
    possible.Add(rank.high(), capped(row.most));
  }
  certain.Finish();
  possible.Finish();

  // `tied` rows have the same rank: so many are certainly ahead, so many certainly behind.
  const auto cut = [&](Row& row, int64_t tied_ahead, int64_t tied_behind) {
    const Bound& rank = row.cells[by];
    const int64_t surely_ahead = certain.Above(rank.high(), false) + tied_ahead;
    const int64_t maybe_ahead = possible.Above(rank.low(), true) - capped(row.most) - tied_behind;
    row.fewest = std::clamp(step.limit - maybe_ahead, int64_t{0}, row.fewest);
    row.most = std::clamp(step.limit - surely_ahead, int64_t{0}, row.most);
  };
  for (Row* row : vague) cut(*row, 0, 0);

  std::ranges::sort(known, [&](const Row* a, const Row* b) {
    const int64_t rank_a = a->cells[by].low();
    const int64_t rank_b = b->cells[by].low();
    return rank_a != rank_b ? rank_a > rank_b : ValuesBefore(*a, *b);
  });
  for (auto first = known.begin(); first != known.end();) {
    const int64_t rank = (*first)->cells[by].low();
    const auto last = std::find_if(first, known.end(),
                                   [&](const Row* row) { return row->cells[by].low() != rank; });
    int64_t ahead = 0;
    int64_t behind = 0;
    for (const Row* row : std::span(first, last)) behind += capped(row->most);
    for (; first != last; ++first) {
      const int64_t fewest = capped((*first)->fewest);
      behind -= capped((*first)->most);
      cut(**first, ahead, behind);
      ahead += fewest;
    }
  }
  BlameRivals(known, in_doubt, by, bundles);
  return input;
}

}  // namespace needlepoint::bounds
