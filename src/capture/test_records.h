// Short ways to write a capture's records, and to see what its index makes of them.
#pragma once

#include <gmock/gmock.h>

#include "capture/capture_index.h"
#include "packet/test_files.h"

namespace needlepoint {

inline const std::string kMacs = "020000000001 020000000002";
inline const std::string kOtherMacs = "020000000003 020000000004";
inline const std::string kEnds = "c0000201 c6336407";
inline const std::string kOtherEnds = "0a000001 0a000002";

inline std::string Ipv4(const std::string& protocol, const std::string& data,
                        const std::string& ends = kEnds, const std::string& ttl = "40") {
  return fmt::format("4500 {:04x} 0001 0000 {}{} 0000 {} {}", 20 + Hex(data).size(), ttl, protocol,
                     ends, data);
}

inline const std::string kTcp = "04d2 0050 00000001 00000000 5002 2000 0000 0000";
inline const std::string kSyn = Ipv4("06", kTcp);
inline const std::string kFrame = kMacs + "0800" + kSyn;

inline std::string Numbered(std::string ip) { return ip.replace(10, 4, "1234"); }

inline std::string FirstFragment(const std::string& ends) {
  return Numbered(Ipv4("06", kTcp.substr(0, 37), ends, "3f")).replace(15, 4, "2000");
}

inline std::string LastFragment(const std::string& ends) {
  return Numbered(Ipv4("06", "00000000", ends, "3f")).replace(15, 4, "0002");
}

inline std::string Interface(uint32_t link_type) {
  return Block(1, fmt::format("{:04x} 0000 00000000", link_type));
}

inline std::string RecordAt(int64_t micros, const std::string& hex = kFrame,
                            const std::string& options = "", uint32_t interface = 0,
                            size_t snap_length = kMaxFrameBytes) {
  const std::string kept = Hex(hex).substr(0, snap_length);
  return Block(6, fmt::format("{:08x} {:016x} {:08x} {:08x} {}{} {}", interface, micros,
                              kept.size(), Hex(hex).size(), absl::BytesToHexString(kept),
                              std::string(2 * (-kept.size() % 4), '0'), options));
}

inline std::string Record(int64_t second, const std::string& hex = kFrame,
                          const std::string& options = "", uint32_t interface = 0) {
  return RecordAt(second * 1'000'000, hex, options, interface);
}

inline std::string Statistics(int64_t second, uint64_t drops, uint32_t option = 5) {
  return Block(
      5, fmt::format("00000000 {:016x} {:04x} 0008 {:016x}", second * 1'000'000, option, drops));
}

inline constexpr uint32_t kCooked = 113, kCooked2 = 276;
inline const std::string kInbound = "0002 0004 00000001";
inline const std::string kOutbound = "0002 0004 00000002";

enum class Way : uint8_t { kIn = 0, kOut = 4 };

inline std::string Cooked(uint32_t interface, Way way, const std::string& ip, int neighbor = 1) {
  return Record(1, fmt::format("{} 0000 {:08x} 0001 {:02x} {:02x} {:012x}0000 {}",
                               ip.starts_with('6') ? "86dd" : "0800", interface,
                               static_cast<int>(way), neighbor == 0 ? 0 : 6, neighbor, ip));
}

inline std::string NewPayload(int i) {
  return Ipv4("11", fmt::format("04d2 0050 0009 0000 6{}", i));
}
inline std::string NewPort(int i) { return Ipv4("11", fmt::format("04d{} 0050 0009 0000 61", i)); }

class CaptureIndexTest : public TestWithFolder {
 protected:
  std::shared_ptr<const CaptureIndex> Index(const std::string& blocks, uint32_t link_type = 1) {
    const auto index = IndexCapture({{Save("a", kBigSection + Interface(link_type) + blocks)}},
                                    kSecond, core_ports_);
    EXPECT_TRUE(index.ok()) << index.status();
    return index.value_or(std::make_shared<CaptureIndex>());
  }

  // A mark for each of the first windows.
  std::string Lacking(const std::string& blocks) {
    const auto index = Index(blocks);
    std::string marks;
    for (Window w = 0; w < 8; ++w) marks += boost::icl::contains(index->lacking, w) ? 'x' : '.';
    return marks;
  }

  // `k` for each record that is kept, and `-` for each that is left out.
  std::string Fate(const std::string& blocks, uint32_t link_type = 1) {
    const auto index = Index(blocks, link_type);
    uint64_t last = 0;
    for (const auto& [window, span] : index->windows) last = std::max(last, span.last_record);
    std::string marks;
    for (uint64_t record = 0; record <= last; ++record)
      marks += index->copies.Has(record) ? '-' : 'k';
    return index->lacking.empty() ? marks : marks + " degraded";
  }

  std::vector<uint32_t> core_ports_;
};

}  // namespace needlepoint
