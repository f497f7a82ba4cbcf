// Alerts that start before their results, as a switch is slow.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/known_bug.h"
#include "base/parallel.h"
#include "base/time_format.h"
#include "packet/make_packet.h"
#include "packet/packet_marks.h"
#include "query/compile.h"
#include "query/test_queries.h"
#include "sim/alert_checker.h"
#include "sim/clients.h"
#include "sim/staff.h"
#include "store/keys.h"

namespace needlepoint::sim {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kEarlyQueries = R"(
  query counts { packets | reduce n = count() by ip.dst | filter n > 300 }
  query sums { packets | reduce bytes = sum(frame.len) by ip.dst | filter bytes > 20_000 }
  query sources { packets | distinct ip.dst, ip.src | reduce n = count() by ip.dst | filter n > 300 }
  query sudden {
    let warm = packets | reduce n = count() by ip.dst | filter n > 100;
    warm | filter n > 300 | anti join previous(warm) on ip.dst
  }
  query refutable {
    let talk = packets | filter tcp.flags == 16 | reduce segments = count() by ip.dst;
    packets | filter tcp.flags == 2 | reduce syns = count() by ip.dst | filter syns > 100
      | left join talk on ip.dst | filter syns > 2 * segments
  }
  query report [alerts = "off"] { packets | reduce n = count() by ip.dst | filter n > 300 }
)";

constexpr NodeId kSlowSwitch{Role::kSwitch, 3};
constexpr size_t kSlowSeeds = 12 / kSanitizerSlowdown;
constexpr Nanos kSlowness = 2'400 * kMillisecond;

// 10.0.0.1 is attacked in windows 3 to 5, and 10.0.0.2 from 8 on. 10.0.0.9 has many SYNs, and all
// its data enters at the slow switch.
Workload FloodWorkload(uint32_t level = store::kNoticeLevel) {
  spdlog::set_level(spdlog::level::off);
  Workload workload{.level = level};
  runtime::Cluster& cluster = workload.cluster;
  cluster.config = {.window_length = kWindowLength, .stream_nodes = 3};
  cluster.config.levers.solver = false;
  cluster.topology = MakeTopology(cluster.config, {"s0", "s1", "s2", "s3"});
  cluster.timeline.stretches = {{kFirstWindow, kNever}};
  workload.first_queries = query::Compile({{"-", kEarlyQueries}}).value();
  for (Window w = 0; w <= kLastWindow - kFirstWindow; ++w) {
    const auto send = [&](uint32_t sources, uint32_t at, uint32_t host, uint32_t flags) {
      for (uint32_t i = 0; i < sources; ++i) {
        const Flow flow{Prefix::V4(0xc6120000 | at << 12 | i), Prefix::V4(host), 40'000, 80};
        workload.packets.push_back({at, StartOf(kFirstWindow + w) + kSecond, MakeTcp(flow, flags)});
      }
    };
    send(110, 0, 0x0a000009, 0x02);
    send(110, kSlowSwitch.index, 0x0a000009, 0x10);
    for (uint32_t at = 0; at < 4; ++at) {
      if (w >= 3 && w <= 5) send(200, at, 0x0a000001, 0x02);
      if (w >= 8) send(200, at, 0x0a000002, 0x02);
    }
  }
  return workload;
}

// It stops just before the close of each of these windows.
void MakeSlow(World& world, NodeId node, Window first, Window last) {
  for (Window window = first; window <= last; ++window) {
    const Nanos wait = CloseOf(window) - world.time().Now();
    world.time().After(wait - kMillisecond, [&world, node] {
      if (World::Process* process = world.Find(node)) process->environment->Pause();
    });
    world.time().After(wait + kSlowness, [&world, node] {
      if (World::Process* process = world.Find(node)) process->environment->Resume();
    });
  }
}

class EarlyAlerts : public testing::Test {
 protected:
  void Run(bool slow, const Tamper& tamper = nullptr) {
    world_.emplace(
        workload_, Dice(1), [=, this](const History& past, Nanos now, protocol::Message& message) {
          if (auto* request = std::get_if<protocol::WatchCounts>(&message); request && !digests_)
            request->items.clear();
          if (tamper) tamper(past, now, message);
        });
    if (slow) MakeSlow(*world_, kSlowSwitch, kFirstWindow + 2, kHealWindow - 1);
    Watcher watcher(*world_, Dice(2));
    world_->time().RunUntil(CloseOf(kLastWindow + 2));
    for (const Violation& one : Check(workload_, Severity::kSwitches, history(), counters_))
      violations_.push_back(one.what);
  }

  const History& history() { return world_->history(); }

  // Its certain starts and ends in short, while there is traffic.
  std::vector<std::string> Story(const std::string& query) {
    std::vector<std::string> story;
    for (const History::Event& stored : history().events) {
      const json event = json::parse(stored.line);
      const Window window = event["window"];
      if (event["query"] != query || window > kLastWindow || event["certainty"] != "certain" ||
          event["event"] == "update")
        continue;
      story.push_back(fmt::format("{} {} {}", window - kFirstWindow,
                                  event["event"].get<std::string>(),
                                  event["key"]["ip.dst"].get<std::string>()));
      if (event.contains("early")) story.back() += " early";
      if (stored.time < CloseOf(window)) story.back() += " open";
      if (stored.time > CloseOf(window) + kSecond) story.back() += " slowly";
    }
    return story;
  }

  Workload workload_ = FloodWorkload();
  bool digests_ = false;
  std::optional<World> world_;
  Counters counters_;
  std::vector<std::string> violations_;
};

TEST_F(EarlyAlerts, StartWithoutTheSlowSwitchIfItCannotRefuteThem) {
  Run(true);
  EXPECT_THAT(violations_, IsEmpty());
  for (const char* query : {"counts", "sums", "sources"}) {
    EXPECT_THAT(Story(query), ElementsAre("3 start 10.0.0.1 early", "7 end 10.0.0.1 slowly",
                                          "8 start 10.0.0.2 early"))
        << query;
  }
  // The slow switch could refute these, with its past or with the data of a host.
  for (const char* query : {"sudden", "refutable"}) {
    EXPECT_THAT(Story(query), testing::Contains("3 start 10.0.0.1 slowly")) << query;
    EXPECT_THAT(Story(query), testing::Not(testing::Contains(testing::ContainsRegex("early|0.9"))));
  }
  // One for each alert, and none for a key that has one.
  EXPECT_EQ(history().notices.size(), 6);
  EXPECT_THAT(world_->database().Apply({.then = {store::Get(store::kNotices.From(0))}})->entries[0],
              IsEmpty());
}

TEST_F(EarlyAlerts, DoNotWaitForASwitchThatWasSlowInTheLastWindow) {
  for (Window window = kFirstWindow; window <= kLastWindow; ++window)
    workload_.seal_delays[{kSlowSwitch.index, window}] = kSlowness;
  workload_.first_queries.resize(3);
  world_.emplace(workload_, Dice(1), nullptr);
  // A round would otherwise wait for 200 ms.
  world_->time().RunUntil(CloseOf(kFirstWindow + 3) + 199 * kMillisecond);
  EXPECT_THAT(history().notices,
              testing::Contains(testing::Field(&store::Notice::query, "sources")));
}

TEST_F(EarlyAlerts, CostNothingWhileNoSwitchIsSlow) {
  Run(false);
  EXPECT_THAT(history().notices, IsEmpty());
  EXPECT_THAT(Story("counts"),
              ElementsAre("3 start 10.0.0.1", "7 end 10.0.0.1", "8 start 10.0.0.2"));
}

TEST_F(EarlyAlerts, WaitUntilEveryNodeIsUpgraded) {
  digests_ = true;
  int64_t messages = 0;  // That an earlier release would refuse.
  const auto count = [&](const History&, Nanos, protocol::Message& message) {
    messages += std::holds_alternative<protocol::WatchCounts>(message) ||
                std::holds_alternative<protocol::Digests>(message);
  };
  Run(true, count);
  EXPECT_GT(std::exchange(messages, 0), 0);
  workload_ = FloodWorkload(store::kNoticeLevel - 1);
  Run(true, count);
  EXPECT_EQ(messages, 0);
  EXPECT_THAT(history().notices, IsEmpty());
  EXPECT_EQ(Story("counts").at(0), "3 start 10.0.0.1 slowly");
}

TEST_F(EarlyAlerts, KeepTheStartHold) {
  workload_.cluster.config.alert_start_hold = 2 * kWindowLength;
  Run(true);
  EXPECT_THAT(Story("counts"), ElementsAre("4 start 10.0.0.1 early", "7 end 10.0.0.1 slowly",
                                           "9 start 10.0.0.2 early"));
}

// The packets that one switch has counted may have entered at the slow one.
TEST_F(EarlyAlerts, OnLiveSwitchesWaitIfItMattersWhereAPacketEntered) {
  const char* text = R"(query placed {
    packets | filter switch == "s1" or switch == "s3" | reduce n = count() by ip.dst | filter n > 150
  })";
  workload_.first_queries.push_back(query::Compile({{"-", text}}).value().at(0));
  Run(true);
  EXPECT_EQ(Story("placed").at(0), "3 start 10.0.0.1 early");
  Run(true, [](const History&, Nanos, protocol::Message& message) {
    if (auto* report = std::get_if<protocol::Report>(&message)) report->sample.emplace();
  });
  EXPECT_EQ(Story("placed").at(0), "3 start 10.0.0.1 slowly");
  EXPECT_EQ(Story("counts").at(0), "3 start 10.0.0.1 early");
  // A link on the way may add a tag to each frame.
  EXPECT_EQ(Story("sums").at(0), "3 start 10.0.0.1 slowly");
}

TEST_F(EarlyAlerts, TheCheckerCatchesAFalseOne) {
  Run(true, [](const History&, Nanos, protocol::Message& message) {
    auto* report = std::get_if<protocol::Report>(&message);
    if (report == nullptr || report->window != kFirstWindow + 2) return;
    for (program::Section& section : report->sections) {
      for (program::Reading& entry : section.entries) entry.counted[0] *= 4;
    }
  });
  EXPECT_THAT(violations_, testing::IsSupersetOf({HasSubstr("a notice is untrue"),
                                                  HasSubstr("an early alert is untrue")}));
}

class AlertsBeforeTheClose : public EarlyAlerts {
 protected:
  AlertsBeforeTheClose() { digests_ = true; }

  std::vector<json> EventsOf(const std::string& query, const std::string& host) {
    std::vector<json> events;
    for (const History::Event& stored : history().events) {
      json event = json::parse(stored.line);
      event["time"] = stored.time;
      if (event["query"] == query && event["key"]["ip.dst"] == host) events.push_back(event);
    }
    return events;
  }

  static Tamper OnDigests(const std::function<void(protocol::Digests&)>& change) {
    return [=](const History&, Nanos, protocol::Message& message) {
      if (auto* digests = std::get_if<protocol::Digests>(&message)) change(*digests);
    };
  }
};

TEST_F(AlertsBeforeTheClose, StartAsSoonAsTheSwitchesTogetherProveThem) {
  Run(false);
  EXPECT_THAT(violations_, IsEmpty());
  for (const char* query : {"counts", "sums"}) {
    EXPECT_THAT(Story(query), ElementsAre("3 start 10.0.0.1 early open", "7 end 10.0.0.1",
                                          "8 start 10.0.0.2 early open"));
    EXPECT_LT(EventsOf(query, "10.0.0.1").at(0)["time"],
              StartOf(kFirstWindow + 3) + 1'300 * kMillisecond);
  }
  EXPECT_EQ(Story("sources").at(0), "3 start 10.0.0.1");
}

TEST_F(AlertsBeforeTheClose, StartForATotalByCustomer) {
  workload_.first_queries.clear();
  for (const auto& [name, steps] :
       {std::pair("counts", "reduce n = count() by customer | filter n > 500"),
        {"sums", "reduce n = sum(net.len) by customer, net.proto | filter n > 20_000"},
        {"limits", "reduce n = count() by customer, most | filter n > most"}}) {
    workload_.first_queries.push_back(query::CompileWithTable(
        fmt::format("packets | lookup t on net.dst | {}", steps),
        "prefix,customer,most\n10.0.0.0/30,acme,500\n10.0.0.8/30,apex,400\n", name));
  }
  Run(false);
  EXPECT_THAT(violations_, IsEmpty());
  std::set<std::string> early;
  for (const History::Event& stored : history().events) {
    const json event = json::parse(stored.line);
    EXPECT_EQ(event["key"]["customer"], "acme");
    if (stored.time < CloseOf(kFirstWindow + 3) && event["certainty"] == "certain")
      early.insert(event["query"]);
  }
  EXPECT_THAT(early, ElementsAre("counts", "limits", "sums"));
}

TEST_F(AlertsBeforeTheClose, KnownBugStartForATotalThatNoSingleAddressPasses) {
  workload_.first_queries = {query::CompileWithTable(
      "packets | lookup t on net.dst | reduce n = count() by customer, net.proto | filter n > 900",
      "prefix,customer\n10.0.0.0/30,acme\n10.0.0.8/30,acme\n")};
  Run(false);
  ASSERT_THAT(history().events, testing::Not(IsEmpty()));
  KNOWN_BUG(EXPECT_LT(history().events[0].time, CloseOf(kFirstWindow + 3)));
}

// The sum is 26,800 at first, and 2,800 at the close.
TEST_F(AlertsBeforeTheClose, AreNotSuspectedOfASumThatCanFall) {
  workload_.first_queries = query::CompileText(
      "query falls { packets | reduce n = sum(net.len - 100) by ip.dst | filter n > 10_000 }");
  workload_.packets.clear();
  const Flow flow{Prefix::V4(1), Prefix::V4(0x0a000001), 40'000, 80};
  const Nanos start = StartOf(kFirstWindow + 3);
  workload_.packets.insert(workload_.packets.end(), 20, {0, start, MakeTcp(flow, 0x10, 1'400)});
  workload_.packets.insert(workload_.packets.end(), 400,
                           {0, start + 2 * kSecond, MakeTcp(flow, 2)});
  Run(false);
  EXPECT_THAT(history().events, IsEmpty());
}

TEST_F(AlertsBeforeTheClose, DoNotWaitForTheLastWindowsResult) {
  for (Window window = kFirstWindow; window <= kLastWindow; ++window)
    workload_.seal_delays[{kSlowSwitch.index, window}] = kSlowness;
  Run(false);
  EXPECT_THAT(violations_, IsEmpty());
  const std::vector<json> events = EventsOf("counts", "10.0.0.1");
  EXPECT_EQ(events.at(0).value("awaited_window", Window{0}), kFirstWindow + 2);
  EXPECT_LT(events.at(0)["time"], StartOf(kFirstWindow + 3) + 1'300 * kMillisecond);
  EXPECT_THAT(Story("counts"), ElementsAre("3 start 10.0.0.1 early open",
                                           "8 start 10.0.0.2 early open", "7 end 10.0.0.1 slowly"));
}

TEST_F(AlertsBeforeTheClose, AreOnlySuspectedIfLaterPacketsCouldRefuteThem) {
  Run(false);
  const std::vector<json> events = EventsOf("refutable", "10.0.0.1");
  EXPECT_EQ(events.at(0)["certainty"], "suspected");
  EXPECT_LT(events.at(0)["time"], CloseOf(kFirstWindow + 3));
  EXPECT_EQ(events.at(0)["since_window"], kFirstWindow + 3);
  EXPECT_EQ(events.at(1)["certainty"], "certain");
  EXPECT_EQ(events.at(1)["id"], events.at(0)["id"]);
  EXPECT_EQ(events.at(1)["window"], kFirstWindow + 3);
  EXPECT_EQ(events.at(0)["window"], kFirstWindow + 2);
  EXPECT_EQ(events.at(0)["start"], FormatInstant(StartOf(kFirstWindow + 2)));
  EXPECT_EQ(events.at(0)["since"], FormatInstant(StartOf(kFirstWindow + 3)));
  EXPECT_EQ(events.at(1)["peak_exact"], true);
  // Its SYNs go on in every window, and are no row.
  EXPECT_LE(EventsOf("refutable", "10.0.0.9").size(), 2);
}

TEST_F(AlertsBeforeTheClose, KeepTheSettings) {
  workload_.cluster.config.alert_start_hold = 2 * kWindowLength;
  workload_.cluster.config.suspected_alerts = false;
  Run(false);
  EXPECT_THAT(Story("counts").at(0), testing::StartsWith("4 start 10.0.0.1"));
  EXPECT_EQ(EventsOf("refutable", "10.0.0.1").at(0)["window"], kFirstWindow + 4);
  EXPECT_EQ(EventsOf("refutable", "10.0.0.1").at(0)["certainty"], "certain");
}

// 10.0.0.9 has 220 packets in each window, at two switches.
TEST_F(AlertsBeforeTheClose, CountASwitchOnceHoweverOftenItTells) {
  Run(false, OnDigests([](protocol::Digests& message) {
        message.digests.insert(message.digests.end(), 2, message.digests.at(0));
      }));
  EXPECT_THAT(violations_, IsEmpty());
  EXPECT_THAT(EventsOf("counts", "10.0.0.9"), IsEmpty());
  EXPECT_EQ(Story("counts").at(0), "3 start 10.0.0.1 early open");
}

TEST_F(AlertsBeforeTheClose, IgnoreAWrongClockAndAnotherView) {
  Run(false, OnDigests([](protocol::Digests& message) { message.clock -= kSecond / 2; }));
  EXPECT_THAT(history().notices, IsEmpty());
  Run(false, OnDigests([](protocol::Digests& message) {
        for (program::Digest& digest : message.digests) ++digest.view;
      }));
  EXPECT_THAT(history().notices, IsEmpty());
}

// Each switch has 200 of the victim's packets, and the threshold is 300.
TEST_F(AlertsBeforeTheClose, DoNotAddSwitchesThatHaveSeenTheSamePackets) {
  const auto sampled = [](bool same) {
    return OnDigests([same, next = std::make_shared<uint64_t>()](protocol::Digests& message) {
      PacketMarks marks;
      for (uint64_t i = 1; i <= 50; ++i) marks.by_port[0].push_back({same ? i : ++*next, 60, 100});
      message.sample = marks.Pack();
    });
  };
  Run(false, sampled(false));
  EXPECT_EQ(Story("counts").at(0), "3 start 10.0.0.1 early open");
  EXPECT_EQ(Story("sums").at(0), "3 start 10.0.0.1");
  Run(false, sampled(true));
  EXPECT_EQ(Story("counts").at(0), "3 start 10.0.0.1");
}

TEST_F(AlertsBeforeTheClose, TheCheckerCatchesAFalseOne) {
  Run(false, OnDigests([](protocol::Digests& message) {
        if (message.window != kFirstWindow + 2) return;
        for (program::Digest& digest : message.digests) digest.counted[0] *= 2;
      }));
  EXPECT_THAT(violations_, testing::IsSupersetOf({HasSubstr("a notice is untrue"),
                                                  HasSubstr("an early alert is untrue")}));
}

// 10.0.0.8 has 60 SYNs in a window, and the threshold is 100.
TEST_F(AlertsBeforeTheClose, TheCheckerCatchesASuspicionUnderTheThreshold) {
  for (uint32_t i = 0; i < 60; ++i) {
    const Flow flow{Prefix::V4(i), Prefix::V4(0x0a000008), 40'000, 80};
    workload_.packets.push_back({1, StartOf(kLastWindow) + 2 * kSecond, MakeTcp(flow, 0x02)});
  }
  Run(false, OnDigests([](protocol::Digests& message) {
        if (message.window != kLastWindow) return;
        for (program::Digest& digest : message.digests) digest.counted[0] *= 2;
      }));
  EXPECT_THAT(violations_,
              testing::Contains(testing::ContainsRegex("passed no threshold.*10.0.0.8")));
}

TEST_F(AlertsBeforeTheClose, TheCheckerLetsOnlyAnEarlyCertainStartPassTwoResults) {
  Run(false);
  const auto faults_with = [&](const json& change) {
    json event = EventsOf("counts", "10.0.0.1").at(0);
    event.merge_patch({{"awaited_window", kFirstWindow + 1}});
    event.merge_patch(change);
    History changed = history();
    changed.events.resize(1);
    changed.events[0].line = event.dump();
    std::string faults;
    for (const Violation& one : CheckEarlyAlerts(
             workload_, changed, TrueResults(workload_, changed, Promised(changed)), counters_))
      faults += one.what;
    return faults;
  };
  EXPECT_EQ(faults_with(json::object()), "");
  for (const json& change : {json{{"awaited_window", kFirstWindow}},
                             {{"awaited_window", kFirstWindow + 3}},
                             {{"event", "update"}},
                             {{"early", nullptr}},
                             {{"certainty", "suspected"}}})
    EXPECT_THAT(faults_with(change), HasSubstr("may not pass")) << change;
}

// Five times the threshold in a window, evenly over 200 switches. It begins with window 3.
TEST_F(AlertsBeforeTheClose, CatchAThinAttackWithinASecondAndATwentiethOfTheBudget) {
  constexpr uint32_t kSwitches = 200;
  constexpr int64_t kShare = 31'250;  // A node's, at full size.
  Config& config = workload_.cluster.config;
  config.stream_nodes = 1;
  config.budget = kShare;
  std::vector<std::string> names;
  for (uint32_t at = 0; at < kSwitches; ++at) names.push_back(fmt::format("s{}", at));
  workload_.cluster.topology = MakeTopology(config, names);
  const char* text = "query counts { packets | reduce n = count() by ip.dst | filter n > 3_000 }";
  workload_.first_queries = query::Compile({{"-", text}}).value();
  workload_.packets.clear();
  const Nanos start = StartOf(kFirstWindow + 3);
  for (uint32_t i = 0; i < 15'000; ++i) {
    const Flow flow{Prefix::V4(i), Prefix::V4(0x0a000001), 40'000, 80};
    workload_.packets.push_back({static_cast<uint32_t>(Mix(i) % kSwitches),
                                 start + i * kWindowLength / 15'000, MakeTcp(flow, 0x02)});
  }
  std::map<Nanos, int64_t> by_second;
  world_.emplace(workload_, Dice(1), [&](const History&, Nanos now, protocol::Message& message) {
    if (const auto* sent = std::get_if<protocol::Digests>(&message))
      by_second[now / kSecond] += std::ssize(sent->digests);
  });
  world_->conditions().one_way = 40 * kMillisecond;
  world_->time().RunUntil(start + 2 * kSecond);
  const std::vector<json> events = EventsOf("counts", "10.0.0.1");
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0]["certainty"], "certain");
  EXPECT_LT(events[0]["time"], start + kSecond);
  EXPECT_THAT(by_second, testing::Each(testing::Pair(testing::_, testing::Le(kShare / 20))));
}

// Queries are edited and switches drained meanwhile, and nodes crash, pause and are cut off.
Counters CheckWithSlowSwitches(uint64_t seed) {
  Dice dice(seed);
  Workload workload = MakeWorkload(dice.Fork(), /*spans_time=*/seed % 2 == 1);
  workload.level = store::kNoticeLevel;
  World world(workload, dice.Fork(), nullptr);
  ScheduleFaults(world, dice.Fork());
  const Operator first(world, "north", dice.Fork());
  const Operator second(world, "south", dice.Fork());
  const Drainer drainer(world, dice.Fork());
  const Watcher watcher(world, dice.Fork());
  MakeSlow(world, dice.Pick(world.Nodes(Role::kSwitch)), kFirstWindow, kHealWindow - 2);
  world.time().RunUntil(CloseOf(kLastWindow + 2));
  Counters counters;
  const History& history = world.history();
  for (const Violation& violation : CheckEarlyAlerts(
           workload, history, TrueResults(workload, history, Promised(history)), counters))
    ADD_FAILURE() << "seed " << seed << ": " << violation.what;
  return counters;
}

TEST(EarlyAlertsUnderFaults, AreTrueAndStartOnce) {
  spdlog::set_level(spdlog::level::off);
  std::atomic<int64_t> compared = 0;
  const auto check = [&](size_t seed, size_t /*thread*/) {
    compared += CheckWithSlowSwitches(seed)["early alerts compared"];
    return absl::OkStatus();
  };
  ASSERT_TRUE(ParallelFor(kSlowSeeds, CoreCount(), check).ok());
  EXPECT_GT(compared, 0);
}

}  // namespace
}  // namespace needlepoint::sim
