// What one window teaches the next: keys to pin, prefixes to zoom into, and standing bounds.
#include <algorithm>
#include <bit>
#include <cmath>

#include "base/hash.h"
#include "fetch/keyed_reader.h"

namespace needlepoint::fetch {
namespace {

// Keys that have shown this part of the quiet bound are pinned, so that they are exact if they
// cross.
constexpr int64_t kPinDivisor = 8;

// If there may be too few pins, the smaller keys in doubt take turns at this part of them.
constexpr size_t kTurnDivisor = 16;

// A standing bound is this many times what the cell held, so that drift seldom breaks it.
constexpr double kStandingMargin = 2;
constexpr double kLeastStandingMargin = 1.25;
constexpr double kStandingShare = 0.5;  // Of what cutoffs leave; the rest is for surprises.
constexpr Window kShortestStandingWindows = 10;  // Up to thrice this, so that they expire apart.
constexpr size_t kMaxStandingPerSwitch = 2'000;

// The part of the quiet bound that goes into cutoffs rises by a step each time that a view's price
// doubles, from a tuple a switch.
constexpr double kLeastCutoffShare = 0.6;
constexpr double kCutoffShareStep = 0.1;
constexpr double kHighestCutoffShare = 0.85;

constexpr double kWholeListMargin = 1.2;

// An entry this small is over its cutoff by chance, and will not be again.
constexpr uint64_t kLeastSteadyCount = 4;

// The next window's k-th value may be lower than this one's.
constexpr double kTopThresholdShare = 0.95;

// A key that has shown these parts of the quiet bound may soon drift to where its sample cannot
// decide it. Up to two fifths of it lie unseen at the silent switches.
constexpr double kLeastCloseShare = 0.35;
constexpr double kMostCloseShare = 1.25;
constexpr size_t kMaxCloseHosts = 8;

template <typename T>
std::vector<T> Largest(std::vector<std::pair<double, T>> scored, size_t count) {
  count = std::min(count, scored.size());
  std::ranges::partial_sort(scored, scored.begin() + static_cast<std::ptrdiff_t>(count),
                            std::greater());
  std::vector<T> largest;
  for (size_t i = 0; i < count; ++i) largest.push_back(std::move(scored[i].second));
  return largest;
}

}  // namespace

std::vector<std::pair<double, program::Key>> KeyedReader::PinCandidates() const {
  std::vector<std::pair<double, program::Key>> candidates;
  for (const KeyRecord& key : ledger_.keys()) {
    if (key.cell == nullptr || map_.Zooms() || !Sees(key.cell)) continue;
    // A follower tracks only the keys that mattered; a reader with no threshold needs them all.
    const bool near =
        !quiet_ || (key.weight > 1 && std::cmp_greater(key.weight, QuietIn(key) / kPinDivisor));
    if (near) {
      candidates.emplace_back(std::ldexp(static_cast<double>(key.weight), key.shift), key.key);
    }
  }
  return candidates;
}

// The largest go first. Turns go by lot, and take the last of the pins that are sure to be granted.
std::vector<program::Key> KeyedReader::PinsInOrder(size_t most) const {
  const program::View& view = map_.view();
  const size_t reserved = view.pin_quota - std::min(view.pin_quota, view.pooled_pins);
  const size_t sure = std::max<size_t>(reserved * std::popcount(slices()) / program::kSlices, 1);
  const size_t turns = std::max<size_t>(sure / kTurnDivisor, 1);
  std::vector<program::Key> pins = Largest(PinCandidates(), ledger_.keys().size());
  if (pins.size() > sure) {
    std::set<program::Key> in_doubt;
    for (const uint64_t packed : unsettled_) {
      const Doubt doubt = Doubt::Unpack(packed);
      if (doubt.about == Doubt::About::kKey && !ledger_.keys()[doubt.index].IsPinned())
        in_doubt.insert(ledger_.keys()[doubt.index].key);
    }
    const std::span others = std::span(pins).subspan(sure - turns);
    std::vector<std::pair<double, program::Key>> lots;
    for (const program::Key& key : others) {
      if (in_doubt.contains(key)) lots.emplace_back(HashWords(key, Mix(setup_.window)), key);
    }
    std::vector<program::Key> drawn = Largest(std::move(lots), turns);
    std::ranges::sort(drawn);
    std::ranges::stable_partition(
        others, [&](const program::Key& key) { return std::ranges::binary_search(drawn, key); });
  }
  pins.resize(std::min(pins.size(), most));
  return pins;
}

void KeyedReader::KeepSoonPinned(program::Slices slices, std::set<uint32_t>& keys) const {
  // A result's parts share the view's pins.
  const size_t room = size_t{map_.view().pin_quota} * std::popcount(slices) / program::kSlices;
  if (keys.size() > room) return keys.clear();
  std::vector<program::Key> largest = PinsInOrder(room);
  std::ranges::sort(largest);
  std::erase_if(keys, [&](uint32_t index) {
    const KeyRecord& key = ledger_.keys()[index];
    return key.IsPinned() || (quiet_ > 0 && !std::ranges::binary_search(largest, key.key));
  });
}

void KeyedReader::SeekHotElements(RoundBuilder& round) {
  skipper_.Seek(quiet_.value_or(0), askable_, round);
}

program::Focus KeyedReader::Focus() const {
  program::Focus focus{.tap = map_.view().tap, .pins = PinsInOrder(map_.view().pin_quota)};
  skipper_.AddTo(focus, quiet_.value_or(0), askable_);
  focus.zooms = ZoomsForDoubts();
  if (!map_.Zooms()) return focus;

  // A zoomed prefix counts nothing itself, so it lives on through what its parts count.
  std::vector<double> totals(ledger_.cells().size());
  for (const CellRecord& cell : ledger_.cells()) {
    for (const auto& [s, at] : cell.at) {
      totals[cell.index] += static_cast<double>(at.largest);
      for (const CellRecord* parent : cell.parents)
        totals[parent->index] += static_cast<double>(at.largest);
    }
  }
  std::vector<std::pair<double, Prefix>> over;
  for (const CellRecord& cell : ledger_.cells()) {
    const bool is_last = cell.id.index == map_.table().zoom_levels.back();
    if (!is_last && totals[cell.index] > static_cast<double>(std::max<int64_t>(QuietIn(cell), 0))) {
      // The wider of two equal prefixes goes first, as the other needs it.
      over.emplace_back(totals[cell.index] - cell.id.index / 256.0, cell.id.prefix);
    }
  }
  focus.zooms = Largest(std::move(over), map_.view().pin_quota);
  return focus;
}

// A cell that is often over one switch's cutoff, but far from the quiet bound, gets a higher cutoff
// there, paid for from the part of the bound that cutoffs leave free.
void KeyedReader::LearnStandingBounds(ReaderHints& hints) const {
  struct Raise {
    uint32_t s;
    double level;  // What was listed; 0 for a standing bound that held.
    ReaderHints::Standing standing;
  };
  std::vector<std::vector<Raise>> raises(ledger_.cells().size());
  for (uint32_t s = 0; s < switches(); ++s) {
    for (const auto& [cell, standing] : standing_[s]) {
      const CellRecord::AtSwitch* at = cell->at.Find(s);
      const bool held = at == nullptr || at->largest << cell->shift <= standing.cutoff;
      if (held && standing.expires > setup_.window) raises[cell->index].push_back({s, 0, standing});
    }
  }
  const auto free = static_cast<uint64_t>(kStandingShare * static_cast<double>(SpareAllowance()));

  for (const CellRecord& cell : ledger_.cells()) {
    std::vector<Raise>& list = raises[cell.index];
    const auto kept = static_cast<std::ptrdiff_t>(list.size());
    for (const auto& [s, at] : cell.at) {
      const uint64_t level = at.largest << cell.shift;
      if (level <= cutoffs_[s] || at.largest < kLeastSteadyCount) continue;
      if (std::any_of(list.begin(), list.begin() + kept,
                      [s = s](const Raise& raise) { return raise.s == s; }))
        continue;
      const auto life =
          static_cast<Window>(Mix(cell.index, setup_.window) % (2 * kShortestStandingWindows));
      list.push_back({s,
                      static_cast<double>(level),
                      {cell.name, 0, setup_.window + kShortestStandingWindows + life}});
    }
    for (const double margin : {kStandingMargin, kLeastStandingMargin}) {
      uint64_t needed = 0;
      for (Raise& raise : list) {
        if (raise.level > 0) raise.standing.cutoff = static_cast<uint64_t>(raise.level * margin);
        needed += raise.standing.cutoff - cutoffs_[raise.s];
      }
      if (needed > free) continue;
      for (Raise& raise : list) {
        std::vector<ReaderHints::Standing>& standing = hints.switches[raise.s].standing;
        if (standing.size() < kMaxStandingPerSwitch) standing.push_back(std::move(raise.standing));
      }
      break;
    }
  }
}

// Lower cutoffs list more and leave fewer keys for a second round, so a cheap view gets low ones.
// One that they hardly thin out is listed whole.
void KeyedReader::LearnCutoffs(ReaderHints& hints) const {
  // A first search for the top lists much that later ones will not.
  if (SearchesBlindly()) return;
  auto price = static_cast<double>(selective_price_);
  for (const KeyRecord& key : ledger_.keys()) {
    if (lists_all_ && key.has_row) price += static_cast<double>(ShowingOf(key).quiet_switches);
  }
  hints.cutoff_share =
      std::clamp(kLeastCutoffShare + kCutoffShareStep * std::log2((price + 1) / switches()),
                 kLeastCutoffShare, kHighestCutoffShare);
  double whole = 0;
  for (const uint32_t s : askable_) {
    const std::optional<Summary>& summary = hints.switches[s].summary;
    if (!summary) return;
    whole += lists_all_ ? ledger_.sources()[s].entries_found : summary->entries_used;
  }
  hints.lists_all = !triage_ && !flooded_ && whole < kWholeListMargin * price;
  for (uint32_t s = 0; hints.lists_all && !lists_all_ && s < switches(); ++s) {
    ReaderHints::AtSwitch& at = hints.switches[s];
    at.entries = std::max(at.entries, at.summary.value_or(Summary{}).entries_used);
  }
}

ReaderHints KeyedReader::Lessons() const {
  ReaderHints hints = Reader::Lessons();
  for (uint32_t s = 0; s < switches(); ++s) {
    ReaderHints::AtSwitch& at = hints.switches[s];
    // A first search for the top finds every entry, and a flooded scan is not worth repeating.
    const bool typical = !flooded_ && !SearchesBlindly();
    at.entries = typical ? ledger_.sources()[s].entries_found
                         : std::min<size_t>(ledger_.sources()[s].listed.size(),
                                            flooded_ ? 0 : bounds::kHighest);
  }
  if (style_.top > 0)
    hints.top_threshold = static_cast<int64_t>(
        kTopThresholdShare *
        static_cast<double>(std::min(KthWeight(), quiet_.value_or(bounds::kHighest))));
  hints.enough = enough_;
  hints.sampled_quiet = sampled_quiet_;
  hints.window = window();
  const bool read_again = setup_.run->LagOf(window()) + 1 < std::ssize(setup_.run->layouts);
  for (const KeyRecord& key : ledger_.keys()) {
    if (read_again && key.fewest > 0) hints.fewest[key.key] = key.fewest;
  }
  LearnPrices(hints.prices);
  if (quiet_ > 0) hints.skipping = skipper_.Learn(*quiet_, unsettled_.empty());
  // The flood is about to be skipped, so the next windows will be like those before it.
  if (hints.skipping.flooded && setup_.hints != nullptr && setup_.hints->slices == slices()) {
    hints.switches = setup_.hints->switches;
    hints.switches.resize(switches());
    hints.cutoff_share = setup_.hints->cutoff_share;
    return hints;
  }
  if (allowance_ == 0 || draws_.ClearedView()) return hints;
  LearnCutoffs(hints);
  if (setup_.run->levers.standing_bounds) LearnStandingBounds(hints);
  return hints;
}

std::vector<Prefix> KeyedReader::CloseHosts() const {
  std::vector<Prefix> hosts;
  if (!quiet_ || map_.table().keys.size() != 1 || !program::RoutedKey(map_.table())) return hosts;
  for (const KeyRecord& key : ledger_.keys()) {
    if (key.shift == 0 || hosts.size() == kMaxCloseHosts) continue;
    const double share =
        std::ldexp(static_cast<double>(key.weight), key.shift) / static_cast<double>(*quiet_);
    if (share > kLeastCloseShare && share < kMostCloseShare) {
      hosts.push_back(std::get<Prefix>(map_.Unpack(key.key)[0]));
    }
  }
  return hosts;
}

void KeyedReader::Report(LeafUsage& usage) {
  Reader::Report(usage);
  usage.threshold = quiet_.value_or(0);
  usage.pins_wanted = PinCandidates().size();
  usage.close_hosts = CloseHosts();
  for (const uint64_t packed : unsettled_) {
    const Doubt doubt = Doubt::Unpack(packed);
    const CellRecord* cell = nullptr;
    if (doubt.about == Doubt::About::kKey && ledger_.keys()[doubt.index].estimate.unseen[0] > 0) {
      ++usage.keys_in_doubt;
      cell = ledger_.keys()[doubt.index].cell;
    } else if (doubt.about == Doubt::About::kCrowd && !crowds_[doubt.index].empty()) {
      usage.crowded_cells += crowds_[doubt.index].size();
      cell = &ledger_.cells()[crowds_[doubt.index][0]];
    }
    if (cell == nullptr) continue;
    for (const Prefix& prefix : map_.PrefixesOf(cell->id.region)) usage.AddCrowded(prefix);
  }
}

}  // namespace needlepoint::fetch
