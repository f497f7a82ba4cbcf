// Alerts while switches are missing, and stream nodes and planners fail.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "delivery/log.h"
#include "packet/make_packet.h"
#include "query/compile.h"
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

// By query, from the window of the first fault on.
std::map<std::string, std::vector<std::string>> StoredEvents(World& world) {
  const store::Txn read{.then = {store::Get(delivery::kEventLog.keys.From(kFirstWindow + 4))}};
  std::map<std::string, std::vector<std::string>> events;
  const store::TxnResult stored = world.database().Apply(read).value();
  for (const store::Entry& entry : stored.entries[0]) {
    const delivery::Record record = delivery::kEventLog.Decode(entry).value();
    for (const std::string& line : record.lines) {
      const nlohmann::json event = nlohmann::json::parse(line);
      events[record.query].push_back(fmt::format(
          "{} {} {} {}", record.window - kFirstWindow, event["event"].get<std::string>(),
          event["key"]["ip.dst"].get<std::string>(), event["certainty"].get<std::string>()));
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
        "8 start 10.0.0.1 suspected", "12 start 10.0.0.2 suspected", "12 end 10.0.0.1 suspected",
        "14 update 10.0.0.2 certain"};
    EXPECT_EQ(events["flood"], of_floods);
    EXPECT_EQ(events["worst"], of_floods);
    EXPECT_THAT(events["popular"],
                testing::ElementsAre("8 start 10.0.0.1 suspected", "10 end 10.0.0.1 suspected",
                                     "12 start 10.0.0.2 suspected", "14 end 10.0.0.2 suspected"));
    EXPECT_THAT(events["unanswered"], testing::IsEmpty());
  }
}

}  // namespace
}  // namespace needlepoint::sim
