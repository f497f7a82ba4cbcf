// Whether a planner blames the fault that was injected.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "packet/make_packet.h"
#include "query/test_queries.h"
#include "sim/world.h"
#include "switch/switch_node.h"

namespace needlepoint::sim {
namespace {

using testing::HasSubstr;
using testing::Not;
using timeline::Cause;
using timeline::Wait;

class WindowTimeline : public testing::Test {
 protected:
  static constexpr uint32_t kSwitches = 8;
  static constexpr int kQueries = 6;
  static constexpr Window kFaulty = kFirstWindow + 3;
  static constexpr Nanos kOneWay = 40 * kMillisecond;

  WindowTimeline() {
    Config& config = workload_.cluster.config;
    config = {.window_length = kWindowLength, .stream_nodes = 3};
    config.levers.solver = false;
    std::vector<std::string> names;
    for (uint32_t i = 0; i < kSwitches; ++i) names.push_back(fmt::format("s{}", i));
    workload_.cluster.topology = MakeTopology(config, names);
    workload_.cluster.timeline.stretches = {{kFirstWindow, kNever}};
    workload_.level = protocol::kTimelineLevel;
    for (int i = 0; i < kQueries; ++i) {
      const std::string body = fmt::format(
          "packets | filter ip.dst in 10.{}.0.0/16 | reduce n = count() by ip.dst | filter n > 5",
          i);
      workload_.first_queries.push_back(query::CompileBody(body, fmt::format("q{}", i)));
      for (Window window = kFirstWindow; window < kFaulty + 4; ++window) Attack(i, window, 2);
    }
  }

  // Each victim is over the threshold only at all switches together.
  void Attack(uint32_t network, Window window, uint32_t victims) {
    for (uint32_t i = 0; i < victims * kSwitches; ++i) {
      const Flow flow{Prefix::V4(i), Prefix::V4(10 << 24 | network << 16 | i / kSwitches), 9, 80};
      workload_.packets.push_back({i % kSwitches, StartOf(window) + kSecond + i, MakeTcp(flow, 2)});
    }
  }

  void Launch(Tamper tamper = nullptr) {
    world_.emplace(workload_, Dice(1), std::move(tamper));
    world_->conditions().one_way = kOneWay;
  }

  void SlowDown(uint32_t index, Nanos delay) {
    static_cast<switches::SwitchNode&>(*world_->Find({Role::kSwitch, index})->node)
        .SlowDown([delay](Window window) { return window >= kFaulty ? delay : 0; });
  }

  const planner::Timelines& Of(uint32_t planner) {
    return world_->Find({Role::kPlanner, planner})->AsPlanner().timelines();
  }

  timeline::Analysis Final(Window window, uint32_t planner = 0) {
    world_->time().RunUntil(std::max(world_->time().Now(), CloseOf(window + 4)));
    const timeline::Analysis analysis = Of(planner).digests().at(window);
    EXPECT_EQ(analysis.committed.count, kQueries);
    for (const History::Commit& commit : world_->history().commits) {
      if (commit.result.window != window) continue;
      const auto result = std::ranges::find(analysis.results, commit.result.query,
                                            [](const auto& one) { return one.commit.query; });
      if (result == analysis.results.end()) continue;
      EXPECT_EQ(result->commit.exact,
                nlohmann::json::parse(commit.result.line)["status"] == "exact");
      EXPECT_EQ(result->commit.node, commit.node);
      // The node learns of it from the store's answer.
      EXPECT_THAT(result->commit.committed - (commit.time - CloseOf(window)),
                  Within(0, 2 * kOneWay + world_->conditions().store_delay));
      EXPECT_EQ(std::reduce(result->waits.all.begin(), result->waits.all.end()),
                result->commit.committed);
    }
    return analysis;
  }

  static testing::Matcher<Nanos> Within(Nanos least, Nanos most) {
    return testing::AllOf(testing::Ge(least), testing::Le(most));
  }
  static testing::Matcher<Nanos> About(Nanos time) {
    return Within(time - 3 * kOneWay, time + 3 * kOneWay);
  }

  Workload workload_;
  std::optional<World> world_;
};

TEST_F(WindowTimeline, AHealthyWindowWaitsForNothingButItsMessages) {
  Launch();
  const timeline::Analysis window = Final(kFaulty);
  EXPECT_EQ(window.exact, kQueries);
  EXPECT_EQ(window.sealed.count, kSwitches);
  EXPECT_EQ(window.switches[0].seal.value().packets, 2 * kQueries);
  EXPECT_THAT(window.total[Wait::kFirstHalf], Within(kQueries * kOneWay / 2, kSecond));
  for (const Wait wait : {Wait::kStart, Wait::kSlowSwitches, Wait::kBudget, Wait::kEarlierResult})
    EXPECT_EQ(window.total[wait], 0) << static_cast<int>(wait);
  EXPECT_LT(window.switches[0].held, 2 * kOneWay);
}

TEST_F(WindowTimeline, ASlowSwitchIsBlamedWhetherOrNotRoundsGoOnWithoutIt) {
  for (const Nanos delay : {150 * kMillisecond, 500 * kMillisecond, 1'500 * kMillisecond}) {
    SCOPED_TRACE(delay);
    Launch();
    SlowDown(5, delay);
    const timeline::Analysis window = Final(kFaulty);
    EXPECT_EQ(window.typical.waits.MainCause(), Cause::kSwitches);
    EXPECT_EQ(window.total[Wait::kBudget], 0);
    const timeline::SwitchTimes& last = window.switches[0];
    EXPECT_EQ(last.name, "s5");
    EXPECT_THAT(last.behind, Within(delay - kOneWay, delay + kOneWay));
    EXPECT_EQ(last.results_held, kQueries);
    EXPECT_THAT(last.held, Within(delay - kOneWay, window.committed.last));
    EXPECT_THAT(window.verdict, HasSubstr("Switch s5 was last"));
    EXPECT_THAT(window.verdict, HasSubstr("after the median switch"));
    // All that the delay has added is put down to waiting for the last.
    EXPECT_THAT(
        window.typical.waits[Wait::kOtherHalves] + window.typical.waits[Wait::kSlowSwitches],
        testing::Ge(window.typical.committed - Final(kFaulty - 1).typical.committed - 2 * kOneWay));
    if (delay > kSecond) {
      EXPECT_GT(window.typical.waits[Wait::kSlowSwitches], delay / 3);
    }
  }
}

TEST_F(WindowTimeline, ASlowLinkIsToldFromALateSeal) {
  Launch();
  world_->time().RunUntil(StartOf(kFaulty) + kSecond);
  world_->conditions().slow.insert({Role::kSwitch, 2});
  const timeline::Analysis window = Final(kFaulty);
  EXPECT_EQ(window.switches[0].name, "s2");
  EXPECT_THAT(window.verdict, HasSubstr("It sealed with the others"));
}

TEST_F(WindowTimeline, ADeadSwitchIsNamedAndHidesNoSlowOne) {
  Launch();
  SlowDown(5, kSecond);
  world_->time().RunUntil(StartOf(kFaulty - 2) + kSecond);
  world_->Kill({Role::kSwitch, 1});
  const timeline::Analysis first = Final(kFaulty - 2);
  EXPECT_THAT(first.verdict, HasSubstr("Switch s1 was last"));
  EXPECT_FALSE(first.switches[0].answered);
  const timeline::Analysis later = Final(kFaulty);
  EXPECT_THAT(later.verdict, HasSubstr("Switch s5 was last"));
  EXPECT_THAT(later.verdict, HasSubstr("No seal was reported by s1."));
}

TEST_F(WindowTimeline, AShortBudgetIsBlamedAndNoSwitch) {
  workload_.cluster.config.budget = 3'000;
  Attack(0, kFaulty, 3'000);
  Launch();
  const timeline::Analysis window = Final(kFaulty);
  EXPECT_EQ(window.results[0].commit.query, "q0");
  EXPECT_GT(window.slowest.committed, 2 * kSecond);
  EXPECT_EQ(window.slowest.waits.MainCause(), Cause::kBudget);
  EXPECT_GT(window.results[0].runs, 1);
  EXPECT_EQ(window.total.For(Cause::kTakeover), 0);
  EXPECT_THAT(window.verdict, HasSubstr("waiting for the budget"));
  EXPECT_LT(window.switches[0].held, 4 * kOneWay);
}

TEST_F(WindowTimeline, ASlowStoreIsBlamed) {
  Launch();
  world_->time().RunUntil(StartOf(kFaulty) + kSecond);
  world_->conditions().store_delay = 250 * kMillisecond;
  const timeline::Analysis window = Final(kFaulty);
  EXPECT_EQ(window.typical.waits.MainCause(), Cause::kStore);
  EXPECT_THAT(window.typical.waits[Wait::kCommit],
              Within(500 * kMillisecond, window.committed.last));
  EXPECT_THAT(window.computed.last, About(Final(kFaulty - 1).computed.last));
  EXPECT_THAT(window.verdict, Not(HasSubstr("was last")));
}

TEST_F(WindowTimeline, ADeadStreamNodeIsNamed) {
  Launch();
  world_->time().RunUntil(StartOf(kFaulty) + 2 * kSecond);
  const uint32_t owner = world_->history().commits.back().node;
  world_->Kill({Role::kStream, owner});
  const timeline::Analysis window = Final(kFaulty);
  EXPECT_EQ(window.slowest.waits.MainCause(), Cause::kTakeover);
  EXPECT_EQ(window.nodes[0].id, owner);
  EXPECT_EQ(window.nodes[0].results, 0);
  EXPECT_THAT(window.verdict, HasSubstr(fmt::format("of stream node {}.", owner)));
}

TEST_F(WindowTimeline, NoSwitchIsBlamedForANodeThatStandsStill) {
  Launch();
  SlowDown(5, 2 * kOneWay);
  world_->time().RunUntil(CloseOf(kFaulty) + kOneWay * 3 / 2);
  const uint32_t node = world_->history().commits.back().node;
  runtime::VirtualEnvironment& environment = *world_->Find({Role::kStream, node})->environment;
  environment.Pause();
  world_->time().RunFor(500 * kMillisecond);
  environment.Resume();
  const timeline::Analysis window = Final(kFaulty);
  EXPECT_EQ(window.nodes[0].id, node);
  EXPECT_EQ(window.slowest.waits.MainCause(), Cause::kComputing);
  EXPECT_LT(window.switches[0].held, 4 * kOneWay);
}

TEST_F(WindowTimeline, EachOfManyPlannersHasEverySealThoughOneIsDead) {
  workload_.cluster.config.planner_nodes = 5;
  Launch();
  world_->Kill({Role::kPlanner, 4});
  for (uint32_t planner = 0; planner < 4; ++planner)
    EXPECT_EQ(Final(kFaulty, planner).sealed.count, kSwitches);
}

TEST_F(WindowTimeline, NothingIsSentWhileANodeMayBeOfAnEarlierRelease) {
  workload_.level = protocol::kTimelineLevel - 1;
  int usage_reports = 0;
  Launch([&](const History&, Nanos, protocol::Message& message) {
    EXPECT_FALSE(std::holds_alternative<protocol::TimelineReport>(message));
    if (const auto* watch = std::get_if<protocol::WatchPlans>(&message)) {
      EXPECT_FALSE(watch->seals);
    } else if (const auto* usage = std::get_if<protocol::UsageReport>(&message)) {
      EXPECT_FALSE(usage->timeline);
      ++usage_reports;
    }
  });
  world_->time().RunUntil(CloseOf(kFaulty));
  EXPECT_GT(usage_reports, 0);
  world_.reset();
}

}  // namespace
}  // namespace needlepoint::sim
