#include "capture/segment_sizes.h"

namespace needlepoint {
namespace {

constexpr size_t kMostConnections = 1 << 16;
constexpr size_t kAlwaysAllowedBytes = 536;  // Some senders ignore a lower limit.

// SIZE_MAX if the options, as far as they were captured, give none.
size_t AnnouncedSize(std::string_view options) {
  constexpr uint32_t kEnd = 0, kPadding = 1, kSegmentSize = 2;
  while (options.size() >= 4 && Load8(options, 0) != kEnd) {
    if (Load8(options, 0) == kSegmentSize) return Load16(options, 2);
    options = After(options, Load8(options, 0) == kPadding ? 1 : std::max(Load8(options, 1), 2U));
  }
  return SIZE_MAX;
}

}  // namespace

SegmentSizes::Fit SegmentSizes::Add(const IpView& ip) {
  if (ip.protocol != kProtoTcp || ip.IsFragment() || ip.payload.size() < kTcpHeaderBytes) {
    return Fit::kFits;
  }
  const size_t header_bytes = size_t{Load8(ip.payload, 12) >> 4} * 4;
  if (ip.IsSyn()) {
    limits_.resize(kMostConnections);
    const uint64_t flow = ip.ReverseFlow();
    PlaceOf(flow) = {flow,
                     AnnouncedSize(After(ip.payload.substr(0, header_bytes), kTcpHeaderBytes))};
    return Fit::kFits;
  }
  if (limits_.empty() || ip.payload_length <= header_bytes + kAlwaysAllowedBytes) {
    return Fit::kFits;
  }
  const uint64_t flow = ip.Flow();
  const Limit& limit = PlaceOf(flow);
  if (limit.flow != flow || ip.payload_length - header_bytes <= limit.bytes) return Fit::kFits;
  // Each of two segments would carry the options, which count towards its size.
  const size_t each_of_two = (ip.payload_length + header_bytes) / 2 - kTcpHeaderBytes;
  return each_of_two < limit.bytes ? Fit::kTooLong : Fit::kHoldsTwo;
}

}  // namespace needlepoint
