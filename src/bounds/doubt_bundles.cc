#include "bounds/doubt_bundles.h"

#include <algorithm>

namespace needlepoint::bounds {
namespace {

constexpr uint64_t kFirstBundle = kMaxDoubt + 1;
constexpr size_t kMaxUnbundledDoubts = 8;
constexpr size_t kMaxCopiedDoubts = 200'000;

void SortAndDropRepeats(Doubts& doubts) {
  std::ranges::sort(doubts);
  doubts.erase(std::unique(doubts.begin(), doubts.end()), doubts.end());
}

}  // namespace

void DoubtBundles::Tidy(Row& row) {
  if (row.most == 0) row.doubts.clear();
  if (row.doubts.size() < 2) return;
  SortAndDropRepeats(row.doubts);
  if (row.doubts.size() <= kMaxUnbundledDoubts) return;
  const uint64_t bundle = kFirstBundle + bundles_.size();
  bundles_.push_back(std::exchange(row.doubts, {bundle}));
}

void DoubtBundles::Unbundle(Relation& answer) const {
  if (bundles_.empty()) return;
  std::vector<Row*> rows;
  for (Row& row : answer.rows) {
    if (!row.doubts.empty() && row.doubts.back() >= kFirstBundle) rows.push_back(&row);
  }
  std::ranges::stable_sort(
      rows, {}, [](const Row* row) { return std::pair(row->fewest > 0, row->IsExact()); });

  std::vector<const Row*> last_taker(bundles_.size());
  size_t copied = 0;
  for (Row* row : rows) {
    const bool in_full = copied < kMaxCopiedDoubts;
    for (Doubts left = std::exchange(row->doubts, {}); !left.empty();) {
      const uint64_t doubt = left.back();
      left.pop_back();
      if (doubt < kFirstBundle) {
        row->doubts.push_back(doubt);
        continue;
      }
      const Doubts& bundle = bundles_[doubt - kFirstBundle];
      const Row* taker = std::exchange(last_taker[doubt - kFirstBundle], row);
      if (taker == row) continue;
      if (taker == nullptr || in_full) {
        left.insert(left.end(), bundle.begin(), bundle.end());
        copied += taker == nullptr ? 0 : bundle.size();
      } else {
        // The ends of the list still show what kinds of doubt the row has.
        left.insert(left.end(), {bundle.front(), bundle.back()});
        answer.omits_doubts = true;
      }
    }
    SortAndDropRepeats(row->doubts);
  }
}

}  // namespace needlepoint::bounds
