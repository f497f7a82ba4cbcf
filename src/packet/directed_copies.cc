#include "packet/directed_copies.h"

#include "base/hash.h"

namespace needlepoint {
namespace {

constexpr Nanos kLongestBetweenStackedInterfaces = kMillisecond;

// Where a record was taken.
struct Place {
  Direction direction = Direction::kUnknown;
  bool stacks = false;  // It may be one of several interfaces that lie on top of each other.
  std::optional<uint32_t> interface;
  std::string_view neighbor;  // The link address that it came from.
};

Place PlaceOf(const CaptureReader::Record& record) {
  const auto cooked = [](uint32_t type) { return type == 4 ? Direction::kOut : Direction::kIn; };
  const std::string_view bytes = record.frame.bytes;
  if (bytes.size() < 20) return {};
  switch (record.frame.link) {
    case Link::kLinuxCooked:
      return {cooked(Load16(bytes, 0)), true, std::nullopt, bytes.substr(6, 6)};
    case Link::kLinuxCooked2:
      return {cooked(Load8(bytes, 10)), true, Load32(bytes, 4), bytes.substr(12, 6)};
    default:
      return {record.direction};
  }
}

// An outgoing packet was forwarded if one that came in has any of these in common with it. The
// first three leave the TTL out, for bridges. With the others, a router may have translated both
// addresses, or cut the packet into fragments or segments.
std::array<uint64_t, 7> SignsOfForwarding(const Fingerprint& print, int arriving_ttl) {
  return {print.with_source,
          print.with_destination,
          Mix(print.source, print.destination),
          Mix(print.content, arriving_ttl),
          Mix(print.has_number ? print.number : print.content, arriving_ttl),
          Mix(print.source, arriving_ttl),
          Mix(print.destination, arriving_ttl)};
}

}  // namespace

bool DirectedCopies::Add(const CaptureReader::Record& record, uint64_t number, Copies& copies) {
  const Place place = PlaceOf(record);
  if (place.direction == Direction::kUnknown) return false;
  const Unwrapped frame = Unwrap(record.frame);
  if (frame.cut) return true;
  const Fingerprint print = FingerprintOf(frame);
  arrivals_.MoveTo(record.time);
  if (place.direction == Direction::kIn) {
    for (const uint64_t sign : SignsOfForwarding(print, print.ttl)) arrivals_[sign] = record.time;
  } else if (WasForwarded(print, record.time)) {
    copies.Add(number, record.time, /*certain=*/true);
    return true;
  }
  if (!place.stacks) return true;

  const uint64_t packet =
      Mix(print.with_source, print.with_destination + static_cast<uint64_t>(place.direction));
  const Sighting sighting =
      Sight(MixBytes(packet, place.neighbor),
            Mix(place.interface.value_or(0), frame.vlan_tag.has_value() ? 1 : 0), record.time);
  if (sighting == Sighting::kAtAnotherInterface) copies.Add(number, record.time, /*certain=*/true);
  // Where records name no interface, a bond or a bridge shows only in that numbered packets repeat.
  if (sighting == Sighting::kRepeated && !place.interface) {
    hides_stacked_interfaces_ |= print.has_number;
    if (hides_stacked_interfaces_) copies.Add(number, record.time, /*certain=*/false);
  }
  return true;
}

bool DirectedCopies::WasForwarded(const Fingerprint& print, Nanos time) {
  return std::ranges::any_of(SignsOfForwarding(print, print.ttl + 1), [&](uint64_t sign) {
    return std::ranges::any_of(arrivals_.Find(sign), [&](const Nanos* arrival) {
      return arrival != nullptr && std::abs(time - *arrival) <= kLongestForwarding;
    });
  });
}

DirectedCopies::Sighting DirectedCopies::Sight(uint64_t packet, uint64_t interface, Nanos time) {
  sightings_.MoveTo(time);
  const auto [recent, older] = sightings_.Find(packet);
  Sightings& seen = recent != nullptr ? *recent : sightings_[packet];
  if (recent == nullptr && older != nullptr) seen = *older;
  if (std::abs(time - seen.last) > kLongestBetweenStackedInterfaces ||
      seen.by_interface.size() == kMostPlacesOfAPacket) {
    seen = {};
  }
  seen.last = time;
  const auto here =
      std::ranges::find(seen.by_interface, interface, &std::pair<uint64_t, uint32_t>::first);
  const uint32_t count =
      ++(here != seen.by_interface.end() ? *here : seen.by_interface.emplace_back(interface, 0))
            .second;
  if (count <= seen.most) return Sighting::kAtAnotherInterface;
  seen.most = count;
  return count == 1 ? Sighting::kFirst : Sighting::kRepeated;
}

}  // namespace needlepoint
