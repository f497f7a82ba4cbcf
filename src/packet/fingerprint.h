// What routing and translation leave of an IP packet.
#pragma once

#include "packet/ip_view.h"

namespace needlepoint {

class Fingerprint {
 public:
  // What a copy has in common with its original, besides its length, protocol and flags.
  struct Kept {
    bool identification = true;
    bool numbers = true;  // TCP's. A firewall may shift them.
    bool ends = false;
    bool settings = true;  // TCP's window, and the bit that forbids fragments.
  };

  explicit Fingerprint(const IpView& ip) : ip_(ip) {}

  // Some senders give all their packets the identification 0 or 1.
  bool HasIdentification() const { return ip_.identification > 1; }

  // Whether it has an identification, a sequence number or a payload. Other packets are equal by
  // chance, as in generated traffic.
  bool IsNumbered() const { return HasIdentification() || HasNumbers(); }
  bool HasNumbers() const { return Numbers().find_first_not_of('\0') != std::string_view::npos; }
  bool HasSequenceNumber() const { return ip_.protocol == kProtoTcp && HasNumbers(); }

  uint64_t Key() const { return Key(Kept{}); }
  uint64_t Key(const Kept& kept) const {
    const bool is_tcp = ip_.protocol == kProtoTcp;
    // TCP's flags and window, or a type and code.
    const std::string_view kind =
        is_tcp ? Part(12, kept.settings ? 4 : 2) : Part(0, ip_.protocol == kProtoUdp ? 0 : 2);
    const uint64_t header = (ip_.payload_length << 8 | ip_.protocol) << 32 |
                            (kept.identification ? ip_.identification : 0) << 16 |
                            (ip_.fragment_field & (kept.settings ? 0xffff : 0x3fff));
    const uint64_t seed = kept.ends ? Mix(header, ip_.Flow()) : Mix(header);
    // IPv6 has a fragment's place and identification in a header of its own.
    const std::string_view place = ip_.protocol == kProtoFragment ? Part(2, 6) : kind;
    return HashBytes(place, HashBytes(kept.numbers || !is_tcp ? Numbers() : "", seed));
  }

  // Of a TCP segment, whatever its sequence numbers. None if nothing else tells it from others.
  std::optional<uint64_t> DataKey() const {
    if (ip_.protocol != kProtoTcp) return std::nullopt;
    if (const std::string_view data = TcpData(); !data.empty())
      return HashBytes(data.substr(0, kDataBytes), Key({false, false, false, false}));
    return HasIdentification()
               ? std::optional(Key({.numbers = false, .ends = true, .settings = false}))
               : std::nullopt;
  }

  uint32_t SequenceNumber() const {
    return ip_.protocol == kProtoTcp && ip_.payload.size() >= 8 ? Load32(ip_.payload, 4) : 0;
  }
  bool HasTcpData() const {
    return ip_.protocol == kProtoTcp && ip_.payload_length > TcpHeaderBytes();
  }
  // The start of that. Empty if too little of it was captured.
  std::string_view TcpData() const {
    const std::string_view data = HasTcpData() ? Part(TcpHeaderBytes(), 64) : "";
    return data.size() < kDataBytes ? "" : data;
  }

  // Enough to reach the numbers inside a tunnel. They are not in the key, as a snap length may cut
  // copies at different places. A router may lower the segment size among a SYN's options.
  std::string_view FurtherBytes() const { return Part(20, ip_.IsSyn() ? 0 : 64); }

 private:
  static constexpr size_t kDataBytes = 12;

  size_t TcpHeaderBytes() const {
    return ip_.payload.size() > 12 ? (Load8(ip_.payload, 12) >> 4) * 4 : SIZE_MAX;
  }
  std::string_view Part(size_t at, size_t count) const {
    return After(ip_.payload, at).substr(0, count);
  }
  std::string_view Numbers() const { return ip_.protocol == kProtoTcp ? Part(4, 8) : Part(8, 12); }

  const IpView& ip_;
};

}  // namespace needlepoint
