#include "packet/undirected_copies.h"

#include <tuple>

#include "base/hash.h"
#include "packet/fingerprint.h"

namespace needlepoint {

void UndirectedCopies::Add(const CaptureReader::Record& record, uint64_t number, uint64_t interface,
                           Copies& copies) {
  constexpr size_t kAddressBytes = 12;
  const Unwrapped frame = Unwrap(record.frame);
  if (frame.cut) return;
  const Fingerprint print = FingerprintOf(frame);
  const bool has_addresses = record.frame.link == Link::kEthernet;
  const Place here = {interface,
                      MixBytes(0, record.frame.bytes.substr(0, has_addresses ? kAddressBytes : 0)),
                      print.ttl,
                      print.is_fragment,
                      print.is_distinctive,
                      {{number, record.time}}};
  places_.MoveTo(record.time);
  const std::array<std::pair<Likeness, uint64_t>, 5> keys = {
      {{Likeness::kPacket, Mix(print.with_source, print.with_destination)},
       {Likeness::kContent, print.content},
       {Likeness::kNumberAndOneEnd, Mix(print.number, print.source)},
       {Likeness::kNumberAndOneEnd, Mix(print.number, print.destination)},
       {Likeness::kNumber, print.number}}};
  for (const auto& [likeness, hash] : keys) {
    const uint64_t key = hash + static_cast<uint64_t>(likeness);
    if (likeness > Likeness::kContent && !print.has_number) break;
    // The number alone is a weak sign, so it waits for another sign of translation.
    if (likeness != Likeness::kNumber || !copies.doubtful().empty()) {
      Compare(here, likeness, key, copies);
    }
    Remember(here, key);
    if (copies.Has(number) || print.ttl == 0 || !print.is_distinctive) break;
  }
}

bool UndirectedCopies::Follows(const Place& later, const Place& earlier, Likeness likeness) {
  if (later.interface == earlier.interface) return false;
  if (later.ttl + 1 == earlier.ttl) return likeness <= Likeness::kContent || later.is_fragment;
  return likeness == Likeness::kPacket && later.is_distinctive && later.ttl == earlier.ttl &&
         later.link_addresses == earlier.link_addresses &&
         std::tie(earlier.kept.front().time, earlier.interface) <
             std::tie(later.kept.front().time, later.interface);
}

// A translated or fragmented packet may be another one, as when a flood's sources differ by a hop.
// So may the same frame at two interfaces, if it also repeats at one.
void UndirectedCopies::Compare(const Place& here, Likeness likeness, uint64_t key, Copies& copies) {
  const Kept& record = here.kept.front();
  const auto is_near = [&](const Kept& other) {
    return std::abs(other.time - record.time) <= kLongestForwarding;
  };
  for (Places* places : places_.Find(key)) {
    if (places == nullptr) continue;
    for (Place& other : *places) {
      if (!is_near(other.kept.back())) continue;
      const bool certain =
          likeness == Likeness::kPacket && (other.ttl != here.ttl || other.kept.size() == 1);
      if (Follows(here, other, likeness)) copies.Add(record.record, record.time, certain);
      if (!Follows(other, here, likeness)) continue;
      for (const Kept& copy : other.kept) {
        if (is_near(copy)) copies.Add(copy.record, copy.time, certain);
      }
      // The last one stays, to be the original of copies at further interfaces.
      other.kept.erase(other.kept.begin(), other.kept.end() - 1);
    }
  }
}

void UndirectedCopies::Remember(const Place& here, uint64_t key) {
  Places& places = places_[key];
  const auto same = std::ranges::find_if(places, [&](const Place& other) {
    return std::tie(other.interface, other.link_addresses, other.ttl, other.is_fragment) ==
           std::tie(here.interface, here.link_addresses, here.ttl, here.is_fragment);
  });
  if (same != places.end()) {
    same->kept.push_back(here.kept.front());
  } else if (places.size() < kMostPlacesOfAPacket) {
    places.push_back(here);
  }
}

}  // namespace needlepoint
