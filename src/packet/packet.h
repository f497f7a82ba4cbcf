// Parsed packets, in batches.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "packet/field.h"

namespace needlepoint {

// The upper bits of a Packet's kPresentWord say what a snap length has cut off; see cut_fields.h.
inline constexpr int kCutShift = 16;  // Moves Presence bits there: the packet may have had them.
enum Cut : uint32_t {
  kCutIpv4Options = 1U << 29,
  kCutExtensionHeaders = 1U << 30,
  kCutPayload = 1U << 31,
  kCutAnything = ~0U << kCutShift,
};
static_assert(kHasDnsAnswers << kCutShift < kCutIpv4Options);

inline constexpr uint32_t kHighestPort = (1U << Info(Field::kInPort).width) - 1;  // Also Linux's.

// Every header field of one packet, in one cache line.
struct alignas(64) Packet {
  std::array<uint32_t, kPacketWords> words;

  constexpr bool Has(Field field) const { return (words[kPresentWord] & Info(field).present) != 0; }

  // For Storage::kBits fields.
  constexpr uint32_t Bits(Field field) const {
    const FieldInfo& info = Info(field);
    return (words[info.word] >> info.shift) & (~0U >> (32 - info.width));
  }
  constexpr void SetBits(Field field, uint32_t value) {
    const FieldInfo& info = Info(field);
    const uint32_t mask = (~0U >> (32 - info.width)) << info.shift;
    words[info.word] = (words[info.word] & ~mask) | ((value << info.shift) & mask);
  }

  // For Storage::kAddress fields.
  constexpr Prefix Address(Field field) const {
    const uint32_t* w = &words[Info(field).word];
    if ((words[kPresentWord] & kHasIpv6) == 0) return Prefix::V4(w[0]);
    return Prefix::V6(uint64_t{w[0]} << 32 | w[1], uint64_t{w[2]} << 32 | w[3]);
  }
  constexpr void SetAddress(Field field, const Prefix& address) {
    uint32_t* w = &words[Info(field).word];
    w[0] = address.high >> 32;
    w[1] = static_cast<uint32_t>(address.high);
    w[2] = address.low >> 32;
    w[3] = static_cast<uint32_t>(address.low);
  }

  bool operator==(const Packet&) const = default;
};

// The names behind the `switch` and `site` fields.
struct Topology {
  struct Switch {
    std::string name;
    uint32_t site = 0;
    std::vector<uint32_t> core_ports;  // Packets from these were counted where they entered.

    bool Counts(const Packet& packet) const {
      return std::ranges::find(core_ports, packet.words[kPortWord]) == core_ports.end();
    }
  };
  std::vector<Switch> switches;
  std::vector<std::string> sites;
};

// Packets that entered at one switch. Reused from call to call, so that nothing is allocated.
struct PacketBatch {
  // Most tables get under one packet in a hundred, and each pays for a batch; see
  // journal/fewer-steps.md.
  static constexpr uint32_t kCapacity = 2'048;

  struct Extent {
    uint32_t offset;
    uint32_t length;
  };

  std::array<Packet, kCapacity> packets;
  std::array<Nanos, kCapacity> times;
  std::array<Extent, kCapacity> payloads;  // Into `bytes`.
  std::string bytes;
  uint32_t switch_index = 0;
  uint32_t site_index = 0;
  uint32_t size = 0;
  uint32_t cut = 0;  // The Cut bits of all its packets.

  std::string_view Payload(uint32_t i) const {
    return std::string_view(bytes).substr(payloads[i].offset, payloads[i].length);
  }

  bool Full() const { return size == kCapacity; }
  void Clear() {
    size = 0;
    cut = 0;
    bytes.clear();
  }
  // Needs !Full().
  void Add(Nanos time, const Packet& packet, std::string_view payload) {
    packets[size] = packet;
    cut |= packet.words[kPresentWord] & kCutAnything;
    AddInPlace(time, payload);
  }
  // For a packet that was built in packets[size]. The caller keeps `cut`.
  void AddInPlace(Nanos time, std::string_view payload) {
    times[size] = time;
    payloads[size++] = {static_cast<uint32_t>(bytes.size()), static_cast<uint32_t>(payload.size())};
    if (!payload.empty()) bytes.append(payload);
  }
};

// Any field that is not Storage::kOrigin, deep ones included. Absent if the packet lacks it.
Value ReadField(Field field, const Packet& packet, std::string_view payload);

// Any field of a batch's packet.
Value ReadField(Field field, const PacketBatch& batch, uint32_t i, const Topology& topology);

}  // namespace needlepoint
