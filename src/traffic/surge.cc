#include "traffic/surge.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <span>

#include "traffic/applications.h"

namespace needlepoint::traffic {
namespace {

struct Period {
  Nanos start = 0;
  Nanos end = 0;
};

// One time that the surge comes. All its victims are hit in the same bursts.
struct Spell {
  Period whole;
  std::vector<Period> bursts;  // None: it never lets up.
};

class SurgePlanner {
 public:
  explicit SurgePlanner(const Network& network)
      : network_(network),
        surge_(network.settings.surge),
        length_(network.settings.config.window_length),
        random_(Key(network.settings.seed, Topic::kSurge)) {}

  std::vector<PlannedAttack> Plan() && {
    std::vector<uint32_t> ipv4_nets = ShuffledNets(false);
    ChooseSites();
    const int64_t ipv6_count = std::llround(surge_.ipv6_share * surge_.prefixes);
    AddIpVersion(std::move(ipv4_nets), surge_.prefixes - ipv6_count, 1 - surge_.ipv6_share);
    if (ipv6_count > 0) AddIpVersion(ShuffledNets(true), ipv6_count, surge_.ipv6_share);
    return std::move(floods_);
  }

 private:
  std::vector<uint32_t> ShuffledNets(bool v6) {
    std::vector<uint32_t> nets = network_.destinations.NetsIn({.v6 = v6});
    random_.Shuffle(nets);
    return nets;
  }

  void ChooseSites() {
    const Topology& topology = network_.topology;
    std::set<uint32_t> sites;
    while (sites.size() < std::min<size_t>(surge_.sites, topology.sites.size())) {
      sites.insert(random_.Below(topology.sites.size()));
    }
    for (const uint32_t i : AllSwitches(network_)) {
      (sites.contains(topology.switches[i].site) ? inside_ : outside_).push_back(i);
    }
  }

  Spell DrawSpell(Period whole) const {
    Spell spell = {whole};
    if (surge_.burst_seconds == 0) return spell;
    Random random(Key(network_.settings.seed, Topic::kBursts, whole.start));
    for (Nanos from = whole.start; from < whole.end;) {
      const Nanos to = std::min(whole.end, from + ToNanos(surge_.burst_seconds));
      spell.bursts.push_back({from, to});
      from = to + ToNanos(random.LogUniform(surge_.min_gap_seconds, surge_.max_gap_seconds));
    }
    return spell;
  }

  // `share` is of the surge's packets. Each time that it comes, it makes the same draws.
  void AddIpVersion(std::vector<uint32_t> nets, size_t count, double share) {
    count = std::min(count, nets.size());
    if (count == 0) return;
    const Random before = random_;
    for (int64_t time = 0; time < surge_.times; ++time) {
      const int64_t window = surge_.start_window + time * (surge_.windows + surge_.pause_windows);
      const Nanos start = window * length_ + ToNanos(surge_.delay_seconds);
      random_ = before;
      AddSpell(nets, count, share, DrawSpell({start, start + surge_.windows * length_}));
    }
    if (surge_.training_share == 0) return;
    const Spell spell = DrawSpell({-length_, 0});
    const auto few = static_cast<size_t>(std::ceil(surge_.training_share * count));
    AddWave(std::span(nets).last(few), surge_.training_share * share, spell.whole, spell);
  }

  // With replacements it is two series of waves, each with half of the nets, that change in turn.
  void AddSpell(std::vector<uint32_t> nets, size_t count, double share, const Spell& spell) {
    const auto [start, end] = spell.whole;
    if (surge_.replace_seconds == 0) {
      return AddWave(std::span(nets).first(count), share, spell.whole, spell);
    }
    const Nanos period = ToNanos(surge_.replace_seconds);
    const size_t half = std::max<size_t>(1, count / 2);
    for (Nanos from = start - period; from < end; from += period) {
      AddWave(std::span(nets).first(half), share / 2,
              {std::max(from, start), std::min(from + 2 * period, end)}, spell);
      std::ranges::rotate(nets, nets.begin() + half);
    }
  }

  // Two floods of the same victims: one at the chosen sites, and one at all the others.
  void AddWave(std::span<const uint32_t> nets, double share, Period period, const Spell& spell) {
    std::vector<Prefix> victims;
    for (const uint32_t net : nets) {
      for (uint32_t host = 0; host < surge_.hosts; ++host) {
        victims.push_back(network_.destinations.Address({net, host}));
      }
    }
    std::ranges::sort(victims);
    std::vector<double> weights(surge_.rate_spread > 1 ? victims.size() : 0);
    for (double& weight : weights) weight = random_.LogUniform(1, surge_.rate_spread);
    const double shares =
        weights.empty() ? victims.size() : std::reduce(weights.begin(), weights.end());

    Attack timing = {.start = period.start, .end = period.end};
    for (const auto [start, end] : spell.bursts) {
      if (end <= period.start || start >= period.end) continue;
      timing.bursts.push_back(
          {std::max(start, period.start) - period.start, std::min(end, period.end) - period.start});
    }
    if (timing.bursts.empty() && !spell.bursts.empty()) return;  // It lies in a gap.

    const double packets =
        share * (surge_.factor - 1) * kSynShare * network_.settings.PacketsPerWindow();
    Attack summary = timing;
    summary.kind = "surge";
    summary.multiple = surge_.factor;
    summary.victims = victims;
    summary.packets_per_victim = surge_.kind == Kind::kSynFlood ? packets / shares : 0;
    summary.surge_kind = surge_.kind;
    const auto add = [&](const Attack& attack, double part, const std::vector<uint32_t>& switches) {
      const double value = part * packets * ValuePerPacket(surge_.kind);
      floods_.push_back(
          {attack, AttackPackets(surge_.kind, value, victims, random_.Bits(), weights), switches});
    };
    const double at_sites = outside_.empty() ? 1 : surge_.site_share;
    add(summary, at_sites, inside_);
    if (at_sites < 1) add(timing, 1 - at_sites, outside_);
  }

  const Network& network_;
  const SurgeSettings& surge_;
  const Nanos length_;
  Random random_;
  std::vector<uint32_t> inside_;  // The switches of the chosen sites.
  std::vector<uint32_t> outside_;
  std::vector<PlannedAttack> floods_;
};

}  // namespace

std::vector<PlannedAttack> PlanSurge(const Network& network) {
  if (network.settings.surge.windows == 0) return {};
  return SurgePlanner(network).Plan();
}

}  // namespace needlepoint::traffic
