#include "emulator/taps.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "emulator/prefix_row.h"
#include "program/key.h"
#include "program/sighted_focus.h"

namespace needlepoint::emulator {
namespace {

// A pooled pin outlasts a few lost or late requests.
constexpr uint32_t kPooledPinWindows = 4;
// A zoom removes the doubt that called for it, so it lasts longer, and pins in it renew it.
constexpr uint32_t kZoomWindows = 16;
constexpr int64_t kMostWritesOfLoan = 2;

using ZoomWords = std::array<uint32_t, 5>;

ZoomWords WordsOfZoom(const Prefix& prefix) {
  const auto word = [](uint64_t bits) { return static_cast<uint32_t>(bits); };
  return {word(prefix.high >> 32), word(prefix.high), word(prefix.low >> 32), word(prefix.low),
          word(prefix.length * 2 + (prefix.v6 ? 1 : 0))};
}

Prefix ZoomOf(Words words) {
  return {words[4] % 2 == 1, uint64_t{words[0]} << 32 | words[1],
          uint64_t{words[2]} << 32 | words[3], static_cast<uint8_t>(words[4] / 2)};
}

program::Key AsKey(Words words) { return {words.begin(), words.end()}; }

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
    tap.pins = WishList(layout_->tables[tap.views[0]->table].key_words);
    tap.zooms = WishList(ZoomWords().size());
    const auto old = before.find(id);
    if (old == before.end()) {
      for (const program::View* view : tap.views) {
        const program::Focus first{.pins = view->first_pins, .zooms = view->first_zooms};
        Wish(tap, std::array{&first});
      }
      continue;
    }
    const auto inherit = [&, &tap = tap](WishList& from, WishList& to) {
      if (from.words() == to.words()) to = std::move(from);
      to.CutTo(tap.quota);
      if (tap.layout_id == old->second.layout_id) return;
      for (WishList::Mark& mark : to.marks()) mark.written = false;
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
    Wish(tap, std::vector<const program::Focus*>(own.rbegin(), own.rend()));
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
    for (size_t rank = 0; rank < tap.pins.size(); ++rank)
      focus.pins.push_back(AsKey(tap.pins.KeyAt(rank)));
    for (size_t rank = 0; rank < tap.zooms.size(); ++rank)
      focus.zooms.push_back(ZoomOf(tap.zooms.KeyAt(rank)));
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

bool Taps::Counts(const Tap& tap, Words key) const {
  return std::ranges::any_of(tap.views, [&](const program::View* view) {
    const TableLayout& table = layout_->tables[view->table];
    return key.size() == table.key_words && table.RegionFor(*view, key) != program::kNoRegion;
  });
}

// A preview's keys take turns with those that a run has asked for in this window, so a new flood
// gets pins even where there are too few, and the largest keys keep theirs.
void Taps::Wish(Tap& tap, std::span<const program::Focus* const> foci) {
  std::vector<Words> asked;
  std::vector<Words> sighted;
  std::vector<ZoomWords> zooms;
  for (const program::Focus* focus : foci) {
    if (program::IsSighted(*focus)) {
      std::ranges::copy_if(focus->pins, std::back_inserter(sighted),
                           [&](Words key) { return Counts(tap, key); });
    } else {
      asked.insert(asked.end(), focus->pins.begin(), focus->pins.end());
    }
    std::ranges::transform(focus->zooms, std::back_inserter(zooms), WordsOfZoom);
  }
  bool has_pins = tap.pins.Promote(asked, age_, tap.quota, numbers_);
  has_pins |= tap.pins.Interleave(sighted, age_, tap.quota, numbers_);
  asked.assign(zooms.begin(), zooms.end());
  const bool has_zooms = tap.zooms.Promote(asked, age_, tap.quota, numbers_);
  has_unwritten_ |= has_pins || has_zooms;
  // Their order decides who gets the room, if the table has too little.
  if (has_pins || has_zooms) MarkStale(tap);
}

void Taps::Age() {
  ++age_;
  for (auto& [id, tap] : taps_) {
    size_t kept = tap.pins.size();
    while (kept > tap.reserved && age_ - tap.pins.marks()[kept - 1].asked_at >= kPooledPinWindows)
      --kept;
    if (tap.pins.CutTo(kept)) MarkStale(tap);
    AgeZooms(tap);
  }
}

void Taps::AgeZooms(Tap& tap) {
  const auto is_old = [&](WishList::Mark mark) { return age_ - mark.asked_at >= kZoomWindows; };
  if (std::ranges::none_of(tap.zooms.marks(), is_old)) return;
  const program::Table& table = layout_->program->tables[tap.views[0]->table];
  const std::optional<uint32_t> operand = program::PrefixKeyOf(table);
  if (!operand) return;
  std::vector<Prefix> hosts;
  for (size_t rank = 0; rank < tap.pins.size(); ++rank) {
    if (!is_old(tap.pins.marks()[rank]))
      hosts.push_back(program::AddressIn(table.keys, AsKey(tap.pins.KeyAt(rank)), *operand));
  }
  hosts = program::Outermost(std::move(hosts));
  for (size_t rank = 0; rank < tap.zooms.size(); ++rank) {
    if (!program::Overlap(ZoomOf(tap.zooms.KeyAt(rank)), hosts).empty())
      tap.zooms.marks()[rank].asked_at = age_;
  }
  if (tap.zooms.EraseIf(is_old)) MarkStale(tap);
}

// Returns how many entries it wrote.
int64_t Taps::LendHosts(int64_t writes) {
  bool stale = lender_lacked_writes_;
  for (const uint32_t table : layout_->program->zoom.hosts.tables) {
    if (refinements_[table] != nullptr) continue;
    stale = true;
    std::vector<Words> keys;
    keys.reserve(KnownPins(table).size());
    for (const WantedPin& pin : KnownPins(table)) keys.push_back(pin.key());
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
  const auto needs_room = [&](Words key) { return key.size() == key_words && !lent.Has(key); };
  KeyNumbers& pinned = numbers_;
  pinned.Reset(key_words, wishes);
  for (const auto& [view, tap] : tables_[table].views) {
    for (size_t i = 0; i < std::min(tap->reserved, tap->pins.size()); ++i) {
      if (needs_room(tap->pins.KeyAt(i))) pinned.Add(tap->pins.KeyAt(i));
    }
    if (tap->pins.size() > tap->reserved) borrowers.push_back(tap);
  }
  for (size_t turn = 0; !borrowers.empty(); ++turn) {
    std::erase_if(borrowers, [&](Tap* tap) {
      const size_t next = tap->reserved + turn;
      if (next >= tap->pins.size()) return true;
      const Words key = tap->pins.KeyAt(next);
      if (!needs_room(key)) return false;
      if (pinned.size() < room) {
        pinned.Add(key);
      } else if (!pinned.Has(key)) {
        tap->pins.CutTo(next);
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
    const auto collect = [&, &tap = tap](std::span<WishList::Mark> wishes) {
      for (size_t rank = 0; rank < wishes.size(); ++rank) {
        if (!wishes[rank].written) unwritten.push_back({rank, {&tap, &wishes[rank].written}});
      }
    };
    collect(tap.pins.marks());
    collect(tap.zooms.marks());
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
  std::erase_if(left,
                [&](const auto& one) { return one.second->pins.words() != layout.key_words; });
  size_t most = 0;
  for (const auto& [view, tap] : left) most += tap->pins.size();
  pins.reserve(most);
  for (uint32_t rank = 0; !left.empty(); ++rank) {
    std::erase_if(left, [&](const auto& one) { return rank >= one.second->pins.size(); });
    for (const auto& [view, tap] : left) {
      const uint32_t region = layout.RegionFor(*view, tap->pins.KeyAt(rank));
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
      if (!only_written || tap->zooms.marks()[rank].written)
        zooms.push_back({rank, ZoomOf(tap->zooms.KeyAt(rank))});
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
    if (pin.IsWritten()) entries.pins.push_back({pin.region, AsKey(pin.key())});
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
    if (pin.IsWritten()) pins.push_back({pin.region, pin.key()});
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
