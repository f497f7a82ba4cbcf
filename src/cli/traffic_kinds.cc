#include "cli/traffic_kinds.h"

#include <fmt/ranges.h>

#include <map>

#include "packet/protocols.h"

namespace needlepoint::cli {
namespace {

constexpr std::array kTcpFlagNames = {"FIN", "SYN", "RST", "PSH", "ACK", "URG"};  // By bit.
constexpr uint32_t kNamedTcpFlags = (1U << kTcpFlagNames.size()) - 1;
constexpr int64_t kMostNamedPorts = 10;  // A port needs one in so many of the like packets,
constexpr int64_t kFewestPacketsOfPort = 5;

std::optional<uint32_t> EitherField(const Packet& packet, Field one, Field other) {
  if (packet.Has(one)) return packet.Bits(one);
  return packet.Has(other) ? std::optional(packet.Bits(other)) : std::nullopt;
}

TrafficKind KindWithoutPorts(const Packet& packet) {
  TrafficKind kind{.protocol = packet.Bits(Field::kNetProto),
                   .icmp_type = EitherField(packet, Field::kIcmpType, Field::kIcmpv6Type)};
  if (packet.Has(Field::kTcpFlags)) kind.tcp_flags = packet.Bits(Field::kTcpFlags) & kNamedTcpFlags;
  return kind;
}

// `kinds` has one for each packet.
void NameCommonPorts(std::span<const SampledPacket> packets, Field tcp, Field udp,
                     std::optional<uint32_t> TrafficKind::*port, std::vector<TrafficKind>& kinds) {
  std::map<TrafficKind, double> alike;
  std::map<TrafficKind, KindOfSample> with_port;
  std::vector<TrafficKind> finer = kinds;
  for (size_t i = 0; i < kinds.size(); ++i) {
    finer[i].*port = EitherField(packets[i].headers, tcp, udp);
    alike[kinds[i]] += packets[i].weight;
    ++with_port[finer[i]].packets;
    with_port[finer[i]].weight += packets[i].weight;
  }
  for (size_t i = 0; i < kinds.size(); ++i) {
    const KindOfSample& own = with_port[finer[i]];
    if (own.packets >= kFewestPacketsOfPort && own.weight * kMostNamedPorts >= alike[kinds[i]])
      kinds[i] = finer[i];
  }
}

std::vector<std::string_view> TcpFlagNames(uint32_t flags, size_t letters) {
  std::vector<std::string_view> names;
  for (size_t bit = 0; bit < kTcpFlagNames.size(); ++bit) {
    if ((flags >> bit & 1) != 0) names.emplace_back(kTcpFlagNames[bit], letters);
  }
  return names;
}

// All of those that are set, and none of the others.
std::string FlowspecFlags(uint32_t flags) {
  const auto letters = [](uint32_t some) {
    return fmt::to_string(fmt::join(TcpFlagNames(some, 1), ""));
  };
  if (flags == 0) return "!" + letters(~flags);
  return "=" + letters(flags) + (flags == kNamedTcpFlags ? "" : "&!" + letters(~flags));
}

std::string ProtocolName(uint32_t protocol) {
  switch (protocol) {
    case kProtoTcp:
      return "TCP";
    case kProtoUdp:
      return "UDP";
    case kProtoIcmp:
    case kProtoIcmpv6:
      return "ICMP";
    case kProtoGre:
      return "GRE";
    case kProtoEsp:
      return "ESP";
    default:
      return fmt::format("protocol {}", protocol);
  }
}

}  // namespace

std::vector<KindOfSample> SortIntoKinds(std::span<const SampledPacket> packets) {
  std::vector<TrafficKind> kinds;
  for (const SampledPacket& packet : packets) kinds.push_back(KindWithoutPorts(packet.headers));
  NameCommonPorts(packets, Field::kTcpSrcPort, Field::kUdpSrcPort, &TrafficKind::source_port,
                  kinds);
  NameCommonPorts(packets, Field::kTcpDstPort, Field::kUdpDstPort, &TrafficKind::destination_port,
                  kinds);
  std::map<TrafficKind, size_t> places;
  std::vector<KindOfSample> sorted;
  for (size_t i = 0; i < kinds.size(); ++i) {
    const Prefix source = packets[i].headers.Address(Field::kNetSrc);
    // A rule for a port matches first fragments too.
    if (packets[i].headers.Bits(Field::kNetFragment) != 0 && !kinds[i].source_port &&
        !kinds[i].destination_port) {
      kinds[i] = {.protocol = kinds[i].protocol, .fragments = true};
    }
    const auto [place, is_new] = places.try_emplace(kinds[i], sorted.size());
    if (is_new) sorted.push_back({.kind = kinds[i], .sources = source});
    KindOfSample& sample = sorted[place->second];
    ++sample.packets;
    sample.weight += packets[i].weight;
    sample.bytes += packets[i].weight * packets[i].headers.Bits(Field::kFrameLen);
    while (sample.sources.length > 0 && !sample.sources.Contains(source))
      sample.sources = sample.sources.Truncated(sample.sources.length - 1);
  }
  std::ranges::stable_sort(sorted, std::greater(), &KindOfSample::weight);
  return sorted;
}

std::string NameOf(const TrafficKind& kind) {
  std::string name = ProtocolName(kind.protocol);
  if (kind.fragments) name += " fragments";
  if (kind.tcp_flags == 0) {
    name += " without flags";
  } else if (kind.tcp_flags) {
    name += fmt::format(" {}", fmt::join(TcpFlagNames(*kind.tcp_flags, 3), "+"));
  }
  if (kind.icmp_type) name += fmt::format(" type {}", *kind.icmp_type);
  if (kind.source_port) name += fmt::format(" from port {}", *kind.source_port);
  if (kind.destination_port) name += fmt::format(" to port {}", *kind.destination_port);
  return name;
}

Prefix NetOf(const Prefix& address) { return address.Truncated(address.v6 ? 48 : 24); }

std::vector<std::string> FlowspecMatch(const Prefix& victim, const KindOfSample& sample) {
  const TrafficKind& kind = sample.kind;
  std::vector<std::string> words = {"destination", FormatPrefix(victim)};
  const auto add = [&](const char* name, const std::string& value) {
    words.insert(words.end(), {name, value});
  };
  const auto add_number = [&](const char* name, std::optional<uint32_t> number) {
    if (number) add(name, fmt::format("=={}", *number));
  };
  const Prefix host = victim.v6 ? Prefix::V6(0, 0) : Prefix::V4(0);
  if (sample.sources.length >= NetOf(host).length) add("source", FormatPrefix(sample.sources));
  add_number("protocol", kind.protocol);
  add_number("source-port", kind.source_port);
  add_number("destination-port", kind.destination_port);
  add_number("icmp-type", kind.icmp_type);
  if (kind.tcp_flags) add("tcp-flags", FlowspecFlags(*kind.tcp_flags));
  if (kind.fragments) words.insert(words.end(), {"fragment", "=is-fragment", "=first-fragment"});
  return words;
}

}  // namespace needlepoint::cli
