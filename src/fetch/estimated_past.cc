// What a restarted switch is likely to have counted in the windows that it lacks: of each key, the
// share that it has now. Only suspects rest on that. See second_pass.h.
#include <algorithm>
#include <cmath>

#include "fetch/reader_set.h"

namespace needlepoint::fetch {
namespace {

// Where the other switches have less of a key, their past says too little about it.
constexpr double kLeastEvenShare = 0.25;

int64_t WholeOf(int64_t part, double share) {
  const double whole = std::ceil(static_cast<double>(part) / share);
  return whole < static_cast<double>(bounds::kMaxSum)
             ? std::max<int64_t>(part, std::llround(std::max(whole, 0.0)))
             : bounds::kHighest;
}

void AllowForWhole(const bounds::Leaf& leaf, double share, bounds::Row& row) {
  if (leaf.bag) row.most = std::min(WholeOf(row.most, share), bounds::kUncounted);
  for (size_t i = leaf.key_count; i < row.cells.size(); ++i) {
    bounds::Bound& cell = row.cells[i];
    if (cell.IsNumber()) cell.Widen(bounds::Bound::Of(WholeOf(cell.high(), share)));
  }
}

// Null if the row stands for several keys.
const program::Key* KeyOfRow(const KeyedReader& reader, const bounds::Row& row) {
  if (row.doubts.size() != 1) return nullptr;
  const Doubt doubt = Doubt::Unpack(row.doubts[0]);
  return doubt.about == Doubt::About::kKey ? &reader.KeyOf(doubt) : nullptr;
}

}  // namespace

double KeyedReader::ShareOutside(const program::Key& key, const std::set<uint32_t>& ids) const {
  const KeyRecord* record = ledger_.table().FindRecord(key);
  if (record == nullptr || record->cell == nullptr) return 0;
  double outside = 0;
  double inside = 0;
  for (uint32_t s = 0; s < switches(); ++s) {
    const KeyRecord::AtSwitch* at = record->at.Find(s);
    const bool read = at != nullptr && !at->counted.empty();
    double count = read ? static_cast<double>(Size(at->counted)) : 0;
    // The pairs that a switch has counted are its spills.
    if (at != nullptr && !at->spilled.empty() && !IsDistinct())
      count += static_cast<double>(Size(at->spilled));
    if (!ids.contains(switch_ids()[s])) {
      outside += count;
      continue;
    }
    const auto unseen = static_cast<double>(ledger_.UnseenAt(*record, s, style_.measure));
    inside += IsDistinct() ? std::max(count, unseen) : count + unseen;
  }
  return outside > 0 ? outside / (outside + inside) : 0;
}

bool ReaderSet::CanEstimate() const {
  // Its list and the second run's would together be too long.
  if (std::ranges::count(query_.steps, query::StepKind::kTop, &query::Step::kind) > 0) return false;
  if (leader_ == nullptr || leader_->window() != setup_.window || query::UsesEarlier(query_.steps))
    return false;
  const std::set<uint32_t> uneven = UnevenSwitches();
  return std::ranges::all_of(readers_, [&](const auto& reader) {
    if (reader->window() == setup_.window)
      return std::ranges::none_of(reader->Missing(),
                                  [&](uint32_t s) { return uneven.contains(s); });
    const KeyedReader* keyed = OnlyReader(LeafOf(*reader));
    return keyed != nullptr && keyed->map().table().keys == leader_->map().table().keys;
  });
}

std::vector<bounds::Relation> ReaderSet::Estimated() {
  const std::set<uint32_t> uneven = UnevenSwitches();
  std::vector<bounds::Relation> leaves = Leaves(Assume::kOnlyPresent);
  for (uint32_t i = 0; i < leaves.size(); ++i) {
    const KeyedReader* reader = OnlyReader(i);
    if (reader == nullptr || (reader != leader_ && query_.leaves[i].lag == 0)) continue;
    for (bounds::Row& row : leaves[i].rows) {
      const program::Key* key = KeyOfRow(*reader, row);
      const double share = key != nullptr ? leader_->ShareOutside(*key, uneven) : 0;
      if (reader != leader_) {
        AllowForWhole(query_.leaves[i], std::max(share, kLeastEvenShare), row);
      } else if (share < kLeastEvenShare) {
        row.fewest = 0;
      }
    }
  }
  return leaves;
}

}  // namespace needlepoint::fetch
