#include "packet/frame_writer.h"

#include <algorithm>

#include "packet/bytes.h"
#include "packet/protocols.h"

namespace needlepoint {
namespace {

constexpr uint32_t kMaxOptionBytes = 40;
constexpr char kNoOperation = 1;  // An option of IPv4 and of TCP.
constexpr uint64_t kDestinationMac = 0x02'00'00'00'00'01;
constexpr uint64_t kSourceMac = 0x02'00'00'00'00'02;

class Writer {
 public:
  explicit Writer(const Packet& packet) : packet_(packet) {}

  std::string Write(std::string_view payload) {
    Put(kDestinationMac, 6);
    Put(kSourceMac, 6);
    if (packet_.Has(Field::kVlanId)) {
      Put(kEtherVlan, 2);
      Put(Get(Field::kVlanId), 2);
    }
    if (packet_.Has(Field::kIpSrc)) {
      Ipv4();
    } else if (packet_.Has(Field::kIpv6Src)) {
      Ipv6();
    } else {
      Put(kEtherArp, 2);  // Known to carry no IP.
    }
    Transport();
    out_ += payload;
    out_.resize(std::min<size_t>(out_.size(), Get(Field::kFrameLen)));
    return std::move(out_);
  }

 private:
  uint32_t Get(Field field) const { return packet_.Bits(field); }
  void Put(uint64_t value, int bytes) { AppendBig(out_, value, bytes); }

  // Shares out what tcp.len leaves of the IP packet: TCP options first. Returns the rest.
  uint32_t SizeOptions(uint32_t ip_header_bytes) {
    const uint32_t needed = ip_header_bytes + kTcpHeaderBytes + Get(Field::kTcpLen);
    if (!packet_.Has(Field::kTcpLen) || Get(Field::kNetLen) < needed) return 0;
    const uint32_t spare = Get(Field::kNetLen) - needed;
    tcp_option_bytes_ = std::min(spare, kMaxOptionBytes);
    return spare - tcp_option_bytes_;
  }

  void Ipv4() {
    const uint32_t option_bytes = std::min(SizeOptions(kIpv4HeaderBytes), kMaxOptionBytes);
    Put(kEtherIpv4, 2);
    const size_t start = out_.size();
    Put(0x40 | (kIpv4HeaderBytes + option_bytes) / 4, 1);
    Put(0, 1);
    Put(Get(Field::kIpLen) > 0xffff ? 0 : Get(Field::kIpLen), 2);
    Put(0, 2);
    Put(Get(Field::kIpFlagsMf) << 13 | Get(Field::kIpFragOffset), 2);
    Put(Get(Field::kIpTtl), 1);
    Put(Get(Field::kIpProto), 1);
    Put(0, 2);
    Put(packet_.words[kSrcWord], 4);
    Put(packet_.words[kDstWord], 4);
    out_.append(option_bytes / 4 * 4, kNoOperation);

    uint32_t sum = 0;
    for (size_t at = start; at < out_.size(); at += 2) sum += Load16(out_, at);
    while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
    out_[start + 10] = static_cast<char>(~sum >> 8);
    out_[start + 11] = static_cast<char>(~sum);
  }

  void Ipv6() {
    const uint32_t next = Get(Field::kIpv6Nxt);
    const uint32_t protocol = Get(Field::kNetProto);
    Put(kEtherIpv6, 2);
    Put(6U << 28, 4);
    Put(Get(Field::kIpv6Plen), 2);
    Put(next, 1);
    Put(Get(Field::kIpv6Hlim), 1);
    for (size_t i = 0; i < 8; ++i) Put(packet_.words[kSrcWord + i], 4);

    const bool fragment = Get(Field::kNetFragment) != 0 || next == kProtoFragment;
    const bool other = next != protocol && next != kProtoFragment;
    const uint32_t headers = uint32_t{fragment} + uint32_t{other};
    const uint32_t spare_units =
        SizeOptions(kIpv6HeaderBytes + headers * kExtensionUnitBytes) / kExtensionUnitBytes;
    if (other) {
      Put(fragment ? kProtoFragment : protocol, 1);
      Put(next == kProtoAuthentication ? 2 * spare_units : spare_units, 1);
      out_.append((spare_units + 1) * kExtensionUnitBytes - 2, 0);
    }
    if (fragment) {
      constexpr uint32_t kTransport = kHasTcpPorts | kHasUdpPorts | kHasIcmp | kHasIcmpv6;
      const bool first = (packet_.words[kPresentWord] & kTransport) != 0;
      Put(protocol << 8, 2);
      Put(first ? Get(Field::kNetFragment) : 1U << 3, 2);  // The offset, and "more fragments".
      Put(0, 4);
    }
  }

  void Transport() {
    if (packet_.Has(Field::kTcpSrcPort) || packet_.Has(Field::kUdpSrcPort)) {
      Put(packet_.words[kPortsWord], 4);
    }
    if (packet_.Has(Field::kTcpFlags)) {
      Put(0, 8);
      Put((kTcpHeaderBytes + tcp_option_bytes_) / 4 << 12 | Get(Field::kTcpFlags), 2);
      Put(Get(Field::kTcpWindow), 2);
      Put(0, 4);
      out_.append(tcp_option_bytes_ / 4 * 4, kNoOperation);
    } else if (packet_.Has(Field::kUdpLength)) {
      Put(Get(Field::kUdpLength), 2);
      Put(0, 2);
    } else if (packet_.Has(Field::kIcmpType) || packet_.Has(Field::kIcmpv6Type)) {
      Put(Get(Field::kIcmpType), 1);
      Put(Get(Field::kIcmpCode), 1);
      Put(0, 6);
    }
  }

  const Packet& packet_;
  std::string out_;
  uint32_t tcp_option_bytes_ = 0;
};

}  // namespace

std::string WriteFrame(const Packet& packet, std::string_view payload) {
  return Writer(packet).Write(payload);
}

}  // namespace needlepoint
