#include "emulator/preview.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>

#include "emulator/hot_elements.h"
#include "emulator/key_numbers.h"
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
  Search(const program::Look& look, uint32_t index, const TableLayout& layout, TablePreview& table,
         const PinnedPackets* last_pins, std::vector<Candidate>& found)
      : look_(look),
        index_(index),
        layout_(layout),
        refinement_(*table.refinement),
        table_(table.contents),
        spills_(table.spills),
        frequent_(table.frequent),
        last_pins_(last_pins),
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
  Words Spill(uint32_t serial) const {
    return Words(table_.spills).subspan(serial * spill_words_, spill_words_);
  }
  Words KeyOfSpill(uint32_t serial) const { return Spill(serial).subspan(1, layout_.key_words); }

  std::span<uint32_t> SpillsIn(uint32_t first_slot, uint32_t end_slot) {
    if (!spills_) {
      spills_.emplace(table_.spills.size() / spill_words_, refinement_.slots(),
                      [this](uint32_t serial) { return Spill(serial)[0]; });
    }
    return spills_->RowsIn(first_slot, end_slot);
  }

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
      if (!IsInPart(key)) continue;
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
      if (total - counted >= 1 && (cell + 1 == end || !rows_.Repeats(cell + 1)))
        SearchSpills(rows_.slots[cell], key, total - counted);
    }
  }

  // A key is taken to have as much of its cell's rest as it has of the cell's spills.
  void SearchSpills(uint32_t cell, Words incumbent, double rest) {
    const auto [known, is_new] = frequent_.try_emplace(cell);
    if (is_new) known->second = FrequentKeys(SpillsIn(cell, cell + 1), incumbent);
    for (const auto& [key, share] : known->second) Offer(key, rest * share);
  }

  std::vector<TablePreview::FrequentKey> FrequentKeys(Words spills, Words incumbent) const {
    std::vector<TablePreview::FrequentKey> frequent;
    if (spills.size() < kFewestSpillsOfKey) return frequent;
    KeyNumbers keys(layout_.key_words, spills.size() + 1);
    std::vector<uint32_t> counts(spills.size() + 1);  // By number.
    keys.Add(incumbent);
    for (const uint32_t serial : spills) ++counts[keys.Number(KeyOfSpill(serial))];
    const auto others = static_cast<double>(spills.size() - counts[0]);
    for (uint32_t number = 1; number < keys.size(); ++number) {
      if (counts[number] < kFewestSpillsOfKey) continue;
      const Words key = keys.KeyOf(number);
      frequent.push_back({{key.begin(), key.end()}, counts[number] / others});
    }
    return frequent;
  }

  void AddElements(uint32_t region, SpilledElements& spilled) {
    const RegionLayout& slots = refinement_.regions()[region];
    const Words held = SpillsIn(slots.first_slot, slots.EndSlot());
    for (const uint32_t serial : held)
      spilled.Add(Spill(serial).subspan(1 + layout_.key_words),
                  static_cast<double>(table_.pairs[region]) / static_cast<double>(held.size()));
  }

  void Offer(Words words, double excess) {
    if (excess >= 1) Add(words, excess);
  }

  bool IsInPart(Words key) const {
    return TagOf(program::HashKey(key, layout_.secret)) % look_.parts == look_.part;
  }

  void Add(Words words, double excess) {
    if (!IsInPart(words)) return;
    program::Key key(words.begin(), words.end());
    if (known_.empty()) known_.insert(look_.known.begin(), look_.known.end());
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
  const size_t spill_words_ = SpillWords(layout_);
  std::optional<BySlot>& spills_;
  decltype(TablePreview::frequent)& frequent_;
  const PinnedPackets* const last_pins_;
  absl::flat_hash_set<program::Key> known_;  // Filled on demand, as most looks find nothing.
  std::vector<Candidate>& found_;
};

}  // namespace

std::optional<program::Section> Preview::Answer(const program::Ask& ask) {
  std::vector<Candidate> found;
  for (uint32_t i = 0; i < ask.looks.size(); ++i) {
    const program::Look& look = ask.looks[i];
    const auto other = std::ranges::find_if(
        others_, [&](const Preview& one) { return one.layout_->views.contains(look.view); });
    Preview& own = other != others_.end() ? *other : *this;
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
