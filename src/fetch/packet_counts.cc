#include "fetch/packet_counts.h"

#include <algorithm>

#include "base/saturating.h"
#include "program/match.h"

namespace needlepoint::fetch {
namespace {

// Whether `counts` counts each packet that reaches `distinct`, if it has a region for its key.
bool CountsAllPacketsOf(const program::Table& counts, const program::Table& distinct) {
  if (counts.kind != program::TableKind::kReduce || counts.keys != distinct.keys ||
      counts.period != distinct.period || !counts.zoom_levels.empty() ||
      !counts.region_keys.empty() || (counts.route_field && !program::RoutedKey(counts))) {
    return false;
  }
  const std::vector<Field> present = program::NeededFields(distinct);
  const auto is_implied = [&](Field needed) {
    return std::ranges::any_of(
        present, [&](Field field) { return (Info(field).present & ~Info(needed).present) == 0; });
  };
  return program::Covers(counts.match, distinct.match) &&
         std::ranges::all_of(program::NeededFields(counts), is_implied);
}

uint64_t MostPackets(const program::Reading& reading) {
  const bool has_no_rest = reading.whole && reading.spills == 0 && !reading.counted.empty();
  return has_no_rest ? reading.counted[0] : reading.Most(0);
}

}  // namespace

const ViewMap* PacketCounts::ViewFor(const program::Key& key) const {
  if (!views_) {
    std::vector<bool> suits;
    suits.reserve(program_.tables.size());
    for (const program::Table& table : program_.tables)
      suits.push_back(CountsAllPacketsOf(table, distinct_));
    views_.emplace();
    for (const program::View& view : program_.views) {
      if (suits[view.table])
        views_->push_back(std::make_unique<ViewMap>(program_, view, topology_));
    }
  }
  for (const std::unique_ptr<ViewMap>& map : *views_) {
    if (!map->CellsOf(key).empty()) return map.get();
  }
  return nullptr;
}

bool PacketCounts::CanCount(const program::Key& key, std::span<const uint32_t> askable) const {
  const auto found = asked_.find(key);
  if (found == asked_.end()) return ViewFor(key) != nullptr;
  const std::vector<std::optional<uint64_t>>& most = found->second.most;
  return std::ranges::count(most, program::kUnbounded) == 0 &&
         std::ranges::any_of(askable, [&](uint32_t s) { return !most[s]; });
}

void PacketCounts::Ask(const program::Key& key, std::span<const uint32_t> askable,
                       RoundBuilder& round) {
  const program::Ask blank{.view = ViewFor(key)->view().id, .window = window_};
  Asked& asked = asked_.try_emplace(key, Asked{blank.view}).first->second;
  asked.most.resize(topology_.switches.size());
  for (const uint32_t s : askable) {
    if (asked.most[s]) continue;
    program::Ask* ask = round.Buy(s, blank, 1);
    if (ask == nullptr) return;
    if (!round.rehearsal()) ask->probes.push_back({key, 0});
  }
}

void PacketCounts::Absorb(uint32_t s, const program::Ask& ask, const program::Section& section) {
  if (asked_.empty() || ask.window != window_) return;
  absl::flat_hash_map<program::Key, uint64_t> read;
  for (const auto* readings : {&section.entries, &section.keys}) {
    for (const program::Reading& reading : *readings) read[reading.key] = MostPackets(reading);
  }
  const size_t cut_off = section.withheld ? section.withheld->probes : 0;
  for (size_t i = 0; i + cut_off < ask.probes.size(); ++i) {
    const auto& [key, cutoff] = ask.probes[i];
    const auto found = asked_.find(key);
    if (found == asked_.end() || found->second.view != ask.view || cutoff > 0) continue;
    found->second.most[s] =
        section.state == program::Section::State::kComplete ? read[key] : program::kUnbounded;
  }
}

uint64_t PacketCounts::Most(const program::Key& key, const std::vector<bool>& absent) const {
  const auto found = asked_.find(key);
  if (found == asked_.end()) return program::kUnbounded;
  uint64_t most = 0;
  for (size_t s = 0; s < absent.size(); ++s) {
    const uint64_t more = absent[s] ? 0 : found->second.most[s].value_or(program::kUnbounded);
    AddSaturating(most, more);
  }
  return most;
}

}  // namespace needlepoint::fetch
