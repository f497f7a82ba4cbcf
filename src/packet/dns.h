// The fields of a DNS message, as Wireshark gives them. Safe on any bytes.
#pragma once

#include <string_view>

#include "packet/packet.h"
#include "packet/protocols.h"

namespace needlepoint {

// How much of a message its flags and its count of answers need.
inline constexpr size_t kDnsFlagsEnd = 4;
inline constexpr size_t kDnsAnswersEnd = 8;

// Takes a UDP packet.
inline bool IsOnDnsPort(const Packet& packet) {
  return packet.Bits(Field::kUdpSrcPort) == kDnsPort || packet.Bits(Field::kUdpDstPort) == kDnsPort;
}

// Adds the DNS header's fields to a UDP packet that is to or from the DNS port.
void ParseDnsHeader(std::string_view payload, Packet& packet);

// Of the first question; absent unless its name, type and class are all there.
Value DnsQueryName(std::string_view message);
Value DnsQueryType(std::string_view message);

// Of the first A record, in whichever section it is.
Value DnsFirstAddress(std::string_view message);

}  // namespace needlepoint
