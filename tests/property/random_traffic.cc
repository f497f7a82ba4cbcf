#include "property/random_traffic.h"

#include <absl/strings/str_split.h>

#include "packet/make_packet.h"
#include "packet/protocols.h"

namespace needlepoint::property {
namespace {

constexpr uint32_t kSyn = 0x02;

std::string DnsMessage(Dice& dice) {
  const bool response = dice.Percent(40);
  std::string message = {0, 1, response ? '\x80' : '\0', 0, 0, 1, 0, response, 0, 0, 0, 0};
  const std::string host = fmt::format("h{}", dice.Magnitude(40));
  const std::string name = host + dice.Pick({".a.example", ".b.example", ".test", ""});
  for (const absl::string_view label : absl::StrSplit(name, '.')) {
    message += static_cast<char>(label.size()) + std::string(label);
  }
  message += {0, 0, dice.Pick<char>({1, 16}), 0, 1};
  if (response) {
    message += {'\xc0', 12, 0, 1, 0, 1, 0, 0, 0, 1, 0, 4, 10, 0, 0, dice.Pick<char>({1, 2, 3})};
  }
  return message;
}

// Turns a UDP packet into one of another protocol, or into a later fragment.
void StripUdp(Packet& packet, IpProtocol protocol, uint32_t presence) {
  packet.words[kPresentWord] &= kHasFrame | kHasIp;
  packet.words[kPresentWord] |= presence;
  packet.words[kPortsWord] = 0;
  packet.SetBits(Field::kUdpLength, 0);
  packet.SetBits(Field::kIpProto, protocol);
  packet.SetBits(Field::kNetProto, protocol);
}

MemoryPacket OddPacket(const Flow& flow, Dice& dice) {
  const bool v6 = flow.source.v6;
  Packet packet = MakeUdp({flow.source, flow.destination});
  const int64_t kind = dice.Below(5);
  if (kind < 2) {
    StripUdp(packet, v6 ? kProtoIcmpv6 : kProtoIcmp, v6 ? kHasIcmpv6 : kHasIcmp);
    packet.SetBits(Field::kIcmpType, dice.Pick({0, 8, 128}));
  } else if (kind == 2) {
    StripUdp(packet, kProtoUdp, 0);
    packet.SetBits(Field::kNetFragment, 1);
    packet.SetBits(v6 ? Field::kIpv6Nxt : Field::kIpFragOffset, kProtoFragment);
  } else if (kind == 3) {
    packet = MakeTcp(flow, 0);  // Cut short after its ports.
    packet.words[kPresentWord] &= ~kHasTcp;
  } else {
    packet = {};
    packet.words[kPresentWord] = kHasFrame;
    packet.SetBits(Field::kFrameLen, 60);
  }
  return {.packet = packet};
}

MemoryPacket AnyPacket(const Flow& flow, Dice& dice) {
  if (dice.Percent(10)) return OddPacket(flow, dice);
  MemoryPacket made;
  if (dice.Percent(70)) {
    made.payload = dice.Pick({"", "", "", "ls", "wget x", "\xff\xfe", "GET / busybox"});
    const int64_t uncaptured = made.payload.empty() ? 0 : dice.Magnitude(1'400);
    const uint32_t flags = dice.Pick({0x02, 0x02, 0xc2, 0x12, 0x10, 0x10, 0x18, 0x11, 0x04, 0x00});
    made.packet = MakeTcp(flow, flags, made.payload.size() + uncaptured);
  } else {
    const bool dns = flow.source_port == kDnsPort || flow.destination_port == kDnsPort;
    made.payload = dns ? DnsMessage(dice) : std::string(dice.Pick({0, 3, 300}), 'x');
    made.packet = MakeUdp(flow, made.payload);
  }
  made.packet.SetBits(Field::kIpTtl, dice.Pick({1, 63, 64, 64, 128, 255}));
  return made;
}

class Generator {
 public:
  Generator(const TrafficShape& shape, Dice& dice) : shape_(shape), dice_(dice) {}

  std::vector<MemoryPacket> Run() && {
    for (int64_t i = 0; i < shape_.windows; ++i) {
      const Window window = shape_.first_window + i;
      if (dice_.Percent(7)) continue;
      const int64_t count = dice_.Between(shape_.packets_per_window / 2, shape_.packets_per_window);
      for (int64_t n = 0; n < count; ++n) {
        const Flow flow = AnyFlow();
        Add(window, flow, AnyPacket(flow, dice_));
      }
      if (dice_.Percent(40)) Attack(window);
    }
    return std::move(packets_);
  }

 private:
  int64_t AnyHost() {
    return shape_.skewed ? dice_.Magnitude(shape_.hosts - 1) : dice_.Below(shape_.hosts);
  }

  uint16_t AnyPort() {
    return dice_.Percent(75) ? dice_.Pick({22, 23, 53, 53, 80, 80, 123, 443})
                             : 65'535 - dice_.Magnitude(65'535);
  }

  Flow AnyFlow() {
    const bool v6 = dice_.Percent(shape_.ipv6_percent);
    return {Host(AnyHost(), v6), Host(AnyHost(), v6), AnyPort(), AnyPort()};
  }

  // SYNs that hold all of a flow fixed but one part. The last attack often goes on.
  void Attack(Window window) {
    if (attack_kind_ < 0 || dice_.Percent(40)) {
      attack_ = AnyFlow();
      attack_kind_ = dice_.Below(4);
    }
    for (int64_t n = dice_.Magnitude(shape_.packets_per_window); n >= 0; --n) {
      Flow flow = attack_;
      if (attack_kind_ == 1) flow.source = Host(dice_.Below(5'000), flow.source.v6);
      if (attack_kind_ == 2) flow.destination = Host(dice_.Below(5'000), flow.source.v6);
      if (attack_kind_ == 3) flow.destination_port = dice_.Below(1'024);
      Add(window, flow, {.packet = MakeTcp(flow, kSyn)});
    }
  }

  void Add(Window window, const Flow& flow, MemoryPacket made) {
    const uint64_t usual =
        Mix(flow.source.high ^ flow.source.low, flow.destination.high ^ flow.destination.low);
    made.switch_index =
        (dice_.Percent(shape_.roaming_percent) ? dice_.Next() : usual) % shape_.switches;
    made.time = window * shape_.window_length + dice_.Below(shape_.window_length);
    made.packet.SetBits(Field::kInPort, dice_.Magnitude(3));
    if (dice_.Percent(20)) {
      made.packet.words[kPresentWord] |= kHasVlan;
      made.packet.SetBits(Field::kVlanId, dice_.Pick({0, 7, 4'095}));
    }
    packets_.push_back(std::move(made));
  }

  const TrafficShape& shape_;
  Dice& dice_;
  std::vector<MemoryPacket> packets_;
  Flow attack_;
  int64_t attack_kind_ = -1;
};

}  // namespace

std::vector<MemoryPacket> RandomTraffic(const TrafficShape& shape, Dice& dice) {
  return Generator(shape, dice).Run();
}

Prefix Host(int64_t index, bool v6) {
  const uint64_t net = index / 2 % 2;
  const uint64_t block = index / 4 % 3;
  const uint64_t subnet = index / 12 % 4;
  const uint64_t host = 1 + index % 2 + index / 48 * 2;
  if (v6) return Prefix::V6((0x20010db8 + net) << 32 | block << 24 | subnet << 16, host);
  return Prefix::V4((10 + net * 162) << 24 | block << 16 | subnet << 8 | host);
}

}  // namespace needlepoint::property
