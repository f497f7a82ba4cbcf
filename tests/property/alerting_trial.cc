#include <fmt/format.h>

#include "base/hash.h"
#include "packet/make_packet.h"
#include "property/trial.h"

namespace needlepoint::property {
namespace {

constexpr int64_t kFloodPackets = 40'000;  // The narrowest cell counts 16,383.
constexpr int64_t kFloodedHost = 5'000;

// The flood's victim is a row of each, but a count that stops short may not show it.
std::string FloodQuery(size_t number, Dice& dice) {
  const std::string_view tail = dice.Pick<std::string_view>(
      {"", "| left join data on net.dst | filter n > 2 * m", "| filter n > 20_000",
       "| left join data on net.dst | filter n - m > 10_000", "| top 1 by n",
       "| filter n > 30_000 or net.dst in 10.0.0.0/30",
       "| reduce all = sum(n) by net.dst | filter all > 25_000",
       "| left join previous(data) on net.dst | filter n > 20_000 + m"});
  return fmt::format(
      "query q{} {{ let data = packets | filter tcp.flags == 0x10 | reduce m = count() by net.dst;"
      "\npackets | filter tcp.flags == 0x02 | reduce n = count() by net.dst{} | filter n > {} {} "
      "}}",
      number, dice.Pick({"", "", ", tcp.dstport"}), dice.Between(5, 50), tail);
}

Trial FloodTrial(uint64_t seed) {
  Trial trial = AmpleTrial(seed);
  Dice dice(Mix(seed, 18));
  trial.must_be_exact = false;
  trial.config.strategy = Strategy::kNeedlepoint;
  trial.config.levers = {.solver = false};
  trial.config.limits.register_bits_per_stage = dice.Pick({10'000, 20'000});
  trial.late_queries = 0;
  trial.queries = {FloodQuery(0, dice), FloodQuery(1, dice)};
  trial.flood = {dice.Between(trial.windows.first, trial.windows.last), Host(kFloodedHost, false)};
  const Nanos length = trial.config.window_length;
  const auto send = [&](int64_t count, Window window, const Prefix& to, uint32_t flags,
                        auto& list) {
    const Packet packet = MakeTcp({Host(1, false), to, 40'000, 80}, flags);
    list.insert(list.end(), count, {0, window * length + length / 2, packet});
  };
  send(kFloodPackets, trial.flood->window, trial.flood->victim, 0x02, trial.packets);
  send(kFloodPackets / 4, trial.flood->window, trial.flood->victim, 0x10, trial.packets);
  // Cells are narrow only on switches that have more packets than cells.
  trial.training.clear();
  for (int64_t host = 0; host < 100; ++host)
    send(20, trial.windows.first, Host(host, false), host % 2 == 0 ? 0x02 : 0x10, trial.training);
  return trial;
}

}  // namespace

Trial AlertingTrial(uint64_t seed) {
  constexpr std::array kKinds = {HarshTrial,   CrowdedTrial, DividedTrial,    OutageTrial,
                                 EarlierTrial, BandedTrial,  OddZoomingTrial, FloodTrial};
  Trial trial = kKinds[seed % kKinds.size()](seed / kKinds.size());
  trial.last_drained = false;
  trial.judges_alerts = true;
  return trial;
}

}  // namespace needlepoint::property
