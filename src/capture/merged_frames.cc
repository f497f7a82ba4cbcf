#include "capture/merged_frames.h"

#include "capture/sighting.h"
#include "packet/frame_parser.h"

namespace needlepoint {
namespace {

constexpr uint32_t kLargestMtu = 10'240;

bool CarriesAnyLength(const CaptureReader::Record& record) {
  constexpr std::array<char, 12> kNoAddresses = {};  // As on Linux's `lo`.
  const Frame& frame = record.frame;
  return frame.link == Link::kInfiniBand || IsOnLoopback(record) ||
         (frame.link == Link::kEthernet &&
          frame.bytes.starts_with({kNoAddresses.data(), kNoAddresses.size()}));
}

}  // namespace

void MergedFrames::AddLong(const CaptureReader::Record& record, Window window) {
  Packet packet;
  ParseIpHeaders(record.frame, packet);
  const uint64_t length = packet.Bits(Field::kNetLen);
  if (length <= kUsualMtu || length > record.frame.wire_length || CarriesAnyLength(record)) return;
  windows_.insert(window);
  merges_ |= length > kLargestMtu;
}

}  // namespace needlepoint
