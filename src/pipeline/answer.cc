#include "pipeline/answer.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "pipeline/key.h"
#include "pipeline/limits.h"

namespace needlepoint::pipeline {
namespace {

uint64_t SaturatingAdd(uint64_t a, uint64_t b) { return a > kUnbounded - b ? kUnbounded : a + b; }

uint64_t Unsampled(uint64_t value, uint32_t sample_shift) {
  return value > (kUnbounded >> sample_shift) ? kUnbounded : value << sample_shift;
}

// For something that a packet reached.
bool IsOver(uint64_t value, uint64_t cutoff) {
  return value > cutoff || cutoff == 0 || value == kUnbounded;
}

bool MakesSense(const Ask& ask, const View& view, const TableLayout& layout) {
  const auto is_key = [&](const Key& key) { return key.size() == layout.key_words; };
  const auto names_cell = [&](const Key& key) {
    const std::optional<CellName> name = ParseCellName(layout.table, key);
    if (!name) return is_key(key);
    return name->position < view.regions.size() &&
           name->cell < layout.regions[view.regions[name->position]].cells;
  };
  const auto can_fetch = [&](const Fetch& fetch) {
    if (std::max(fetch.sample_shift, fetch.except_shift) > kMaxSampleShift) return false;
    if (fetch.of == Fetch::Of::kCell) return names_cell(fetch.key);
    return fetch.of == Fetch::Of::kView || (fetch.of == Fetch::Of::kKey && is_key(fetch.key));
  };
  return ask.measure < layout.measures && Adds(layout.table.measures[ask.measure]) &&
         std::ranges::all_of(ask.cell_cutoffs, names_cell, &Cutoff::key) &&
         std::ranges::all_of(ask.probes, is_key, &Cutoff::key) &&
         std::ranges::all_of(ask.except, names_cell) && std::ranges::all_of(ask.fetches, can_fetch);
}

class Answerer {
 public:
  Answerer(const Ask& ask, const View& view, SealedTable& table, const Topology& names)
      : ask_(ask),
        view_(view),
        table_(table),
        layout_(table.layout()),
        names_(names),
        room_(ask.limit) {}

  Section Run() {
    if (ask_.cutoff != kUnbounded || !ask_.cell_cutoffs.empty()) ListEntries();
    while (section_.probes_done < ask_.probes.size() && Probe(ask_.probes[section_.probes_done])) {
      ++section_.probes_done;
    }
    while (section_.fetches_done < ask_.fetches.size() &&
           Send(ask_.fetches[section_.fetches_done])) {
      ++section_.fetches_done;
    }
    if (ask_.summary) Summarize();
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

  std::vector<uint32_t> AskedRegions() const {
    std::vector<uint32_t> regions;
    for (size_t position = 0; position < view_.regions.size(); ++position) {
      if ((ask_.slices & SliceOf(position)) != 0) regions.push_back(view_.regions[position]);
    }
    return regions;
  }

  // Takes a cell's name too.
  Place PlaceIn(uint32_t region, const Key& key) const {
    const Refinement& refinement = table_.refinement();
    if (key.size() != layout_.key_words) {
      return {region,
              {refinement.regions()[region].first_slot + ParseCellName(layout_.table, key)->cell}};
    }
    const uint64_t hash = HashKey(key, layout_.secret);
    return {region, refinement.CellOf(region, key, hash),
            refinement.PinOf(region, Words(key), TagOf(hash))};
  }

  // Where the view counts the key: one place or none, but for a mirror one in each region.
  absl::InlinedVector<Place, 1> PlacesOf(const Key& key) const {
    absl::InlinedVector<Place, 1> places;
    if (const std::optional<CellName> name = ParseCellName(layout_.table, key)) {
      places.push_back(PlaceIn(view_.regions[name->position], key));
    } else if (layout_.table.kind == TableKind::kMirror) {
      for (const uint32_t region : view_.regions) places.push_back(PlaceIn(region, key));
    } else if (const uint32_t region = layout_.RegionFor(view_, key); region != kNoRegion) {
      places.push_back(PlaceIn(region, key));
    }
    return places;
  }

  Key NameOf(uint32_t entry, uint32_t position) const {
    const RegionLayout& slots = table_.refinement().regions()[view_.regions[position]];
    const uint32_t slot = table_.SlotOf(entry);
    if (layout_.table.anonymous && slot < slots.FirstPin()) {
      return MakeCellName(layout_.table, {position, slot - slots.first_slot});
    }
    const Words key = table_.KeyOf(entry);
    return {key.begin(), key.end()};
  }

  // kUnbounded if it is saturated.
  uint64_t TotalOf(uint32_t entry, uint32_t measure) const {
    const uint64_t total = table_.Total(entry, measure);
    return total == layout_.Ceiling(measure) ? kUnbounded : total;
  }

  // Leaves `spills` to the caller.
  Reading Read(uint32_t entry, const Place& place, Words key) const {
    Reading reading{Key(key.begin(), key.end())};
    const bool is_incumbent = std::ranges::equal(key, table_.KeyOf(entry));
    for (uint32_t m = 0; m < layout_.measures; ++m) {
      const uint64_t total = TotalOf(entry, m);
      const bool subtracts = total != kUnbounded && Adds(layout_.table.measures[m]);
      reading.counted.push_back(is_incumbent ? table_.Counted(entry, m) : 0);
      reading.rest.push_back(subtracts ? total - table_.Counted(entry, m) : total);
    }
    reading.pinned = place.pin != kNoSlot;
    if (reading.pinned && std::ranges::count(reading.rest, kUnbounded) == 0) reading.rest.clear();
    reading.whole = table_.IsWhole(entry);
    reading.zoom_length = place.cell.zoom_length;
    return reading;
  }

  uint32_t CountInReserve(const Place& place, Words serials) const {
    const RegionLayout& region = layout_.regions[place.region];
    if (region.spill_reserve == 0 || region.sample_shift == 0) return 0;
    return std::ranges::count_if(serials, [&](uint32_t serial) {
      return table_.IsInSample(serial, region.sample_shift + kReserveShift);
    });
  }

  // Also notes the largest of the others.
  std::vector<Listed> EntriesOverCutoffs() {
    absl::flat_hash_map<uint32_t, uint64_t> cutoffs;  // By cell. The lowest makes silence safe.
    uint64_t lowest = ask_.cutoff;
    for (const auto& [key, value] : ask_.cell_cutoffs) {
      for (const Place& place : PlacesOf(key)) {
        uint64_t& cutoff = cutoffs.try_emplace(place.cell.slot, value).first->second;
        cutoff = std::min(cutoff, value);
        lowest = std::min(lowest, value);
      }
    }
    const absl::flat_hash_set<Key> except(ask_.except.begin(), ask_.except.end());
    const uint64_t ceiling = layout_.Ceiling(ask_.measure);
    std::vector<Listed> listed;
    section_.largest_unlisted = 0;
    const auto pass_over = [&](uint64_t value) {
      section_.largest_unlisted = std::max({section_.largest_unlisted, value, uint64_t{1}});
    };
    for (uint32_t position = 0; position < view_.regions.size(); ++position) {
      if ((ask_.slices & SliceOf(position)) == 0) continue;
      const uint32_t region = view_.regions[position];
      const RegionLayout& slots = table_.refinement().regions()[region];
      const auto [first, end] = table_.EntriesOf(region);
      for (uint32_t entry = first; entry < end; ++entry) {
        const uint64_t total = table_.Total(entry, ask_.measure);
        const uint64_t value = total == ceiling ? kUnbounded : Unsampled(total, slots.sample_shift);
        if (!IsOver(value, lowest)) {
          pass_over(value);
          continue;
        }
        const Key key = NameOf(entry, position);
        uint32_t cell = table_.SlotOf(entry);
        if (!cutoffs.empty() && cell >= slots.FirstPin()) cell = PlaceIn(region, key).cell.slot;
        const auto own = cutoffs.find(cell);
        const uint64_t cutoff = own == cutoffs.end() ? ask_.cutoff : own->second;
        if (cutoff == kUnbounded || !IsOver(value, cutoff)) {
          if (own == cutoffs.end()) pass_over(value);
        } else if (!except.contains(key)) {
          listed.push_back({value, entry, position});
        }
      }
    }
    return listed;
  }

  void ListEntries() {
    std::vector<Listed> listed = EntriesOverCutoffs();
    const size_t sent = std::min<size_t>(listed.size(), room_);
    const size_t sorted = std::min(listed.size(), sent + 1);
    std::ranges::partial_sort(listed, listed.begin() + sorted, std::greater(),
                              [](const Listed& one) { return std::pair(one.value, one.entry); });
    for (const auto& [value, entry, position] : std::span(listed).first(sent)) {
      const Key key = NameOf(entry, position);
      const Place place = PlaceIn(view_.regions[position], key);
      Reading& reading = section_.entries.emplace_back(Read(entry, place, key));
      const Words spills = table_.SpillsOf({entry, entry + 1});
      reading.spills = spills.size();
      if (reading.pinned) reading.spills_in_reserve = CountInReserve(place, spills);
    }
    room_ -= sent;
    section_.more_entries = listed.size() - sent;
    if (sent < listed.size()) section_.withheld = listed[sent].value;
  }

  // Empty if the key was certainly not seen.
  std::optional<Reading> ReadKey(const Place& place, Words key) {
    const std::optional<uint32_t> entry = table_.EntryAt(place.Slot());
    if (!entry) return std::nullopt;
    Reading reading = Read(*entry, place, key);
    if (reading.counted[0] == 0 && reading.rest[0] == 0) return std::nullopt;
    const Words spills = table_.SpillsOf(*entry, key);
    reading.spills = spills.size();
    reading.spills_in_reserve = CountInReserve(place, spills);
    if (reading.counted[0] == 0 && reading.whole && reading.spills == 0) return std::nullopt;
    return reading;
  }

  // False if the limit cut it off.
  bool Probe(const Cutoff& probe) {
    std::optional<Reading> reading;
    uint32_t sample_shift = 0;
    for (const Place& place : PlacesOf(probe.key)) {
      std::optional<Reading> part = ReadKey(place, probe.key);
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
    const uint64_t rest = reading->rest.empty() ? 0 : reading->rest[ask_.measure];
    const uint64_t most = SaturatingAdd(reading->counted[ask_.measure], rest);
    if (!IsOver(Unsampled(most, sample_shift), probe.value)) return true;
    if (room_ == 0) return false;
    --room_;
    section_.keys.push_back(*std::move(reading));
    return true;
  }

  // Serials, in no order.
  std::vector<uint32_t> Choose(const Fetch& fetch) {
    std::vector<uint32_t> serials;
    const auto add = [&](Words more) { serials.insert(serials.end(), more.begin(), more.end()); };
    if (fetch.of == Fetch::Of::kView) {
      for (const uint32_t region : AskedRegions()) add(table_.SpillsOf(table_.EntriesOf(region)));
      return serials;
    }
    const bool of_key = fetch.of == Fetch::Of::kKey;
    for (const Place& place : PlacesOf(fetch.key)) {
      if (const auto entry = table_.EntryAt(of_key ? place.Slot() : place.cell.slot)) {
        add(of_key ? table_.SpillsOf(*entry, fetch.key) : table_.SpillsOf({*entry, *entry + 1}));
      }
    }
    return serials;
  }

  // False if the ask's limit cut it off.
  bool Send(const Fetch& fetch) {
    std::vector<uint32_t> serials = Choose(fetch);
    if (!std::ranges::is_sorted(serials)) std::ranges::sort(serials);
    if (layout_.table.kind == TableKind::kMirror) return SendPackets(fetch, serials);
    const bool filters = layout_.table.kind == TableKind::kDistinct && !fetch.known.empty();
    const absl::flat_hash_set<Key> known(fetch.known.begin(), fetch.known.end());
    absl::flat_hash_set<std::pair<Key, Key>> sent;
    uint32_t wanted = fetch.limit;
    for (size_t i = fetch.skip; i < serials.size() && wanted > 0; ++i) {
      if (fetch.sample_shift > 0 && !table_.IsInSample(serials[i], fetch.sample_shift)) continue;
      if (fetch.except_shift > 0 && table_.IsInSample(serials[i], fetch.except_shift)) continue;
      Spill spill = table_.ReadSpill(serials[i]);
      if (filters &&
          (known.contains(spill.element) || !sent.emplace(spill.key, spill.element).second)) {
        continue;
      }
      if (room_ == 0) return false;
      --room_;
      --wanted;
      section_.spills.push_back(std::move(spill));
    }
    return true;
  }

  bool SendPackets(const Fetch& fetch, Words serials) {
    const Words left = serials.subspan(std::min<size_t>(fetch.skip, serials.size()));
    const size_t wanted = std::min<size_t>(fetch.limit, left.size());
    const size_t sent = std::min<size_t>(wanted, room_);
    for (const uint32_t serial : left.first(sent)) {
      section_.mirrored.Add(table_.ReadMirrored(serial, names_));
    }
    room_ -= sent;
    return sent == wanted;
  }

  void Summarize() {
    section_.spills_whole = true;
    for (const uint32_t region : AskedRegions()) {
      const RegionLayout& slots = table_.refinement().regions()[region];
      const SealedTable::Entries entries = table_.EntriesOf(region);
      for (uint32_t entry = entries.first; entry < entries.end; ++entry) {
        section_.packets = SaturatingAdd(section_.packets, TotalOf(entry, 0));
        section_.spills_whole &= table_.IsWhole(entry);
        if (table_.SlotOf(entry) >= slots.FirstPin()) continue;
        const uint64_t volume = Unsampled(TotalOf(entry, ask_.measure), slots.sample_shift);
        section_.cell_volume = SaturatingAdd(section_.cell_volume, volume);
      }
      section_.entries_used += entries.end - entries.first;
      section_.spills_wanted += table_.SpillsWanted(region);
      section_.spills_held += table_.SpillsOf(entries).size();
    }
  }

  const Ask& ask_;
  const View& view_;
  SealedTable& table_;
  const TableLayout& layout_;
  const Topology& names_;
  uint32_t room_;  // Records.
  Section section_;
};

}  // namespace

Section AnswerAsk(const Ask& ask, const View& view, SealedTable& table, const Topology& names) {
  if (!MakesSense(ask, view, table.layout())) return {.state = Section::State::kUnknown};
  return Answerer(ask, view, table, names).Run();
}

bool GoesWithoutSaying(const Section& section, const Ask& ask) {
  return section.state == Section::State::kComplete && section.Tuples() == 1 &&
         section.entries_used == 0 && section.more_entries == 0 &&
         section.probes_done == ask.probes.size() && section.fetches_done == ask.fetches.size();
}

}  // namespace needlepoint::pipeline
