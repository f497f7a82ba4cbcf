#include <fmt/format.h>

#include "base/hash.h"
#include "packet/make_packet.h"
#include "program/resources.h"
#include "program/zoom_rows.h"
#include "property/trial.h"

namespace needlepoint::property {
namespace {

std::string CountByAddress(size_t number, Dice& dice) {
  const bool v6 = dice.Percent(25);
  const std::string address = v6 ? "ipv6.dst" : "ip.dst";
  const std::string scope =
      v6 ? dice.Pick({"::/0", "2001:db8::/32"})
         : dice.Pick({"0.0.0.0/0", "0.0.0.0/0", "10.0.0.0/14", "{10.0.0.0/25, 172.0.0.0/23}"});
  const bool sums = dice.Percent(50);
  const std::string key = dice.Percent(20) ? fmt::format("prefix({}, 28)", address) : address;
  const std::string keys = key + (dice.Percent(25) ? ", tcp.srcport" : "");
  const std::string_view tail = dice.Pick<std::string_view>(
      {"", "", "| map a", "| top 3 by n", "| left join other on a | filter n > 2 * m",
       "| anti join previous(other) on a"});
  return fmt::format(
      "query q{} {{ let other = packets | filter tcp.len > 0 | reduce m = count() by a = {};\n"
      "packets | filter {} in {} | reduce n = {} by a = {} | filter n > {} {} }}",
      number, key, address, scope, sums ? "sum(tcp.len), c = count()" : "count()", keys,
      dice.Pick({4, 12, 40, 150}) * (sums ? 100 : 1), tail);
}

std::string OddCountByAddress(size_t number, Dice& dice) {
  const bool v6 = dice.Percent(25);
  const std::string address = v6 ? "ipv6.dst" : "ip.dst";
  const auto scope = [&] {
    const auto length = static_cast<int>(dice.Between(1, v6 ? 128 : 32));
    return FormatPrefix(Host(dice.Below(48), v6).Truncated(length));
  };
  std::string filter = dice.Pick({"tcp.len >= 0", "tcp.srcport == 53"});
  if (dice.Percent(50)) {
    filter = address + " in {" + scope();
    for (int64_t more = dice.Below(12); more > 0; --more) filter += ", " + scope();
    filter = (dice.Percent(25) ? "not (" : "(") + filter + "})";
  }
  const std::string key =
      dice.Percent(30) ? fmt::format("prefix({}, {})", address, dice.Between(5, v6 ? 128 : 32))
                       : address;
  const std::string_view before = dice.Pick<std::string_view>({"", "", "tcp.srcport, "});
  const std::string_view after = dice.Pick<std::string_view>({"", "", "", ", tcp.len", ", switch"});
  const bool sums = dice.Percent(50);
  const std::string_view also = dice.Pick<std::string_view>(
      {"", "", ", c = count()", ", c = sum(tcp.len)", ", c = max(tcp.len)"});
  const int threshold = dice.Pick({1, 4, 12, 40, 150, 600}) * (sums ? 100 : 1);
  const std::string_view tail = dice.Pick<std::string_view>(
      {"", "| map a", "| map a", "| top 2 by n", "| reduce k = count()", "| reduce k = sum(n)",
       "| join other on a", "| anti join previous(other) on a"});
  return fmt::format(
      "query q{} {{ let other = packets | reduce m = count() by a = {} | filter m > 9;\n"
      "packets | filter {} | reduce n = {}{} by {}a = {}{} | filter n > {} {} }}",
      number, key, filter, sums ? "sum(tcp.len)" : "count()", also, before, key, after, threshold,
      tail);
}

// On some or all hosts of a net, unevenly, from some time in the window on.
void FloodNet(Window window, const Prefix& net, Dice& dice, Trial& trial) {
  const Nanos length = trial.config.window_length;
  const Nanos start = dice.Below(length / 2);
  const int64_t hosts = dice.Pick({3, 40, 256, 256});
  const int64_t first = dice.Below(256);
  const int64_t switches = dice.Between(1, std::ssize(trial.topology.switches));
  for (int64_t n = dice.Pick({100, 800, 2'000}); n > 0; --n) {
    const uint64_t host =
        (first + (dice.Percent(50) ? dice.Below(hosts) : dice.Magnitude(hosts - 1))) % 256;
    const Prefix victim =
        net.v6 ? Prefix::V6(net.high, host) : Prefix::V4((net.high >> 40 << 8) + host);
    const Flow flow{Host(n, net.v6), victim, dice.Pick<uint16_t>({53, 53, 53, 123}), 80};
    trial.packets.push_back({static_cast<uint32_t>(dice.Below(switches)),
                             window * length + dice.Between(start, length - 1),
                             MakeTcp(flow, 0x10, dice.Pick({0, 100, 300}))});
  }
}

}  // namespace

Trial ZoomingTrial(uint64_t seed) {
  Trial trial = seed % 2 == 0 ? CrowdedTrial(seed) : DividedTrial(seed);
  Dice dice(Mix(seed, 11));
  trial.zooming = true;
  trial.config.levers.solver = false;
  trial.config.levers.slots = dice.Percent(50);
  trial.shared = dice.Percent(15);
  trial.budget = dice.Pick({300, 1'000, 50'000});
  for (size_t i = 0; i < trial.queries.size(); ++i) trial.queries[i] = CountByAddress(i, dice);
  if (dice.Percent(20)) trial.outages[{0, trial.windows.last}] = Outage::kDropped;
  std::vector<Prefix> nets(dice.Between(1, 3));
  for (Window window = trial.windows.first; window <= trial.windows.last; ++window) {
    for (Prefix& net : nets) {
      if (net.length == 0 || dice.Percent(25)) net = Host(dice.Below(48), dice.Percent(20));
      if (dice.Percent(85)) FloodNet(window, net, dice, trial);
    }
  }
  return trial;
}

Trial OddZoomingTrial(uint64_t seed) {
  Trial trial = ZoomingTrial(seed);
  Dice dice(Mix(seed, 12));
  for (size_t i = 0; i < trial.queries.size(); ++i) trial.queries[i] = OddCountByAddress(i, dice);
  trial.saturating = dice.Percent(30);
  trial.last_drained = dice.Percent(20) && trial.topology.switches.size() > 1;
  if (trial.last_drained) trial.outages.clear();
  trial.workers = dice.Pick({1, 2, 3});
  if (dice.Percent(30)) trial.grant = 20 + dice.Magnitude(300);
  if (dice.Percent(20) && !trial.shared) trial.max_rows = 1 + dice.Magnitude(30);
  return trial;
}

void NarrowCounters(program::Program& program, Dice& dice) {
  for (program::Table& table : program.tables) {
    if (!program::PrefixKeyOf(table)) continue;
    for (program::Measure& measure : table.measures) {
      if (program::Adds(measure) && dice.Percent(60)) measure.bits = dice.Pick({8, 12, 16});
    }
    table.narrow_cells.reset();
    if (!program::HasIncumbents(table) || table.regions.size() % 2 == 0) continue;
    table.narrow_cells = {.fingerprint = 3, .votes = 6};
    for (const program::Measure& measure : table.measures)
      table.narrow_cells->counters.push_back((measure.bits + 1) / 2);
  }
}

void SqueezeZoomRows(program::Program& program, Dice& dice) {
  program::ZoomRows& zoom = program.zoom = {};
  for (uint32_t t = 0; t < program.tables.size(); ++t) {
    program::Table& table = program.tables[t];
    if (!program::PrefixKeyOf(table)) continue;
    if (dice.Percent(70)) {
      for (program::Region& region : table.regions) {
        region.pins = std::min(region.pins, 3U);
        region.pool_draw = 0;
      }
    }
    zoom.prefixes.push_back({t, dice.Pick({256U, 300U, 2'000U}), dice.Pick({0U, 2U, 50U})});
    if (!program::SuitsHostRows(table)) continue;
    zoom.hosts.tables.push_back(t);
    if (!program::HasIpv6Keys(table) && dice.Percent(80)) zoom.hosts.claimers.push_back(t);
  }
  if (zoom.hosts.tables.empty()) return;
  zoom.hosts.seats.resize(dice.Between(1, 3));
  zoom.hosts.blocks = dice.Between(1, 3);
  zoom.hosts.single_hosts = dice.Pick({0, 5, 300});
}

}  // namespace needlepoint::property
