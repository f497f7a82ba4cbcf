#include <fmt/format.h>

#include <cmath>

#include "base/hash.h"
#include "packet/make_packet.h"
#include "property/trial.h"

namespace needlepoint::property {
namespace {

std::string DistinctQuery(size_t number, int64_t threshold, Dice& dice) {
  const std::string_view tail =
      dice.Pick<std::string_view>({"| map ip.dst", "| map ip.dst", "| map ip.dst", "",
                                   "| anti join previous(warm) on ip.dst | map ip.dst",
                                   "| map ip.dst | join previous(warm) on ip.dst | map ip.dst"});
  return fmt::format(
      "query q{} {{ let warm = packets | distinct ip.dst, ip.src | reduce n = count() by ip.dst\n"
      "| filter n > {}; warm | filter n > {} {} }}",
      number, threshold / 4, threshold, tail);
}

// The pairs enter at `spread` switches, and some come again at any.
void AddSources(Window window, int64_t host, int64_t sources, Dice& dice, Trial& trial) {
  const int64_t switches = std::ssize(trial.topology.switches);
  const int64_t spread = dice.Pick<int64_t>({1, 3, switches, switches});
  const int repeats_percent = dice.Pick({0, 0, 5, 60});
  const int64_t first = dice.Below(1 << 20);
  for (int64_t i = 0; i < sources; ++i) {
    MemoryPacket made{.packet = MakeTcp({Prefix::V4(first + i), Host(host, false)}, 0x02)};
    made.switch_index = (host + dice.Below(spread)) % switches;
    do {
      made.time = window * trial.config.window_length + dice.Below(trial.config.window_length);
      trial.packets.push_back(made);
      if (dice.Percent(50)) made.switch_index = dice.Below(switches);
    } while (dice.Percent(repeats_percent));
  }
}

}  // namespace

Trial DrawingTrial(uint64_t seed) {
  Dice dice(Mix(seed, 9));
  Trial trial{.seed = seed, .windows = {1'000, 1'000 + dice.Between(1, 3)}};
  trial.config.window_length = kSecond;
  trial.config.levers.solver = false;
  std::vector<std::string> names;
  for (int i = dice.Pick({2, 8, 40, 160}); i > 0; --i)
    names.push_back(fmt::format("s{}", names.size()));
  trial.topology = MakeTopology(trial.config, names);
  const int64_t threshold = dice.Pick({180, 300, 700});
  for (int i = dice.Pick({1, 2}); i > 0; --i)
    trial.queries.push_back(DistinctQuery(trial.queries.size(), threshold, dice));
  // Only the first two count every packet that has a pair.
  const std::string_view counted = dice.Pick<std::string_view>(
      {"reduce n = count()", "filter ip.dst in 10.0.0.0/8 | reduce n = sum(ip.len)",
       "filter tcp.flags & 0x10 != 0 | reduce n = count()", "reduce n = sum(udp.length)",
       "filter ip.src in 0.0.0.0/16 | reduce n = count()"});
  trial.queries.push_back(
      fmt::format("query all {{ packets | {} by ip.dst | filter n > 100_000 }}", counted));
  for (Window window = trial.windows.first; window <= trial.windows.last; ++window) {
    for (int64_t host = dice.Between(0, 3); host > 0; --host) {
      AddSources(window, host,
                 dice.Pick({threshold / 4, threshold / 4 + 1, threshold, threshold + 1,
                            threshold + 1, 3 * threshold}),
                 dice, trial);
    }
    for (int64_t host = 10; host < 10 + threshold / 2; ++host)
      AddSources(window, host, 1 + dice.Magnitude(20), dice, trial);
    if (dice.Percent(10)) {
      trial.outages[{dice.Below(names.size()), window}] =
          dice.Pick({Outage::kSilent, Outage::kRestarted, Outage::kForgotten});
    }
  }
  trial.drawn = true;
  trial.skipping = dice.Percent(20);
  trial.shared = dice.Percent(20);
  trial.helpers = dice.Pick({0, 0, 3});
  trial.budget = dice.Pick({500, 3'000, 50'000, 50'000});
  if (dice.Percent(30)) trial.grant = 100 + dice.Magnitude(500);
  return trial;
}

void Crowd(program::Program& program, Dice& dice) {
  const uint32_t shared = dice.Pick({0, 100, 2'000});
  program.spill_pool += shared;
  for (program::Table& table : program.tables) {
    if (table.kind != program::TableKind::kDistinct) continue;
    table.anonymous = dice.Percent(40);
    table.counts_thin_pairs = true;
    const bool loses = dice.Percent(40);
    table.spill_pool = loses ? 0 : table.spill_pool / 2;
    if (loses) table.switch_pool_draw = shared;
    for (program::Region& region : table.regions) {
      region.cells = dice.Pick({1, 2, 4, 16, 200});
      region.cache_slots = dice.Pick({0, 16, 512});
      region.sample_shift = dice.Pick({0, 0, 1});
      if (!loses) continue;
      region.spill_quota = std::min<uint32_t>(region.spill_quota + region.pool_draw,
                                              dice.Pick({30, 100, 300, 1'000}));
      region.spill_reserve = dice.Pick({0, 20, 500});
      region.pool_draw = dice.Pick({0, 500});
    }
  }
}

}  // namespace needlepoint::property
