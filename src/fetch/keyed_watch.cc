// Asking in the first round about the keys that needed later rounds in the last window. A key that
// is much as it was is then settled at once. Nothing here is believed: it only picks the questions.
#include <algorithm>

#include "fetch/keyed_reader.h"

#include "base/saturating.h"

namespace needlepoint::fetch {
namespace {

// A key may grow by this much from one window to the next.
constexpr double kDrift = 1.25;

// A key's main switches have at least this part of what the largest has, and are few.
constexpr uint64_t kMainSwitchDivisor = 4;
constexpr size_t kMostMainSwitches = 8;

// That a switch which did not answer about a key does so in the next window.
constexpr double kChanceOfNewAnswer = 0.03;

constexpr double kRoomPerSwitch = 4;          // For an ask and its margin.
constexpr double kMostRepeatedProof = 1'000;  // Elements.

}  // namespace

// None if they are not few among all.
std::vector<uint32_t> KeyedReader::MainSwitches(const KeyRecord& key) const {
  if (switches() <= kMostMainSwitches) return {};
  std::vector<std::pair<uint64_t, uint32_t>> seen;
  for (const auto& [s, at] : key.at) {
    if (!at.counted.empty()) seen.emplace_back(at.counted[style_.measure], s);
  }
  std::ranges::sort(seen, std::greater());
  std::vector<uint32_t> main;
  for (const auto& [count, s] : seen) {
    if (main.size() == kMostMainSwitches || count < seen[0].first / kMainSwitchDivisor) break;
    main.push_back(s);
  }
  return main;
}

// The last run may have counted a switch that this one leaves out.
int64_t KeyedReader::ProvedBefore(const program::Key& key) const {
  if (setup_.run->hints == nullptr || window() == setup_.run->window || !reads_all_) return 0;
  for (const ReaderHints& hints : setup_.run->hints->readers) {
    if (hints.view != blank_.view || hints.window != window()) continue;
    if (const auto found = hints.fewest.find(key); found != hints.fewest.end())
      return found->second;
  }
  return 0;
}

KeyedReader::Showing KeyedReader::ShowingOf(const KeyRecord& key) const {
  Showing showing;
  for (const auto& [s, at] : key.at) {
    if (at.counted.empty()) continue;
    const uint64_t count = at.counted[style_.measure];
    const uint64_t cutoff = cutoffs_[s] >> key.shift;
    if (count > cutoff) {
      AddSaturating(showing.listed, static_cast<int64_t>(count));
      AddSaturating(showing.excess, static_cast<int64_t>(count - cutoff));
    } else {
      ++showing.quiet_switches;
    }
  }
  return showing;
}

// Those that a scan alone might leave over the quiet bound again. Most keys that come near it do so
// by one large flow, which does not last, so it takes two windows running.
std::vector<program::Key> KeyedReader::WarmKeys(ReaderHints& hints) const {
  std::vector<program::Key> lasting;
  if (allowance_ == 0 || triage_) return lasting;
  const auto spare = static_cast<double>(SpareAllowance());
  for (const KeyRecord& key : ledger_.keys()) {
    if (key.cell == nullptr || !Sees(key.cell)) continue;
    // A band has thousands of such keys, most of which are far under their own thresholds.
    if (setup_.run->scattered && !key.has_row) continue;
    const auto could_matter = [&](int64_t count) {
      return kDrift * static_cast<double>(count << key.shift) > spare;
    };
    if (!could_matter(static_cast<int64_t>(key.weight)) || !could_matter(ShowingOf(key).excess))
      continue;
    hints.warm.push_back(key.key);
    if (setup_.hints == nullptr || std::ranges::binary_search(setup_.hints->warm, key.key))
      lasting.push_back(key.key);
  }
  std::ranges::sort(hints.warm);
  return lasting;
}

// Whether this follower's count kept the key from a row, and by a margin if it is too large.
bool KeyedReader::RulesOut(const program::Key& key) const {
  const KeyRecord* record = ledger_.table().FindRecord(key);
  if (record == nullptr || record->has_row) return false;
  if (record->likely_under > 0) return std::cmp_greater(record->weight, 2 * record->likely_under);
  return record->estimate.unseen[0] == 0 && record->fewest < enough_;
}

void KeyedReader::Watch(const program::Key& key, ReaderHints& hints) {
  KeyRecord* record = ledger_.table().FindRecord(key);
  if (record == nullptr || record->cell == nullptr || std::exchange(record->watched, true)) return;
  ReaderHints::Watched watched{.key = key, .likely_under = record->likely_under};
  const int64_t bound = BoundToPass(*record);
  if (ledger_.IsDistinct() && (!Leads() || record->fewest > bound)) {
    const std::optional<FetchStep> proof = fetcher_.Proof(*record, bound);
    if (proof && proof->Expected() <= kMostRepeatedProof) watched.fetch = *proof;
  }
  if (Leads()) {
    const Showing showing = ShowingOf(*record);
    // A key that passes needs nothing more, unless its value was wanted.
    const bool passes = showing.listed > QuietIn(*record);
    watched.everywhere =
        watched.fetch.from.empty() && (!passes || record->read_in_full || lists_all_);
    watched.shown = showing.listed;
    watched.answers = showing.quiet_switches;
  } else {
    watched.everywhere = record->has_row && record->read_in_full && watched.fetch.from.empty();
    watched.answers = std::ranges::distance(record->at);
    if (!watched.everywhere) watched.at = MainSwitches(*record);
  }
  if (watched.everywhere || !watched.at.empty() || !watched.fetch.from.empty())
    hints.watched.push_back(std::move(watched));
}

double KeyedReader::ChanceOfAnswer(const ReaderHints::Watched& watched) const {
  return std::min(1.0, kChanceOfNewAnswer + static_cast<double>(watched.answers) / switches());
}

void KeyedReader::AskAbout(const ReaderHints::Watched& watched, KeyRecord& key,
                           RoundBuilder& round) {
  if (watched.everywhere) {
    const auto shown = static_cast<int64_t>(kDrift * static_cast<double>(watched.shown));
    const uint64_t room = Leads() && !round.rehearsal() ? RoomForCutoffs(QuietIn(key), shown) : 0;
    key.read_in_full |= room == 0;
    Probe(key, askable_, room, ChanceOfAnswer(watched), round);
  }
  std::vector<uint32_t> at = watched.at;
  std::erase_if(at, [&](uint32_t s) { return !IsAskable(s); });
  Probe(key, at, 0, 1, round);
  FetchStep fetch = watched.fetch;
  std::erase_if(fetch.from,
                [&](const FetchStep::From& one) { return !IsAskable(one.switch_index); });
  // Under a new layout, the region's own sample may be as thin.
  if (ledger_.IsDistinct() && (fetch.shift == 0 || fetch.shift > key.shift))
    fetcher_.Take(key, fetch, round);
}

double KeyedReader::PriceOfWatching() const {
  double price = kRoomPerSwitch * switches();
  for (const ReaderHints::Watched& watched : setup_.hints->watched) {
    price += watched.everywhere ? ChanceOfAnswer(watched) * switches() : 0;
    price += static_cast<double>(watched.at.size()) + watched.fetch.Expected();
  }
  return price;
}

void KeyedReader::Anticipate(RoundBuilder& round) {
  const ReaderHints* hints = setup_.hints;
  if (hints == nullptr || hints->slices != slices() ||
      (style_.scans && (allowance_ == 0 || lists_all_)))
    return;
  if (std::ranges::any_of(ledger_.sources(), &Ledger::Source::scanned)) return;  // By another run.
  if (affords_draw_) return;  // That clears most of them.
  // These are guesses, and must leave room for what turns out to be needed.
  if (round.rehearsal()) anticipates_ = 2 * PriceOfWatching() < static_cast<double>(round.room());
  if (!anticipates_) return;
  round.ReserveProbes(blank_,
                      std::ranges::count(hints->watched, true, &ReaderHints::Watched::everywhere));
  for (const ReaderHints::Watched& watched : hints->watched) {
    if (round.rehearsal()) {
      KeyRecord stand_in;
      AskAbout(watched, stand_in, round);
    } else if (KeyRecord& key = ledger_.Track(watched.key); key.cell != nullptr) {
      key.likely_under = watched.likely_under;
      key.likely_pinned = Follows();
      enough_ = hints->enough;
      AskAbout(watched, key, round);
    }
  }
}

}  // namespace needlepoint::fetch
