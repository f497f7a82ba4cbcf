#include "capture/passages.h"

#include "capture/captures.h"
#include "capture/test_records.h"

namespace needlepoint {
namespace {

// What lies between two captured points.
struct Middlebox {
  int64_t delay = 80;  // Microseconds.
  bool routes = false;
  bool shifts_numbers = false;
  bool renames = false;  // Packets get new identifications.
  bool translates = false;
  int copies = 1;
  bool scales_window = false;
};

class PassagesTest : public CaptureIndexTest {
 protected:
  static constexpr int kPackets = 600;
  using Frames = std::multimap<int64_t, std::string>;  // By microsecond.

  // 60 connections over two seconds, each with seven segments of data and three without.
  static Frames Downloads(const std::optional<Middlebox>& behind = {}, int copy = 0) {
    const Middlebox box = behind.value_or(Middlebox{.delay = 0});
    Frames frames;
    for (uint64_t packet = 0; packet < kPackets; ++packet) {
      const uint64_t connection = packet / 10;
      const uint64_t step = packet % 10;
      const auto number = static_cast<uint32_t>(Mix(connection + 1) + 16 * step +
                                                (box.shifts_numbers ? Mix(connection, 7) : 0));
      const std::string data =
          step < 3 ? "" : fmt::format("{:016x}{:016x}", Mix(packet), Mix(packet, 1));
      const uint64_t identification =
          box.renames ? Mix(packet, copy + 9) : Mix(connection, 2) + step;
      frames.emplace(
          1'000'000 + packet * 3'000 + box.delay * (copy + 1),
          Packet(identification % 65'000 + 2, 0, box.routes ? 63 - copy : 64, 6,
                 box.translates ? kOtherEnds : kEnds,
                 fmt::format("{:04x} 0050 {:08x} 00000001 5010 {} 00000000 {}", 2'000 + connection,
                             number, box.scales_window ? "1000" : "2000", data)));
    }
    return frames;
  }

  static std::string Packet(uint64_t identification, int fragment_field, int hops, int protocol,
                            const std::string& ends, const std::string& payload) {
    return fmt::format("{} 0800 4500 {:04x} {:04x} {:04x} {:02x}{:02x} 0000 {} {}", kMacs,
                       20 + Hex(payload).size(), identification, fragment_field, hops, protocol,
                       ends, payload);
  }

  static std::string Blocks(const Frames& frames) {
    std::string blocks;
    for (const auto& [micros, frame] : frames) blocks += RecordAt(micros, frame, "", 0, 1'000);
    return blocks;
  }

  static int CountKept(const CaptureIndex& index, const Frames& frames) {
    auto kept = static_cast<int>(frames.size());
    for (const uint64_t word : index.doubtful.words) kept -= std::popcount(word);
    return kept;
  }

  bool AreRefused(const Frames& a, const Frames& b) {
    std::filesystem::create_directory(folder_ / "two");
    Save("two/a.pcapng", kBigSection + Interface(1) + Blocks(a));
    Save("two/b.pcapng", kBigSection + Interface(1) + Blocks(b));
    const absl::Status opened = OpenCaptures(folder_ / "two", {.window_length = kSecond}).status();
    return opened.message().find("in common") != absl::string_view::npos;
  }

  // In one mirror every window is in doubt and no packet counts twice. Two captures are refused.
  void ExpectFound(const Middlebox& box) {
    Frames both = Downloads();
    for (int copy = 0; copy < box.copies; ++copy) both.merge(Downloads(box, copy));
    const CaptureIndex index = Index(Blocks(both));
    for (const auto& [micros, frame] : Downloads(box)) {
      ASSERT_TRUE(index.doubled.contains(micros / 1'000'000));
    }
    EXPECT_LE(CountKept(index, both), kPackets);
    const bool is_known_well = !box.renames || !box.shifts_numbers;
    EXPECT_GE(CountKept(index, both), is_known_well ? kPackets * 9 / 10 : 1);
    EXPECT_TRUE(AreRefused(Downloads(), Downloads(box)));
  }
};

TEST_F(PassagesTest, CopiesAreFoundWhateverWasRewritten) {
  for (int bits = 0; bits < 16; ++bits) {
    const Middlebox box{.routes = (bits & 1) != 0,
                        .shifts_numbers = (bits & 2) != 0,
                        .renames = (bits & 4) != 0,
                        .translates = (bits & 8) != 0};
    // Such a device is a proxy, for all that its packets show.
    if (box.translates && box.renames && (box.shifts_numbers || !box.routes)) continue;
    SCOPED_TRACE(bits);
    ExpectFound(box);
  }
}

TEST_F(PassagesTest, CopiesAreFoundHoweverLateAndMany) {
  for (const Middlebox& box :
       std::vector<Middlebox>{{.delay = 1'100},
                              {.delay = 3'000},
                              {.delay = 400'000},
                              {.delay = 400'000, .shifts_numbers = true},
                              {.delay = 5'300'000, .routes = true},
                              {.delay = 50'000, .routes = true, .renames = true},
                              {.delay = 20, .copies = 7},
                              {.scales_window = true},
                              {.delay = 9'000, .copies = 15}}) {
    SCOPED_TRACE(fmt::format("{} copies after {} us", box.copies, box.delay));
    ExpectFound(box);
  }
}

TEST_F(PassagesTest, AWindowWithOnlyAFewLateCopiesIsInDoubt) {
  Frames both = Downloads();
  both.merge(Downloads(Middlebox{.delay = 206'000, .routes = true}));
  const auto last = std::prev(both.end());
  ASSERT_EQ(last->first, 3'003'000);
  for (int i = 0; i < 20; ++i) {
    both.emplace(3'100'000 + i, Packet(7 + i, 0, 64, 17, kEnds, "04d2 0009 000a 0000 5858"));
  }
  EXPECT_THAT(Index(Blocks(both)).doubled, testing::ElementsAre(1, 2, 3));
}

TEST_F(PassagesTest, WhatIsSentAgainIsNoCopy) {
  // Every segment is resent after a steady timeout; the capture is replayed in a loop; a proxy.
  for (const Middlebox& again : std::vector<Middlebox>{
           {.delay = 200'000, .renames = true},
           {.delay = 3'000'000},
           {.routes = true, .shifts_numbers = true, .renames = true, .translates = true}}) {
    Frames both = Downloads();
    both.merge(Downloads(again));
    EXPECT_THAT(Index(Blocks(both)).doubled, testing::IsEmpty()) << again.delay;
    EXPECT_FALSE(again.renames && AreRefused(Downloads(), Downloads(again))) << again.delay;
  }
}

TEST_F(PassagesTest, FloodsAndScansAreNoCopies) {
  const auto doubled = [&](int packets, const auto& make) {
    Frames frames;
    for (int i = 0; i < packets; ++i) frames.emplace(1'000'000 + i * 500, make(i));
    return Index(Blocks(frames)).doubled;
  };
  // Equal datagrams whose identifications wrap three times.
  EXPECT_THAT(doubled(1'500,
                      [](int i) {
                        return Packet(2 + i % 500, 0, 64, 17, kEnds, "04d2 0009 000a 0000 5858");
                      }),
              testing::IsEmpty());
  // So do those of a SYN flood.
  EXPECT_THAT(doubled(1'500,
                      [](int i) {
                        const std::string syn = fmt::format(
                            "04d2 0050 {:08x} 00000000 5002 2000 00000000", Mix(i) >> 32);
                        return Packet(2 + i % 500, 0, 64, 6, kEnds, syn);
                      }),
              testing::IsEmpty());
  // A scanner that gives all probes one identification, and sends each again.
  EXPECT_THAT(doubled(1'000,
                      [](int i) {
                        const std::string syn =
                            fmt::format("04d2 {:04x} {:08x} 00000000 5002 2000 00000000", i % 500,
                                        Mix(i % 500 + 1) >> 32);
                        return Packet(54'321, 0, 64, 6, kEnds, syn);
                      }),
              testing::IsEmpty());
}

TEST_F(PassagesTest, RepeatedDataBotsAndRetriesByAnotherWayAreNoCopies) {
  const auto segment = [](uint64_t identification, int hops, const std::string& ends, uint64_t port,
                          uint64_t number, const std::string& rest) {
    return Packet(identification, 0, hops, 6, ends,
                  fmt::format("{:04x} 0050 {:08x} {}", port, number, rest));
  };
  const std::string syn = "00000000 5002 2000 00000000";
  std::array<Frames, 3> cases;
  for (int i = 0; i < 300; ++i) {
    const int64_t micros = 1'000'000 + i * 3'000;
    const std::string data = fmt::format("00000007 5018 2000 00000000 {:032x}", Mix(i + 1));
    for (const int second : {0, 1}) {
      cases[0].emplace(micros + second * 50,
                       segment(2 + 2 * i + second, 60, kEnds, i, 99 + 16 * second, data));
      cases[1].emplace(
          micros + second * 300'000,
          segment(2 + i, 60 - 5 * second, second == 0 ? kEnds : kOtherEnds, 9, 99 + i, syn));
      cases[2].emplace(micros + second * 1'000'000,
                       segment(0, 60 + second * (i % 3 - 1), kEnds, i, Mix(i + 1) >> 32, syn));
    }
  }
  for (const Frames& frames : cases) EXPECT_THAT(Index(Blocks(frames)).doubled, testing::IsEmpty());
}

TEST_F(PassagesTest, TwoBotsThatSweepOneNetAtTwoSwitchesAreNotInTransit) {
  std::array<Frames, 2> bots;
  for (int i = 0; i < 300; ++i) {
    const std::string syn = fmt::format("04d2 0017 {:08x} 00000000 5002 2000 00000000", 99 + i);
    bots[0].emplace(i * 3'000, Packet(Mix(i + 1) >> 48, 0, 52, 6, kEnds, syn));
    bots[1].emplace(i * 3'000 + 700'000, Packet(Mix(i, 1) >> 48, 0, 47, 6, kOtherEnds, syn));
  }
  EXPECT_FALSE(AreRefused(bots[0], bots[1]));
}

TEST_F(PassagesTest, TranslatedDatagramsAreFoundByTheirIdentifications) {
  std::array<Frames, 2> sides;
  for (int i = 1; i <= 100; ++i) {
    const std::string udp = fmt::format("04d2 0035 0010 0000 {:016x}", Mix(i));
    sides[0].emplace(i * 1'000, Packet(100 + i, 0, 64, 17, kEnds, udp));
    sides[1].emplace(i * 1'000 + 4'000, Packet(100 + i, 0, 63, 17, kOtherEnds, udp));
  }
  EXPECT_TRUE(AreRefused(sides[0], sides[1]));
}

TEST_F(PassagesTest, ADoubledWindowKeepsFragmentsUnlessItHasTheirBytesCutAnotherWay) {
  constexpr int kMore = 0x2000;
  const auto kept = [&](const std::vector<std::pair<int, int>>& pieces) {  // Field, bytes.
    Frames frames = Downloads();
    frames.merge(Downloads(Middlebox{}));
    for (int datagram = 0; datagram < 50; ++datagram) {
      int64_t micros = 1'200'000 + datagram * 1'000;
      for (const auto& [field, bytes] : pieces) {
        frames.emplace(micros += 5,
                       Packet(100 + datagram, field, 64, 17, kEnds, std::string(2UL * bytes, 'a')));
      }
    }
    return CountKept(Index(Blocks(frames)), frames) - kPackets;
  };
  EXPECT_EQ(kept({{kMore, 64}, {8, 32}, {kMore, 64}, {8, 32}}), 100);
  EXPECT_EQ(kept({{0, 96}, {kMore, 64}, {8, 32}}), 50);
  EXPECT_EQ(kept({{kMore, 64}, {8, 32}, {0, 96}}), 100);
  EXPECT_EQ(kept({{kMore, 64}, {8, 32}, {kMore, 32}, {kMore + 4, 32}, {8, 32}}), 100);
}

}  // namespace
}  // namespace needlepoint
