#include "sim/workload.h"

#include <array>

#include "packet/make_packet.h"
#include "query/test_queries.h"

namespace needlepoint::sim {
namespace {

constexpr uint32_t kSyn = 0x02;
constexpr uint32_t kAck = 0x10;
constexpr uint32_t kFin = 0x11;
constexpr int kPacketsPerWindow = 160;
constexpr int kSynPercent = 20;
constexpr int kSurgeFactor = 50;
constexpr int kTrainingWindows = 2;
constexpr uint32_t kSurgeNetwork = 0x0a020000;
constexpr uint32_t kSurgePort = 80;  // No other packet has it.

// Each takes a threshold.
constexpr std::array kQueryBodies = {
    "packets | filter tcp.flags & 0x12 == 0x02 | reduce syns = count() by ip.dst"
    " | filter syns > {}",
    "packets | reduce bytes = sum(ip.len), pkts = count() by ip.dst | filter bytes > 300 * {}",
    "let opens = packets | filter tcp.flags & 0x12 == 0x02 | reduce syns = count() by ip.dst;"
    " let closes = packets | filter tcp.flags & 0x05 != 0 | reduce ends = count() by ip.dst;"
    " opens | left join closes on ip.dst | filter syns - ends > {}",
    "packets | distinct ip.dst, ip.src | reduce sources = count() by ip.dst"
    " | filter sources > {} | map ip.dst",
    "let busy = packets | reduce pkts = count() by ip.dst | filter pkts > {};"
    " busy | anti join previous(busy) on ip.dst",
    "packets | filter ip.proto == 6 | reduce pkts = count() by net = prefix(ip.dst, 24)"
    " | filter pkts > {}",
    "packets | filter udp.dstport == 123 | filter payload contains \"mon\""
    " | reduce asks = count() by ip.dst | filter asks * 8 > {}",
};

// Each follows a `let busy`, and takes the two times of an `earlier`.
constexpr std::array kEarlierBodies = {
    "busy | anti join earlier(busy, {}s, {}s) on ip.dst",
    "let usual = earlier(busy, {}s, {}s) | reduce most = max(pkts), times = count() by ip.dst;"
    " busy | left join usual on ip.dst | filter pkts > most",
    "earlier(busy, {}s, {}s) | reduce all = sum(pkts) by ip.dst",
};

constexpr const char* kLimits =
    "prefix,owner,most\n10.1.0.0/16,a,{1}\n10.1.1.0/24,b,{0}\n10.2.0.0/23,c,{2}\n";

// A few hosts get most of the traffic.
Prefix Host(uint32_t network, uint32_t hosts, Dice& dice) {
  const uint32_t rank = dice.Below(1 + dice.Below(1 + dice.Below(hosts)));
  return Prefix::V4(network | (rank % 5) << 8 | rank);
}

MemoryPacket InWindow(Window window, size_t switches, Dice& dice) {
  return {static_cast<uint32_t>(dice.Below(switches)),
          dice.Between(StartOf(window), CloseOf(window) - 1)};
}

void AddBenign(Window window, size_t switches, Dice& dice, std::vector<MemoryPacket>& packets) {
  for (int i = 0; i < kPacketsPerWindow; ++i) {
    MemoryPacket& sent = packets.emplace_back(InWindow(window, switches, dice));
    Flow flow{Host(0xc6120000, 200, dice), Host(0x0a010000, 60, dice), 40'000, 443};
    if (dice.Percent(kSynPercent)) {
      sent.packet = MakeTcp(flow, kSyn);
    } else if (dice.Percent(10)) {
      flow.destination_port = 123;
      sent.payload = dice.Percent(50) ? "monlist" : "time";
      sent.packet = MakeUdp(flow, sent.payload);
    } else {
      sent.packet = MakeTcp(flow, dice.Percent(20) ? kFin : kAck, dice.Below(1'000));
    }
  }
}

// Spoofed SYNs: a quarter at a few victims, and the rest over enough hosts to fill registers.
void AddSurge(Window window, size_t switches, Dice& dice, std::vector<MemoryPacket>& packets) {
  for (int i = 0; i < kPacketsPerWindow * kSynPercent / 100 * kSurgeFactor; ++i) {
    const uint32_t victim = kSurgeNetwork | dice.Below(dice.Percent(25) ? 4 : 700);
    packets.push_back(InWindow(window, switches, dice));
    packets.back().packet = MakeTcp(
        {Prefix::V4(static_cast<uint32_t>(dice.Next())), Prefix::V4(victim), 40'000, kSurgePort},
        kSyn);
  }
}

query::Query BusyHosts(const std::string& name, const std::string& test, int64_t threshold) {
  return query::CompileBody(
      fmt::format("packets | filter {} | reduce pkts = count() by ip.dst | filter pkts > {}", test,
                  threshold),
      name);
}

// The scopes cut the wide query's table into regions, so that its runs can be split.
void AddDivisibleQueries(Dice& dice, std::vector<query::Query>& queries) {
  const auto syns_to = [](const std::string& scope) {
    return "tcp.flags == 2 and ip.dst in " + scope;
  };
  queries.push_back(BusyHosts("wide", syns_to("10.0.0.0/8"), dice.Between(0, 3)));
  for (int i = 0; i < 3; ++i) {
    queries.push_back(
        BusyHosts(fmt::format("customer_{}", i), syns_to(fmt::format("10.2.{}.0/24", i)), 200));
  }
}

// The owner has more to do for these than to put their parts' rows side by side.
void AddMergedQueries(Dice& dice, std::vector<query::Query>& queries) {
  const std::string name = kMerged;
  const std::string hosts = "packets | filter tcp.flags == 2 | reduce syns = count() by ip.dst";
  queries.push_back(query::CompileBody(
      fmt::format("{} | top {} by syns", hosts, dice.Between(2, 30)), name + "_top"));
  queries.push_back(query::CompileBody(
      fmt::format("{} | filter syns > {} | reduce hosts = count(), all = sum(syns)"
                  " by net = prefix(ip.dst, 16)",
                  hosts, dice.Between(1, 4)),
      name + "_networks"));
}

void AddBystanders(Dice& dice, std::vector<query::Query>& queries) {
  const std::string name = kBystander;
  queries.push_back(BusyHosts(name + "_ntp", "udp.dstport == 123", dice.Between(1, 6)));
  queries.push_back(BusyHosts(name + "_ack", "tcp.flags & 0x10 != 0", dice.Between(1, 6)));
}

Config MakeConfig(bool tight, Dice& dice) {
  Config config{.window_length = kWindowLength, .stream_nodes = dice.Between(3, 5)};
  config.levers.solver = false;  // Its time limit would make a seed's runs differ.
  config.retention = kWindowLength * (kLastWindow - kFirstWindow) * 2;
  config.limits.register_bits_per_stage = tight ? dice.Between(4'000, 40'000) : 400'000;
  if (tight) {
    config.budget = config.stream_nodes * dice.Between(300, 1'200);
    config.limits.mirrors_per_second = dice.Between(50, 2'000);
  }
  return config;
}

query::Query QueryOfOneWindow(const std::string& name, Dice& dice) {
  const char* body = dice.Pick(kQueryBodies);
  const int64_t threshold = dice.Between(2, 30);
  const std::string text = fmt::format(fmt::runtime(body), threshold);
  if (threshold % 3 != 0 || text.find(" by ip.dst") == std::string::npos)
    return query::CompileBody(text, name);
  // The same with each network's own threshold. Two queries may have one table, and one may return.
  std::string own = fmt::format(fmt::runtime(body), "most");
  own.insert(own.rfind("| filter"), "| lookup t on ip.dst ");
  return query::CompileWithTable(
      own, fmt::format(kLimits, threshold, 2 * threshold, 20 * threshold), name);
}

query::Query QueryWithEarlier(const std::string& name, int64_t seconds, Dice& dice) {
  const int64_t threshold = dice.Between(4, 30);
  const int64_t nearest = dice.Between(1, 2) * seconds;
  const int64_t furthest = nearest + dice.Between(0, 5) * seconds;
  return query::CompileBody(
      fmt::format("let busy = packets | reduce pkts = count() by ip.dst | filter pkts > {}; ",
                  threshold) +
          fmt::format(fmt::runtime(dice.Pick(kEarlierBodies)), furthest, nearest),
      name);
}

}  // namespace

query::Query RandomQuery(const std::string& name, Dice& dice, bool spans_time) {
  if (!spans_time) return QueryOfOneWindow(name, dice);
  const bool is_long = dice.Percent(50);
  const int64_t seconds = (is_long ? dice.Between(2, 4) : 1) * kWindowLength / kSecond;
  query::Query query =
      dice.Percent(35) ? QueryWithEarlier(name, seconds, dice) : QueryOfOneWindow(name, dice);
  if (!is_long) return query;
  std::string text = query.text;
  text.insert(text.find('{'), fmt::format("every {}s ", seconds));
  return query::CompileText(text).front();
}

Workload MakeWorkload(Dice dice, bool spans_time) {
  Workload workload{.tight = dice.Percent(50), .spans_time = spans_time};
  runtime::Cluster& cluster = workload.cluster;
  cluster.config = MakeConfig(workload.tight, dice);
  std::vector<std::string> names(dice.Between(3, 5));
  for (size_t i = 0; i < names.size(); ++i) names[i] = fmt::format("s{}", i);
  cluster.topology = MakeTopology(cluster.config, names);
  cluster.timeline.stretches = {{kFirstWindow, kNever}};

  workload.surge = dice.Between(kFirstWindow + 1, kHealWindow - 3);
  for (Window window = kFirstWindow; window <= kLastWindow; ++window) {
    AddBenign(window, names.size(), dice, workload.packets);
    if (window >= workload.surge && window < workload.surge + kSurgeWindows) {
      AddSurge(window, names.size(), dice, workload.packets);
    }
  }
  for (int back = dice.Percent(75) ? kTrainingWindows : 0; back > 0; --back) {
    AddBenign(kFirstWindow - back, names.size(), dice, workload.training);
  }

  workload.first_queries = {
      query::CompileBody("packets | reduce pkts = count() by ip.proto", kCanary)};
  for (int i = 0; i < 3; ++i) {
    workload.first_queries.push_back(RandomQuery(fmt::format("standing_{}", i), dice, spans_time));
  }
  AddBystanders(dice, workload.first_queries);
  if (workload.tight) AddDivisibleQueries(dice, workload.first_queries);
  if (workload.tight && dice.Percent(50)) AddMergedQueries(dice, workload.first_queries);
  return workload;
}

bool IsOfSurge(const MemoryPacket& sent) {
  return sent.packet.Bits(Field::kTcpDstPort) == kSurgePort;
}

}  // namespace needlepoint::sim
