// Alerts while switches are missing, and stream nodes and planners fail.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "delivery/alerts.h"
#include "delivery/log.h"
#include "packet/make_packet.h"
#include "query/compile.h"
#include "sim/checkers.h"
#include "sim/clients.h"
#include "sim/world.h"
#include "store/keys.h"

namespace needlepoint::sim {
namespace {

constexpr const char* kOutageQueries = R"(
  query flood {
    let opens = packets | filter tcp.flags == 2 | reduce syns = count() by ip.dst | filter syns > 100;
    let talk = packets | filter tcp.flags == 16 | reduce segments = count() by ip.dst;
    opens | left join talk on ip.dst | filter syns > 2 * segments
  }
  query popular {
    let warm = packets | distinct ip.dst, ip.src | reduce n = count() by ip.dst | filter n > 25;
    warm | filter n > 100 | anti join previous(warm) on ip.dst | map ip.dst
  }
  query worst {
    packets | filter tcp.flags == 2 | reduce syns = count() by ip.dst | filter syns > 100
      | top 1 by syns
  }
  query unanswered {
    let talk = packets | filter tcp.flags == 16 | reduce segments = count() by ip.dst;
    packets | filter tcp.flags == 2 | reduce syns = count() by ip.dst
      | left join talk on ip.dst | filter syns > 2 * segments and ip.dst == 10.0.0.3
  }
)";

constexpr uint32_t kDeadSwitch = 3;            // Down from window 4, and whole again from 14.
constexpr uint32_t kRestartedSwitch = 2;       // In window 7.
constexpr uint32_t kShortVictim = 0x0a000001;  // In windows 8 to 10.
constexpr uint32_t kLongVictim = 0x0a000002;   // From window 12 on.
constexpr uint32_t kHostOfDeadSwitch = 0x0a000003;
constexpr uint32_t kHostOfRestartedSwitch = 0x0a000004;

Workload OutageWorkload(int64_t budget) {
  Workload workload;
  runtime::Cluster& cluster = workload.cluster;
  cluster.config = {.window_length = kWindowLength, .stream_nodes = 3, .budget = budget};
  cluster.config.levers.solver = false;
  cluster.topology = MakeTopology(cluster.config, {"s0", "s1", "s2", "s3"});
  cluster.timeline.stretches = {{kFirstWindow, kNever}};
  workload.first_queries = query::Compile({{"-", kOutageQueries}}).value();
  for (Window w = 0; w <= kLastWindow - kFirstWindow; ++w) {
    const auto send = [&](uint32_t sources, uint32_t at, uint32_t host, uint32_t flags) {
      for (uint32_t i = 0; i < sources; ++i) {
        const Flow flow{Prefix::V4(0xc6120000 | at << 12 | i), Prefix::V4(host), 40'000, 80};
        workload.packets.push_back({at, StartOf(kFirstWindow + w) + kSecond, MakeTcp(flow, flags)});
      }
    };
    send(10, 0, kHostOfDeadSwitch, 0x02);
    send(10, kDeadSwitch, kHostOfDeadSwitch, 0x10);
    send(400, kRestartedSwitch, kHostOfRestartedSwitch, 0x10);
    for (uint32_t at = 0; at < 4; ++at) {
      if (w >= 8 && w <= 10) send(200, at, kShortVictim, 0x02);
      if (w >= 12) send(200, at, kLongVictim, 0x02);
    }
  }
  return workload;
}

using LinesByQuery = std::map<std::string, std::vector<std::string>>;

std::vector<delivery::Record> RecordsOf(const delivery::Log& log, World& world) {
  const store::KeyRange windows{log.keys.From(kFirstWindow).first,
                                log.keys.From(kLastWindow + 1).first};
  const store::TxnResult stored = world.database().Apply({.then = {store::Get(windows)}}).value();
  std::vector<delivery::Record> records;
  for (const store::Entry& entry : stored.entries[0]) records.push_back(log.Decode(entry).value());
  return records;
}

LinesByQuery StoredLines(World& world) {
  LinesByQuery lines;
  for (const delivery::Record& record : RecordsOf(delivery::kEventLog, world))
    std::ranges::copy(record.lines, std::back_inserter(lines[record.query]));
  return lines;
}

// What a planner that never failed would have stored.
LinesByQuery LinesOfResults(const Config& config, World& world) {
  LinesByQuery lines;
  std::map<std::string, std::pair<delivery::QueryAlerts, delivery::RecentDoubts>> open;
  for (const delivery::Record& record : RecordsOf(delivery::kResultLog, world)) {
    for (Window window = record.FirstWindow(); window <= record.window;
         window += record.repeats.period) {
      const std::string own = record.repeats.MoveLine(record.lines[0], record.window, window);
      const auto result = delivery::ResultView::Parse(own).value();
      auto& [alerts, doubts] = open[record.query];
      if (alerts.by_key.empty()) alerts.outages = doubts.OutagesBefore(result);
      const delivery::Circumstances past{.last_doubts = doubts.DoubtsBefore(result)};
      doubts.Note(result, window);
      for (std::string& line :
           delivery::AdvanceAlerts(config, record.query, window, result, alerts, past))
        lines[record.query].push_back(std::move(line));
    }
  }
  return lines;
}

// In short, from the window of the first fault on.
LinesByQuery StoredEvents(World& world) {
  LinesByQuery events;
  for (const auto& [query, lines] : StoredLines(world)) {
    for (const std::string& line : lines) {
      const nlohmann::json event = nlohmann::json::parse(line);
      if (event.contains("unseen")) continue;  // It names no key.
      const Window window = event["window"].get<Window>() - kFirstWindow;
      if (window < 4) continue;
      events[query].push_back(fmt::format("{} {} {} {}", window, event["event"].get<std::string>(),
                                          event["key"]["ip.dst"].get<std::string>(),
                                          event["certainty"].get<std::string>()));
    }
  }
  return events;
}

TEST(SuspectedAlerts, AttacksRaiseThemAcrossFailoverAndSilenceDoesNot) {
  spdlog::set_level(spdlog::level::off);
  for (uint32_t failing = 0; failing < 3; ++failing) {
    SCOPED_TRACE(fmt::format("stream node and planner {} fail", failing));
    // A short budget has the stream nodes lower the limits of their questions.
    const Workload workload = OutageWorkload(std::array{2'000'000, 6'000, 3'000}[failing]);
    World world(workload, Dice(failing), nullptr);
    const auto run_into = [&](Window w) {
      world.time().RunUntil(StartOf(kFirstWindow + w) + 2 * kSecond);
    };
    run_into(4);
    world.Kill({Role::kSwitch, kDeadSwitch});
    run_into(7);
    world.Kill({Role::kSwitch, kRestartedSwitch});
    world.Boot({Role::kSwitch, kRestartedSwitch});
    run_into(8);
    world.Kill({Role::kStream, failing});
    run_into(10);
    world.Kill({Role::kPlanner, failing});
    run_into(13);
    world.Boot({Role::kSwitch, kDeadSwitch});
    run_into(18);

    auto events = StoredEvents(world);
    const std::vector<std::string> of_floods = {
        "8 start 10.0.0.1 suspected", "12 end 10.0.0.1 suspected", "12 start 10.0.0.2 suspected",
        "14 update 10.0.0.2 certain"};
    EXPECT_EQ(events["flood"], of_floods);
    EXPECT_EQ(events["worst"], of_floods);
    EXPECT_THAT(events["popular"],
                testing::ElementsAre("8 start 10.0.0.1 suspected", "10 end 10.0.0.1 suspected",
                                     "12 start 10.0.0.2 suspected", "14 end 10.0.0.2 suspected"));
    EXPECT_THAT(events["unanswered"], testing::IsEmpty());
  }
}

TEST(CertainAlerts, EndDuringAnOutageUnlessTheirKeyWentWithTheSwitch) {
  spdlog::set_level(spdlog::level::off);
  Workload workload = OutageWorkload(2'000'000);
  workload.first_queries =
      query::Compile({{"-", "query q { packets | reduce n = count() by ip.dst | filter n > 300 }"}})
          .value();
  World world(workload, Dice(1), nullptr);
  world.time().RunUntil(StartOf(kFirstWindow + 4) + 2 * kSecond);
  world.Kill({Role::kSwitch, kRestartedSwitch});  // All of 10.0.0.4's traffic enters there.
  world.time().RunUntil(StartOf(kFirstWindow + 18));
  EXPECT_THAT(StoredEvents(world)["q"],
              testing::ElementsAre("8 start 10.0.0.1 certain", "12 end 10.0.0.1 certain",
                                   "12 start 10.0.0.2 certain"));
  EXPECT_THAT(StoredLines(world)["q"],
              testing::IsSupersetOf(
                  {testing::HasSubstr("10.0.0.4"), testing::HasSubstr("no_longer_seen")}));
}

TEST(SuspectedAlerts, ARestartCostsNoneOnAShortBudget) {
  spdlog::set_level(spdlog::level::off);
  const auto is_suspected = [](const Workload& workload, bool restarts) {
    World world(workload, Dice(1), nullptr);
    world.time().RunUntil(StartOf(kFirstWindow + 4));
    world.Kill({Role::kSwitch, kDeadSwitch});
    world.time().RunUntil(StartOf(kFirstWindow + 7) + 2 * kSecond);
    if (restarts) world.Kill({Role::kSwitch, kRestartedSwitch});
    world.Boot({Role::kSwitch, kRestartedSwitch});
    world.time().RunUntil(StartOf(kFirstWindow + 13));
    return std::ranges::count(StoredEvents(world)["popular"], "8 start 10.0.0.1 suspected") > 0;
  };
  int lost = 0;
  for (int64_t budget = 300; budget <= 900; budget += 50) {
    const Workload workload = OutageWorkload(budget);
    if (!is_suspected(workload, true) && is_suspected(workload, false)) ++lost;
  }
  EXPECT_EQ(lost, 0);
}

// Returns how many suspected alerts started.
int64_t CheckUnderRandomFaults(uint64_t seed) {
  Dice dice(seed);
  Workload workload = OutageWorkload(dice.Pick({2'000'000, 12'000, 6'000, 3'000}));
  workload.tight = true;
  World world(workload, dice.Fork(), nullptr);
  const Schedule schedule = ScheduleFaults(world, dice.Fork());
  Watcher watcher(world, dice.Fork());
  // Every host is new in the first window. Those alerts must clear, or they would hide false ones.
  for (Window window = kFirstWindow + 4; window < kHealWindow; ++window) {
    world.time().RunUntil(StartOf(window) + dice.Between(0, kWindowLength - 1));
    world.Kill({Role::kSwitch, kDeadSwitch});
    if (dice.Percent(25)) world.Kill({Role::kSwitch, kRestartedSwitch});
    if (dice.Percent(70)) world.Boot({Role::kSwitch, kRestartedSwitch});
  }
  for (const NodeId node : world.Nodes(Role::kSwitch)) world.Boot(node);
  world.time().RunUntil(CloseOf(kLastWindow + 2));

  Counters counters;
  const Severity severity = std::max(schedule.severity, Severity::kSwitches);
  for (const Violation& violation : Check(workload, severity, world.history(), counters))
    ADD_FAILURE() << violation.what;
  EXPECT_EQ(StoredLines(world), LinesOfResults(workload.cluster.config, world));
  int64_t suspected = 0;
  for (const auto& [query, events] : StoredEvents(world)) {
    for (const std::string& event : events) {
      if (!event.ends_with("suspected") || event.find("start") == std::string::npos) continue;
      EXPECT_THAT(event, testing::ContainsRegex("10.0.0.[12] ")) << query;
      ++suspected;
    }
  }
  return suspected;
}

TEST(SuspectedAlerts, NameOnlyVictimsAndFollowFromTheResultsUnderRandomFaults) {
  spdlog::set_level(spdlog::level::off);
  int64_t suspected = 0;
  for (uint64_t seed = 0; seed < 20 / kSanitizerSlowdown; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    suspected += CheckUnderRandomFaults(seed);
  }
  EXPECT_GT(suspected, 0);
}

}  // namespace
}  // namespace needlepoint::sim
