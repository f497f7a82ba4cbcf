#include "emulator/taps.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "emulator/prefix_row.h"
#include "program/key.h"

namespace needlepoint::emulator {
namespace {

// A pooled pin outlasts a few lost or late requests.
constexpr int64_t kPooledPinWindows = 4;
// A zoom removes the doubt that called for it, so it lasts longer, and pins in it renew it.
constexpr int64_t kZoomWindows = 16;
constexpr int64_t kMostWritesOfLoan = 2;

Words AsWords(const program::Key& key) { return key; }
std::array<uint32_t, 5> AsWords(const Prefix& prefix) {
  const auto word = [](uint64_t bits) { return static_cast<uint32_t>(bits); };
  return {word(prefix.high >> 32), word(prefix.high), word(prefix.low >> 32), word(prefix.low),
          word(prefix.length * 2 + (prefix.v6 ? 1 : 0))};
}

// Puts those of `asked` that have so many words in front, and cuts the list to its quota. False if
// that leaves it as it was.
template <typename Wish, typename T>
bool Promote(const std::vector<T>& asked, size_t words, int64_t now, size_t quota,
             KeyNumbers& places, std::vector<Wish>& wishes) {
  const auto fits = [&](const T& what) { return AsWords(what).size() == words; };
  const size_t most = std::min(quota, asked.size());
  size_t same = 0;
  for (; same < std::min(most, wishes.size()) && asked[same] == wishes[same].what; ++same)
    wishes[same].asked_at = now;
  if (same == asked.size() || same == quota || std::ranges::none_of(asked, fits)) return false;
  std::vector<Wish> merged;
  merged.reserve(std::min(quota, asked.size() + wishes.size()));
  places.Reset(words, most);
  for (const T& what : asked) {
    if (merged.size() < quota && fits(what) && places.Add(AsWords(what)))
      merged.push_back({what, now});
  }
  for (Wish& wish : wishes) {  // They differ from each other.
    if (const uint32_t place = places.Find(AsWords(wish.what)); place != KeyNumbers::kNone) {
      merged[place].written = wish.written;
    } else if (merged.size() < quota) {
      merged.push_back(std::move(wish));
    }
  }
  wishes = std::move(merged);
  return true;
}

// Something that a tap wants, and how much: every tap's first wish comes before any second one.
template <typename T>
struct Ranked {
  size_t rank;
  T what;
};

template <typename T>
std::vector<T> Unranked(const std::vector<Ranked<T>>& ranked) {
  std::vector<T> plain(ranked.size());
  std::ranges::transform(ranked, plain.begin(), &Ranked<T>::what);
  return plain;
}

// With these pins in place of the entries' own.
std::shared_ptr<const Refinement> RefinementWith(const ProgramLayout& layout, uint32_t table,
                                                 std::span<const Refinement::Pin> pins,
                                                 const TableEntries& entries) {
  const TableLayout& own = layout.tables[table];
  std::vector<SkipList::Wish> wishes;
  wishes.reserve(entries.skips.size());
  for (const auto& [view, elements] : entries.skips)
    wishes.push_back({&layout.program->views[view], elements});
  return std::make_shared<Refinement>(
      own, pins, entries.zooms,
      own.table.skip_entries == 0 ? SkipList() : SkipList(own, std::move(wishes)), entries.loans);
}

}  // namespace

std::shared_ptr<const Refinement> RefinementOf(const ProgramLayout& layout, uint32_t table,
                                               const TableEntries& entries) {
  std::vector<Refinement::Pin> pins;
  pins.reserve(entries.pins.size());
  for (const auto& [region, key] : entries.pins) pins.push_back({region, key});
  return RefinementWith(layout, table, pins, entries);
}

void Taps::Adopt(std::shared_ptr<const ProgramLayout> layout) {
  layout_ = std::move(layout);
  refinements_.assign(layout_->tables.size(), nullptr);
  tables_.assign(layout_->tables.size(), {});
  lender_ = {};
  requests_.assign(layout_->tables.size(), {});
  loans_.assign(layout_->tables.size(), {});
  std::map<uint64_t, Tap> before = std::exchange(taps_, {});
  for (const program::View& view : layout_->program->views) {
    Tap& tap = taps_[view.tap];
    tap.views.push_back(&view);
    tables_[view.table].views.emplace_back(&view, &tap);
    tap.layout_id = Mix(tap.layout_id, view.id);
    tap.quota = std::max<size_t>(tap.quota, view.pin_quota);
    const uint32_t reserved = view.pin_quota - std::min(view.pin_quota, view.pooled_pins);
    tap.reserved = std::max<size_t>(tap.reserved, reserved);
  }
  for (auto& [id, tap] : taps_) {
    const auto old = before.find(id);
    if (old == before.end()) {
      for (const program::View* view : tap.views) Wishes(tap, view->first_pins, view->first_zooms);
      continue;
    }
    const auto inherit = [&, &tap = tap](auto& from, auto& to) {
      to = std::move(from);
      if (to.size() > tap.quota) to.resize(tap.quota);
      for (auto& wish : to) wish.written &= tap.layout_id == old->second.layout_id;
    };
    inherit(old->second.pins, tap.pins);
    inherit(old->second.zooms, tap.zooms);
    if (tap.layout_id == old->second.layout_id) tap.skips = old->second.skips;
    WantSkips(tap, old->second.unwritten_skips.value_or(old->second.skips));
  }
  has_unwritten_ = true;
}

// Each promotion goes through all of a tap's wishes, so its foci are joined first.
void Taps::Apply(std::deque<program::Focus> foci) {
  std::map<uint64_t, std::vector<program::Focus*>> by_tap;
  for (program::Focus& focus : foci) by_tap[focus.tap].push_back(&focus);
  for (const auto& [id, own] : by_tap) {
    const auto found = taps_.find(id);
    if (found == taps_.end()) continue;
    Tap& tap = found->second;
    program::Focus& all = *own.back();
    for (size_t i = own.size() - 1; i-- > 0;) {
      std::ranges::move(own[i]->pins, std::back_inserter(all.pins));
      std::ranges::move(own[i]->zooms, std::back_inserter(all.zooms));
    }
    Wishes(tap, all.pins, all.zooms);
    for (program::Focus* focus : own) {
      if (!focus->skips) continue;
      if (focus->adds_skips)
        std::ranges::copy(tap.unwritten_skips.value_or(tap.skips),
                          std::back_inserter(*focus->skips));
      WantSkips(tap, *std::move(focus->skips));
    }
  }
}

std::vector<program::Focus> Taps::Wanted() const {
  std::vector<program::Focus> wanted;
  for (const auto& [id, tap] : taps_) {
    program::Focus focus{.tap = id, .skips = tap.unwritten_skips.value_or(tap.skips)};
    for (const auto& pin : tap.pins) focus.pins.push_back(pin.what);
    for (const auto& zoom : tap.zooms) focus.zooms.push_back(zoom.what);
    wanted.push_back(std::move(focus));
  }
  return wanted;
}

void Taps::WantSkips(Tap& tap, std::vector<program::Key> elements) const {
  const program::Table& table = layout_->program->tables[tap.views[0]->table];
  const uint32_t words = program::WordsOf(table.elements);
  absl::flat_hash_set<program::Key> seen;
  std::erase_if(elements, [&](const program::Key& element) {
    return element.size() != words || !seen.insert(element).second;
  });
  elements.resize(std::min<size_t>(elements.size(), table.skip_entries));
  tap.unwritten_skips = elements == tap.skips ? std::nullopt : std::optional(std::move(elements));
}

// A list is written whole or waits, as lists that differ between switches loosen the bounds.
int64_t Taps::WriteSkips(int64_t writes) {
  int64_t written = 0;
  for (auto& [id, tap] : taps_) {
    if (!tap.unwritten_skips) continue;
    const int64_t price = std::ssize(*tap.unwritten_skips);
    if (price > 0 && written + price > writes) continue;
    written += price;
    tap.skips = *std::exchange(tap.unwritten_skips, std::nullopt);
    MarkStale(tap);
  }
  return written;
}

void Taps::Wishes(Tap& tap, const std::vector<program::Key>& pins,
                  const std::vector<Prefix>& zooms) {
  const uint32_t key_words = layout_->tables[tap.views[0]->table].key_words;
  const bool has_pins = Promote(pins, key_words, age_, tap.quota, numbers_, tap.pins);
  const bool has_zooms =
      Promote(zooms, AsWords(Prefix()).size(), age_, tap.quota, numbers_, tap.zooms);
  has_unwritten_ |= has_pins || has_zooms;
  // Their order decides who gets the room, if the table has too little.
  if (has_pins || has_zooms) MarkStale(tap);
}

void Taps::Age() {
  ++age_;
  for (auto& [id, tap] : taps_) {
    const size_t before = tap.pins.size();
    while (tap.pins.size() > tap.reserved && tap.pins.back().asked_at + kPooledPinWindows <= age_)
      tap.pins.pop_back();
    if (tap.pins.size() < before) MarkStale(tap);
    AgeZooms(tap);
  }
}

void Taps::AgeZooms(Tap& tap) {
  const auto is_old = [&](const auto& wish) { return wish.asked_at + kZoomWindows <= age_; };
  if (std::ranges::none_of(tap.zooms, is_old)) return;
  const program::Table& table = layout_->program->tables[tap.views[0]->table];
  const std::optional<uint32_t> operand = program::PrefixKeyOf(table);
  if (!operand) return;
  std::vector<Prefix> hosts;
  for (const auto& pin : tap.pins) {
    if (!is_old(pin) && pin.what.size() == program::WordsOf(table.keys))
      hosts.push_back(program::AddressIn(table.keys, pin.what, *operand));
  }
  hosts = program::Outermost(std::move(hosts));
  for (Wish<Prefix>& zoom : tap.zooms) {
    if (!program::Overlap(zoom.what, hosts).empty()) zoom.asked_at = age_;
  }
  if (std::erase_if(tap.zooms, is_old) > 0) MarkStale(tap);
}

// Returns how many entries it wrote.
int64_t Taps::LendHosts(int64_t writes) {
  bool stale = lender_lacked_writes_;
  for (const uint32_t table : layout_->program->zoom.hosts.tables) {
    if (refinements_[table] != nullptr) continue;
    stale = true;
    std::vector<const program::Key*> keys;
    keys.reserve(KnownPins(table).size());
    for (const WantedPin& pin : KnownPins(table)) keys.push_back(&pin.tap->pins[pin.rank].what);
    requests_[table] =
        RequestFor(layout_->tables[table], keys, WantedZooms(table, /*only_written=*/false));
  }
  if (!stale) return 0;
  int64_t left = writes;
  HostLender::ByTable loans = lender_.Lend(*layout_, requests_, left);
  for (size_t table = 0; table < loans.size(); ++table) {
    if (loans[table] != loans_[table]) refinements_[table] = nullptr;
  }
  loans_ = std::move(loans);
  lender_lacked_writes_ = left < kMostWritesOfLoan;
  return writes - left;
}

// Drops the wishes that the table has no room for. After their reserved pins, the taps take turns.
void Taps::DividePool(uint32_t table) {
  std::vector<Tap*> borrowers;
  const size_t room = layout_->tables[table].pins;
  size_t wishes = 0;
  for (const auto& [view, tap] : tables_[table].views) wishes += tap->pins.size();
  if (wishes <= room) return;
  const LentKeys lent(layout_->tables[table], loans_[table]);
  const uint32_t key_words = layout_->tables[table].key_words;
  const auto needs_room = [&](const program::Key& key) {
    return key.size() == key_words && !lent.Has(key);
  };
  KeyNumbers& pinned = numbers_;
  pinned.Reset(key_words, wishes);
  for (const auto& [view, tap] : tables_[table].views) {
    for (size_t i = 0; i < std::min(tap->reserved, tap->pins.size()); ++i) {
      if (needs_room(tap->pins[i].what)) pinned.Add(tap->pins[i].what);
    }
    if (tap->pins.size() > tap->reserved) borrowers.push_back(tap);
  }
  for (size_t turn = 0; !borrowers.empty(); ++turn) {
    std::erase_if(borrowers, [&](Tap* tap) {
      const size_t next = tap->reserved + turn;
      if (next >= tap->pins.size()) return true;
      const program::Key& key = tap->pins[next].what;
      if (!needs_room(key)) return false;
      if (pinned.size() < room) {
        pinned.Add(key);
      } else if (!pinned.Has(key)) {
        tap->pins.resize(next);
      }
      return false;
    });
  }
}

void Taps::MarkStale(const Tap& tap) {
  for (const program::View* view : tap.views) refinements_[view->table] = nullptr;
}

int64_t Taps::Write(int64_t writes) {
  std::vector<Ranked<std::pair<Tap*, bool*>>> unwritten;
  for (auto& [id, tap] : taps_) {
    const auto collect = [&, &tap = tap](auto& wishes) {
      for (size_t rank = 0; rank < wishes.size(); ++rank) {
        if (!wishes[rank].written) unwritten.push_back({rank, {&tap, &wishes[rank].written}});
      }
    };
    collect(tap.pins);
    collect(tap.zooms);
  }
  has_unwritten_ = std::ssize(unwritten) > writes;
  if (has_unwritten_) {
    std::ranges::stable_sort(unwritten, {}, [](const auto& wish) { return wish.rank; });
    unwritten.resize(std::max<int64_t>(0, writes));
  }
  for (const auto& wish : unwritten) {
    MarkStale(*wish.what.first);
    *wish.what.second = true;
  }
  return std::ssize(unwritten);
}

std::vector<Taps::WantedPin> Taps::WantedPins(uint32_t table) const {
  const TableLayout& layout = layout_->tables[table];
  std::vector<WantedPin> pins;
  if (layout.key_words == 0) return pins;
  auto left = tables_[table].views;
  for (uint32_t rank = 0; !left.empty(); ++rank) {
    std::erase_if(left, [&](const auto& one) { return rank >= one.second->pins.size(); });
    for (const auto& [view, tap] : left) {
      const program::Key& key = tap->pins[rank].what;
      if (key.size() != layout.key_words) continue;
      const uint32_t region = layout.RegionFor(*view, key);
      if (region != program::kNoRegion) pins.push_back({tap, rank, region});
    }
  }
  return pins;
}

std::span<const Taps::WantedPin> Taps::KnownPins(uint32_t table) {
  std::optional<std::vector<WantedPin>>& pins = tables_[table].pins;
  if (!pins) pins = WantedPins(table);
  return *pins;
}

std::vector<Prefix> Taps::WantedZooms(uint32_t table, bool only_written) const {
  const TableLayout& layout = layout_->tables[table];
  if (layout.key_words == 0) return {};
  std::vector<Ranked<Prefix>> zooms;
  for (const auto& [view, tap] : tables_[table].views) {
    for (size_t rank = 0; rank < tap->zooms.size(); ++rank) {
      if (!only_written || tap->zooms[rank].written) zooms.push_back({rank, tap->zooms[rank].what});
    }
  }
  // Zoom levels need the wider prefixes first. A prefix row does not, and a finer one is worth
  // more.
  const int order = layout.table.zoom_levels.empty() ? -1 : 1;
  std::ranges::stable_sort(
      zooms, {}, [&](const auto& zoom) { return std::pair(order * zoom.what.length, zoom.rank); });
  return Unranked(zooms);
}

TableEntries Taps::EntriesOf(uint32_t table, std::span<const WantedPin> pins) const {
  TableEntries entries{.zooms = WantedZooms(table, /*only_written=*/true)};
  entries.pins.reserve(pins.size());
  for (const WantedPin& pin : pins) {
    if (const program::Key* key = pin.Written()) entries.pins.push_back({pin.region, *key});
  }
  for (const auto& [view, tap] : tables_[table].views) {
    const auto index = static_cast<uint32_t>(view - layout_->program->views.data());
    if (layout_->tables[table].table.skip_entries > 0) entries.skips.push_back({index, tap->skips});
  }
  entries.loans = loans_[table];
  AddStandingZooms(layout_->tables[table], entries.loans, entries.zooms);
  return entries;
}

std::vector<TableEntries> Taps::Entries() const {
  std::vector<TableEntries> entries(refinements_.size());
  for (uint32_t table = 0; table < entries.size(); ++table)
    entries[table] = EntriesOf(table, WantedPins(table));
  return entries;
}

// As RefinementOf its entries, but with no copy of the keys.
std::shared_ptr<const Refinement> Taps::Build(uint32_t table) {
  std::vector<Refinement::Pin> pins;
  pins.reserve(KnownPins(table).size());
  for (const WantedPin& pin : KnownPins(table)) {
    if (const program::Key* key = pin.Written()) pins.push_back({pin.region, *key});
  }
  return RefinementWith(*layout_, table, pins, EntriesOf(table, {}));
}

int64_t Taps::Refine(int64_t writes) {
  int64_t written = LendHosts(writes);
  for (uint32_t table = 0; table < refinements_.size(); ++table) {
    if (refinements_[table] == nullptr) DividePool(table);
  }
  written += WriteSkips(writes - written);
  if (has_unwritten_) written += Write(writes - written);
  for (uint32_t table = 0; table < refinements_.size(); ++table) {
    if (refinements_[table] == nullptr) refinements_[table] = Build(table);
    tables_[table].pins.reset();
  }
  return written;
}

}  // namespace needlepoint::emulator
