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

inline std::string Interface(uint32_t link_type, const std::string& name = "",
                             const std::string& filter = "") {
  const auto option = [](uint32_t code, const std::string& value) {
    return fmt::format("{:04x} {:04x} {}{}", code, value.size(), absl::BytesToHexString(value),
                       std::string(2 * (-value.size() % 4), '0'));
  };
  return Block(
      1, fmt::format("{:04x} 0000 00000000 {} {}", link_type, name.empty() ? "" : option(2, name),
                     filter.empty() ? "" : option(11, '\0' + filter)));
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

inline constexpr uint32_t kLoopbackDevice = 772;

inline std::string Cooked(uint32_t port, Way way, const std::string& ip = kSyn,
                          uint32_t device = 1) {
  return Record(1, fmt::format("0800 0000 {:08x} {:04x} {:02x} 06 0200000000020000 {}", port,
                               device, static_cast<int>(way), ip));
}

class CaptureIndexTest : public TestWithFolder {
 protected:
  // The blocks follow the first interface.
  CaptureIndex Index(const std::string& blocks, const std::string& first = Interface(1)) {
    const auto index = IndexCapture({{Save("a", kBigSection + first + blocks)}}, kSecond, rules_);
    EXPECT_TRUE(index.ok()) << index.status();
    return index.value_or(CaptureIndex{});
  }

  // A mark for each of the first windows.
  static std::string Lacking(const CaptureIndex& index) {
    std::string marks;
    for (Window w = 0; w < 8; ++w) marks += boost::icl::contains(index.lacking, w) ? 'x' : '.';
    return marks;
  }
  std::string Lacking(const std::string& blocks) { return Lacking(Index(blocks)); }

  // `k` for each record that counts, and `-` for each that does not.
  std::string Fate(const std::string& blocks, const std::string& first = Interface(1)) {
    const CaptureIndex index = Index(blocks, first);
    if (!index.countable.ok()) return "refused";
    std::string marks;
    CaptureReader reader = *CaptureReader::Open(index.pieces);
    for (CaptureReader::Record record; reader.Peek(record); reader.Advance()) {
      marks += index.filter.Counts(record) ? 'k' : '-';
    }
    return index.lacking.empty() ? marks : marks + " degraded";
  }

  CaptureRules rules_ = {.switch_name = "a"};
};

}  // namespace needlepoint
