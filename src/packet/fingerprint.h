// What routing and translation leave of an IP packet.
#pragma once

#include "packet/ip_view.h"

namespace needlepoint {

class Fingerprint {
 public:
  explicit Fingerprint(const IpView& ip) : ip_(ip) {}

  // Some senders give all their packets the identification 0 or 1.
  bool HasIdentification() const { return ip_.identification > 1; }

  // Whether it has an identification, a sequence number or a payload. Other packets are equal by
  // chance, as in generated traffic.
  bool IsNumbered() const { return HasIdentification() || HasNumbers(); }
  bool HasSequenceNumber() const { return ip_.protocol == kProtoTcp && HasNumbers(); }

  uint64_t Key() const {
    // TCP's flags and window, or a type and code.
    const std::string_view kind =
        ip_.protocol == kProtoTcp ? Part(12, 4) : Part(0, ip_.protocol == kProtoUdp ? 0 : 2);
    const uint64_t header = (ip_.payload_length << 8 | ip_.protocol) << 32 |
                            ip_.identification << 16 | ip_.fragment_field;
    return HashBytes(kind, HashBytes(Numbers(), Mix(header)));
  }

  // Enough to reach the numbers inside a tunnel. They are not in the key, as a snap length may cut
  // copies at different places. A router may lower the segment size among a SYN's options.
  std::string_view FurtherBytes() const { return Part(20, ip_.IsSyn() ? 0 : 64); }

 private:
  bool HasNumbers() const { return Numbers().find_first_not_of('\0') != std::string_view::npos; }
  std::string_view Part(size_t at, size_t count) const {
    return After(ip_.payload, at).substr(0, count);
  }
  std::string_view Numbers() const { return ip_.protocol == kProtoTcp ? Part(4, 8) : Part(8, 12); }

  const IpView& ip_;
};

}  // namespace needlepoint
