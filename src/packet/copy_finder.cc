#include "packet/copy_finder.h"

#include "base/hash.h"
#include "packet/link_layer.h"

namespace needlepoint {
namespace {

constexpr Nanos kLongestForwarding = kSecond;
constexpr Nanos kLongestBetweenStackedInterfaces = kMillisecond;
constexpr size_t kMostPacketsAGeneration = 1 << 17;
constexpr size_t kMostStackedInterfaces = 64;

// Where a record was taken.
struct Place {
  Direction direction = Direction::kUnknown;
  bool stacks = false;  // It may be one of several interfaces that lie on top of each other.
  uint32_t interface = 0;
  std::string_view neighbor;  // The link address that it came from.
};

Place PlaceOf(const CaptureReader::Record& record) {
  const auto cooked = [](uint32_t type) { return type == 4 ? Direction::kOut : Direction::kIn; };
  const std::string_view bytes = record.frame.bytes;
  if (bytes.size() < 20) return {};
  switch (record.frame.link) {
    case Link::kLinuxCooked:
      return {cooked(Load16(bytes, 0)), true, 0, bytes.substr(6, 6)};
    case Link::kLinuxCooked2:
      return {cooked(Load8(bytes, 10)), true, Load32(bytes, 4), bytes.substr(12, 6)};
    default:
      return {record.direction};
  }
}

// Equal in every process, so that all find the same copies.
uint64_t HashPart(uint64_t hash, std::string_view bytes, size_t at, size_t count) {
  uint64_t word = 0;
  for (const char byte : After(bytes, at).substr(0, count)) {
    word = word << 8 | static_cast<uint8_t>(byte);
    if (word >> 56 != 0) hash = Mix(hash, std::exchange(word, 0));
  }
  return Mix(hash, word);
}

// Of what forwarding leaves alone, with the source and with the destination: address translation
// changes one of them.
std::array<uint64_t, 2> Fingerprints(const Unwrapped& frame) {
  constexpr size_t kArpBytes = 28;
  const std::string_view ip = frame.rest.bytes;
  const bool v4 = frame.type == kEtherIpv4 && ip.size() >= kIpv4HeaderBytes;
  if (!v4 && (frame.type != kEtherIpv6 || ip.size() < kIpv6HeaderBytes)) {
    const uint64_t hash = HashPart(frame.type, ip, 0, kArpBytes);
    return {hash, hash};
  }
  const uint32_t protocol = Load8(ip, v4 ? 9 : 6);
  const size_t header_bytes = v4 ? (Load8(ip, 0) & 0xf) * 4 : kIpv6HeaderBytes;
  const size_t length = v4 ? Load16(ip, 2) : header_bytes + Load16(ip, 4);
  const std::string_view transport = After(length == 0 ? ip : ip.substr(0, length), header_bytes);
  const bool has_ports = protocol == kProtoTcp || protocol == kProtoUdp;

  uint64_t hash = HashPart(Mix(protocol, length), ip, 4, v4 ? 4 : 0);  // The number and offset.
  hash = protocol == kProtoTcp   ? HashPart(hash, transport, 4, 10)
         : protocol == kProtoUdp ? HashPart(hash, transport, 8, 8)
                                 : HashPart(HashPart(hash, transport, 0, 2), transport, 6, 10);
  const auto with_end = [&](size_t end) {
    const size_t width = v4 ? 4 : 16;
    const uint64_t address = HashPart(hash + end, ip, (v4 ? 12 : 8) + end * width, width);
    return HashPart(address, transport, 2 * end, has_ports ? 2 : 0);
  };
  return {with_end(0), with_end(1)};
}

}  // namespace

bool CopyFinder::Check(const CaptureReader::Record& record) {
  const Place place = PlaceOf(record);
  if (place.direction == Direction::kUnknown) return false;
  const Unwrapped frame = Unwrap(record.frame);
  if (frame.cut) return false;
  const auto [source, destination] = Fingerprints(frame);
  Age(record.time);
  if (place.direction == Direction::kIn) {
    recent_.arrivals[source] = record.time;
    recent_.arrivals[destination] = record.time;
  } else if (Arrived(source, record.time) || Arrived(destination, record.time)) {
    return true;
  }
  if (!place.stacks) return false;
  const uint64_t packet = Mix(source, destination + static_cast<uint64_t>(place.direction));
  return PassedAnotherInterface(HashPart(packet, place.neighbor, 0, place.neighbor.size()),
                                Mix(place.interface, frame.vlan_tag.has_value() ? 1 : 0),
                                record.time);
}

void CopyFinder::Age(Nanos time) {
  const size_t held = std::max(recent_.arrivals.size() / 2, recent_.sightings.size());
  if (std::abs(time - recent_since_) <= kLongestForwarding && held < kMostPacketsAGeneration)
    return;
  older_ = std::exchange(recent_, {});
  recent_since_ = time;
}

bool CopyFinder::Arrived(uint64_t packet, Nanos time) const {
  return std::ranges::any_of(std::array{&recent_, &older_}, [&](const Generation* generation) {
    const auto found = generation->arrivals.find(packet);
    return found != generation->arrivals.end() &&
           std::abs(time - found->second) <= kLongestForwarding;
  });
}

bool CopyFinder::PassedAnotherInterface(uint64_t packet, uint64_t interface, Nanos time) {
  const auto [entry, is_new] = recent_.sightings.try_emplace(packet);
  Sightings& seen = entry->second;
  if (is_new) {
    const auto old = older_.sightings.find(packet);
    if (old != older_.sightings.end()) seen = old->second;
  }
  if (std::abs(time - seen.last) > kLongestBetweenStackedInterfaces ||
      seen.by_interface.size() == kMostStackedInterfaces) {
    seen = {};
  }
  seen.last = time;
  const auto here =
      std::ranges::find(seen.by_interface, interface, &std::pair<uint64_t, uint32_t>::first);
  const uint32_t count =
      ++(here != seen.by_interface.end() ? *here : seen.by_interface.emplace_back(interface, 0))
            .second;
  if (count <= seen.most) return true;
  seen.most = count;
  return false;
}

}  // namespace needlepoint
