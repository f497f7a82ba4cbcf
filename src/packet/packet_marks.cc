#include "packet/packet_marks.h"

#include <algorithm>
#include <bit>

namespace needlepoint {
namespace {

constexpr int kIdBits = 36;
constexpr int kFractionBits = 30;
constexpr uint64_t kFormat = 0x6d61726;  // In the first word, above the last id.

uint64_t PackMark(const PacketMark& mark) {
  return mark.id << (64 - kIdBits) | uint64_t{mark.is_unique} << 27 |
         static_cast<uint64_t>(mark.again) << 24 | uint64_t{mark.hops_left} << 16 |
         mark.millisecond;
}

PacketMark UnpackMark(uint64_t word) {
  return {word >> (64 - kIdBits), static_cast<uint8_t>(word >> 16), static_cast<uint16_t>(word),
          (word >> 27 & 1) != 0, static_cast<PacketMark::Again>(word >> 24 & 7)};
}

}  // namespace

uint64_t PacketMark::IdOf(uint64_t hash) {
  const int shift = std::max<int>(std::bit_width(hash), kFractionBits) - kFractionBits;
  return static_cast<uint64_t>(shift) << kFractionBits | hash >> shift;
}

// After the first word, each port has one with its number and its count, and then its marks.
std::vector<uint64_t> PacketMarks::Pack() const {
  if (by_port.empty()) return {};
  std::vector<uint64_t> words = {kFormat << kIdBits | last_id};
  for (const auto& [port, marks] : by_port) {
    words.push_back(uint64_t{port} << 32 | marks.size());
    for (const PacketMark& mark : marks) words.push_back(PackMark(mark));
  }
  return words;
}

std::optional<PacketMarks> PacketMarks::Unpack(std::span<const uint64_t> words) {
  constexpr size_t kMostWords = 1 + kMostPorts + kMostPackets * (kMostCopies + 1);
  if (words.empty() || words.size() > kMostWords || words[0] >> kIdBits != kFormat)
    return std::nullopt;
  PacketMarks all = {.last_id = words[0] ^ kFormat << kIdBits};
  for (words = words.subspan(1); !words.empty();) {
    const size_t count = static_cast<uint32_t>(words[0]);
    if (count >= words.size()) return std::nullopt;
    std::vector<PacketMark>& marks = all.by_port[words[0] >> 32];
    for (const uint64_t word : words.subspan(1, count)) marks.push_back(UnpackMark(word));
    words = words.subspan(1 + count);
  }
  return all;
}

}  // namespace needlepoint
