// What benign flows look like: their sizes, their services and their packets.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "packet/protocols.h"
#include "traffic/headers.h"
#include "traffic/random.h"

namespace needlepoint::traffic {

inline constexpr double kMeanFlowPackets = 25;
inline constexpr uint32_t kLongestBriefFlow = 55;
inline constexpr double kSynShare = 0.8 * 0.02;  // Of all packets.

struct FlowSize {
  uint32_t packets;
  double share;  // Of all flows.
};

// Largest first.
std::span<const FlowSize> FlowSizes();

// A family of packets that differ in length or flags.
enum class Pattern : uint8_t {
  kOpen,
  kAccept,
  kBareAck,
  kClose,
  kTcpRequest,
  kTcpReply,
  kQuic,
  kOtherUdp,
  kNtpQuery,  // From here on, flows are brief.
  kNtpReply,
  kPing,
  kFragments,  // From here on, a packet needs more than its shape and its flow.
  kDnsQuery,
  kDnsAnswer,
  kLongDnsQuery,
  kTelnet,
};

struct Application {
  Pattern pattern;
  uint16_t port;
  double share;        // Of all packets.
  bool reply = false;  // From the port, rather than to it.
};

std::span<const Application> Applications();

// Its share of the flows of one size. Only TCP, QUIC and media have long flows.
double FlowShare(const Application& application, uint32_t packets);

// These two come at a rate of their own.
inline constexpr Application kTelnetSession = {Pattern::kTelnet, kTelnetPort};
inline constexpr Application kLongDnsLookup = {Pattern::kLongDnsQuery, kDnsPort};

// All that is needed to write any packet of a flow.
struct alignas(16) FlowState {
  enum Role : uint8_t { kFirst, kSecond, kMiddle, kLast };

  std::array<uint32_t, kPortsWord> addresses;
  uint32_t ports;
  uint32_t proto_word;  // Its hop limit and TCP window.
  uint32_t salt;
  std::array<uint8_t, 4> patterns;  // By role: twice the Pattern, plus one for IPv6.
};

class FlowWriter {
 public:
  static const FlowWriter& Get();

  const Application& DrawApplication(uint32_t packets, uint64_t bits) const {
    return applications_[choices_[packets > kLongestBriefFlow].Draw(bits)];
  }

  FlowState Start(const Application& application, const Prefix& source, const Prefix& destination,
                  uint32_t packets, uint64_t bits) const;

  // Turns so many flows of one SYN into probes of a random port that they are `share` of all SYNs.
  void MakeProbe(double share, uint64_t bits, FlowState& single) const;

  // Writes packet `k` of the flow's `packets` into a place of the batch.
  void Write(const FlowState& flow, uint32_t k, uint32_t packets, uint32_t place,
             PacketBatch& batch) const {
    const uint32_t role = k + 1 == packets ? uint32_t{FlowState::kLast} : std::min(k, 2U);
    const uint32_t pattern = flow.patterns[role];
    const uint32_t variant = ((flow.salt + k * 0x9e3779b9U) >> 29) * 2 + k % 2;
    const Shape& shape = shapes_[pattern * kVariants + variant];
    Quad own;
    std::memcpy(&own, &flow.ports, sizeof own);
    const Shape tail = {shape[0] | (own & Quad{~0U, 0, 0, 0}),
                        shape[1] | (own & Quad{0, ~0U, 0, 0})};
    uint32_t* words = batch.packets[place].words.data();
    std::memcpy(words, flow.addresses.data(), sizeof flow.addresses);
    std::memcpy(words + kPortsWord, &tail[0], sizeof(Quad));
    std::memcpy(words + kPortsWord + 4, &tail[1], sizeof(Quad));
    if (pattern >= 2 * static_cast<uint32_t>(Pattern::kFragments)) [[unlikely]] {
      Finish(flow, k, place, batch);
    }
  }

 private:
  static constexpr uint32_t kVariants = 16;

  // A packet from its ports on, less the two words that its flow supplies. Those lie in a
  // FlowState's last quad as they do in these.
  using Quad = uint32_t __attribute__((vector_size(16)));
  using Shape = std::array<Quad, 2>;
  static_assert(kPortsWord % 4 == 0 && kProtoWord == kPortsWord + 5);

  static void Finish(const FlowState& flow, uint32_t k, uint32_t place, PacketBatch& batch);

  FlowWriter();

  std::span<const Application> applications_;
  std::array<WeightedChoice, 2> choices_;  // For brief flows, and for long ones.
  double single_open_chance_;
  alignas(
      64) std::array<Shape, (static_cast<size_t>(Pattern::kTelnet) + 1) * 2 * kVariants> shapes_;
};

}  // namespace needlepoint::traffic
