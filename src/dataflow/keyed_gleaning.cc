// Gathering a follower's elements where so many spills were lost that the key cannot be ruled out,
// as when a few flooded hosts drown the rest of their network. Readings would then tell nothing.
// Ever more switches are asked for the elements that are not known yet, until there are enough.
#include <algorithm>

#include "dataflow/keyed_reader.h"

namespace needlepoint::dataflow {
namespace {

constexpr int kWideningBits = 3;  // Each round asks eight times as many switches.
constexpr int kMostWidenings = 4;

// Few switches have anything new of a key, so the fetches at one share this much room, and a tuple
// for each.
constexpr int64_t kSharedRoom = 24;

}  // namespace

// Those that a fetch names, so that no switch sends them again. None if there are too many.
std::vector<pipeline::Key> KeyedReader::KnownElements(const KeyRecord& key) {
  if (std::ssize(key.elements) > kMaxKnownElements) return {};
  std::vector<pipeline::Key> known(key.elements.begin(), key.elements.end());
  std::ranges::sort(known);
  return known;
}

bool KeyedReader::NeedsGleaning(const KeyRecord& key) const {
  if (std::ssize(key.elements) >= enough_ || enough_ > kMaxKnownElements || key.shift > 0)
    return false;
  for (const auto& [s, at] : key.at) {
    if (at.probed && std::cmp_greater_equal(at.counted[0], at.spills.count + enough_)) return true;
  }
  return false;
}

// Those that are known to hold most come first.
std::vector<uint32_t> KeyedReader::Ungleaned(const KeyRecord& key) const {
  std::vector<uint32_t> ungleaned = Holding(key);
  std::erase_if(ungleaned, [&](uint32_t s) { return key.at.Find(s)->sifted; });
  for (const uint32_t s : askable_) {
    const KeyRecord::AtSwitch* at = key.at.Find(s);
    if (at == nullptr || !(at->probed || at->sifted)) ungleaned.push_back(s);
  }
  return ungleaned;
}

void KeyedReader::Glean(KeyRecord& key, RoundBuilder& round) {
  std::vector<uint32_t> next = Ungleaned(key);
  next.resize(
      std::min(next.size(), size_t{1} << kWideningBits * std::min(key.fetches, kMostWidenings)));
  const int64_t lacking = enough_ - std::ssize(key.elements);
  pipeline::Fetch fetch{
      .of = pipeline::Fetch::Of::kKey, .key = key.key, .limit = static_cast<uint32_t>(lacking)};
  if (!round.rehearsal()) {
    fetch.known = KnownElements(key);
    ++key.fetches;
  }
  for (const uint32_t s : next) {
    pipeline::Ask* ask = round.Buy(s, blank_, next.size() == 1 ? lacking : 1);
    if (ask == nullptr) return;
    if (ask->fetches.empty()) round.Buy(s, blank_, std::min(kSharedRoom, round.room()));
    ask->fetches.push_back(fetch);
  }
}

}  // namespace needlepoint::dataflow
