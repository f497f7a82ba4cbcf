#include "property/trial.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>

#include "program/key.h"
#include "property/random_query.h"
#include "property/random_tables.h"
#include "query/result.h"

namespace needlepoint::property {
namespace {

constexpr Window kFirstWindow = 1'000;
constexpr size_t kMaxDescribedPackets = 30;

TrafficShape RandomShape(const Trial& trial, Dice& dice) {
  return {.switches = static_cast<uint32_t>(trial.topology.switches.size()),
          .first_window = trial.windows.first,
          .windows = trial.windows.last - trial.windows.first + 1,
          .window_length = trial.config.window_length,
          .packets_per_window = dice.Pick({10, 100, 300, 300, 1'000}),
          .hosts = 2 + dice.Magnitude(2'000),
          .skewed = dice.Percent(60),
          .ipv6_percent = dice.Pick({0, 15, 50}),
          .roaming_percent = dice.Pick({0, 5, 50})};
}

Trial RandomTrial(uint64_t seed, Dice& dice) {
  Trial trial{.seed = seed, .windows = {kFirstWindow, kFirstWindow + dice.Between(1, 6)}};
  Config& config = trial.config;
  config.window_length = kSecond;
  config.sites = {{"west", {"s0", "s2"}}};
  std::vector<std::string> names;
  for (int64_t i = dice.Between(1, 5); i > 0; --i)
    names.push_back(fmt::format("s{}", names.size()));
  if (dice.Percent(15)) config.core_ports["s0"] = {1};
  trial.topology = MakeTopology(config, names);
  for (bool* lever :
       {&config.levers.share, &config.levers.local_bounds, &config.levers.pins,
        &config.levers.standing_bounds, &config.levers.sampled_distinct, &config.levers.replan}) {
    *lever = dice.Percent(80);
  }
  // The solver has a time limit, so with it a seed may not replay exactly.
  config.levers.solver = dice.Percent(10);

  const TrafficShape shape = RandomShape(trial, dice);
  trial.packets = RandomTraffic(shape, dice);
  if (dice.Percent(70)) {
    trial.training = RandomTraffic(dice.Percent(70) ? shape : RandomShape(trial, dice), dice);
  }
  trial.queries = RandomQueries(1 + dice.Magnitude(5), dice);
  if (dice.Percent(30)) trial.late_queries = dice.Below(trial.queries.size() + 1);
  return trial;
}

// Few random queries can be divided, and these can.
std::string PerHostQuery(size_t number, Dice& dice) {
  const std::string_view leader =
      dice.Pick<std::string_view>({"reduce n = count() by net.dst",
                                   "distinct net.dst, net.src | reduce n = count() by net.dst"});
  const std::string_view tail = dice.Pick<std::string_view>(
      {"", "| map host = net.dst", "| left join other on net.dst | filter n > 2 * m",
       "| join other on net.dst", "| anti join previous(other) on net.dst"});
  return fmt::format(
      "query q{} {{ let other = packets | filter tcp.flags & 0x10 != 0 | reduce m = count() by "
      "net.dst;\n"
      "packets | {} | filter n > {} {} }}",
      number, leader, dice.Between(1, 12), tail);
}

std::string MergedQuery(size_t number, Dice& dice) {
  const std::string_view hosts = dice.Pick<std::string_view>(
      {"packets | reduce n = count() by net.dst | map net.dst, n, m = 0",
       "packets | reduce n = count(), m = sum(tcp.len) by net.dst",
       "packets | reduce n = count() by net.dst | left join other on net.dst",
       "packets | reduce n = count() by net.dst | join previous(other) on net.dst",
       "packets | reduce n = count(), b = sum(net.len) by net.dst | left join other on net.dst",
       "packets | distinct net.dst, net.src | reduce n = count() by net.dst | join other on "
       "net.dst"});
  const std::string_view tail = dice.Pick<std::string_view>(
      {"best", "best | join totals on all", "totals | join best on all",
       "hosts | anti join best on net.dst", "hosts | join totals on all | filter 10 * n > total",
       "best | reduce most = sum(m) by all", "hosts | reduce hosts = count() by n | top 2 by hosts",
       "best | top 1 by m"});
  const std::string filter =
      dice.Percent(25) ? fmt::format("| filter n > {}", dice.Between(1, 6)) : "";
  const int64_t rows = dice.Between(1, 4);
  return fmt::format(
      "query q{} {{ let other = packets | filter tcp.flags & 0x10 != 0 | reduce m = count() by "
      "net.dst;\n"
      "let hosts = {} {} | map net.dst, n, m, all = 1;\n"
      "let totals = hosts | reduce total = sum(n) by all;\n"
      "let best = hosts | top {} by {};\n{} }}",
      number, hosts, filter, rows, dice.Pick({"n", "n", "m"}), tail);
}

std::string BandedQuery(size_t number, Dice& dice) {
  const RandomTable& table = PickTable(TableKey::kPrefix, dice);
  const char* scope = dice.Pick({"", "", "| filter net.dst in {10.0.0.0/23, 10.1.0.0/16, ::/0}"});
  const char* hosts =
      dice.Pick({"reduce n = count() by a = net.dst", "reduce n = count() by a = ip.dst",
                 "reduce n = count() by a = prefix(net.dst, 24, 48)",
                 "reduce n = count() by a = net.src, net.dst",
                 "reduce n = sum(tcp.len), c = count() by a = net.dst, net.proto",
                 "distinct a = net.dst, net.src | reduce n = count() by a"});
  const char* kind = dice.Pick({"lookup", "lookup", "left lookup"});
  const char* test =
      dice.Pick({"n > n_limit", "n > n_limit", "n > n_limit and n > 2 | map a, owner",
                 "4 * n >= n_limit or 50 * n > b_limit", "n > n_limit | map b_limit, n"});
  return fmt::format("{}query q{} {{ packets {} | {} | {} {} on a | filter {} }}",
                     table.declaration, number, scope, hosts, kind, table.name, test);
}

std::string QueryWithEarlier(size_t number, Dice& dice) {
  const int64_t seconds = dice.Pick({1, 1, 2});
  const auto earlier = [&](const char* let) {
    const int64_t nearest = dice.Between(1, 2) * seconds;
    return fmt::format("earlier({}, {}s, {}s)", let, nearest + dice.Between(0, 3), nearest);
  };
  const char* hosts =
      dice.Pick({"reduce n = count() by net.dst", "reduce n = sum(tcp.len) by net.dst",
                 "reduce n = count(), low = min(udp.length) by net.dst",
                 "distinct net.dst, net.src | reduce n = count() by net.dst",
                 "distinct net.dst, payload | reduce n = count() by net.dst"});
  const std::string threshold =
      dice.Percent(85) ? fmt::format("filter n > {}", dice.Between(1, 8)) : "top 3 by n";
  const std::string past = earlier("warm");
  const std::string past_news = earlier("news");
  const char* tail = dice.Pick(
      {"news", "news | map net.dst", "past", "past | reduce all = count()", "usual | top 2 by most",
       "warm | filter net.dst in 10.0.0.0/24 | anti join past on net.dst",
       "hosts | left join usual on net.dst | filter n > 9 and n > most",
       "warm | join usual on net.dst", "warm | anti join previous(past) on net.dst",
       "news | anti join past_news on net.dst",
       "packets | filter udp.length > 0 | reduce m = count() by net.dst | join usual on net.dst"});
  return fmt::format(
      "query q{} every {}s {{ let hosts = packets | {};\nlet warm = hosts | {};\nlet past = {};\n"
      "let usual = past | reduce most = max(n), times = count() by net.dst;\n"
      "let news = warm | filter n > 3 | anti join past on net.dst;\nlet past_news = {};\n{} }}",
      number, seconds, hosts, threshold, past, past_news, tail);
}

std::string RoutedQuery(size_t number, Dice& dice) {
  const RandomTable& table = PickTable(TableKey::kPrefix, dice);
  const char* every = dice.Pick({"", "", "every 2s"});
  const char* scope = dice.Pick({"", "", "| filter net.dst in {10.0.0.0/23, 10.1.0.0/16, ::/0}"});
  const char* address =
      dice.Pick({"net.dst", "ip.dst", "ipv6.dst", "net.src", "prefix(net.dst, 23, 48)"});
  const char* kind = dice.Pick({"lookup", "left lookup"});
  const char* groups =
      dice.Pick({"reduce bytes = sum(net.len) by owner", "distinct owner, n_limit",
                 "reduce n = count(), low = min(net.len) by b_limit | filter n > 3",
                 "reduce n = sum(n_limit) by owner", "reduce n = count() by owner, a",
                 "distinct a, owner | reduce hosts = count() by owner"});
  return fmt::format("{}query q{} {} {{ packets {} | map a = {}, net.len | {} {} on a | {} }}",
                     table.declaration, number, every, scope, address, kind, table.name, groups);
}

// All are keyed by host.
void MakeOutageQuery(size_t number, Dice& dice, Trial& trial) {
  const std::string hosts = dice.Pick<std::string>(
      {"packets | reduce n = count() by net.dst",
       "packets | distinct net.dst, net.src | reduce n = count() by net.dst",
       "packets | distinct net.dst, payload | reduce n = count() by net.dst",
       "packets | reduce n = sum(tcp.len) by net.dst",
       "packets | reduce c = count() by net.dst, switch | reduce n = sum(c) by net.dst"});
  const std::string_view other = dice.Pick<std::string_view>(
      {"", "", "| distinct net.dst, net.src", "| distinct net.dst, payload"});
  const std::string_view tail = dice.Pick<std::string_view>(
      {"hosts | left join other on net.dst | filter n > 2 * m",
       "hosts | join other on net.dst | filter m < n", "hosts | anti join other on net.dst",
       "hosts | anti join previous(hosts) on net.dst",
       "hosts | anti join earlier(hosts, 3s, 1s) on net.dst",
       "hosts | left join previous(other) on net.dst | filter n > m", "hosts | top 2 by n",
       "let last = previous(hosts); hosts | anti join previous(last) on net.dst",
       "hosts | anti join previous(other) on net.dst | top 2 by n",
       "let last = hosts | map net.dst, m = n;\n"
       "hosts | join previous(last) on net.dst | filter n > m"});
  const std::string name = fmt::format("q{}", number);
  std::optional<std::string>& threshold = trial.thresholds[name];
  const bool recalls = tail.find("earlier") != std::string_view::npos;
  if (recalls) trial.late_queries = 0;  // The reference gives each query a past from the start.
  if (dice.Percent(80) || recalls)
    threshold = fmt::format("{} | filter n > {}", hosts, dice.Between(1, 8));
  trial.queries[number] = fmt::format(
      "query {} {{ let other = packets | filter tcp.flags & 0x10 != 0 {} | reduce m = count() by "
      "net.dst;\nlet hosts = {};\n{} }}",
      name, other, threshold.value_or(hosts), tail);
}

void AddOutages(Trial& trial, Dice& dice) {
  for (int64_t n = dice.Percent(25) ? dice.Between(1, 4) : 0; n > 0; --n) {
    const uint32_t index = dice.Below(trial.topology.switches.size());
    const Window window = dice.Between(trial.windows.first, trial.windows.last);
    trial.outages[{index, window}] = dice.Pick({Outage::kSilent, Outage::kRestarted});
  }
}

std::string DescribePacket(const MemoryPacket& held, Nanos window_length) {
  std::string text = fmt::format("window {} s{}", held.time / window_length, held.switch_index);
  for (const Field field : {Field::kInPort, Field::kNetSrc, Field::kNetDst, Field::kNetProto,
                            Field::kNetLen, Field::kIpTtl, Field::kTcpSrcPort, Field::kTcpDstPort,
                            Field::kTcpFlags, Field::kUdpSrcPort, Field::kUdpDstPort}) {
    const Value value = ReadField(field, held.packet, held.payload);
    if (IsAbsent(value)) continue;
    text += fmt::format(" {}={}", Info(field).name, query::FormatValue(value, Info(field).type));
  }
  return text + "\n";
}

}  // namespace

Trial AmpleTrial(uint64_t seed) {
  Dice dice(Mix(seed, 1));
  Trial trial = RandomTrial(seed, dice);
  if (dice.Percent(25)) {
    trial.config.strategy =
        dice.Pick({Strategy::kAllStream, Strategy::kFilterOnly, Strategy::kNoRefinement});
  }
  trial.budget = trial.config.budget / trial.config.stream_nodes;
  trial.must_be_exact = true;
  return trial;
}

Trial HarshTrial(uint64_t seed) {
  Dice dice(Mix(seed, 2));
  Trial trial = RandomTrial(seed, dice);
  Config& config = trial.config;
  if (dice.Percent(40)) {
    config.strategy =
        dice.Pick({Strategy::kAllStream, Strategy::kFilterOnly, Strategy::kNoRefinement,
                   Strategy::kFixedRefinement, Strategy::kFixedRefinement, Strategy::kSonata,
                   Strategy::kSonata, Strategy::kSampling});
  }
  SwitchLimits& limits = config.limits;
  if (dice.Percent(75)) limits.register_bits_per_stage = 2'000 * (1 + dice.Magnitude(100));
  if (dice.Percent(20)) limits.stateful_per_stage = dice.Between(1, 4);
  if (dice.Percent(20)) limits.cell_bits = 64;
  // As on a Tofino. No dice are thrown for it, so that each seed keeps its other choices.
  limits.cell_has_halves = limits.meter_takes_unit = limits.stateful_per_stage == 4;
  if (dice.Percent(65)) limits.mirrors_per_second = dice.Magnitude(1'000);
  if (dice.Percent(10)) limits.entry_writes_per_second = 1 + dice.Magnitude(1'000);
  if (dice.Percent(10)) limits.register_read_bytes_per_second = 100 + dice.Magnitude(100'000);
  if (dice.Percent(40)) config.budget = 500 * (1 + dice.Magnitude(100));
  if (dice.Percent(80)) trial.budget = dice.Percent(50) ? dice.Magnitude(1'000) : 100'000;
  if (dice.Percent(30)) trial.grant = 1 + dice.Magnitude(200);
  if (dice.Percent(10)) trial.max_rows = 1 + dice.Magnitude(20);
  AddOutages(trial, dice);
  return trial;
}

Trial CrowdedTrial(uint64_t seed) {
  Dice dice(Mix(seed, 3));
  Trial trial = RandomTrial(seed, dice);
  trial.squeezed = true;
  trial.budget = dice.Percent(80) ? 100'000 : dice.Magnitude(1'000);
  return trial;
}

Trial DividedTrial(uint64_t seed) {
  Dice dice(Mix(seed, 4));
  Trial trial = RandomTrial(seed, dice);
  trial.squeezed = true;
  trial.config.levers.local_bounds = true;
  for (size_t i = 0; i < trial.queries.size(); i += 2) trial.queries[i] = PerHostQuery(i, dice);
  trial.helpers = dice.Between(2, 6);
  trial.budget = 10 + dice.Magnitude(200);
  AddOutages(trial, dice);
  return trial;
}

Trial MergedTrial(uint64_t seed) {
  Trial trial = DividedTrial(seed);
  Dice dice(Mix(seed, 6));
  for (size_t i = 0; i < trial.queries.size(); ++i) trial.queries[i] = MergedQuery(i, dice);
  if (dice.Percent(50)) trial.budget = 5'000;
  return trial;
}

Trial ListedPastTrial(uint64_t seed) {
  Trial trial = AmpleTrial(seed);
  Dice dice(Mix(seed, 7));
  for (size_t i = 0; i < trial.queries.size(); ++i) {
    const char* past = dice.Pick({"ports", "quiet", "older"});
    trial.queries[i] = fmt::format(
        "query q{} {{ let heard = packets | reduce n = count() by in_port;\n"
        "let ports = rows(in_port = {{0, 1, 9}});\n"
        "let quiet = ports | left join heard on in_port | filter n < 2 | map in_port;\n"
        "let older = previous(quiet);\n"
        "quiet | {} previous({}) on in_port }}",
        i, dice.Pick({"join", "anti join"}), past);
  }
  return trial;
}

Trial BandedTrial(uint64_t seed) {
  constexpr std::array kKinds = {AmpleTrial, HarshTrial, CrowdedTrial, DividedTrial};
  Trial trial = kKinds[seed % kKinds.size()](seed);
  Dice dice(Mix(seed, 9));
  for (size_t i = 0; i < trial.queries.size(); ++i) trial.queries[i] = BandedQuery(i, dice);
  return trial;
}

Trial SharedTrial(uint64_t seed) {
  constexpr std::array kKinds = {AmpleTrial, CrowdedTrial, DividedTrial, SkippingTrial};
  Trial trial = kKinds[seed % kKinds.size()](seed);
  trial.shared = true;
  trial.must_be_exact = false;  // Its runs have small grants, and few turns.
  return trial;
}

Trial LateTrial(uint64_t seed) {
  constexpr std::array kKinds = {AmpleTrial,   CrowdedTrial, DividedTrial, SkippingTrial,
                                 DrawingTrial, ZoomingTrial, BandedTrial,  SharedTrial,
                                 EarlierTrial, OutageTrial,  MergedTrial};
  Trial trial = kKinds[seed % kKinds.size()](seed / kKinds.size());
  trial.late = true;
  trial.max_rows = Trial().max_rows;
  // Its parts are not run again when the floor of a `top` proves too high.
  if (trial.must_be_exact || trial.must_suspect) trial.helpers = 0;
  return trial;
}

Trial SkippingTrial(uint64_t seed) {
  Dice dice(Mix(seed, 5));
  Trial trial = RandomTrial(seed, dice);
  trial.squeezed = trial.skipping = true;
  for (size_t i = 0; i < trial.queries.size(); i += 2) {
    trial.queries[i] = fmt::format(
        "query q{} {{ packets | filter net.src in {} | distinct net.src, net.dst\n"
        "| reduce n = count() by net.src | filter n > {} {} }}",
        i, dice.Pick<std::string_view>({"{0.0.0.0/0, ::/0}", "10.0.0.0/8", "10.0.0.0/24"}),
        dice.Between(1, 12), dice.Pick<std::string_view>({"", "| map net.src"}));
  }
  trial.helpers = dice.Pick({0, 3});
  trial.budget = dice.Percent(50) ? 10'000 : 10 + dice.Magnitude(1'000);
  AddOutages(trial, dice);
  return trial;
}

Trial OutageTrial(uint64_t seed) {
  Dice dice(Mix(seed, 8));
  const bool ample = dice.Percent(50);
  Trial trial = ample ? AmpleTrial(seed) : DividedTrial(seed);
  trial.must_be_exact = false;
  trial.must_suspect = ample;
  trial.shared = !ample && dice.Percent(30);
  if (ample) trial.helpers = dice.Pick({0, 3});
  for (size_t i = 0; i < trial.queries.size(); ++i) MakeOutageQuery(i, dice, trial);
  trial.outages = {{{0, trial.windows.last}, Outage::kRestarted}};
  for (uint32_t s = 0; s < trial.topology.switches.size(); ++s) {
    const bool dead = dice.Percent(20);
    for (Window window = trial.windows.first; window <= trial.windows.last; ++window) {
      if (!dead && dice.Percent(85)) continue;
      trial.outages[{s, window}] =
          dead ? Outage::kSilent : dice.Pick({Outage::kRestarted, Outage::kForgotten});
    }
  }
  if (dice.Percent(50)) trial.unkept = dice.Between(trial.windows.first, trial.windows.last);
  return trial;
}

Trial DroppingTrial(uint64_t seed) {
  constexpr std::array kKinds = {AmpleTrial,  HarshTrial,   CrowdedTrial,  DividedTrial,
                                 MergedTrial, DrawingTrial, SkippingTrial, SharedTrial,
                                 OutageTrial, BandedTrial};
  Trial trial = kKinds[seed % kKinds.size()](seed);
  Dice dice(Mix(seed, 10));
  trial.must_be_exact = false;
  trial.outages.clear();
  for (Window window = trial.windows.first; window <= trial.windows.last; ++window) {
    for (int64_t n = dice.Between(0, 2); n > 0; --n)
      trial.outages[{dice.Below(trial.topology.switches.size()), window}] = Outage::kDropped;
  }
  return trial;
}

Trial SampledTrial(uint64_t seed) {
  constexpr std::array kKinds = {AmpleTrial,   HarshTrial,      CrowdedTrial, DividedTrial,
                                 MergedTrial,  SkippingTrial,   SharedTrial,  OutageTrial,
                                 BandedTrial,  DroppingTrial,   EarlierTrial, RoutedTrial,
                                 ZoomingTrial, LongWindowTrial, LateTrial};
  Trial trial = kKinds[seed % kKinds.size()](seed);
  Dice dice(Mix(seed, 17));
  trial.must_be_exact = trial.must_suspect = false;
  trial.thresholds.clear();
  if (trial.config.strategy == Strategy::kSampling) trial.config.strategy = Strategy::kNeedlepoint;
  for (int64_t n = dice.Between(1, 3); n > 0; --n)
    trial.one_in[dice.Below(trial.topology.switches.size())] = dice.Pick({2, 2, 3, 10});
  return trial;
}

Trial LongWindowTrial(uint64_t seed) {
  constexpr std::array kKinds = {AmpleTrial,  HarshTrial,   CrowdedTrial, DividedTrial,
                                 BandedTrial, DrawingTrial, DroppingTrial};
  Trial trial = kKinds[seed % kKinds.size()](seed);
  Dice dice(Mix(seed, 11));
  trial.thresholds.clear();
  for (size_t i = 0; i < trial.queries.size(); ++i) {
    const std::string head = fmt::format("query q{} ", i);
    if (dice.Percent(75))
      boost::replace_first(trial.queries[i], head,
                           fmt::format("{}every {}s ", head, dice.Between(2, 3)));
  }
  return trial;
}

Trial EarlierTrial(uint64_t seed) {
  constexpr std::array kKinds = {AmpleTrial, HarshTrial, CrowdedTrial, OutageTrial};
  Trial trial = kKinds[seed % kKinds.size()](seed);
  Dice dice(Mix(seed, 12));
  trial.thresholds.clear();
  trial.late_queries = 0;
  for (size_t i = 0; i < trial.queries.size(); ++i) trial.queries[i] = QueryWithEarlier(i, dice);
  return trial;
}

Trial WideTrial(uint64_t seed, uint32_t switches) {
  constexpr std::array kKinds = {AmpleTrial,  CrowdedTrial,  DividedTrial,    OutageTrial,
                                 BandedTrial, DroppingTrial, LongWindowTrial, OddZoomingTrial};
  constexpr uint32_t kBusySwitches = 40;
  Trial trial = kKinds[seed % kKinds.size()](seed);
  Dice dice(Mix(seed, 14));
  std::vector<std::string> names;
  names.reserve(switches);
  while (names.size() < switches) names.push_back(fmt::format("s{}", names.size()));
  trial.topology = MakeTopology(trial.config, names);
  trial.windows.last = std::min(trial.windows.last, trial.windows.first + 1);
  for (MemoryPacket& packet : trial.packets) {
    if (dice.Percent(50)) packet.switch_index = dice.Below(kBusySwitches);
  }
  trial.idle_copies = switches - kBusySwitches - 1;
  trial.last_drained = false;
  if (dice.Percent(30)) {
    const Outage outage = dice.Pick({Outage::kDropped, Outage::kRestarted, Outage::kSilent});
    for (uint32_t s = kBusySwitches; s < switches; ++s)
      trial.outages[{s, trial.windows.last}] = outage;
    trial.must_be_exact = trial.must_suspect = false;
  }
  trial.queries.push_back(fmt::format(
      "query q{} {{ packets | distinct net.dst, payload | reduce n = count() by net.dst }}",
      trial.queries.size()));
  trial.config.budget *= switches;
  trial.budget = int64_t{1'000} * switches;
  return trial;
}

Trial RoutedTrial(uint64_t seed) {
  Trial trial = seed % 2 == 0 ? AmpleTrial(seed) : HarshTrial(seed);
  Dice dice(Mix(seed, 13));
  if (trial.budget.value_or(0) < 1'000) trial.helpers = 3;
  for (size_t i = 0; i < trial.queries.size(); ++i) trial.queries[i] = RoutedQuery(i, dice);
  return trial;
}

void Subdivide(program::Program& program, Dice& dice) {
  for (uint32_t t = 0; t < program.tables.size(); ++t) {
    program::Table& table = program.tables[t];
    const std::optional<uint32_t> key = program::RoutedKey(table);
    for (int cut = 0; cut < 6 && key && table.zoom_levels.empty() && table.region_keys.empty();
         ++cut) {
      const Prefix host = Host(dice.Magnitude(100), dice.Percent(25));
      const program::Operand& operand = table.keys[*key];
      const Prefix inner = host.Truncated(
          static_cast<int>(dice.Between(0, host.v6 ? operand.v6_bits : operand.v4_bits)));
      const uint32_t outer = program::Router(table.routes).RegionOf(inner);
      if (outer == program::kNoRegion ||
          std::ranges::count(table.routes, inner, &program::Route::prefix) > 0)
        continue;
      const auto added = static_cast<uint32_t>(table.regions.size());
      table.regions.push_back(
          {.cells = 8, .pins = 2, .cache_slots = std::min(table.regions[outer].cache_slots, 8U)});
      table.routes.push_back({inner, added});
      for (program::View& view : program.views) {
        if (view.table == t && std::ranges::count(view.regions, outer) > 0)
          view.regions.push_back(added);
      }
    }
  }
}

void Squeeze(program::Program& program, Dice& dice) {
  for (program::Table& table : program.tables) {
    table.shared_slots =
        std::min<int64_t>(table.shared_slots, program::kSharedWays * dice.Magnitude(8));
    for (program::Region& region : table.regions) {
      const auto cut = [&](uint32_t& size, int64_t least, int64_t most) {
        if (dice.Percent(70)) size = std::min<int64_t>(size, least + dice.Magnitude(most));
      };
      cut(region.spill_quota, 0, 300);
      if (table.zoom_levels.empty()) cut(region.cells, 1, 60);
      cut(region.own_slots, 1, 8);
      if (table.kind != program::TableKind::kDistinct) continue;
      cut(region.cache_slots, 1, 60);
      if (dice.Percent(25)) region.sample_shift = dice.Between(1, 2);
      if (dice.Percent(25)) region.thinning = dice.Pick({2, 4});
      const uint32_t moved = region.cells % 2 * region.spill_quota / 2;
      region.spill_quota -= moved;
      region.spill_reserve += moved;
    }
  }
}

std::string Describe(const Trial& trial) {
  const Config& config = trial.config;
  std::string text = fmt::format(
      "{}\nstrategy {}, {} switches, {} register bits, {} mirrors, cluster budget {}, budget {}, "
      "grant {}, max rows {}, {} late queries, {} training packets, {} packets\n",
      fmt::join(trial.queries, "\n"), StrategyName(config.strategy), trial.topology.switches.size(),
      config.limits.register_bits_per_stage, config.limits.mirrors_per_second, config.budget,
      trial.budget ? std::to_string(*trial.budget) : "reserved", trial.grant, trial.max_rows,
      trial.late_queries, trial.training.size(), trial.packets.size());
  for (const auto& [where, outage] : trial.outages) {
    text += fmt::format(
        "window {} s{} is {}\n", where.second, where.first,
        std::array{"silent", "restarted", "forgetful", "dropping"}[static_cast<size_t>(outage)]);
  }
  for (size_t i = 0; i < std::min(trial.packets.size(), kMaxDescribedPackets); ++i) {
    text += DescribePacket(trial.packets[i], config.window_length);
  }
  return text;
}

}  // namespace needlepoint::property
