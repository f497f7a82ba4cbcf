// The fields of a DNS message, as Wireshark gives them. Safe on any bytes.
#pragma once

#include <string_view>

#include "packet/packet.h"

namespace needlepoint {

// Adds the DNS header's fields to a UDP packet that is to or from the DNS port.
void ParseDnsHeader(std::string_view payload, Packet& packet);

// Of the first question; absent unless its name, type and class are all there.
Value DnsQueryName(std::string_view message);
Value DnsQueryType(std::string_view message);

// Of the first A record, in whichever section it is.
Value DnsFirstAddress(std::string_view message);

}  // namespace needlepoint
