#include "stream/recounts.h"

#include <gmock/gmock.h>

#include "base/hash.h"
#include "base/known_bug.h"
#include "packet/protocols.h"
#include "packet/transit_sample.h"

namespace needlepoint::stream {
namespace {

class RecountsTest : public testing::Test {
 protected:
  static constexpr Nanos kLength = 3 * kSecond;
  static constexpr uint32_t kCorePort = 9;

  // The low half of `number` is a UDP packet's identification, and the rest tells its source.
  void Pass(uint32_t switch_index, uint32_t number, Nanos time, uint8_t hops_left = 64,
            uint32_t port = 0) {
    std::string bytes(60, '\0');
    const auto put = [&](size_t at, uint32_t word) {
      bytes[at] = static_cast<char>(word >> 8);
      bytes[at + 1] = static_cast<char>(word);
    };
    put(12, kEtherIpv4);
    put(14, 0x4500);
    put(16, 46);
    put(18, number);
    put(22, hops_left << 8 | kProtoUdp);
    put(28, number >> 16);
    samples_[switch_index].Add(time, {.bytes = bytes, .wire_length = 60, .in_port = port});
  }

  // Of the packets that enter at switch 2, one in so many goes on to switch 0.
  void PassTraffic(uint32_t one_in, uint32_t port = 0) {
    for (uint32_t i = 0; i < 10'000; ++i) {
      const Nanos time = kLength / 10'000 * i;
      for (uint32_t s = 0; s < samples_.size(); ++s) Pass(s, s << 16 | i, time);
      if (i % one_in == 0) Pass(0, 2 << 16 | i, time + 200 * kMillisecond, 61, port);
    }
  }

  std::set<uint32_t> Close() {
    ++window_;
    for (uint32_t s = 0; s < samples_.size(); ++s) {
      recounts_.AddSample({window_, window_}, s, samples_[s].Marks().Pack());
      samples_[s] = {Mix(window_), {kCorePort}};
    }
    return recounts_.Since(window_);
  }

  // No node pulls its parts, which `pass` fills. Returns what its result is told.
  std::set<uint32_t> CloseLong(int parts, const std::function<void(int part)>& pass) {
    const Window first = window_ + 1;
    std::vector<TransitSample> sums(samples_.size(), {0, {}});
    for (int part = 0; part < parts; ++part) {
      pass(part);
      ++window_;
      for (uint32_t s = 0; s < samples_.size(); ++s)
        sums[s].Add(std::exchange(samples_[s], {Mix(window_), {kCorePort}}));
    }
    for (uint32_t s = 0; s < sums.size(); ++s)
      recounts_.AddSample({first, window_}, s, sums[s].Marks().Pack());
    return recounts_.Since(first);
  }

  std::vector<TransitSample> samples_{3, {1, {kCorePort}}};
  Recounts recounts_{kLength};
  Window window_ = 0;
};

TEST_F(RecountsTest, NamesTheLaterSwitchUntilItsCorePortIsListed) {
  for (int i = 0; i < 20; ++i) {
    PassTraffic(i == 0 ? 5 : 15);
    EXPECT_THAT(Close(), testing::ElementsAre(0));
  }
  PassTraffic(1, kCorePort);
  EXPECT_THAT(Close(), testing::IsEmpty());
  EXPECT_THAT(recounts_.Since(window_ - 1), testing::ElementsAre(0));
}

TEST_F(RecountsTest, AFloodWithFewDifferentPacketsIsNoTransit) {
  for (uint64_t window = 0; window < 200; ++window) {
    for (uint64_t i = 0; i < 100 * window; ++i) {
      const uint64_t drawn = Mix(window, i);
      Pass(i % 3, drawn % 1'000, static_cast<Nanos>(Mix(drawn) % kLength), 64 - i % 3);
    }
    EXPECT_THAT(Close(), testing::IsEmpty());
  }
}

TEST_F(RecountsTest, NorIsAShortPulseOfOne) {
  for (uint64_t window = 0; window < 20; ++window) {
    for (uint64_t i = 0; i < 40'000; ++i)
      Pass(i % 2, Mix(window, i) % 65'536, static_cast<Nanos>(i) * 5'000);
    EXPECT_THAT(Close(), testing::IsEmpty());
  }
}

TEST_F(RecountsTest, NorIsASmallPulse) {
  for (uint64_t window = 0; window < 500; ++window) {
    for (uint64_t i = 0; i < 3'000; ++i)
      Pass(i % 3, Mix(window, i) % 65'536, static_cast<Nanos>(i) * 66'000);
    EXPECT_THAT(Close(), testing::IsEmpty());
  }
}

TEST_F(RecountsTest, AFindingReachesOtherNodesThroughItsSwitch) {
  PassTraffic(1);
  Close();
  Recounts other(kLength);
  for (Recounts* node : {&other, &recounts_}) node->Hear(0, recounts_.Untold(0), window_ + 1);
  EXPECT_EQ(recounts_.Untold(0), std::nullopt);
  EXPECT_THAT(other.Since(window_), testing::ElementsAre(0));
  other.Hear(0, std::nullopt, window_ + 1);  // The switch has restarted.
  EXPECT_EQ(other.Untold(0), window_);
  other.Hear(0, std::nullopt, window_ - 1);
  EXPECT_THAT(other.Since(0), testing::IsEmpty());
}

TEST_F(RecountsTest, AFewForgedTwinsAmongOtherTrafficAreNoTransit) {
  for (int i = 0; i < 20; ++i) {
    PassTraffic(200);
    EXPECT_THAT(Close(), testing::IsEmpty());
  }
}

TEST_F(RecountsTest, TransitThroughAQueueIsFound) {
  for (uint32_t i = 2; i < 1'000; ++i) {
    Pass(2, i, i * kMillisecond);
    Pass(0, i, (i + i % 100) * kMillisecond, 63);
  }
  EXPECT_THAT(Close(), testing::ElementsAre(0));
}

TEST_F(RecountsTest, SoIsABurstThatAQueueSpreadsAmongOtherTraffic) {
  for (uint32_t i = 2; i < 10'000; ++i) {
    for (const uint32_t s : {0, 2}) Pass(s, s << 16 | i, kLength / 10'000 * i);
    if (i % 4 != 0) continue;
    Pass(2, 5 << 16 | i, kSecond);
    Pass(0, 5 << 16 | i, kSecond + static_cast<Nanos>(Mix(i) % 300) * kMillisecond, 63);
  }
  EXPECT_THAT(Close(), testing::ElementsAre(0));
}

TEST_F(RecountsTest, PacketsThatRecurMuchLaterHideNoQueuedTransit) {
  for (uint32_t i = 2; i < 1'000; ++i) {
    Pass(2, i, i * kMillisecond);
    Pass(0, i, (i + i % 100) * kMillisecond, 63);
    for (const Nanos start : {Nanos{0}, kSecond}) Pass(2, 1 << 16 | i, start + i * kMillisecond);
  }
  EXPECT_THAT(Close(), testing::ElementsAre(0));
}

TEST_F(RecountsTest, TransitEarlyInALongWindowMarksItButNoLaterShortOne) {
  const auto pass = [&](int part) { PassTraffic(1, part == 1 ? 0 : kCorePort); };
  EXPECT_THAT(CloseLong(8, pass), testing::ElementsAre(0));
  EXPECT_THAT(recounts_.Since(window_), testing::IsEmpty());
  EXPECT_THAT(recounts_.Problems(window_, {.switches = {{"a"}, {"b"}, {"c"}}}),
              testing::ElementsAre(testing::StartsWith("Switch a counts packets that switch c")));
  EXPECT_THAT(CloseLong(8, [&](int) { PassTraffic(1, kCorePort); }), testing::IsEmpty());
}

TEST_F(RecountsTest, APulseInEachPartOfALongWindowIsNoTransit) {
  const auto pass = [&](int part) {
    for (uint64_t i = 0; i < 3'000; ++i) {
      Pass(i % 3, Mix(window_, i) % 65'536, part * kLength + static_cast<Nanos>(i) * 66'000);
    }
  };
  for (int i = 0; i < 500; ++i) EXPECT_THAT(CloseLong(3, pass), testing::IsEmpty());
}

TEST_F(RecountsTest, ShortWindowsDoNotDisplaceALongOneWhoseSamplesStillCome) {
  recounts_.AddSample({0, 3}, 1, PacketMarks{{{0, {}}}}.Pack());
  for (int i = 0; i < 100; ++i) {
    for (const uint32_t s : {0, 1, 2}) Pass(s, s << 16 | 2, 0);
    Close();
  }
  EXPECT_THAT(recounts_.LongSamplesOf(1), testing::ElementsAre(Recounts::Span{0, 3}));
  EXPECT_THAT(recounts_.LongSamplesOf(0), testing::IsEmpty());
  EXPECT_FALSE(recounts_.HasSample({1, 1}, 1));
}

TEST_F(RecountsTest, ASmallBurstThroughAQueueIsFound) {
  for (uint32_t i = 2; i < 14; ++i) {
    Pass(2, i, kSecond);
    Pass(0, i, kSecond + 20 * kMillisecond * i, 63);
  }
  EXPECT_THAT(Close(), testing::ElementsAre(0));
}

TEST_F(RecountsTest, TransitThroughAQueueIsFoundBesideEqualPackets) {
  for (uint32_t i = 2; i < 1'000; ++i) {
    Pass(2, i, i * kMillisecond);
    Pass(0, i, (i + i % 100) * kMillisecond, 63);
    Pass(2, 1 << 16 | i / 2, i * kMillisecond);
  }
  EXPECT_THAT(Close(), testing::ElementsAre(0));
}

TEST_F(RecountsTest, KnownBugTransitOfAHundredthOfAPortsPacketsIsFoundAtOnce) {
  PassTraffic(100);
  KNOWN_BUG(EXPECT_THAT(Close(), testing::ElementsAre(0)));
}

}  // namespace
}  // namespace needlepoint::stream
