// When a reader turns to the prefix row, and where it asks the switches to zoom.
#include <algorithm>

#include "fetch/keyed_reader.h"

namespace needlepoint::fetch {

// Only for unnamed keys that nothing else will clear. In triage, naming needs every tuple.
void KeyedReader::AskByPrefix(RoundBuilder& round) {
  if (triage_ || allowance_ == 0 || !prefixes_.CanAsk()) return;
  const auto is_stuck = [](const auto& crowd) { return crowd.second == Remedy::kNone; };
  if (flooded_ || std::ranges::any_of(crowd_remedies_, is_stuck))
    prefixes_.Ask(blank_, askable_, cutoffs_, round);
}

// A pin settles a key that stays. Only where doubt comes back may the flood be moving in its net.
std::vector<Prefix> KeyedReader::ZoomsForDoubts() const {
  if (unsettled_.empty() || !Leads()) return {};
  const Hints* last = setup_.run->hints.get();
  std::vector<const program::Key*> keys;
  for (const uint64_t packed : unsettled_) {
    const Doubt doubt = Doubt::Unpack(packed);
    if (last == nullptr || last->exact || doubt.about != Doubt::About::kKey) continue;
    const KeyRecord& key = ledger_.keys()[doubt.index];
    if (key.cell != nullptr && IsHeavy(key) && !key.IsPinned()) keys.push_back(&key.key);
  }
  return prefixes_.ZoomsFor(keys);
}

}  // namespace needlepoint::fetch
