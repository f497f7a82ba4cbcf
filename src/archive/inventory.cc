#include "archive/inventory.h"

#include "delivery/log.h"
#include "store/keys.h"
#include "store/record.h"

namespace needlepoint::archive {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Ending, window, carried_over)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Lineage, id, epoch, start, earlier)

namespace {

constexpr const char* kLineageKey = "archive/lineage";
constexpr const char* kHeldPrefix = "archive/held/";

// The places of the reads.
enum Place : uint8_t { kFloor, kResultsSettled, kEventsSettled, kEpoch, kLineage, kHeld, kRepeats };

struct Holding {
  uint64_t lineage = 0;
  std::vector<std::pair<Window, Window>> spans;
  Nanos keep = kNever;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Holding, lineage, spans, keep)

std::string HeldKey(size_t planner) { return kHeldPrefix + std::to_string(planner); }

Ending EndingAt(Window floor, const store::TxnResult& read) {
  Ending ending{floor};
  if (read.entries.size() <= kRepeats) return ending;
  for (const store::Entry& entry : read.entries[kRepeats]) {
    const std::optional<store::RepeatedWindows> one = store::ParseRepeated(entry);
    if (one && one->first < floor && floor <= one->last) ending.carried_over.insert(one->query);
  }
  return ending;
}

absl::StatusOr<Lineage> DecodeLineage(const store::TxnResult& read, Window floor) {
  const std::string epoch = read.entries[kEpoch].empty() ? "" : read.entries[kEpoch][0].value;
  if (read.entries[kLineage].empty()) return Lineage{.epoch = epoch, .start = floor};
  NP_ASSIGN_OR_RETURN(Lineage lineage,
                      store::ParseRecord<Lineage>(read.entries[kLineage][0].value));
  if (lineage.epoch == epoch) return lineage;
  lineage.earlier[std::exchange(lineage.id, 0)] = {};
  for (auto& [id, ending] : lineage.earlier) {
    if (ending.window >= floor) ending = EndingAt(floor, read);
  }
  lineage.start = std::min(lineage.start, floor);
  lineage.epoch = epoch;
  return lineage;
}

// A damaged record claims nothing, and its planner writes it again.
Holding HoldingOf(const std::vector<store::Entry>& entries, size_t planner) {
  const auto entry = std::ranges::find(entries, HeldKey(planner), &store::Entry::key);
  if (entry == entries.end()) return {};
  return store::ParseRecord<Holding>(entry->value).value_or(Holding{});
}

Windows ValidWindows(const Holding& holding, const Lineage& lineage) {
  Windows held;
  for (const auto& [first, end] : holding.spans) held += Span(first, end);
  return held & lineage.ValidFor(holding.lineage);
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

store::Txn Inventory::Reads(bool for_client, bool with_repeats) {
  store::Txn txn{.then = {store::kFloor.Read(), delivery::kResultLog.settled.Read(),
                          delivery::kEventLog.settled.Read(), store::Get({store::kEpochKey}),
                          store::Get({kLineageKey}), store::Get(store::PrefixRange(kHeldPrefix))},
                 .for_client = for_client};
  if (with_repeats) txn.then.push_back(store::Get(store::kRepeats.From(0)));
  return txn;
}

absl::StatusOr<Inventory> Inventory::Decode(const store::TxnResult& read, size_t planners,
                                            const std::vector<std::string>& zones) {
  const bool spread = std::ranges::adjacent_find(zones, std::not_equal_to()) != zones.end();
  Inventory inventory{.revision = read.revision,
                      .closed = std::min(delivery::DecodeSettled(read.entries[kResultsSettled]),
                                         delivery::DecodeSettled(read.entries[kEventsSettled]))};
  NP_ASSIGN_OR_RETURN(inventory.floor, store::WindowMark::Decode(read.entries[kFloor]));
  NP_ASSIGN_OR_RETURN(inventory.lineage, DecodeLineage(read, inventory.floor));
  for (size_t planner = 0; planner < planners; ++planner) {
    const Holding holding = HoldingOf(read.entries[kHeld], planner);
    inventory.keeps.push_back(holding.keep);
    const Windows& held = inventory.held.emplace_back(ValidWindows(holding, inventory.lineage));
    if (planners == 1) inventory.safe = held;
    for (size_t other = 0; other < planner; ++other) {
      if (!spread || zones[other] != zones[planner]) inventory.safe += held & inventory.held[other];
    }
    inventory.anywhere += held;
  }
  return inventory;
}

Nanos Inventory::AgreedKeep() const {
  std::vector<Nanos> sorted = keeps;
  std::ranges::sort(sorted);
  return sorted.empty() ? kNever : sorted[sorted.size() == 1 ? 0 : 1];
}

store::Txn Inventory::PutLineage(Lineage next) const {
  std::erase_if(next.earlier, [&](const auto& one) { return one.second.window <= next.start; });
  return {.conditions = {store::UnchangedSince({kLineageKey}, revision),
                         store::UnchangedSince({store::kEpochKey}, revision)},
          .then = {store::Put(kLineageKey, store::FormatRecord(next))}};
}

store::Txn Inventory::PutHeld(uint32_t planner, const Windows& windows, Nanos keep) const {
  Holding holding{.lineage = lineage.id, .keep = keep};
  for (const Span& span : windows) holding.spans.emplace_back(span.lower(), span.upper());
  return {.conditions = {store::UnchangedSince({HeldKey(planner)}, revision)},
          .then = {store::Put(HeldKey(planner), store::FormatRecord(holding))}};
}

}  // namespace needlepoint::archive
