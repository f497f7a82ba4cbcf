#include "packet/frame_survey.h"

#include <fmt/core.h>

#include "base/hash.h"
#include "packet/cut_fields.h"
#include "packet/frame_parser.h"
#include "packet/link_layer.h"

namespace needlepoint {
namespace {

constexpr uint64_t kFramesAllSampled = 1'000;
constexpr uint64_t kLongestSampleStep = 1'024;

struct Tunnel {
  std::string_view name;  // Empty if there is none.
  bool only_mirrors = false;
};

Tunnel GreTunnel(const Frame& frame, const Packet& packet) {
  const std::string_view ip = Unwrap(frame).rest.bytes;
  const std::string_view gre =
      After(ip, packet.Has(Field::kIpSrc) ? (Load8(ip, 0) & 0xf) * 4 : kIpv6HeaderBytes);
  const uint32_t type = gre.size() >= 4 ? Load16(gre, 2) : 0;
  if (type == 0x88be || type == 0x22eb) return {"ERSPAN", true};
  return {"GRE", type == kEtherArista};
}

Tunnel TunnelOf(const Frame& frame, const Packet& packet) {
  if (!packet.Has(Field::kNetProto)) return {};
  const uint32_t protocol = packet.Bits(Field::kNetProto);
  if (protocol == kProtoGre) return GreTunnel(frame, packet);
  if (protocol == kProtoIpv4 || protocol == kProtoIpv6) return {"IP in IP"};
  if (!packet.Has(Field::kUdpDstPort)) return {};
  switch (packet.Bits(Field::kUdpDstPort)) {
    case 4789:
    case 4790:
    case 8472:
      return {"VXLAN"};
    case 6081:
      return {"Geneve"};
    case 4754:
      return {"GRE in UDP"};
    case 6635:
      return {"MPLS in UDP"};
    case 2152:
      return {"GTP"};
    case 37008:
      return {"TZSP"};
    case 7932:
      return {"HP ERM"};
    case 30030:
      return {"Juniper's packet mirror"};
    default:
      return {};
  }
}

}  // namespace

void FrameSurvey::Sample(const Frame& frame) {
  next_sampled_ += frames_ < kFramesAllSampled ? 1 : 1 + Mix(frames_) % kLongestSampleStep;
  ++sampled_;
  Packet packet;
  const std::string_view payload = ParseFrame(frame, packet);
  // Many captures keep only headers, so a payload that is cut is no news.
  const bool is_short = frame.bytes.size() < frame.wire_length;
  for (size_t i = 0; i < static_cast<size_t>(Field::kPayload) && is_short && !cut_; ++i) {
    cut_ = IsCut(static_cast<Field>(i), packet, payload);
  }
  const Tunnel tunnel = TunnelOf(frame, packet);
  if (tunnel.name.empty()) return;
  ++tunneled_;
  tunnel_ = tunnel.name;
  if (tunnel.only_mirrors) mirror_ = tunnel.name;
}

void FrameSurvey::CountIfUnreadable(const Frame& frame) {
  Packet packet;
  ParseFrame(frame, packet);
  if (packet.Has(Field::kNetSrc)) return;
  const Unwrapped inner = Unwrap(frame);
  const bool is_ip = inner.type == kEtherIpv4 || inner.type == kEtherIpv6;
  if (inner.cut || (is_ip && inner.rest.CutBefore(kIpv6HeaderBytes))) return;
  if (!IsLinkControl(inner.type) && unreadable_++ == 0) first_unreadable_type_ = inner.type;
}

std::vector<std::string> FrameSurvey::Warnings() const {
  std::vector<std::string> warnings;
  if (unreadable_ > 0) {
    warnings.push_back(fmt::format(
        "{} of {} frames could not be read, so queries that read IP fields are degraded{}",
        unreadable_, frames_,
        first_unreadable_type_ == kEtherExperimental
            ? ""
            : fmt::format("; the first has EtherType {:#06x}", first_unreadable_type_)));
  }
  if (!mirror_.empty() || 2 * tunneled_ > sampled_) {
    warnings.push_back(fmt::format(
        "this looks like a mirror session in a tunnel ({}), and queries see only the outer headers",
        mirror_.empty() ? tunnel_ : mirror_));
  }
  if (highest_port_ > kHighestPort) {
    warnings.push_back(
        fmt::format("interface {} has the `in_port` {}, so queries that tell such interfaces apart "
                    "are degraded",
                    highest_port_, kHighestPort));
  }
  if (cut_) {
    warnings.emplace_back(
        "the snap length cuts off headers or DNS records, so queries that read them are degraded");
  }
  return warnings;
}

}  // namespace needlepoint
