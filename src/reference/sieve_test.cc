#include <gmock/gmock.h>

#include "base/known_bug.h"
#include "packet/make_packet.h"
#include "packet/memory_source.h"
#include "query/test_queries.h"
#include "reference/evaluator.h"
#include "reference/thresholds.h"

namespace needlepoint::reference {
namespace {

using query::CompileBody;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kLittleMemory = 1 << 20;
const std::string kSources = "packets | distinct ip.dst, ip.src | reduce n = count() by ip.dst";

std::optional<Thresholded> FirstThresholded(const std::string& body) {
  const query::Query query = CompileBody(body);
  for (uint32_t i = 0; i < query.steps.size(); ++i) {
    if (auto found = FindThresholded(query, i)) return found;
  }
  return std::nullopt;
}

std::vector<int64_t> OnlyTests(const std::string& body) {
  return FirstThresholded(body).value_or(Thresholded{.only_tests = {-1}}).only_tests;
}

TEST(Thresholds, NeedAValueThatOnlyGrowsWithPackets) {
  EXPECT_TRUE(FirstThresholded("packets | reduce n = sum(ip.len) by ip.dst | filter n > 5"));
  EXPECT_FALSE(FirstThresholded("packets | reduce n = sum(ip.len - 60) by ip.dst | filter n > 5"));
  EXPECT_FALSE(FirstThresholded("packets | reduce n = min(ip.len) by ip.dst | filter n > 5"));
  EXPECT_FALSE(FirstThresholded("packets | reduce n = count() by ip.dst | filter n < 5"));
  EXPECT_FALSE(FirstThresholded("packets | reduce n = count() by ip.dst | filter n > -1"));
}

TEST(Thresholds, ListTheTestsOfACountThatNothingElseReads) {
  const std::string over = kSources + " | filter n > 5";
  EXPECT_THAT(OnlyTests(over + " | filter n > 20 | map ip.dst"), ElementsAre(5, 20));
  EXPECT_THAT(OnlyTests(over), IsEmpty());
  EXPECT_THAT(OnlyTests(over + " | filter n < 20 | map ip.dst"), IsEmpty());
  EXPECT_THAT(OnlyTests(over + " | top 1 by n | map ip.dst"), IsEmpty());
  EXPECT_THAT(OnlyTests("let a = " + over + "; previous(a) | reduce all = sum(n)"), IsEmpty());
}

class SieveTest : public testing::Test {
 protected:
  // Each of `sources` sends `each` packets to the host.
  void Flood(uint32_t host, uint32_t sources, uint32_t each = 1) {
    for (uint32_t i = 0; i < sources * each; ++i) {
      packets_.push_back(
          {0, 0, MakeTcp({Prefix::V4(host << 20 | i % sources), Prefix::V4(host)}, 2)});
    }
  }

  // For each query, the last byte of each row's first address. They are evaluated together, and
  // the plain form of each by itself must agree.
  std::vector<std::vector<uint32_t>> HostsOfEach(const std::vector<std::string>& bodies,
                                                 size_t group_bytes) {
    Traffic traffic = MemoryTraffic({{{"a"}}, {"site"}}, kSecond, packets_);
    std::vector<Assignment> assignments;
    std::vector<std::vector<query::Row>> plain;
    for (const std::string& body : bodies) {
      assignments.push_back({CompileBody(body)});
      plain.push_back(Must(EvaluateAll(traffic, {assignments.back().query}))[0].rows);
    }
    readings_ = 0;
    traffic.open = [this, open = traffic.open](uint32_t index) {
      ++readings_;
      return open(index);
    };
    std::vector<std::vector<uint32_t>> hosts;
    const auto compare = [&](const query::Result& result) {
      EXPECT_EQ(result.rows, plain[hosts.size()]);
      hosts.emplace_back();
      for (const query::Row& row : result.rows) {
        hosts.back().push_back(std::get<Prefix>(row[0]).high >> 32 & 0xff);
      }
      return absl::OkStatus();
    };
    EXPECT_TRUE(
        Evaluate(traffic, assignments, {.group_bytes = group_bytes, .sieve = true}, compare).ok());
    return hosts;
  }

  std::vector<uint32_t> Hosts(const std::string& body, size_t group_bytes = DefaultGroupBytes()) {
    return HostsOfEach({body}, group_bytes).at(0);
  }

  std::vector<MemoryPacket> packets_;
  int readings_ = 0;
};

TEST_F(SieveTest, OneReadingShowsThatNoKeyPasses) {
  Flood(1, 10);
  Flood(2, 11);
  EXPECT_THAT(Hosts(kSources + " | filter n > 11"), IsEmpty());
  EXPECT_EQ(readings_, 1);
  EXPECT_THAT(Hosts(kSources + " | filter n > 10"), ElementsAre(2));
  EXPECT_EQ(readings_, 2);
}

TEST_F(SieveTest, TheRightSideOfAJoinKeepsTheKeysOfTheLeft) {
  Flood(1, 10);
  Flood(2, 3);
  EXPECT_THAT(Hosts("let bytes = packets | reduce b = sum(ip.len) by ip.dst;" + kSources +
                    " | filter n > 5 | left join bytes on ip.dst"),
              ElementsAre(1));
  EXPECT_EQ(readings_, 2);
}

TEST_F(SieveTest, FloodedHostsAreSettledWithoutTheirSources) {
  for (uint32_t host = 1; host <= 4; ++host) Flood(host, 60'000);
  const std::string over = kSources + " | filter n > 40000";
  EXPECT_THAT(Hosts(over + " | map ip.dst", kLittleMemory), ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(readings_, 2);
  EXPECT_THAT(Hosts(over, kLittleMemory), ElementsAre(1, 2, 3, 4));
  EXPECT_GT(readings_, 2);
}

TEST_F(SieveTest, HostsJustOverAThresholdAreSettledToo) {
  for (uint32_t host = 1; host <= 8; ++host) Flood(host, 60'000);
  EXPECT_EQ(Hosts(kSources + " | filter n > 59400 | map ip.dst", kLittleMemory).size(), 8);
  EXPECT_EQ(readings_, 2);
}

// No bound can settle these, so each is counted exactly. A sieve itself takes up to three readings.
TEST_F(SieveTest, KnownBugHostsAtAThresholdTakeFewReadings) {
  for (uint32_t host = 1; host <= 16; ++host) Flood(host, 60'000);
  EXPECT_EQ(Hosts(kSources + " | filter n > 59999 | map ip.dst", kLittleMemory).size(), 16);
  KNOWN_BUG(EXPECT_LE(readings_, 4));
}

TEST_F(SieveTest, AKeyNearAnyTestIsCountedExactly) {
  Flood(1, 40'000, 2);
  Flood(2, 40'001);
  Flood(3, 50'000);
  Flood(4, 50'001);
  Flood(5, 70'000);
  const std::string over = kSources + " | filter n > 40000";
  EXPECT_THAT(Hosts(over + " | map ip.dst", kLittleMemory), ElementsAre(2, 3, 4, 5));
  EXPECT_THAT(Hosts(over + " | filter n > 50000 | map ip.dst", kLittleMemory), ElementsAre(4, 5));
}

TEST_F(SieveTest, AFloodOfKeysTakesFinerCellsInsteadOfMoreReadings) {
  Flood(1, 300'000);
  for (uint32_t host = 2; host <= 7; ++host) {
    packets_.push_back({0, 0, MakeTcp({Prefix::V4(9), Prefix::V4(host)}, 2)});
  }
  EXPECT_THAT(
      Hosts("packets | distinct ip.src, ip.dst | reduce n = count() by ip.src | filter n > 5",
            kLittleMemory),
      ElementsAre(9));
  EXPECT_EQ(readings_, 3);
}

TEST_F(SieveTest, FineCellsCountPastAByte) {
  Flood(1, 300'000);
  for (uint32_t host = 0; host < 2 * 256 + 1; ++host) {
    packets_.push_back({0, 0, MakeTcp({Prefix::V4(9), Prefix::V4(host)}, 2)});
  }
  const std::string targets = "packets | distinct ip.src, ip.dst | reduce n = count() by ip.src";
  EXPECT_THAT(
      HostsOfEach({targets + " | filter n > 5", targets + " | filter n > 512"}, kLittleMemory),
      ElementsAre(ElementsAre(9), ElementsAre(9)));
}

TEST_F(SieveTest, QueriesThatShareASieveKeepTheirOwnThresholds) {
  Flood(1, 30'000);
  Flood(2, 45'000);
  Flood(3, 50'001);
  Flood(4, 70'000);
  EXPECT_THAT(
      HostsOfEach({kSources + " | filter n > 50000 | map ip.dst",
                   kSources + " | filter n > 20000 | map ip.dst", kSources + " | filter n > 60000"},
                  kLittleMemory),
      ElementsAre(ElementsAre(3, 4), ElementsAre(1, 2, 3, 4), ElementsAre(4)));
}

TEST_F(SieveTest, QueriesThatShareGroupsKeepTheirOwnNames) {
  Flood(1, 10);
  Flood(2, 3);
  EXPECT_THAT(
      HostsOfEach({"packets | reduce a = count(), b = sum(ip.len) by ip.dst | filter a > 5",
                   "packets | reduce b = count(), a = sum(ip.len) by ip.dst | filter a > 5",
                   "packets | reduce b = count(), a = sum(ip.len) by ip.dst | filter b > 5"},
                  kLittleMemory),
      ElementsAre(ElementsAre(1), ElementsAre(1, 2), ElementsAre(1)));
}

TEST_F(SieveTest, ACellHoldsMoreThan32Bits) {
  Flood(1, 70'000);
  for (MemoryPacket& each : packets_) each.packet.SetBits(Field::kIpLen, UINT16_MAX);
  EXPECT_THAT(Hosts("packets | reduce b = sum(ip.len) by ip.dst | filter b > 4_500_000_000"),
              ElementsAre(1));
}

}  // namespace
}  // namespace needlepoint::reference
