// What readers do when the leader's entries are more than the run can pay for, as in a surge. An
// exact result is then out of reach, so they name as many keys as they can, and ask nothing else.
#include <algorithm>
#include <cmath>

#include "fetch/keyed_reader.h"

#include "base/saturating.h"

namespace needlepoint::fetch {
namespace {

// A switch stands out if it may hold this many times more of a key than the median one.
constexpr uint64_t kStandingOut = 4;

// Cells are flooded if their incumbents hold less than this part of them, and fewer packets than
// this on average. With more, they are only short of room for heavy keys, which pins will cure.
constexpr uint64_t kFloodDivisor = 16;
constexpr uint64_t kSmallKeyPackets = 16;

// Victims are few while they have less than this part of the readings.
constexpr int64_t kVictimsDivisor = 3;

// Switches hold less of a key than their bounds allow, so a reading asks this many times more of
// them than those suggest, and at least this part.
constexpr double kReadingMargin = 2;
constexpr double kLeastReadShare = 0.25;

}  // namespace

int64_t KeyedReader::ScanPrice() const {
  int64_t price = 0;
  for (const uint32_t s : askable_) {
    if (allowance_ > 0 && NeedsScan(s)) price += ledger_.sources()[s].more_entries;
  }
  return price > 0 && IsScanDue() && !PlanViewDraw() ? price : 0;
}

bool KeyedReader::ListsFewVictims() const {
  int64_t readings = 0;
  int64_t of_victims = 0;
  for (const KeyRecord& key : ledger_.keys()) {
    const int64_t own = std::ranges::distance(key.at);
    readings += own;
    if (std::cmp_greater(key.weight, QuietIn(key))) of_victims += own;
  }
  return kVictimsDivisor * of_victims < readings;
}

void KeyedReader::SetTriage(bool triage) {
  triage_ = triage;
  CheckForFlood();
}

void KeyedReader::PlanSweep() {
  // Only the largest keys matter to a `top`, and anonymous cells list no names.
  if (allowance_ > 0 && style_.top == 0 && !map_.table().anonymous)
    sweep_.Plan(setup_, map_, slices());
}

void KeyedReader::AskForSweep(RoundBuilder& round) {
  sweep_.List(blank_, askable_, round);
  if (!triage_ || flooded_) return;
  const auto is_known = [&](uint32_t s, const program::Key& key) {
    if (!IsAskable(s) || !NeedsScan(s) || !ledger_.table().IsKey(key)) return true;
    const KeyRecord* record = ledger_.table().FindRecord(key);
    return record != nullptr && record->at.Find(s) != nullptr;
  };
  sweep_.Read(blank_, is_known, round);
}

void KeyedReader::CheckForFlood() {
  // Anonymous cells name no key, however few they hold. The keys that their table does list are
  // pinned, and say nothing of them.
  const bool anonymous = map_.table().anonymous;
  const Skipper::Fill fill = FillOfCells();
  flooded_ =
      Leads() && ScanPrice() > 0 && fill != Skipper::Fill::kUsual &&
      ((triage_ && !anonymous) || fill == Skipper::Fill::kHopeless || HasLostTooMuch()) &&
      ((anonymous && fill != Skipper::Fill::kUnknown && HasLostTooMuch()) || HasOnlySmallKeys());
}

// Whether the average cell has lost more packets to the meters than the quiet bound allows.
bool KeyedReader::HasLostTooMuch() const {
  const int shift = std::ranges::min(map_.shifts());
  double lost = 0;
  for (uint32_t s = 0; s < switches(); ++s) {
    const std::optional<Summary>& summary = summaries_[s];
    if (!summary || summary->spills_whole || ledger_.sources()[s].more_entries == 0) continue;
    const auto wanted = static_cast<double>(summary->spills_wanted);
    const double kept = std::min(1.0, summary->spills_held / std::max(wanted, 1.0));
    lost += (1 - kept) * static_cast<double>(summary->cell_volume >> shift);
  }
  return lost > map_.CellsIn(slices()) * static_cast<double>(quiet_by_shift_.at(shift));
}

bool KeyedReader::HasOnlySmallKeys() const {
  uint64_t named = 0;
  uint64_t listed = 0;
  uint64_t packets = 0;
  uint64_t readings = 0;
  for (const KeyRecord& key : ledger_.keys()) {
    for (const auto& [s, at] : key.at) {
      if (at.counted.empty()) continue;
      AddSaturating(named, at.counted[style_.measure]);
      AddSaturating(packets, at.counted[0]);
      ++readings;
    }
  }
  for (const CellRecord& cell : ledger_.cells()) {
    for (const auto& [s, at] : cell.at) AddSaturating(listed, at.largest);
  }
  return named < listed / kFloodDivisor && packets <= kSmallKeyPackets * readings;
}

// Of those that a scan has yet to ask, the ones that withhold far larger entries than the rest.
std::vector<uint32_t> KeyedReader::HotSwitchesDue() const {
  std::vector<uint32_t> due = askable_;
  std::erase_if(due, [&](uint32_t s) { return !NeedsScan(s); });
  return StandingOut(std::move(due), [&](uint32_t s) { return ledger_.sources()[s].cutoff; });
}

// The switches that may hold most of the key; for a leader, enough of them to take it over the
// bound.
std::vector<uint32_t> KeyedReader::WorthReadingFirst(const KeyRecord& key,
                                                     std::vector<uint32_t> unread) const {
  const auto unseen = [&](uint32_t s) { return ledger_.UnseenAt(key, s, style_.measure); };
  if (std::vector<uint32_t> hot = StandingOut(unread, unseen); !hot.empty()) return hot;
  const int64_t lacking = QuietIn(key) - static_cast<int64_t>(key.weight);
  if (!Leads() || IsDistinct() || lacking < 0) return unread;
  double most = 0;
  for (const uint32_t s : unread) most += static_cast<double>(unseen(s));
  const double share =
      std::max(kLeastReadShare, kReadingMargin * static_cast<double>(lacking) / most);
  if (share < 1)
    unread.resize(static_cast<size_t>(std::ceil(share * static_cast<double>(unread.size()))));
  return unread;
}

bool KeyedReader::HasPassingKey() const {
  return std::ranges::any_of(ledger_.keys(), [&](const KeyRecord& key) {
    return Sees(key.cell) && std::cmp_greater(key.weight, QuietIn(key));
  });
}

bool KeyedReader::HasHeavyKey(const CellRecord& cell) const {
  return std::ranges::any_of(cell.keys, [&](const KeyRecord* key) { return IsHeavy(*key); });
}

// Empty if none does.
std::vector<uint32_t> KeyedReader::StandingOut(std::vector<uint32_t> among,
                                               const std::function<uint64_t(uint32_t)>& most_at) {
  if (among.empty()) return among;
  std::vector<uint64_t> amounts;
  for (const uint32_t s : among) amounts.push_back(most_at(s));
  const auto median = amounts.begin() + std::ssize(amounts) / 2;
  std::ranges::nth_element(amounts, median);
  std::erase_if(among, [&](uint32_t s) { return most_at(s) / kStandingOut <= *median; });
  return among;
}

}  // namespace needlepoint::fetch
