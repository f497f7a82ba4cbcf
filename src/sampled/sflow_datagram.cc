#include "sampled/sflow_datagram.h"

#include "config/config.h"

namespace needlepoint::sampled {
namespace {

constexpr uint32_t kSflowVersion = 5;
enum AddressType : uint8_t { kNoAddress, kIpv4Address, kIpv6Address };
enum SampleType : uint8_t { kFlow = 1, kCounters, kExpandedFlow, kExpandedCounters };
constexpr size_t kLongestHeader = 65'535;
constexpr uint32_t kRawHeaderRecord = 1;
constexpr uint32_t kInterfaceCountersRecord = 1;
constexpr uint32_t kBundleRecord = 7;
constexpr uint32_t kSwitchRecord = 1'001;
constexpr size_t kBytesBeforePacketCounters = 24;  // After the port's type.
constexpr size_t kBytesBeforeBundle = 16;
constexpr uint32_t kSeveralPortsFormat = 2;
constexpr uint32_t kChecksumBytes = 4;
constexpr uint32_t kTagBytes = 4;
constexpr uint32_t kEthernetBytes = 14;
constexpr uint32_t kHighestVlan = 4'094;
// Loopback, proprietary virtual and multiplexor, tunnel, two kinds of VLAN, bundle, MPLS and
// bridge.
constexpr std::array<uint32_t, 10> kVirtualTypes = {24, 53, 54, 131, 135, 136, 150, 161, 166, 209};

// Past the end it gives zeros, and stays failed.
class WordReader {
 public:
  explicit WordReader(std::string_view bytes) : rest_(bytes) {}

  bool ok() const { return ok_; }

  [[gnu::always_inline]] std::string_view Bytes(size_t count) {
    if (count > rest_.size()) [[unlikely]] {
      ok_ = false;
      return rest_ = {};
    }
    const std::string_view taken(rest_.begin(), rest_.begin() + count);
    rest_.remove_prefix(count);
    return taken;
  }
  [[gnu::always_inline]] uint32_t Word() {
    const std::string_view word = Bytes(4);
    return word.empty() ? 0 : Load32(word, 0);
  }
  uint64_t TwoWords() {
    const uint64_t high = Word();
    return high << 32 | Word();
  }

  // Calls `read` with the type and the content of each entry of a list, until it fails.
  bool ForEachEntry(const auto& read) {
    for (uint32_t left = Word(); left > 0 && ok_; --left) {
      const uint32_t type = Word();
      WordReader entry(Bytes(Word()));
      if (ok_) read(type, entry);
      ok_ &= entry.ok();
    }
    return ok_;
  }

 private:
  std::string_view rest_;
  bool ok_ = true;
};

Link LinkOfHeader(uint32_t protocol) {
  switch (protocol) {
    case 1:
      return Link::kEthernet;
    case 7:
    case 14:
      return Link::kSerial;
    case 11:
    case 12:
      return Link::kRawIp;
    case 13:
      return Link::kMpls;
    default:
      return Link::kUnknown;
  }
}

[[gnu::always_inline]] inline uint32_t ReadPort(WordReader& words, bool expanded) {
  const uint32_t first = words.Word();
  const uint32_t format = expanded ? first : first >> 30;
  const uint32_t port = expanded ? words.Word() : first;
  if (format == kSeveralPortsFormat) return kSeveralPorts;
  return format == 0 && port <= kHighestPort ? port : kNoSinglePort;
}

// Gives whether the agent has stripped just a VLAN tag, besides the checksum and the link's header.
bool ReadHeader(WordReader& record, std::string_view datagram, FlowSample& sample) {
  const Link link = LinkOfHeader(record.Word());
  const uint32_t length = record.Word();
  const uint32_t stripped = record.Word();
  const std::string_view header = record.Bytes(record.Word());
  if (!record.ok() || length <= stripped) return false;
  sample.link = link;
  sample.wire_length = length - stripped;
  sample.header_at = header.begin() - datagram.begin();
  sample.header_bytes = std::min<size_t>({header.size(), sample.wire_length, kLongestHeader});
  // Some agents leave the checksum out of both lengths.
  const bool lacks_ethernet = link != Link::kEthernet && link != Link::kSerial;
  const uint32_t outer = lacks_ethernet && stripped >= kEthernetBytes ? kEthernetBytes : 0;
  const uint32_t checksum = stripped - outer >= kChecksumBytes ? kChecksumBytes : 0;
  sample.stripped.frame_length = std::min<size_t>(length - checksum, kLongestHeader);
  return stripped == outer + checksum + kTagBytes;
}

void ReadFlowSample(WordReader& words, bool expanded, std::string_view datagram,
                    FlowSample& sample) {
  sample.sequence = words.Word();
  const uint32_t source = words.Word();
  sample.source_class = expanded ? source : source >> 24;
  sample.source_index = expanded ? words.Word() : source & 0xffffff;
  sample.one_in = words.Word();
  sample.pool = words.Word();
  sample.drops = words.Word();
  sample.input = std::min(ReadPort(words, expanded), kNoSinglePort);
  sample.output = ReadPort(words, expanded);
  bool lacks_tag = false;
  uint32_t vlan = 0;
  words.ForEachEntry([&](uint32_t type, WordReader& record) {
    if (type == kSwitchRecord) vlan = WordReader(record).Word();
    if (type == kRawHeaderRecord && sample.link == Link::kUnknown)
      lacks_tag = ReadHeader(record, datagram, sample);
  });
  if (lacks_tag && vlan <= kHighestVlan) sample.stripped.vlan = vlan;
}

void ReadCounters(WordReader& words, bool expanded, SflowDatagram& datagram) {
  words.Bytes(expanded ? 8 : 4);
  const uint32_t source = words.Word() & (expanded ? ~0U : 0xffffff);
  words.ForEachEntry([&](uint32_t type, WordReader& record) {
    if (type == kBundleRecord) {
      record.Bytes(kBytesBeforeBundle);
      datagram.members.push_back({source, record.Word()});
    }
    if (type != kInterfaceCountersRecord) return;
    PortCounters& port = datagram.counters.emplace_back(PortCounters{record.Word()});
    port.type = record.Word();
    record.Bytes(kBytesBeforePacketCounters);
    for (uint32_t& packets : port.packets_in) packets = record.Word();
    for (uint32_t& packets : port.refused_in) packets = record.Word();
  });
}

absl::Status WrongVersion(uint32_t first_word) {
  const uint32_t flow_version = first_word >> 16;
  if (flow_version == 10) return BadInput("IPFIX, which is not read: have the router send sFlow");
  if (flow_version == 5 || flow_version == 9)
    return BadInput("NetFlow v{}, which is not read: have the router send sFlow", flow_version);
  if (first_word == 2 || first_word == 4)
    return BadInput("sFlow version {}, but only version 5 is read", first_word);
  return BadInput("not sFlow");
}

}  // namespace

bool PortCounters::IsVirtual() const { return std::ranges::count(kVirtualTypes, type) > 0; }

absl::Status ParseSflow(std::string_view bytes, SflowDatagram& datagram) {
  datagram.samples.clear();
  datagram.counters.clear();
  datagram.members.clear();
  WordReader words(bytes);
  if (const uint32_t version = words.Word(); version != kSflowVersion) return WrongVersion(version);
  const uint32_t address_type = words.Word();
  if (address_type > kIpv6Address) return BadInput("from an agent with an unknown kind of address");
  datagram.agent = Prefix::V4(address_type == kIpv4Address ? words.Word() : 0);
  if (address_type == kIpv6Address) {
    const uint64_t high = words.TwoWords();
    datagram.agent = Prefix::V6(high, words.TwoWords());
  }
  datagram.sub_agent = words.Word();
  datagram.sequence = words.Word();
  datagram.uptime_milliseconds = words.Word();
  const bool whole = words.ForEachEntry([&](uint32_t type, WordReader& sample) {
    if (type == kFlow || type == kExpandedFlow)
      ReadFlowSample(sample, type == kExpandedFlow, bytes, datagram.samples.emplace_back());
    if (type == kCounters || type == kExpandedCounters)
      ReadCounters(sample, type == kExpandedCounters, datagram);
  });
  if (!whole) return BadInput("shorter than its lengths say");
  for (const FlowSample& sample : datagram.samples) {
    if (sample.one_in == 0 || sample.one_in > kSparsestSampling)
      return BadInput("sampled at 1 in {}, which is not from 1 to {}", sample.one_in,
                      kSparsestSampling);
  }
  return absl::OkStatus();
}

}  // namespace needlepoint::sampled
