#include "emulator/preview.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>

#include "emulator/hot_elements.h"
#include "emulator/sealed_table.h"
#include "program/key.h"

namespace needlepoint::emulator {
namespace {

constexpr uint32_t kFewestSpillsOfKey = 4;

// Packets or pairs have leapt by what they are over this many times the last window's.
constexpr uint64_t kLeapFactor = 2;

// One large flow lies at one switch, but a flood's victim is spread over many. So where a view's
// packets have leapt, this much less at one switch shows a heavy key.
constexpr double kFloodedCutoffDivisor = 8;

struct Candidate {
  double excess = 0;  // Its likely count, as a multiple of the cutoff.
  program::Sighting sighting;
};

// One look at one table.
class Search {
 public:
  Search(const program::Look& look, uint32_t index, const TableLayout& layout,
         const TablePreview& table, const PinnedPackets* last_pins, std::vector<Candidate>& found)
      : look_(look),
        index_(index),
        layout_(layout),
        refinement_(*table.refinement),
        table_(table.contents),
        last_pins_(last_pins),
        known_(look.known.begin(), look.known.end()),
        found_(found) {}

  void Run(const program::View& view, std::optional<uint64_t> last_packets) {
    uint64_t packets = 0;
    for (const uint32_t region : view.regions) {
      const auto [first, end] = CellsOf(refinement_.regions()[region]);
      for (size_t cell = first; cell < end; ++cell)
        packets += (rows_.Repeats(cell) ? rows_.counted : rows_.totals)[cell * layout_.measures];
    }
    flooded_ = last_packets && packets > kLeapFactor * *last_packets;
    cutoff_ = 1 + static_cast<double>(look_.cutoff) / (flooded_ ? kFloodedCutoffDivisor : 1);
    for (const uint32_t region : view.regions) SearchCells(refinement_.regions()[region]);
    if (!contested_.empty()) SearchSpills();
    for (const uint32_t region : view.regions) SearchPins(region);
  }

  // Elements rank below all keys, as a pin can name a row.
  void RunForElements(const program::View& view, uint64_t last_pairs) {
    uint64_t pairs = 0;
    for (const uint32_t region : view.regions) pairs += table_.pairs[region];
    if (pairs - std::min(pairs, kLeapFactor * last_pairs) <= look_.cutoff) return;
    SpilledElements spilled;
    for (const uint32_t region : view.regions) AddElements(region, spilled);
    for (const auto& [element, own] : spilled.Frequent())
      Add(element, own / static_cast<double>(pairs));
  }

 private:
  // A cell that holds enough for a heavy key besides its incumbent.
  struct Contested {
    Words incumbent;
    double rest = 0;      // As a multiple of the cutoff.
    uint32_t spills = 0;  // Of other keys than the incumbent.
  };

  size_t FirstFrom(uint32_t slot) const {
    return std::ranges::lower_bound(rows_.slots, slot) - rows_.slots.begin();
  }

  std::pair<size_t, size_t> CellsOf(const RegionLayout& region) const {
    return {FirstFrom(region.first_slot), FirstFrom(region.FirstPin())};
  }

  // What one count is, as a multiple of the cutoff.
  double UnitOf(const RegionLayout& region) const {
    return std::ldexp(1, static_cast<int>(region.sample_shift)) / cutoff_;
  }

  // None if it was not pinned then, or under another program.
  std::optional<uint64_t> LastPackets(uint32_t region, Words key) const {
    if (last_pins_ == nullptr) return std::nullopt;
    const uint32_t slot =
        last_pins_->refinement->PinOf(region, key, program::HashKey(key, layout_.secret));
    if (slot == kNoSlot) return std::nullopt;
    const auto found = std::ranges::lower_bound(last_pins_->by_slot, std::pair(slot, uint64_t{0}));
    return found != last_pins_->by_slot.end() && found->first == slot ? found->second : 0;
  }

  // A key that one query has had pinned is not pinned where another would follow it. One that was
  // pinned only for this window has been found already, unless the flood is as new as the pin.
  void SearchPins(uint32_t index) {
    const RegionLayout& region = refinement_.regions()[index];
    const double unit = UnitOf(region);
    for (size_t pin = FirstFrom(region.FirstPin()), end = FirstFrom(region.EndSlot()); pin < end;
         ++pin) {
      const size_t at = pin * layout_.measures;
      const double excess = unit * static_cast<double>(rows_.totals[at + look_.measure]);
      if (excess < 1) continue;
      const Words key = refinement_.KeyOfPin(rows_.slots[pin]);
      const std::optional<uint64_t> last = LastPackets(index, key);
      if (last ? rows_.totals[at] > kLeapFactor * *last : flooded_) Add(key, excess);
    }
  }

  void SearchCells(const RegionLayout& region) {
    const double unit = UnitOf(region);
    for (auto [cell, end] = CellsOf(region); cell < end; ++cell) {
      const size_t at = cell * layout_.measures + look_.measure;
      const double total = unit * static_cast<double>(rows_.totals[at]);
      if (total < 1) continue;
      const double counted = unit * static_cast<double>(rows_.counted[at]);
      const Words key = Words(rows_.keys).subspan(cell * layout_.key_words, layout_.key_words);
      if (rows_.counted[cell * layout_.measures] >= kFewestPreviewedPackets) Offer(key, counted);
      if (total - counted >= 1) contested_[rows_.slots[cell]] = {key, total - counted};
    }
  }

  // A key is taken to have as much of its cell's rest as it has of the cell's spills.
  void SearchSpills() {
    absl::flat_hash_map<std::pair<uint32_t, program::Key>, uint32_t> spills_of;
    for (size_t at = 0, words = SpillWords(layout_); at < table_.spills.size(); at += words) {
      const auto cell = contested_.find(table_.spills[at]);
      const Words key = Words(table_.spills).subspan(at + 1, layout_.key_words);
      if (cell == contested_.end() || std::ranges::equal(key, cell->second.incumbent)) continue;
      ++cell->second.spills;
      ++spills_of[{cell->first, program::Key(key.begin(), key.end())}];
    }
    for (const auto& [place, spills] : spills_of) {
      const Contested& cell = contested_.at(place.first);
      if (spills >= kFewestSpillsOfKey) Offer(place.second, cell.rest * spills / cell.spills);
    }
  }

  void AddElements(uint32_t region, SpilledElements& spilled) const {
    const RegionLayout& slots = refinement_.regions()[region];
    std::vector<Words> held;
    for (size_t at = 0, words = SpillWords(layout_); at < table_.spills.size(); at += words) {
      if (table_.spills[at] >= slots.first_slot && table_.spills[at] < slots.EndSlot())
        held.push_back(Words(table_.spills).subspan(at, words).subspan(1 + layout_.key_words));
    }
    for (const Words element : held)
      spilled.Add(element,
                  static_cast<double>(table_.pairs[region]) / static_cast<double>(held.size()));
  }

  void Offer(Words words, double excess) {
    if (excess >= 1) Add(words, excess);
  }

  void Add(Words words, double excess) {
    if (TagOf(program::HashKey(words, layout_.secret)) % look_.parts != look_.part) return;
    program::Key key(words.begin(), words.end());
    if (!known_.contains(key)) found_.push_back({excess, {index_, std::move(key)}});
  }

  const program::Look& look_;
  const uint32_t index_;
  double cutoff_ = 1;
  bool flooded_ = false;
  const TableLayout& layout_;
  const Refinement& refinement_;
  const TablePreview::Contents& table_;
  const EntryRows& rows_ = table_.rows;
  const PinnedPackets* const last_pins_;
  const absl::flat_hash_set<program::Key> known_;
  std::vector<Candidate>& found_;
  absl::flat_hash_map<uint32_t, Contested> contested_;  // By slot.
};

}  // namespace

std::optional<program::Section> Preview::Answer(const program::Ask& ask) const {
  std::vector<Candidate> found;
  for (uint32_t i = 0; i < ask.looks.size(); ++i) {
    const program::Look& look = ask.looks[i];
    const auto other = std::ranges::find_if(
        others_, [&](const Preview& one) { return one.layout_->views.contains(look.view); });
    const Preview& own = other != others_.end() ? *other : *this;
    const auto view = own.layout_->views.find(look.view);
    if (view == own.layout_->views.end()) continue;
    const TableLayout& layout = own.layout_->tables[view->second->table];
    if (look.part >= look.parts || look.measure >= layout.measures) continue;
    const uint32_t table = view->second->table;
    Search search(look, i, layout, own.tables_[table],
                  own.last_.pins.empty() ? nullptr : own.last_.pins[table].get(), found);
    const auto last = own.last_.pairs.find(view->second->tap);
    if (!look.for_elements) {
      search.Run(*view->second,
                 last != own.last_.pairs.end() ? std::optional(last->second) : std::nullopt);
    } else if (last != own.last_.pairs.end() && layout.table.skip_entries > 0) {
      search.RunForElements(*view->second, last->second);
    }
  }
  if (found.empty()) return std::nullopt;
  const size_t sent = std::min<size_t>(found.size(), ask.limit);
  std::ranges::partial_sort(
      found, found.begin() + static_cast<std::ptrdiff_t>(sent), std::greater(),
      [](const Candidate& one) { return std::tie(one.excess, one.sighting.key); });
  program::Section section;
  for (Candidate& one : std::span(found).first(sent)) {
    section.sightings.push_back(std::move(one.sighting));
  }
  if (sent < found.size())
    section.withheld = {.entries = static_cast<uint32_t>(found.size() - sent)};
  return section;
}

}  // namespace needlepoint::emulator
