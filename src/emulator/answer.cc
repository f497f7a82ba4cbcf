#include "emulator/answer.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>

#include "emulator/draw.h"
#include "emulator/hot_elements.h"
#include "program/key.h"
#include "program/limits.h"
#include "program/slices.h"

namespace needlepoint::emulator {
namespace {

constexpr double kUsualFactor = 1.5;
constexpr double kUsualDeviations = 3;

uint64_t SaturatingAdd(uint64_t a, uint64_t b) {
  return a > program::kUnbounded - b ? program::kUnbounded : a + b;
}

uint64_t Unsampled(uint64_t value, uint32_t sample_shift) {
  return value > (program::kUnbounded >> sample_shift) ? program::kUnbounded
                                                       : value << sample_shift;
}

// Most keys are a word or two, for which a call to memcmp costs more than the rest.
bool IsSameKey(Words a, Words b) { return std::ranges::equal(a, b, std::equal_to<>()); }

// For something that a packet reached.
bool IsOver(uint64_t value, uint64_t cutoff) {
  return value > cutoff || cutoff == 0 || value == program::kUnbounded;
}

bool MakesSense(const program::Ask& ask, const program::View& view, const TableLayout& layout) {
  const auto is_key = [&](const program::Key& key) { return key.size() == layout.key_words; };
  const auto names_cell = [&](const program::Key& key) {
    const std::optional<program::CellName> name = program::ParseCellName(layout.table, key);
    if (!name) return is_key(key);
    return name->position < view.regions.size() &&
           name->cell < layout.regions[view.regions[name->position]].cells;
  };
  const auto can_fetch = [&](const program::Fetch& fetch) {
    if (std::max(fetch.sample_shift, fetch.except_shift) > program::kMaxSampleShift) return false;
    if (fetch.of == program::Fetch::Of::kCell) return names_cell(fetch.key);
    return fetch.of == program::Fetch::Of::kView ||
           (fetch.of == program::Fetch::Of::kKey && is_key(fetch.key));
  };
  if (ask.draw &&
      (layout.table.kind != program::TableKind::kDistinct || !layout.table.zoom_levels.empty() ||
       ask.draw->below >> 32 == 0 || !std::ranges::all_of(ask.draw->cells, names_cell))) {
    return false;
  }
  return ask.measure < layout.measures && program::Adds(layout.table.measures[ask.measure]) &&
         std::ranges::all_of(ask.cell_cutoffs, names_cell, &program::Cutoff::key) &&
         std::ranges::all_of(ask.probes, is_key, &program::Cutoff::key) &&
         std::ranges::all_of(ask.except, names_cell) && std::ranges::all_of(ask.fetches, can_fetch);
}

// Whether chance and ordinary drift would explain the difference.
bool IsNear(const program::Summary& now, const program::Summary& usual) {
  const auto near = [](double a, double b, double unit = 1) {
    const auto [low, high] = std::minmax(a, b);
    return high <= kUsualFactor * low + kUsualDeviations * std::sqrt(high * unit);
  };
  const auto real = [](uint64_t count) { return static_cast<double>(count); };
  const double per_packet = real(now.cell_volume) / std::max(real(now.packets), 1.0);
  return near(real(now.packets), real(usual.packets)) &&
         near(real(now.spills_wanted), real(usual.spills_wanted)) &&
         near(now.entries_used, usual.entries_used) &&
         near(real(now.cell_volume), real(usual.cell_volume), std::max(per_packet, 1.0));
}

class Answerer {
 public:
  Answerer(const program::Ask& ask, const program::View& view, SealedTable& table,
           const Topology& names)
      : ask_(ask),
        view_(view),
        table_(table),
        layout_(table.layout()),
        names_(names),
        room_(ask.limit) {}

  program::Section Run() {
    if (layout_.table.skip_entries > 0) TellOfSkips();
    if (ask_.by_prefix) ListPrefixes(*ask_.by_prefix);
    if (ask_.cutoff != program::kUnbounded || !ask_.cell_cutoffs.empty()) ListEntries();
    const auto probe = std::ranges::find_if_not(ask_.probes, [&](auto& one) { return Probe(one); });
    const auto fetch = std::ranges::find_if_not(ask_.fetches, [&](auto& one) { return Send(one); });
    withheld_.probes = ask_.probes.end() - probe;
    withheld_.fetches = ask_.fetches.end() - fetch;
    if (ask_.draw) Draw(*ask_.draw);
    if (withheld_.entries + withheld_.probes + withheld_.fetches + withheld_.drawn +
            withheld_.prefixes >
        0)
      section_.withheld = withheld_;
    if (ask_.summary || NeedsSummary()) Summarize();
    return std::move(section_);
  }

 private:
  struct Place {
    uint32_t region = 0;
    Refinement::Cell cell;
    uint32_t pin = kNoSlot;

    uint32_t Slot() const { return pin == kNoSlot ? cell.slot : pin; }
  };
  struct Listed {
    uint64_t value;
    uint32_t entry;
    uint32_t position;  // Of its region, in the view's.
  };

  // Runs of the entries in the asked slices of one region. Most asks need none, or all twice.
  std::span<const SealedTable::Entries> AskedEntries(uint32_t position) {
    if (first_run_.empty()) {
      if (ask_.slices != program::kAllSlices) cut_ = program::CutIntoSlices(layout_.table, view_);
      first_run_.resize(view_.regions.size() + 1);
      for (uint32_t each = 0; each < view_.regions.size(); ++each) {
        AppendRuns(each, runs_);
        first_run_[each + 1] = runs_.size();
      }
    }
    return {runs_.begin() + first_run_[position], runs_.begin() + first_run_[position + 1]};
  }

  void AppendRuns(uint32_t position, std::vector<SealedTable::Entries>& runs) const {
    const uint32_t region = view_.regions[position];
    if (cut_.empty() || (cut_[position].All() & ~ask_.slices) == 0)
      return runs.push_back(table_.EntriesOf(region));
    const program::RegionSlices& slices = cut_[position];
    const RegionLayout& slots = table_.refinement().regions()[region];
    for (size_t n = slices.NextIn(ask_.slices, 0); n < slices.count();
         n = slices.NextIn(ask_.slices, n + 1)) {
      const uint32_t first = slices.FirstCell(n);
      while (n + 1 < slices.count() && (slices.Nth(n + 1) & ask_.slices) != 0) ++n;
      const uint32_t end = slices.FirstCell(n + 1);
      runs.push_back(table_.EntriesIn(slots.first_slot + first, slots.first_slot + end));
      table_.AppendPinsOf(region, first, end, runs);
    }
  }

  // It leaves out the key's pin, which takes longer to find. Takes a cell's name too.
  Place CellIn(uint32_t region, const program::Key& key) const {
    const Refinement& refinement = table_.refinement();
    if (key.size() != layout_.key_words) {
      return {region,
              {refinement.regions()[region].first_slot +
               program::ParseCellName(layout_.table, key)->cell}};
    }
    return {region, refinement.CellOf(region, key, program::HashKey(key, layout_.secret))};
  }

  Place PlaceIn(uint32_t region, const program::Key& key) const {
    Place place = CellIn(region, key);
    if (key.size() == layout_.key_words)
      place.pin = table_.refinement().PinOf(region, key, program::HashKey(key, layout_.secret));
    return place;
  }

  // Where the view counts the key: one place or none, but for a mirror one in each region.
  absl::InlinedVector<Place, 1> PlacesOf(const program::Key& key) const {
    absl::InlinedVector<Place, 1> places;
    if (const std::optional<program::CellName> name = program::ParseCellName(layout_.table, key)) {
      places.push_back(PlaceIn(view_.regions[name->position], key));
    } else if (layout_.table.kind == program::TableKind::kMirror) {
      for (const uint32_t region : view_.regions) places.push_back(PlaceIn(region, key));
    } else if (const uint32_t region = layout_.RegionFor(view_, key);
               region != program::kNoRegion) {
      places.push_back(PlaceIn(region, key));
    }
    return places;
  }

  // The entry is the first of its cell or pin.
  program::Reading Read(uint32_t entry, const Place& place, Words key) {
    program::Reading reading{program::Key(key.begin(), key.end())};
    const uint32_t own = table_.EntryFor(entry, key);
    const bool is_named = IsSameKey(key, table_.KeyOf(own));
    for (uint32_t m = 0; m < layout_.measures; ++m) {
      const uint64_t total = table_.Most(own, m);
      const bool subtracts =
          total != program::kUnbounded && program::Adds(layout_.table.measures[m]);
      reading.counted.push_back(is_named ? table_.Counted(own, m) : 0);
      reading.rest.push_back(subtracts ? total - table_.Counted(own, m) : total);
    }
    reading.pinned = place.pin != kNoSlot;
    if (reading.pinned && std::ranges::count(reading.rest, program::kUnbounded) == 0)
      reading.rest.clear();
    reading.whole = table_.IsWhole(entry);
    reading.zoom_length = place.cell.zoom_length;
    reading.entry_spills = table_.SpillsOf({entry, entry + 1}).size();
    if (key.size() != layout_.key_words) return reading;
    // A cell is read once for its incumbent, which does not repay sorting its spills by key.
    const bool is_incumbent = is_named && own == entry;
    const bool mixed = is_incumbent && !reading.pinned;
    CountSpills(is_incumbent ? table_.SpillsOf({entry, entry + 1}) : table_.SpillsOf(entry, key),
                mixed, place, reading);
    return reading;
  }

  // `mixed` says that some may be of other keys.
  void CountSpills(Words serials, bool mixed, const Place& place, program::Reading& reading) const {
    const RegionLayout& region = layout_.regions[place.region];
    if (region.ReservesSamples() && !reading.whole) reading.thinner.emplace();
    if (!mixed && !reading.thinner) return void(reading.spills = serials.size());
    for (const uint32_t& serial : serials) {
      table_.PrefetchAhead(serial, serials);
      if (mixed && !IsSameKey(table_.KeyOfSpill(serial), reading.key)) continue;
      ++reading.spills;
      for (size_t i = 0; reading.thinner && i < reading.thinner->size() &&
                         table_.IsInSample(serial, static_cast<int>(region.sample_shift + i + 1));
           ++i) {
        ++(*reading.thinner)[i];
      }
    }
  }

  // By cell. The lowest makes silence safe.
  absl::flat_hash_map<uint32_t, uint64_t> CellCutoffs() const {
    absl::flat_hash_map<uint32_t, uint64_t> cutoffs;
    for (const auto& [key, value] : ask_.cell_cutoffs) {
      for (const Place& place : PlacesOf(key)) {
        uint64_t& cutoff = cutoffs.try_emplace(place.cell.slot, value).first->second;
        cutoff = std::min(cutoff, value);
      }
    }
    return cutoffs;
  }

  // Also notes whether there are others.
  std::vector<Listed> EntriesOverCutoffs() {
    const absl::flat_hash_map<uint32_t, uint64_t> cutoffs = CellCutoffs();
    uint64_t lowest = ask_.cutoff;
    for (const auto& [cell, cutoff] : cutoffs) lowest = std::min(lowest, cutoff);
    const absl::flat_hash_set<program::Key> except(ask_.except.begin(), ask_.except.end());
    std::vector<Listed> listed;
    const uint64_t ceiling = layout_.Ceiling(ask_.measure);
    bool others = false;
    const auto consider = [&](uint32_t entry, uint32_t position, const RegionLayout& slots) {
      const uint64_t total = table_.Total(entry, ask_.measure);
      const uint64_t value =
          total == ceiling ? program::kUnbounded : Unsampled(total, slots.sample_shift);
      if (!IsOver(value, lowest)) {
        others = true;
        return;
      }
      const program::Key key = table_.NameOf(entry, view_, position);
      uint32_t cell = table_.SlotOf(entry);
      if (!cutoffs.empty() && cell >= slots.FirstPin())
        cell = CellIn(view_.regions[position], key).cell.slot;
      const auto own = cutoffs.find(cell);
      const bool named = own != cutoffs.end();
      const uint64_t cutoff = named ? own->second : ask_.cutoff;
      if (cutoff == program::kUnbounded || !IsOver(value, cutoff)) {
        others |= !named;
      } else if ((named || value <= ask_.listed_over) && !except.contains(key)) {
        listed.push_back({value, entry, position});
      }
    };
    for (uint32_t position = 0; position < view_.regions.size(); ++position) {
      const RegionLayout& slots = table_.refinement().regions()[view_.regions[position]];
      for (const auto [first, end] : AskedEntries(position)) {
        for (uint32_t entry = first; entry < end; ++entry) consider(entry, position, slots);
      }
    }
    section_.exhausted = !others && room_ > 0 && !listed.empty() && listed.size() <= room_;
    return listed;
  }

  void ListEntries() {
    std::vector<Listed> listed = EntriesOverCutoffs();
    const size_t sent = std::min<size_t>(listed.size(), room_);
    const auto order = [](const Listed& one) { return std::pair(one.value, one.entry); };
    std::ranges::nth_element(listed, listed.begin() + sent, std::greater(), order);
    std::ranges::sort(std::span(listed).first(sent), std::greater(), order);
    section_.entries.reserve(sent);
    for (const auto& [value, entry, position] : std::span(listed).first(sent)) {
      const program::Key key = table_.NameOf(entry, view_, position);
      uint32_t first = entry;
      while (table_.contents().rows.Repeats(first)) --first;
      Place place = CellIn(view_.regions[position], key);
      if (table_.SlotOf(entry) >= table_.refinement().regions()[place.region].FirstPin())
        place.pin = table_.SlotOf(entry);
      section_.entries.push_back(Read(first, place, key));
      if (!ask_.probes.empty() || !ask_.fetches.empty()) just_read_.insert(key);
    }
    room_ -= sent;
    withheld_.entries = listed.size() - sent;
    if (sent < listed.size()) withheld_.largest = listed[sent].value;
  }

  // Empty if the key was certainly not seen, or its entry's total shows it to be within its cutoff.
  std::optional<program::Reading> ReadKey(const Place& place, const program::Cutoff& probe) {
    const std::optional<uint32_t> entry = table_.EntryAt(place.Slot());
    if (!entry) return std::nullopt;
    const uint64_t most = table_.Most(table_.EntryFor(*entry, probe.key), ask_.measure);
    if (layout_.table.kind != program::TableKind::kMirror &&
        !IsOver(Unsampled(most, layout_.regions[place.region].sample_shift), probe.value)) {
      return std::nullopt;
    }
    program::Reading reading = Read(*entry, place, probe.key);
    if (reading.counted[0] == 0 && reading.rest[0] == 0) return std::nullopt;
    if (reading.counted[0] == 0 && reading.whole && reading.spills == 0) return std::nullopt;
    return reading;
  }

  // False if the limit cut it off.
  bool Probe(const program::Cutoff& probe, bool only_if_lossy = false) {
    if (just_read_.contains(probe.key) && layout_.table.kind != program::TableKind::kMirror)
      return true;
    std::optional<program::Reading> reading;
    uint32_t sample_shift = 0;
    for (const Place& place : PlacesOf(probe.key)) {
      std::optional<program::Reading> part = ReadKey(place, probe);
      if (!part) continue;
      if (reading) {  // A mirror's other regions.
        part->counted[0] = SaturatingAdd(part->counted[0], reading->counted[0]);
        part->rest[0] = SaturatingAdd(part->rest[0], reading->rest[0]);
        part->spills += reading->spills;
        part->whole &= reading->whole;
      }
      reading = std::move(part);
      sample_shift = layout_.regions[place.region].sample_shift;
    }
    if (!reading) return true;
    if (!IsOver(Unsampled(reading->Most(ask_.measure), sample_shift), probe.value)) return true;
    if (only_if_lossy && reading->whole) return true;
    if (room_ == 0) return false;
    --room_;
    just_read_.insert(probe.key);
    section_.keys.push_back(*std::move(reading));
    return true;
  }

  // Serials, in no order.
  std::vector<uint32_t> Choose(const program::Fetch& fetch) {
    std::vector<uint32_t> serials;
    const auto add = [&](Words more) { serials.insert(serials.end(), more.begin(), more.end()); };
    if (fetch.of == program::Fetch::Of::kView) {
      for (uint32_t position = 0; position < view_.regions.size(); ++position) {
        for (const SealedTable::Entries run : AskedEntries(position)) add(table_.SpillsOf(run));
      }
      return serials;
    }
    const bool of_key = fetch.of == program::Fetch::Of::kKey;
    for (const Place& place : PlacesOf(fetch.key)) {
      if (const auto entry = table_.EntryAt(of_key ? place.Slot() : place.cell.slot)) {
        add(of_key ? table_.SpillsOf(*entry, fetch.key) : table_.SpillsOf({*entry, *entry + 1}));
      }
    }
    return serials;
  }

  // False if the ask's limit cut it off.
  bool Send(const program::Fetch& fetch) {
    if (fetch.tell_loss && fetch.of == program::Fetch::Of::kKey && !Probe({fetch.key, 0}, true))
      return false;
    std::vector<uint32_t> serials = Choose(fetch);
    if (!std::ranges::is_sorted(serials)) std::ranges::sort(serials);
    if (layout_.table.kind == program::TableKind::kMirror) return SendPackets(fetch, serials);
    const bool of_cell = fetch.of == program::Fetch::Of::kCell;
    const bool filters =
        layout_.table.kind == program::TableKind::kDistinct &&
        (fetch.tell_loss || (!of_cell && (!fetch.known.empty() || fetch.sample_shift > 0)));
    const absl::flat_hash_set<program::Key> known(fetch.known.begin(), fetch.known.end());
    absl::flat_hash_set<std::pair<program::Key, program::Key>> sent;
    for (size_t i = 0; filters && of_cell && i < std::min<size_t>(fetch.skip, serials.size());
         ++i) {
      const program::Spill earlier = table_.ReadSpill(serials[i]);
      sent.emplace(earlier.key, earlier.element);
    }
    uint32_t wanted = fetch.limit;
    for (size_t i = fetch.skip; i < serials.size() && wanted > 0; ++i) {
      table_.PrefetchAhead(serials[i], serials);
      if (fetch.sample_shift > 0 && !table_.IsInSample(serials[i], fetch.sample_shift)) continue;
      if (fetch.except_shift > 0 && table_.IsInSample(serials[i], fetch.except_shift)) continue;
      program::Spill spill = table_.ReadSpill(serials[i]);
      if ((of_cell || filters) && known.contains(of_cell ? spill.key : spill.element)) continue;
      if (filters && !sent.emplace(spill.key, spill.element).second) continue;
      if (room_ == 0) {
        withheld_.resume_at = i;
        return false;
      }
      --room_;
      --wanted;
      section_.spills.push_back(std::move(spill));
    }
    return true;
  }

  bool SendPackets(const program::Fetch& fetch, Words serials) {
    const Words left = serials.subspan(std::min<size_t>(fetch.skip, serials.size()));
    const size_t wanted = std::min<size_t>(fetch.limit, left.size());
    size_t sent = 0;
    for (; sent < std::min<size_t>(wanted, room_) && !section_.mirrored.IsFull(); ++sent) {
      section_.mirrored.Add(table_.ReadMirrored(left[sent], names_));
    }
    room_ -= sent;
    if (fetch.of == program::Fetch::Of::kView) packets_reached_ = uint64_t{fetch.skip} + sent;
    if (sent < wanted) withheld_.resume_at = fetch.skip + sent;
    return sent == wanted;
  }

  void Draw(const program::Draw& draw) {
    std::vector<SealedTable::Entries> runs;
    for (uint32_t position = 0; draw.cells.empty() && position < view_.regions.size(); ++position)
      std::ranges::copy(AskedEntries(position), std::back_inserter(runs));
    for (const program::Key& name : draw.cells) {
      for (const Place& place : PlacesOf(name)) {
        const uint32_t slot = draw.of_keys ? place.Slot() : place.cell.slot;
        const uint32_t cell = slot - table_.refinement().regions()[place.region].first_slot;
        runs.push_back(table_.EntriesIn(slot, slot + 1));
        if (!draw.of_keys) table_.AppendPinsOf(place.region, cell, cell + 1, runs);
      }
    }
    section_.drawn = DrawFrom(table_, view_, runs, draw, room_, withheld_);
  }

  // A switch on another program may lack the row, and then bounds nothing.
  void ListPrefixes(const program::ByPrefix& asked) {
    std::vector<program::PrefixCount>& over = section_.prefixes;
    if (layout_.prefix_row == nullptr || ask_.measure != layout_.voting_measure) {
      withheld_.prefixes = 1;
      return;
    }
    std::vector<uint32_t> regions;
    for (size_t i = 0; i < view_.regions.size(); ++i) {
      if (cut_.empty() || (cut_[i].All() & ask_.slices) != 0) regions.push_back(view_.regions[i]);
    }
    over = PrefixesOver(asked.cutoff, table_.contents().prefixes, layout_, regions);
    const uint32_t most = std::min(asked.limit, room_);
    if (over.size() > most) withheld_.prefixes = over.size();
    Coarsen(over, most);
    room_ -= over.size();
  }

  void TellOfSkips() {
    const std::optional<program::Skipped> skipped = SkippedIn(table_, view_);
    if (skipped && (!ask_.known_skips || skipped->hash != ask_.known_skips->hash))
      section_.skipped = skipped;
    if (!ask_.hot) return;
    section_.hot = HotElementsIn(table_, view_, *ask_.hot);
    section_.hot.resize(std::min<size_t>(section_.hot.size(), room_));
    room_ -= section_.hot.size();
  }

  bool NeedsSummary() const { return withheld_.entries + withheld_.drawn > 0 || section_.skipped; }

  void Summarize() {
    program::Summary summary;
    for (uint32_t position = 0; position < view_.regions.size(); ++position) {
      AddRegion(position, summary);
    }
    const bool mirrors = layout_.table.kind == program::TableKind::kMirror;
    const bool goes_without_saying = !ask_.usual ? summary.entries_used == 0
                                     : mirrors   ? summary.packets == packets_reached_
                                                 : IsNear(summary, *ask_.usual);
    if (!goes_without_saying || NeedsSummary()) section_.summary = summary;
  }

  void AddRegion(uint32_t position, program::Summary& summary) {
    const uint32_t region = view_.regions[position];
    const RegionLayout& slots = table_.refinement().regions()[region];
    for (const SealedTable::Entries run : AskedEntries(position)) {
      for (uint32_t entry = run.first; entry < run.end; ++entry) {
        const bool repeats = table_.contents().rows.Repeats(entry);
        summary.packets = SaturatingAdd(summary.packets, table_.ShareOfCell(entry, 0));
        summary.spills_whole &= repeats || table_.IsWhole(entry);
        if (table_.SlotOf(entry) >= slots.FirstPin()) continue;
        const uint64_t volume =
            Unsampled(table_.ShareOfCell(entry, ask_.measure), slots.sample_shift);
        summary.cell_volume = SaturatingAdd(summary.cell_volume, volume);
      }
      summary.entries_used += run.end - run.first;
      summary.spills_held += table_.CountMetered(run);
    }
    // A meter is the whole region's, so its slices get equal shares.
    const program::RegionSlices slices =
        cut_.empty() ? program::RegionSlices(0, 1, 1) : cut_[position];
    summary.spills_wanted +=
        table_.SpillsWanted(region) * std::popcount(slices.All() & ask_.slices) / slices.count();
  }

  const program::Ask& ask_;
  const program::View& view_;
  SealedTable& table_;
  const TableLayout& layout_;
  const Topology& names_;
  // AskedEntries fills in these three.
  std::vector<program::RegionSlices> cut_;  // Empty if the ask is for all.
  std::vector<SealedTable::Entries> runs_;
  absl::InlinedVector<uint32_t, 8> first_run_;  // By the region's position, and one more.
  uint32_t room_;                               // Records.
  program::Section section_;
  program::Withheld withheld_;
  absl::flat_hash_set<program::Key> just_read_;
  uint64_t packets_reached_ = 0;
};

}  // namespace

program::Section AnswerAsk(const program::Ask& ask, const program::View& view, SealedTable& table,
                           const Topology& names) {
  if (!MakesSense(ask, view, table.layout())) return {.state = program::Section::State::kUnknown};
  return Answerer(ask, view, table, names).Run();
}

}  // namespace needlepoint::emulator
