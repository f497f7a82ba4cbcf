#include "capture/pseudo_header.h"

namespace needlepoint {
namespace {

enum LinkType : uint32_t { kErf = 197, kPppWithDirection = 204, kHdlcWithDirection = 205 };

// Endace's record types. Some others have a colour where these count lost packets.
enum ErfType : uint32_t {
  kErfSerial = 1,
  kErfEthernet = 2,
  kErfIpv4 = 22,
  kErfIpv6 = 23,
  kErfMetadata = 27,
  kErfPadding = 48
};

Link ErfLink(uint32_t type) {
  if (type == kErfEthernet || type == 11 || type == 16 || type == 20) return Link::kEthernet;
  if (type == kErfSerial || type == 10 || type == 15 || type == 19) return Link::kSerial;
  return type == kErfIpv4 || type == kErfIpv6 ? Link::kRawIp : Link::kUnknown;
}

void TakeErfHeader(CaptureReader::Record& record) {
  constexpr size_t kFixedBytes = 16, kExtensionBytes = 8, kEthernetPadBytes = 2;
  constexpr uint32_t kMore = 0x80;
  Frame& frame = record.frame;
  const std::string_view bytes = frame.bytes;
  if (bytes.size() < kFixedBytes) return;
  const uint32_t type = Load8(bytes, 8) & ~kMore;
  size_t size = kFixedBytes;
  for (bool more = Load8(bytes, 8) >= kMore; more && size < bytes.size(); size += kExtensionBytes) {
    more = Load8(bytes, size) >= kMore;
  }
  record.is_packet = type != kErfMetadata && type != kErfPadding;
  frame.link = ErfLink(type);
  frame.wire_length = Load16(bytes, 14);
  if (frame.link == Link::kEthernet) size += kEthernetPadBytes;
  frame.bytes = After(bytes, size).substr(0, frame.wire_length);
  const bool counts_losses =
      type == kErfSerial || type == kErfEthernet || type == kErfIpv4 || type == kErfIpv6;
  record.follows_drops |= counts_losses && Load16(bytes, 12) != 0;
}

void TakeDirection(CaptureReader::Record& record) {
  Frame& frame = record.frame;
  frame.link = Link::kSerial;
  if (frame.bytes.empty()) return;
  record.has_direction = true;
  record.is_outgoing = Load8(frame.bytes, 0) != 0;
  frame.bytes.remove_prefix(1);
  frame.wire_length -= std::min(frame.wire_length, 1U);
}

}  // namespace

bool TakePseudoHeader(uint32_t link_type, CaptureReader::Record& record) {
  if (link_type == kErf) {
    TakeErfHeader(record);
  } else if (link_type == kPppWithDirection || link_type == kHdlcWithDirection) {
    TakeDirection(record);
  } else {
    return false;
  }
  return true;
}

}  // namespace needlepoint
