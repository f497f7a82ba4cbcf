// Writes random captures of a host whose true packets are known. A window must yield only true
// packets, and all of them unless it is marked as lacking. With `ports` set, only damage may mark
// it.
#include <gmock/gmock.h>

#include <random>
#include <span>

#include "capture/captures.h"
#include "packet/test_files.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

constexpr Nanos kMicrosecond = 1'000;
constexpr Nanos kLongestDelay = 40 * kMillisecond;
constexpr Window kWindows = 8;
constexpr uint32_t kPorts = 3;
constexpr uint32_t kBridge = 7;  // Lies on top of port 0.
constexpr uint32_t kHost = 0xc0000201;

enum class Style : uint8_t { kOneLink, kUndirected, kFlags, kCooked, kCooked2 };
enum class Change : uint8_t { kRouted, kBridged, kLabelled, kTranslated, kSegmented };

std::string Big(uint64_t value, int bytes) {
  std::string out;
  AppendBig(out, value, bytes);
  return out;
}

struct Ip {
  std::string Bytes() const {
    const std::string ports = Big(4'000, 2) + Big(80, 2);
    const std::string transport =
        (tcp ? ports + Big(sequence, 4) + Big(acknowledged, 4) + Hex("5010 2000 00000000")
             : ports + Big(8 + length, 2) + Big(0, 2)) +
        (Big(sequence, 4) + std::string(length, 'x')).substr(0, length);
    const std::string protocol = Big(tcp ? 6 : 17, 1);
    if (v6) {
      return Hex("60000000") + Big(transport.size(), 2) + protocol + Big(ttl, 1) + Big(source, 4) +
             std::string(12, 1) + Big(destination, 4) + std::string(12, 1) + transport;
    }
    return Hex("4500") + Big(20 + transport.size(), 2) + Big(identification, 2) + Big(0, 2) +
           Big(ttl, 1) + protocol + Big(0, 2) + Big(source, 4) + Big(destination, 4) + transport;
  }

  bool v6 = false;
  bool tcp = false;
  uint32_t source = 0;
  uint32_t destination = 0;
  uint32_t identification = 0;
  uint32_t sequence = 0;
  uint32_t acknowledged = 0;
  uint32_t length = 0;
  uint32_t ttl = 0;
};

struct Seen {
  Nanos time = 0;
  uint32_t port = 0;
  bool out = false;
  uint32_t sender = 0;
  Ip ip;
  bool labelled = false;
};

// A packet's window, port, source and length.
using Packets = std::multiset<std::tuple<Window, uint32_t, uint32_t, uint32_t>>;

class Trial {
 public:
  // A slow host holds some packets for seconds before it routes them.
  Trial(uint64_t seed, bool slow)
      : random_(seed), style_(static_cast<Style>(seed % 5)), slow_(slow) {
    const bool plain = Below(2) == 0;
    has_bridge_ = style_ == Style::kCooked2 && Below(2) == 0;
    snap_length_ = Below(2) == 0 ? 96 : 65'535;
    const Ip flood = NewPacket();
    for (Nanos time = kMillisecond; time < kWindows * kSecond;
         time +=
         (plain ? 2'000 : 1) * kMicrosecond + Below(Below(2) == 0 ? 500 : 150'000) * kMicrosecond) {
      const uint32_t port = style_ == Style::kOneLink ? 0 : Below(kPorts);
      Ip ip = Below(4) == 0 ? flood : NewPacket();
      if (Below(8) == 0) {
        ip = NewPacket();
        ip.source = kHost;
        Pass({time, port, true, 100 + port, ip}, /*counts=*/style_ == Style::kOneLink);
        continue;
      }
      if (!plain && style_ != Style::kOneLink) ip.ttl += port;
      const Seen arrival = {time, port, false, 1 + port, ip};
      Pass(arrival, /*counts=*/true);
      if (style_ == Style::kOneLink || Below(4) == 0) continue;
      Forward(arrival, plain ? Change::kRouted : static_cast<Change>(Below(5)));
    }
    std::ranges::stable_sort(seen_, {}, &Seen::time);
  }

  // By name. One of the pieces may be missing, empty or cut.
  std::map<std::string, std::string> Files() {
    const size_t count = 1 + Below(5);
    const size_t damaged = count > 2 && !slow_ && Below(2) == 0 ? 1 + Below(count - 2) : count;
    const bool backwards = Below(2) == 0;
    is_whole_ = damaged == count;
    // The damage ends in a pause, so that the bridge never has more frames than its port.
    const auto start = [&](size_t piece) {
      size_t k = piece * seen_.size() / count;
      while (piece > damaged && k < seen_.size() &&
             seen_[k].time - seen_[k - 1].time <= kLongestDelay)
        ++k;
      return k;
    };
    std::map<std::string, std::string> files;
    for (size_t i = 0; i < count; ++i) {
      std::string bytes = kBigSection;
      const uint32_t link = style_ == Style::kCooked ? 113 : style_ == Style::kCooked2 ? 276 : 1;
      for (uint32_t port = 0; port < 2 * kPorts; ++port)
        bytes += Block(1, fmt::format("{:04x} 0000 00000000", link));
      for (size_t k = start(i); k < start(i + 1); ++k) {
        bytes += Record(seen_[k]);
      }
      if (i == damaged) {
        if (Below(3) == 0) continue;
        bytes.resize(Below(2) == 0 ? 0 : Below(bytes.size() - 1) | 1);  // No block ends there.
      }
      files[fmt::format("edge.pcap.{}", backwards ? count - 1 - i : i)] = bytes;
    }
    return files;
  }

  const Packets& truth() const { return truth_; }
  bool is_whole() const { return is_whole_; }
  Style style() const { return style_; }

 private:
  uint32_t Below(uint64_t limit) { return random_() % limit; }

  Ip NewPacket() {
    return {Below(3) == 0,
            Below(2) == 0,
            0x0a000000 + Below(1 << 24),
            0x0b000000 + Below(1 << 24),
            Below(2) * Below(1 << 16),
            1 + Below(1U << 31),
            1 + Below(1U << 31),
            30 + 3 * Below(50),
            60};
  }

  void Pass(Seen seen, bool counts) {
    if (counts) {
      truth_.emplace(seen.time / kSecond, style_ == Style::kCooked ? 0 : seen.port, seen.ip.source,
                     seen.ip.Bytes().size());
    }
    // Without directions, each side of a link has a tap of its own.
    if (style_ == Style::kUndirected && seen.out) seen.port += kPorts;
    seen_.push_back(seen);
    seen.port += kBridge;
    if (has_bridge_ && seen.port == kBridge) seen_.push_back(seen);
  }

  void Forward(const Seen& arrival, Change change) {
    Seen out = arrival;
    out.time += Below(2) * Below(kLongestDelay / kMicrosecond) * kMicrosecond;
    if (slow_ && change == Change::kRouted && Below(8) == 0) out.time += (1 + Below(3)) * kSecond;
    out.port = (arrival.port + 1 + Below(kPorts - 1)) % kPorts;
    out.out = true;
    if (change != Change::kBridged) out.sender = 100 + out.port;
    out.labelled = change == Change::kLabelled;
    if (change != Change::kBridged && !out.labelled) --out.ip.ttl;
    if (change == Change::kTranslated) out.ip.source = kHost;
    const int pieces = change == Change::kSegmented && out.ip.tcp ? 3 : 1;
    out.ip.length /= pieces;
    for (int i = 0; i < pieces; ++i, out.ip.sequence += out.ip.length, ++out.ip.identification) {
      Pass(out, /*counts=*/false);
    }
  }

  std::string Record(const Seen& seen) const {
    const std::string type = Big(seen.labelled ? 0x8847 : seen.ip.v6 ? 0x86dd : 0x0800, 2);
    const std::string sender = Big(seen.sender, 6);
    const uint32_t way = seen.out ? 4 : 0;
    std::string frame = Big(200, 6) + sender + (seen.port == 1 ? Hex("8100 000a") : "") + type;
    if (style_ == Style::kCooked)
      frame = Big(way, 2) + Hex("0001 0006") + sender + Big(0, 2) + type;
    if (style_ == Style::kCooked2) {
      frame = type + Big(seen.port, 6) + Big(1, 2) + Big(way, 1) + Big(6, 1) + sender + Big(0, 2);
    }
    frame += (seen.labelled ? Hex("000c813f") : "") + seen.ip.Bytes();
    const std::string kept = frame.substr(0, snap_length_);
    const std::string flags =
        style_ == Style::kFlags ? Hex("0002 0004") + Big(seen.out ? 2 : 1, 4) : "";
    return Block(6, absl::BytesToHexString(Big(style_ >= Style::kCooked ? 0 : seen.port, 4) +
                                           Big(seen.time / kMicrosecond, 8) + Big(kept.size(), 4) +
                                           Big(frame.size(), 4) + kept +
                                           std::string(-kept.size() % 4, 0) + flags));
  }

  std::mt19937_64 random_;
  const Style style_;
  const bool slow_;
  bool is_whole_ = false;
  bool has_bridge_ = false;
  size_t snap_length_ = 0;
  std::vector<Seen> seen_;
  Packets truth_;
};

class CapturesPropertyTest : public TestWithFolder {
 protected:
  void Check(uint64_t seed, bool slow, bool with_ports) {
    Trial trial(seed, slow);
    std::filesystem::remove_all(folder_);
    std::filesystem::create_directory(folder_);
    for (const auto& [name, bytes] : trial.Files()) Save(name, bytes);
    CaptureExtent known;
    Config config = {.window_length = kSecond};
    if (with_ports) config.captures["edge"].ports = {0, 1, 2};
    const absl::StatusOr<Lanes> lanes = OpenCapture(folder_ / "edge*", config, "edge", known);
    ASSERT_EQ(lanes.ok(), with_ports || trial.style() != Style::kCooked) << lanes.status();
    if (!lanes.ok()) return;
    const bool is_settled = trial.is_whole() && (with_ports || trial.style() == Style::kOneLink);
    for (Window window = 0; window <= kWindows; ++window) {
      Packets got;
      const auto keep = [&](const PacketBatch& batch) {
        for (const Packet& packet : std::span(batch.packets).first(batch.size)) {
          got.emplace(window, packet.Bits(Field::kInPort), packet.words[kSrcWord],
                      packet.Bits(Field::kNetLen));
        }
      };
      ASSERT_TRUE(ReadWindows(*lanes->at(0), {window, window}, kSecond, keep).ok());
      const Packets truth(trial.truth().lower_bound({window, 0, 0, 0}),
                          trial.truth().lower_bound({window + 1, 0, 0, 0}));
      if (!with_ports && trial.style() == Style::kUndirected) {
        // The busiest tap may be one by which packets leave.
        EXPECT_TRUE(got.empty() || std::get<1>(*got.begin()) == std::get<1>(*got.rbegin()));
        EXPECT_TRUE(lanes->at(0)->Lacks(window) || (got.empty() && truth.empty())) << window;
        if (!got.empty() && std::get<1>(*got.begin()) >= kPorts) continue;
      }
      EXPECT_TRUE(std::ranges::includes(truth, got)) << "too many in window " << window;
      if (lanes->at(0)->Lacks(window)) {
        EXPECT_FALSE(is_settled) << "window " << window << " is degraded for no reason";
      } else {
        EXPECT_EQ(got.size(), truth.size()) << "in window " << window;
      }
    }
  }
};

TEST_F(CapturesPropertyTest, EveryWindowIsTrueOrLacking) {
  constexpr uint64_t kSeeds = 500;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    for (const bool slow : {false, true}) {
      Check(seed, slow, /*with_ports=*/false);
      Check(seed, slow, /*with_ports=*/true);
    }
  }
}

}  // namespace
}  // namespace needlepoint
