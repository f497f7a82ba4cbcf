#include "archive/inventory.h"

#include "delivery/log.h"
#include "delivery/output_cursor.h"
#include "store/keys.h"
#include "store/record.h"

namespace needlepoint::archive {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Ending, window, carried_over, discarded_from)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Lineage, id, epoch, start, earlier, undone,
                                                undone_archived, backed_up)

namespace {

constexpr const char* kLineageKey = "archive/lineage";
constexpr const char* kWholeLineageKey = "archive/whole-lineage";
constexpr const char* kKeepKey = "archive/keep";
constexpr const char* kHeldPrefix = "archive/held/";

// The places of the reads.
enum Place : uint8_t {
  kFloor,
  kResultsSettled,
  kEventsSettled,
  kEpoch,
  kLineage,
  kHeld,
  kKeep,
  kWholeLineage,
  kRepeats,
  kDiscarded
};

struct Holding {
  uint64_t lineage = 0;
  std::vector<std::pair<Window, Window>> spans;
  Nanos keep = kNever;
  std::vector<std::pair<Window, Window>> undone;
  std::vector<std::pair<Window, Window>> in_memory;  // `spans` lacks these.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Holding, lineage, spans, keep, undone, in_memory)

struct KeepRecord {
  Nanos keep = 0;
  Window start = 0;  // When this was written.
  Window spared_from = 0;
  Window spared_until = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KeepRecord, keep, start, spared_from, spared_until)

Windows FromPairs(const std::vector<std::pair<Window, Window>>& pairs) {
  Windows windows;
  for (const auto& [first, end] : pairs) windows += Span(first, end);
  return windows;
}

std::vector<std::pair<Window, Window>> ToPairs(const Windows& windows) {
  std::vector<std::pair<Window, Window>> pairs;
  for (const Span& span : windows) pairs.emplace_back(span.lower(), span.upper());
  return pairs;
}

std::string HeldKey(size_t planner) { return kHeldPrefix + std::to_string(planner); }

// The first window of a discard that came after that revision, or kNever.
Window NewlyDiscarded(const store::TxnResult& read, store::Revision after) {
  Window first = kNever;
  if (read.entries.size() <= kDiscarded) return first;
  for (const store::Entry& entry : read.entries[kDiscarded]) {
    const std::optional<store::ResultId> id = delivery::kDiscards.Parse(entry.key);
    if (id && entry.modified > after) first = std::min(first, id->window);
  }
  return first;
}

Ending EndingAt(Window floor, Window discarded_from, const store::TxnResult& read) {
  Ending ending{.window = floor, .discarded_from = discarded_from};
  if (read.entries.size() <= kRepeats) return ending;
  for (const store::Entry& entry : read.entries[kRepeats]) {
    const std::optional<store::RepeatedWindows> one = store::ParseRepeated(entry);
    if (one && one->first < floor && floor <= one->last) ending.carried_over.insert(one->query);
  }
  return ending;
}

// What follows that lineage in a new epoch, but for its id and that epoch.
Lineage NextLineage(Lineage lineage, store::Revision written, const store::TxnResult& read,
                    Window floor, Window backup_end) {
  lineage.earlier[std::exchange(lineage.id, 0)] = {.discarded_from = kNever};
  const Window discarded = NewlyDiscarded(read, written);
  for (auto& [id, ending] : lineage.earlier) {
    ending.discarded_from = std::min(ending.discarded_from, discarded);
    if (ending.window >= floor) ending = EndingAt(floor, ending.discarded_from, read);
  }
  if (discarded == kNever)
    lineage.backed_up =
        ToPairs(FromPairs(lineage.backed_up) +
                (Windows(Span(0, backup_end)) - FromPairs(lineage.undone_archived)));
  lineage.SetUndone(discarded == kNever ? lineage.Undone() + Span(floor, kNever)
                                        : lineage.Undone() - Span(discarded, kNever));
  lineage.start = std::min(lineage.start, floor);
  return lineage;
}

// Puts back what a planner of level 1 has left out since the copy was written. True if that planner
// began an epoch.
bool MendLineage(const store::TxnResult& read, Window backup_end, Lineage& lineage) {
  const std::vector<store::Entry>& copy = read.entries[kWholeLineage];
  if (copy.empty() || copy[0].modified >= read.entries[kLineage][0].modified) return false;
  Lineage whole = store::ParseRecord<Lineage>(copy[0].value).value_or(Lineage{});
  const bool began_epoch = lineage.earlier.contains(whole.id);
  if (began_epoch) {
    const Window floor = lineage.EndingOf(whole.id).window;
    whole = NextLineage(std::move(whole), copy[0].modified, read, floor, backup_end);
  } else if (whole.id != lineage.id) {
    return false;
  }
  for (auto& [id, ending] : lineage.earlier)
    ending.discarded_from = whole.EndingOf(id).discarded_from;
  lineage.undone = std::move(whole.undone);
  lineage.undone_archived = std::move(whole.undone_archived);
  lineage.backed_up = std::move(whole.backed_up);
  return began_epoch;
}

absl::Status DecodeLineage(const store::TxnResult& read, Window backup_end, Inventory& inventory) {
  const std::string epoch = read.entries[kEpoch].empty() ? "" : read.entries[kEpoch][0].value;
  Lineage& lineage = inventory.lineage;
  lineage.start = inventory.floor;
  for (const store::Entry& stored : read.entries[kLineage]) {
    NP_ASSIGN_OR_RETURN(lineage, store::ParseRecord<Lineage>(stored.value));
    inventory.lineage_is_new = MendLineage(read, backup_end, lineage);
    if (lineage.epoch != epoch)
      lineage = NextLineage(std::move(lineage), stored.modified, read, inventory.floor, backup_end);
  }
  lineage.epoch = epoch;
  inventory.lineage_is_new |= lineage.id == 0;
  return absl::OkStatus();
}

// A damaged record claims nothing, and its planner writes it again.
Holding HoldingOf(const std::vector<store::Entry>& entries, size_t planner) {
  const auto entry = std::ranges::find(entries, HeldKey(planner), &store::Entry::key);
  if (entry == entries.end()) return {};
  return store::ParseRecord<Holding>(entry->value).value_or(Holding{});
}

void TakeKeep(const KeepRecord& record, Inventory& inventory) {
  Lineage& lineage = inventory.lineage;
  lineage.keep = record.keep;
  lineage.spared_from = record.spared_from;
  lineage.spared_until = record.spared_until;
  // A planner of level 1 may have been the first to act on a lower one.
  if (inventory.AgreedKeep() < record.keep) lineage.start = std::min(lineage.start, record.start);
}

}  // namespace

Ending Lineage::EndingOf(uint64_t lineage) const {
  const auto found = earlier.find(lineage);
  return found != earlier.end() ? found->second : Ending{};
}

Span Lineage::ValidFor(uint64_t lineage) const {
  if (lineage == id) return {start, kNever};
  const auto end = earlier.find(lineage);
  return {start, end == earlier.end() ? start : end->second.window};
}

// A lineage that the store has never heard of began after its backup was taken, so it saw none of
// the backup's own windows.
Windows Lineage::ValidIn(const SegmentId& segment, Layer layer) const {
  if (layer == Layer::kCurrent) return Windows(ValidIn(segment));
  if (segment.lineage == id) return {};
  Windows windows = Undone() & Span(std::max(start, segment.first), segment.end);
  if (const auto ending = earlier.find(segment.lineage); ending != earlier.end()) {
    windows &= Span(ending->second.window, ending->second.discarded_from);
  } else {
    windows -= FromPairs(backed_up);
  }
  return windows;
}

bool Lineage::Knows(const SegmentId& segment) const {
  return segment.lineage == id || earlier.contains(segment.lineage) ||
         intersects(Undone(), Span(segment.first, segment.end));
}

Windows Lineage::Undone() const { return FromPairs(undone); }

void Lineage::SetUndone(const Windows& windows) { undone = ToPairs(windows); }

void Lineage::SetKeep(Nanos agreed, Window now, Window grace) {
  if (agreed == kNever) return;  // Too few planners have said.
  if (agreed > keep) start = SparedFrom(now);
  if (agreed < keep) {
    spared_from = SparedFrom(now);
    spared_until = now + grace;
  }
  keep = agreed;
}

store::Txn Inventory::Reads(bool for_client, bool with_repeats) {
  store::Txn txn{.then = {store::kFloor.Read(), delivery::kResultLog.settled.Read(),
                          delivery::kEventLog.settled.Read(), store::Get({store::kEpochKey}),
                          store::Get({kLineageKey}), store::Get(store::PrefixRange(kHeldPrefix)),
                          store::Get({kKeepKey}), store::Get({kWholeLineageKey})},
                 .for_client = for_client};
  if (with_repeats) {
    txn.then.push_back(store::Get(store::kRepeats.From(0)));
    txn.then.push_back(store::Get(delivery::kDiscards.From(0)));
  }
  return txn;
}

absl::StatusOr<Inventory> Inventory::Decode(const store::TxnResult& read, size_t planners,
                                            const std::vector<std::string>& zones,
                                            Window backup_end) {
  const bool spread = std::ranges::adjacent_find(zones, std::not_equal_to()) != zones.end();
  Inventory inventory{.revision = read.revision,
                      .closed = std::min(delivery::DecodeSettled(read.entries[kResultsSettled]),
                                         delivery::DecodeSettled(read.entries[kEventsSettled]))};
  NP_ASSIGN_OR_RETURN(inventory.floor, store::WindowMark::Decode(read.entries[kFloor]));
  NP_RETURN_IF_ERROR(DecodeLineage(read, backup_end, inventory));
  for (const store::Entry& epoch : read.entries[kEpoch]) inventory.epoch_revision = epoch.modified;
  Lineage& lineage = inventory.lineage;
  for (size_t planner = 0; planner < planners; ++planner)
    inventory.keeps.push_back(HoldingOf(read.entries[kHeld], planner).keep);
  for (const store::Entry& entry : read.entries[kKeep])
    TakeKeep(store::ParseRecord<KeepRecord>(entry.value).value_or(KeepRecord{}), inventory);
  std::vector<Windows> written;
  for (size_t planner = 0; planner < planners; ++planner) {
    const Holding holding = HoldingOf(read.entries[kHeld], planner);
    const Span valid = lineage.ValidFor(holding.lineage);
    const Windows& held = written.emplace_back(FromPairs(holding.spans) & valid);
    if (planners == 1) inventory.safe = held;
    for (size_t other = 0; other < planner; ++other) {
      if (!spread || zones[other] != zones[planner]) inventory.safe += held & written[other];
    }
    inventory.on_some_disk += held;
    inventory.in_memory.push_back(FromPairs(holding.in_memory) & valid);
    inventory.anywhere += inventory.held.emplace_back(held + inventory.in_memory.back());
    inventory.undone_claimed += FromPairs(holding.undone);
    Windows& undone = inventory.held_undone.emplace_back();
    if (holding.lineage != inventory.lineage.id) continue;
    undone = FromPairs(holding.undone) & inventory.lineage.Undone() &
             Span(inventory.lineage.start, kNever);
    inventory.undone_anywhere += undone;
  }
  return inventory;
}

Windows Inventory::LostUndone() const {
  return (FromPairs(lineage.undone_archived) & lineage.Undone() & Span(lineage.start, kNever)) -
         undone_claimed;
}

Lineage Inventory::WithUndoneNoted() const {
  Lineage noted = lineage;
  noted.undone_archived = ToPairs(FromPairs(lineage.undone_archived) +
                                  (undone_anywhere - FromPairs(lineage.backed_up)));
  return noted;
}

Nanos Inventory::AgreedKeep() const {
  std::vector<Nanos> sorted = keeps;
  std::ranges::sort(sorted);
  return sorted.empty() ? kNever : sorted[sorted.size() == 1 ? 0 : 1];
}

store::Txn Inventory::PutLineage(Lineage next) const {
  // The ids stay, as they show whose files a planner may delete.
  for (auto& [id, ending] : next.earlier) {
    if (ending.window <= next.start) ending.carried_over.clear();
  }
  return {.conditions = {store::UnchangedSince({kLineageKey}, revision),
                         store::UnchangedSince({store::kEpochKey}, revision)},
          .then = {store::Put(kLineageKey, store::FormatRecord(next)),
                   store::Put(kWholeLineageKey, store::FormatRecord(next)),
                   store::Put(kKeepKey,
                              store::FormatRecord(KeepRecord{
                                  next.keep, next.start, next.spared_from, next.spared_until}))}};
}

store::Txn Inventory::PutHeld(uint32_t planner, const Windows& windows, const Windows& unwritten,
                              const Windows& undone, Nanos keep) const {
  const Holding holding{lineage.id, ToPairs(windows - unwritten), keep, ToPairs(undone),
                        ToPairs(unwritten)};
  return {.conditions = {store::UnchangedSince({HeldKey(planner)}, revision)},
          .then = {store::Put(HeldKey(planner), store::FormatRecord(holding))}};
}

}  // namespace needlepoint::archive
