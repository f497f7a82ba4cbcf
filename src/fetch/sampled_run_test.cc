// Runs that read sampled switches beside exact ones.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/known_bug.h"
#include "bounds/test_queries.h"
#include "fetch/assemble.h"
#include "fetch/testing/local_run.h"
#include "packet/make_packet.h"
#include "program/limits.h"
#include "reference/judge.h"
#include "sampled/sampled_plane.h"

namespace needlepoint::fetch {
namespace {

const program::Region kRoomy{.cells = 256, .spill_quota = 10'000};

// Two exact switches, and two that say that they sample 1 in 100. All count by destination.
class SampledRunTest : public testing::Test {
 protected:
  static constexpr uint32_t kOneIn = 100;
  static constexpr int64_t kLength = 1'000;
  struct Host {
    int64_t exact = 0;  // Packets at each exact switch, and then at each sampled one.
    int64_t sampled = 0;
  };

  SampledRunTest() {
    for (const char* name : {"e0", "e1", "s0", "s1"}) topology_.switches.push_back({name});
    topology_.sites = {"site"};
  }

  void Install(int64_t threshold, const std::string& more = "", program::Region region = kRoomy) {
    threshold_ = threshold;
    auto query = std::make_shared<bounds::SplitQuery>(bounds::SplitAtReduces(fmt::format(
        "packets | reduce n = count(), bytes = sum(frame.len) by ip.dst | filter n > {}{}",
        threshold, more)));
    query->leaves[0].view = query->leaves[0].tap = 1;
    query->leaves[0].threshold = {0, threshold};
    auto program = std::make_shared<program::Program>(
        program::Program{.secret = 0x243f6a8885a308d3,
                         .tables = {{.match = {{}},
                                     .keys = {{Field::kIpDst}},
                                     .measures = {{}, {query::Fold::kSum, {Field::kFrameLen}}},
                                     .regions = {region}}},
                         .views = {{.id = 1, .tap = 1, .regions = {0}}}});
    ASSERT_EQ(program::Place(*program, {}), absl::OkStatus());
    setup_.layouts = {{program, query}};
    for (uint32_t s = 0; s < 4; ++s) {
      planes_[s] = emulator::DataPlane::Create({}, 3 * kSecond, topology_, s);
      if (s >= 2)
        planes_[s] = sampled::CountSamples(std::move(planes_[s]), topology_, s,
                                           [this](Window) { return told_; });
      ASSERT_EQ(planes_[s]->Install(program), absl::OkStatus());
    }
  }

  static Packet PacketTo(size_t host) {
    Packet packet = MakeTcp({Prefix::V4(1), Prefix::V4(0x0a000000 + host)}, 0x02);
    packet.SetBits(Field::kFrameLen, kLength);
    return packet;
  }

  query::Result Answer(const std::vector<Host>& hosts, double real_one_in = kOneIn) {
    ++setup_.window;
    for (uint32_t s = 0; s < 4; ++s) {
      planes_[s]->Begin(setup_.window);
      for (size_t i = 0; i < hosts.size(); ++i) {
        std::binomial_distribution<int64_t> samples(hosts[i].sampled, 1 / real_one_in);
        batch_->packets.fill(PacketTo(i));
        for (int64_t left = s < 2 ? hosts[i].exact : samples(random_); left > 0;
             left -= batch_->size) {
          batch_->size = std::min<int64_t>(left, PacketBatch::kCapacity);
          planes_[s]->Process(*batch_);
        }
      }
      snapshots_[s] = planes_[s]->Seal();
    }
    const auto at = [&](uint32_t s, Window) {
      return s == silent_ ? nullptr : snapshots_[s].get();
    };
    const Outcome outcome = RunLocally(setup_, at, 1'000'000, 1'000'000).outcome;
    setup_.hints = outcome.hints;
    usage_ = outcome.usage;
    return query::ParseResult(FormatResult(outcome.result), outcome.result.columns).value();
  }

  std::optional<std::string> FaultIn(const query::Result& result,
                                     const std::vector<Host>& hosts) const {
    query::Result truth{.window = result.window, .columns = result.columns};
    for (size_t i = 0; i < hosts.size(); ++i) {
      const int64_t packets = 2 * (hosts[i].exact + hosts[i].sampled);
      if (packets > threshold_)
        truth.rows.push_back({Prefix::V4(0x0a000000 + i), packets, packets * kLength});
    }
    return reference::FindFault(result, truth);
  }

  static int64_t Width(const query::Result& result, const std::string& column = "n") {
    const query::Range& range = result.affected.at(0).bounds.at(column);
    return range.high.value() - range.low.value();
  }

  Topology topology_;
  RunSetup setup_{.topology = &topology_};
  int64_t threshold_ = 0;
  sampled::WindowSamples told_{.unit = kOneIn, .one_in = kOneIn};
  std::array<std::unique_ptr<emulator::DataPlane>, 4> planes_;
  std::array<std::unique_ptr<emulator::Snapshot>, 4> snapshots_;
  const std::unique_ptr<PacketBatch> batch_ = std::make_unique<PacketBatch>();
  std::optional<uint32_t> silent_;
  std::mt19937_64 random_{60};  // NOLINT(bugprone-random-generator-seed)
  Usage usage_;
};

TEST_F(SampledRunTest, BoundsFailNoMoreOftenThanStatedAndAWrongRateFailsThem) {
  Install(20'000);
  setup_.sampling_chance = 0.1;
  std::vector<Host> hosts;
  for (int64_t rank = 1; rank <= 30; ++rank) hosts.push_back({50, 100'000 / rank});
  const auto failures = [&](int trials, double real_one_in) {
    int failed = 0;
    while (trials-- > 0) failed += FaultIn(Answer(hosts, real_one_in), hosts).has_value();
    return failed;
  };
  EXPECT_LE(failures(100, kOneIn), 10);
  EXPECT_GE(failures(10, 1.2 * kOneIn), 9);
  EXPECT_GE(failures(10, kOneIn / 1.2), 9);
}

TEST_F(SampledRunTest, AResultThatRulesOutEveryKeyIsStillNotExact) {
  Install(20'000);
  for (int window = 0; window < 2; ++window) {
    const query::Result result = Answer(std::vector<Host>(20, {100, 2'000}));
    EXPECT_TRUE(result.rows.empty() && result.affected.empty());
    EXPECT_NE(FormatResult(result).find(R"("status":"degraded")"), std::string::npos);
    ASSERT_TRUE(result.sampled);
    EXPECT_EQ(std::tuple(result.sampled->switches, result.sampled->unchecked,
                         result.sampled->one_in, result.sampled->chance),
              std::tuple(2, 2, kOneIn, 1e-9));
    EXPECT_TRUE(usage_.exact);
  }
}

TEST_F(SampledRunTest, ExactSwitchesAddToBothBoundsAndNotToTheirWidth) {
  Install(20'000);
  const query::Result result = Answer({{.exact = 10'001}});
  ASSERT_EQ(result.rows.size(), 1);
  EXPECT_EQ(result.rows[0][1], Value(20'002));
  EXPECT_EQ(result.affected.at(0).reason, query::Reason::kSampled);
  EXPECT_LT(Width(result), 30 * kOneIn);
}

TEST_F(SampledRunTest, AKeyNearItsThresholdIsEstimatedAndIsNoRow) {
  Install(20'000);
  for (const std::optional<uint32_t> silent : {std::optional<uint32_t>(), {0}}) {
    silent_ = silent;
    const query::Result result = Answer({{0, 12'000}, {0, 40'000}});
    EXPECT_EQ(result.rows.size(), 1);
    EXPECT_EQ(result.suspects.value_or(result.rows).size(), 1);
    EXPECT_EQ(result.sampled.value().estimate.size(), 2);
  }
}

TEST_F(SampledRunTest, AKeyThatOnlyUnseenPacketsCouldRefuteIsASuspect) {
  Install(20'000, " and n < 20_500");
  for (const bool is_partial : {false, true}) {
    told_.partial = is_partial;
    const query::Result result = Answer({{.exact = 10'001}, {.exact = 100}});
    EXPECT_TRUE(result.rows.empty());
    EXPECT_EQ(result.suspects.value_or(result.rows).size(), 1);
    EXPECT_TRUE(result.suspects_over_threshold);
  }
}

TEST_F(SampledRunTest, ADoubtThatSamplesLeaveShowsBesideAMissingSwitch) {
  Install(20'000);
  silent_ = 0;
  EXPECT_FALSE(Answer({{0, 1'000}}).suspects_cut_short);
  EXPECT_TRUE(Answer({{0, 11'000}}).suspects_cut_short);
}

TEST_F(SampledRunTest, KeysThatAnExactSwitchCannotNameAreNotBlamedOnSampling) {
  Install(20'000, "", {.cells = 2});
  const query::Result result = Answer(std::vector<Host>(12, {.exact = 11'000}));
  EXPECT_GT(std::ranges::count(result.affected, query::Reason::kOverflow, &query::Affected::reason),
            0);
}

TEST_F(SampledRunTest, KnownBugPacketsThatPassTwoRoutersCountOnce) {
  Install(20'000);
  // Both sample the same 15,000 packets, as no core port is listed.
  KNOWN_BUG(EXPECT_TRUE(Answer({{0, 15'000}}).rows.empty()));
}

TEST_F(SampledRunTest, ASumOfManyKeysIsAsNarrowAsOneKey) {
  Install(0, "", {.cells = 4'096, .spill_quota = 10'000});
  auto query = std::make_shared<bounds::SplitQuery>(
      bounds::SplitAtReduces("packets | reduce n = count(), bytes = sum(frame.len) by ip.dst"
                             " | reduce n = sum(n) by net = prefix(ip.dst, 24)"));
  query->leaves[0].view = query->leaves[0].tap = 1;
  setup_.layouts[0].query = query;
  std::vector<Host> hosts(256, {10, 500});
  hosts.push_back({.exact = 50});
  for (size_t host = 0; host < 100; ++host) told_.undated.push_back({PacketTo(host), kOneIn});
  const query::Result result = Answer(hosts);
  for (const int64_t undated : {0, 20'000}) {
    const query::Result truth{
        .window = result.window,
        .columns = result.columns,
        .rows = {{Prefix::V4(0x0a000000).Truncated(24), 256 * 1'020 + undated},
                 {Prefix::V4(0x0a000100).Truncated(24), 100},
                 {Prefix::V4(0x0a000200).Truncated(24), 1'000}}};
    EXPECT_EQ(reference::FindFault(result, truth), std::nullopt);
  }
  EXPECT_THAT(result.rows,
              testing::Contains(query::Row{Prefix::V4(0x0a000100).Truncated(24), 100}));
  for (const query::Affected& entry : result.affected) {
    const query::Range& range = entry.bounds.at("n");
    EXPECT_LT(range.high.value_or(kNever) - range.low.value(), 100'000);
  }
}

TEST_F(SampledRunTest, KnownBugASumOfAComputedValueOverManyKeysHasAnUpperBound) {
  Install(0);
  auto query = std::make_shared<bounds::SplitQuery>(bounds::SplitAtReduces(
      "packets | reduce n = count(), bytes = sum(frame.len) by ip.dst | reduce n = sum(2 * n)"));
  query->leaves[0].view = query->leaves[0].tap = 1;
  setup_.layouts[0].query = query;
  const query::Range range = Answer({{0, 50'000}}).affected.at(0).bounds.at("n");
  KNOWN_BUG(EXPECT_LT(range.high.value_or(kNever), 1'000'000));
}

TEST_F(SampledRunTest, AResultSaysHowManyWindowsAwaitCounters) {
  Install(20'000);
  EXPECT_EQ(Answer({{}}).sampled.value().awaited_windows, std::nullopt);
  told_.awaited = 7;
  EXPECT_EQ(Answer({{}}).sampled.value().awaited_windows, 7);
}

TEST_F(SampledRunTest, BoundsAreLittleWiderThanSamplingRequires) {
  Install(20'000);
  const query::Result result = Answer({{0, 200'000}});
  const double least = 2 * 6.11 * std::sqrt(400'000.0 * kOneIn);  // Of a normal tail of 1e-9.
  EXPECT_LT(Width(result), 1.25 * least);
  EXPECT_LT(Width(result, "bytes"), 2 * least * kLength);
}

TEST_F(SampledRunTest, LostAndUndatedSamplesRaiseOnlyUpperBounds) {
  Install(20'000);
  told_.lost = 30'000;
  EXPECT_EQ(FaultIn(Answer({{0, 50'000}, {}}), {{0, 50'000}, {0, 30'000}}), std::nullopt);
  told_.lost = 0;
  told_.undated.assign(300, {PacketTo(1), kOneIn});
  const query::Result result = Answer({{0, 50'000}, {}});
  EXPECT_EQ(FaultIn(result, {{0, 50'000}, {0, 30'000}}), std::nullopt);
  EXPECT_EQ(FaultIn(result, {{0, 50'000}, {}}), std::nullopt);
  told_.undated.clear();
  told_.missed = 30'000;
  EXPECT_EQ(FaultIn(Answer({{0, 50'000}, {}}), {{0, 80'000}, {}}), std::nullopt);
}

TEST_F(SampledRunTest, OnlyAnExactSwitchTellsOfKeysBeforeTheClose) {
  Install(100);
  const std::array<program::DigestAsk, 1> asks = {{{.tap = 1, .step = 10}}};
  batch_->packets.fill(PacketTo(0));
  batch_->size = PacketBatch::kCapacity;
  for (const uint32_t s : {0, 2}) {
    planes_[s]->Begin(1);
    planes_[s]->ReadDigests(asks);
    planes_[s]->Process(*batch_);
    EXPECT_EQ(planes_[s]->ReadDigests(asks).at(0).size(), s == 0 ? 1 : 0);
  }
}

TEST_F(SampledRunTest, ANoticeHasOnlyTheRowsThatTheBoundsProve) {
  Install(20'000);
  Answer({{0, 12'000}, {0, 40'000}});
  const auto run = QueryRun::Create(setup_);
  const SnapshotAt at = [&](uint32_t s, Window) { return snapshots_[s].get(); };
  while (const int64_t wanted = run->Wanted(kAmpleBudget)) {
    const Round round = run->Next(wanted);
    for (uint32_t s = 0; s < round.asks.size(); ++s)
      run->Absorb(s, round.asks[s], AnswerLocally(at, s, round.asks[s]));
  }
  EXPECT_EQ(std::ranges::count(run->Proved().seen, 1, &bounds::Row::fewest), 1);
}

}  // namespace
}  // namespace needlepoint::fetch
