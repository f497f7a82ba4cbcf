// Each sub-agent and port is accounted for, against too few samples and against too many.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/known_bug.h"
#include "sampled/test_router.h"

namespace needlepoint::sampled {
namespace {

using testing::HasSubstr;

// Host 0 has steady traffic from port 1 to port 2, and host 1 the other way.
class AccountingTest : public testing::Test, protected TestRouter {
 protected:
  AccountingTest() { flows = {{1, 2, 30'000}, {2, 1, 10'000}}; }

  void ExpectBoundsHold(int windows) {
    for (int i = 0; i < windows; ++i) {
      const Sealed& window = SealNext();
      for (uint32_t host = 0; host < flows.size(); ++host) {
        EXPECT_LE(window.Low(host), window.truth[host]) << host << " in " << i;
        EXPECT_GE(window.High(host), window.truth[host]) << host << " in " << i;
      }
    }
  }
  void ExpectNarrow() {
    const Sealed& window = SealNext();
    EXPECT_TRUE(window.Holds(0));
    EXPECT_LT(window.High(0) - window.Low(0), window.truth[0] * 6 / 10);
  }
  const Sealed& Wait(int seconds) { return TestRouter::Run(seconds * kSecond); }
};

TEST_F(AccountingTest, ASilentSubAgentNamesTheRouterUntilItIsHeardAgain) {
  for (const Nanos period : {kSecond, Nanos{0}}) {
    exporter = Exporter("r1", kLength, {});
    counter_period = period;
    ports[2].sub_agent = 1;
    flows[1].per_second = 3'000;
    Wait(12);
    sub_agents[1].loss = 1;
    SealNext();
    for (int i = 0; i < 120; ++i) ASSERT_TRUE(SealNext().partial) << i;
    EXPECT_THAT(Problems(), HasSubstr("no longer hears from sub-agent 1 of agent 192.0.2.1"));
    sub_agents[1].loss = 0;
    ExpectBoundsHold(3);
    ExpectNarrow();
  }
}

TEST_F(AccountingTest, AnotherSubAgentsCountersDoNotSpeakForASilentOne) {
  exporter = Exporter("r1", kLength, {}, {2});
  ports[2].sub_agent = 1;
  flows[1].per_second = 3'000;
  EXPECT_FALSE(Wait(12).partial);
  sub_agents[1].loss = 1;
  SealNext();
  for (int i = 0; i < 120; ++i) ASSERT_TRUE(SealNext().partial) << i;
  sub_agents[1].loss = 0;
  Wait(9);
  ExpectNarrow();
}

TEST_F(AccountingTest, AQuietSubAgentWithSlowCountersIsOnlyAwaited) {
  counter_period = 30 * kSecond;
  ports[2].sub_agent = 1;
  flows[1].per_second = 0;
  Wait(70);
  for (int i = 0; i < 20; ++i) {
    ExpectNarrow();
    EXPECT_FALSE(sealed.back().checked);
    EXPECT_THAT(sealed.back().awaited, testing::AllOf(testing::Ge(1), testing::Le(11)));
  }
  EXPECT_EQ(Problems(), "");
}

TEST_F(AccountingTest, APortThatNeverSamplesRaisesUpperBoundsUnlessItIsDeclared) {
  ports[2].kept = 0;
  Wait(6);
  ExpectBoundsHold(3);
  EXPECT_FALSE(sealed.back().checked);
  EXPECT_THAT(Problems(), HasSubstr("Port 2 of switch r1 counted 10000 packets, but sent no"));
  for (const bool is_core : {false, true}) {
    exporter = is_core ? Exporter("r1", kLength, {2}) : Exporter("r1", kLength, {}, {2});
    Wait(6);
    ExpectNarrow();
    EXPECT_TRUE(sealed.back().checked);
    EXPECT_EQ(Problems(), "");
  }
}

TEST_F(AccountingTest, ATrickleWithoutSamplesIsAllowedForAndNamesNoRouter) {
  ports[2].kept = 0;
  flows[1].per_second = 500;
  EXPECT_GE(Wait(12).lost, 1'500);
  EXPECT_EQ(sealed.back().missed, 0);
}

TEST_F(AccountingTest, AnIdlePortKeepsItsSparseRateWhileItsCountersCome) {
  ports[2].one_in = 5'000;
  Wait(6);
  flows[1].per_second = 0;
  EXPECT_EQ(Wait(320).one_in, 5'000);
}

TEST_F(AccountingTest, AShortfallWithinTheNoiseOfEachSecondShowsOverSeveral) {
  ports[1].kept = 0.78;
  Wait(9);
  ExpectBoundsHold(30);
}

TEST_F(AccountingTest, SamplingNoiseDoesNotProlongAStall) {
  ports[1].one_in = 40;
  flows = {{1, 2, 5'000}};
  Wait(6);
  for (int i = 0; i < 200; ++i) {
    SealNext();
    ports[1].kept = 0;
    Wait(2);
    ports[1].kept = 1;
    EXPECT_GT(SealNext().missed, 0) << i;
    SealNext();
    EXPECT_EQ(SealNext().missed, 0) << i;
  }
}

TEST_F(AccountingTest, APoolShowsAShortfallBeforeSlowCountersDo) {
  counter_period = 30 * kSecond;
  has_true_pools = true;
  Wait(6);
  ports[1].kept = 0.25;
  ExpectBoundsHold(3);
  EXPECT_THAT(Problems(), HasSubstr("Source 1 of switch r1 says that"));
}

TEST_F(AccountingTest, SlowCountersConfirmOrDoubtTheWindowsBeforeThem) {
  counter_period = 30 * kSecond;
  Wait(65);
  const Window sound = SealNext().window;
  while (SealNext().earlier.confirmed_until <= sound) ASSERT_LE(sealed.back().window, sound + 11);
  EXPECT_LE(sealed.back().earlier.confirmed_from, sound);
  for (const Sealed& window : sealed)
    EXPECT_TRUE(window.partial || window.earlier.short_from == kNever);
  ports[1].kept = 0;
  const Sealed wrong = Wait(9);
  ports[1].kept = 1;
  ASSERT_FALSE(wrong.Holds(0));
  while (SealNext().earlier.short_from > wrong.window) {
    ASSERT_GT(sealed.back().awaited, sealed.back().window - wrong.window);
    ASSERT_LE(sealed.back().earlier.confirmed_until, wrong.window);
  }
  EXPECT_GE(wrong.High(0, sealed.back().earlier.short_by.value_or(0)), wrong.truth[0]);
}

TEST_F(AccountingTest, AnEgressSampleThatNamesASubinterfaceIsLeftOut) {
  ports[2] = {.name = 2'809, .samples_egress = true};
  flows[1].per_second = 0;
  Wait(6);
  ExpectNarrow();
}

TEST_F(AccountingTest, AHairpinCountsOnceWhicheverWayItIsSampled) {
  flows[0].out = 1;
  Wait(9);
  ExpectNarrow();
  ports[1].samples_egress = true;
  Wait(6);
  ExpectBoundsHold(5);
  EXPECT_GT(sealed.back().Low(0), sealed.back().truth[0] / 2);
  EXPECT_THAT(Problems(), HasSubstr("may be of packets that leave there"));
}

TEST_F(AccountingTest, BundlesThatAreSampledBothWaysCountOnce) {
  ports = {{1, {.name = 101, .samples_egress = true}}, {2, {.name = 102, .samples_egress = true}}};
  ExpectBoundsHold(10);
  names_bundles = true;
  Wait(6);
  ExpectNarrow();
}

TEST_F(AccountingTest, BundlesThatAreSampledAtIngressCountInFull) {
  ports = {{1, {.name = 101}}, {2, {.name = 102}}};
  Wait(9);
  ExpectNarrow();
  EXPECT_EQ(Problems(), "");
}

TEST_F(AccountingTest, ALinkThatJoinsABundleCountsBeforeItsCountersSaySo) {
  counter_period = 30 * kSecond;
  names_bundles = true;
  ports[1].name = 101;
  flows = {{3, 2, 0}, {1, 2, 10'000}};
  for (const bool was_a_member : {false, true}) {
    flows[0].per_second = 0;
    ports[3].name = 0;
    Wait(400);
    ports[3].name = 101;
    flows[0].per_second = 30'000;
    ExpectBoundsHold(2);
    if (was_a_member) ExpectNarrow();
    ExpectBoundsHold(12);
    ExpectNarrow();
  }
}

TEST_F(AccountingTest, SamplesThatExceedTheirCountersCountOnlyInPart) {
  Wait(6);
  ports[1].kept = 4;
  EXPECT_FALSE(SealNext().checked);
  SealNext();
  EXPECT_TRUE(
      std::ranges::any_of(sealed, [](auto& one) { return one.earlier.over_from != kNever; }));
  ExpectBoundsHold(5);
  EXPECT_THAT(Problems(), HasSubstr("only some of them count for sure"));
}

TEST_F(AccountingTest, CountersThatAreBlankOrAlwaysWrapAroundAreNeitherBelievedNorAwaited) {
  ports[1].counts_each_as = 0;
  ports[2].counts_each_as = 300'000;
  Wait(40);
  ExpectNarrow();
  EXPECT_FALSE(sealed.back().checked);
  EXPECT_EQ(sealed.back().awaited, 0);
}

TEST_F(AccountingTest, ASecondExporterOfTheSameNameNamesTheRouter) {
  Wait(6);
  for (uint32_t i = 1; i <= 100; ++i) {
    exporter.Receive(now, Datagram(0, 90'000 + i, 9'000'000 + 60 * i, {CountersEntry(7, 0)}));
    TestRouter::Run(60 * kMillisecond);
  }
  EXPECT_TRUE(sealed.back().partial);
  EXPECT_THAT(Problems(), HasSubstr("two series of datagrams from sub-agent 0"));
}

TEST_F(AccountingTest, AHeldUnitOutlastsAChangeOfRate) {
  Wait(6);
  exporter.HoldUnit(true);
  ports[1].one_in = ports[2].one_in = 800;
  ExpectBoundsHold(3);
  EXPECT_EQ(sealed.back().unit, 100);
  exporter.HoldUnit(false);
  EXPECT_EQ(SealNext().unit, 800);
}

TEST_F(AccountingTest, KnownBugARestartedSwitchStillLacksASilentSubAgent) {
  ports[2].sub_agent = 1;
  Wait(6);
  sub_agents[1].loss = 1;
  ASSERT_TRUE(Wait(9).partial);
  exporter = Exporter("r1", kLength, {});
  KNOWN_BUG(EXPECT_TRUE(Wait(9).Holds(1)));
}

// The hairpin's samples from egress make up for all that the port sheds.
TEST_F(AccountingTest, KnownBugAHairpinThatIsSampledBothWaysShowsWhatItSheds) {
  flows = {{1, 1, 300'000}, {1, 2, 100'000}};
  ports[1] = {.samples_egress = true, .kept = 4.0 / 7};
  const Sealed& window = Wait(30);
  KNOWN_BUG(EXPECT_GE(window.High(1), window.truth[1]));
}

TEST_F(AccountingTest, EachLimitIsReported) {
  for (uint32_t i = 0; i <= 1'024; ++i) exporter.Receive(now, Datagram(i, 1, 0, {}));
  EXPECT_THAT(Problems(), HasSubstr("over 1024 sub-agents"));
  for (uint32_t i = 1; i <= PortChecks::kMostPorts + 1; ++i) {
    const FlowSample sample{.source_index = i, .one_in = 1, .input = i};
    exporter.Receive(now, Datagram(0, 1 + i, 0, {FlowEntry(sample, "frame")}));
  }
  EXPECT_THAT(Problems(), HasSubstr("over 65536 sampled ports"));
  EXPECT_THAT(Problems(), HasSubstr("over 131072 ports"));
}

}  // namespace
}  // namespace needlepoint::sampled
