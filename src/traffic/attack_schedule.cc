#include "traffic/attack_schedule.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "traffic/applications.h"

namespace needlepoint::traffic {
namespace {

constexpr int64_t kOneIn = 5;  // Attacks that are pulses, and attacks that are spread.
constexpr size_t kMaxRecentAttacks = 1'024;
constexpr size_t kCandidateVictims = 256;
constexpr double kLatestAbruptStart = 0.9;  // Of a window; its packets need some time.
constexpr double kSurgeSiteShare = 2.0 / 3;

// An attack takes more switches if it would add more than this to a mean switch's load.
constexpr double kMostAddedLoad = 0.5;

class AttackStream final : public Stream {
 public:
  // Holds the attack's packets `first`, `first + step` and so on.
  AttackStream(Extent extent, const AttackPackets& packets, int64_t window, uint64_t first,
               uint64_t step)
      : Stream(extent), packets_(packets), window_(window), first_(first), step_(step) {}

  void Write(uint64_t first, uint64_t end, Placer& placer) override {
    packets_.Write(first_ + first * step_, step_, end - first, window_, placer);
  }

 private:
  const AttackPackets& packets_;
  int64_t window_;
  uint64_t first_;
  uint64_t step_;
};

// Exactly one number in each run of kOneIn.
bool IsPicked(uint64_t key, int64_t number) {
  return static_cast<uint64_t>(number % kOneIn) == Key(key, number / kOneIn) % kOneIn;
}

// These queries compare the attack with the victim's healthy traffic, which must not drown it.
bool NeedsQuietVictim(Kind kind) {
  return kind == Kind::kSynFlood || kind == Kind::kIncompleteFlows ||
         kind == Kind::kSlowConnections || kind == Kind::kSuddenlyPopular;
}

std::vector<uint32_t> AllSwitches(const Network& network) {
  std::vector<uint32_t> switches(network.topology.switches.size());
  std::iota(switches.begin(), switches.end(), 0);
  return switches;
}

Nanos ToNanos(double seconds) { return std::llround(seconds * kSecond); }

}  // namespace

std::unique_ptr<Stream> PlannedAttack::StreamFor(const Network& network,
                                                 const LaneWindow& where) const {
  const auto entry = std::ranges::find(switches, where.switch_index);
  if (entry == switches.end()) return nullptr;
  const Nanos length = network.settings.config.window_length;
  const auto fraction = [&](Nanos time) {
    return std::clamp(static_cast<double>(time - where.window * length) / length, 0.0, 1.0);
  };
  Stream::Extent extent = {.start = fraction(summary.start), .end = fraction(summary.end)};
  const double part = summary.abrupt && extent.start > 0 ? 1 : extent.end - extent.start;
  const auto total = static_cast<uint64_t>(std::ceil(part * packets.per_window()));
  const uint64_t step = switches.size() * network.Lanes();
  const uint64_t first = where.lane * switches.size() + (entry - switches.begin());
  extent.packets = (total + step - 1 - first) / step;
  return std::make_unique<AttackStream>(extent, packets, where.window, first, step);
}

AttackSchedule::AttackSchedule(const Network& network, const QuerySet& query_set)
    : network_(network), query_set_(query_set) {
  for (const ListedAttack& listed : network.settings.listed_attacks) {
    Random random(Key(network.settings.seed, Topic::kListedAttack, fixed_.size()));
    const Timing timing = {ToNanos(listed.start_second),
                           ToNanos(listed.start_second + listed.seconds)};
    fixed_.push_back(
        std::make_shared<PlannedAttack>(Plan(query_set.Listed(listed.query), listed.multiple,
                                             timing, listed.spread, listed.victim, random)));
  }
  if (network.settings.surge.windows > 0) AddSurge();
}

// With replacements it is two series of waves, each with half of the nets, that change in turn.
void AttackSchedule::AddSurge() {
  const Settings& settings = network_.settings;
  const SurgeSettings& surge = settings.surge;
  Random random(Key(settings.seed, Topic::kSurge));
  std::vector<uint32_t> nets = network_.destinations.NetsIn({});
  random.Shuffle(nets);
  const size_t at_once = std::min<size_t>(nets.size(), surge.prefixes);
  std::set<uint32_t> sites;
  while (sites.size() < std::min<size_t>(surge.sites, network_.topology.sites.size())) {
    sites.insert(random.Below(network_.topology.sites.size()));
  }

  const Nanos length = settings.config.window_length;
  const Nanos start = surge.start_window * length + ToNanos(surge.delay_seconds);
  const Nanos end = start + surge.windows * length;
  if (surge.replace_seconds == 0) {
    return AddSurgeWave(std::span(nets).first(at_once), 1, {start, end}, sites, random);
  }
  const Nanos period = ToNanos(surge.replace_seconds);
  const size_t half = at_once / 2;
  for (Nanos from = start - period; from < end; from += period) {
    AddSurgeWave(std::span(nets).first(half), 0.5,
                 {std::max(from, start), std::min(from + 2 * period, end)}, sites, random);
    std::ranges::rotate(nets, nets.begin() + half);
  }
}

// Two floods of the same victims: one at the chosen sites, and one at all the others.
void AttackSchedule::AddSurgeWave(std::span<const uint32_t> nets, double share,
                                  const Timing& timing, const std::set<uint32_t>& sites,
                                  Random& random) {
  const Settings& settings = network_.settings;
  std::vector<Prefix> victims;
  for (const uint32_t net : nets) {
    for (uint32_t host = 0; host < settings.surge.hosts; ++host) {
      victims.push_back(network_.destinations.Address({net, host}));
    }
  }
  std::ranges::sort(victims);
  std::vector<double> weights(settings.surge.rate_spread > 1 ? victims.size() : 0);
  for (double& weight : weights) weight = random.LogUniform(1, settings.surge.rate_spread);
  const double shares =
      weights.empty() ? victims.size() : std::reduce(weights.begin(), weights.end());

  std::vector<uint32_t> inside;
  std::vector<uint32_t> outside;
  for (const uint32_t i : AllSwitches(network_)) {
    (sites.contains(network_.topology.switches[i].site) ? inside : outside).push_back(i);
  }

  const double syns = share * (settings.surge.factor - 1) * kSynShare * settings.PacketsPerWindow();
  const Attack summary = {.kind = "surge",
                          .multiple = settings.surge.factor,
                          .start = timing.start,
                          .end = timing.end,
                          .victims = victims,
                          .packets_per_victim = syns / shares};
  const auto add = [&](const Attack& attack, double part, const std::vector<uint32_t>& switches) {
    fixed_.push_back(std::make_shared<PlannedAttack>(PlannedAttack{
        attack, AttackPackets(Kind::kSynFlood, part * syns, victims, random.Bits(), weights),
        switches}));
  };
  add(summary, outside.empty() ? 1 : kSurgeSiteShare, inside);
  if (!outside.empty())
    add({.start = summary.start, .end = summary.end}, 1 - kSurgeSiteShare, outside);
}

Kind AttackSchedule::KindOf(int64_t number) const {
  return query_set_.kinds()[number % query_set_.kinds().size()];
}

AttackSchedule::Timing AttackSchedule::TimingOf(int64_t number) const {
  const Settings& settings = network_.settings;
  const Nanos length = settings.config.window_length;
  const uint64_t key = Key(settings.seed, Topic::kAttackTiming);
  const Nanos start = ToNanos(number * 60 / settings.attacks.per_minute) +
                      static_cast<Nanos>(ToUnit(Key(key, number)) * length);
  if (!IsPicked(Key(key, -1), number)) return {start, start + ToNanos(settings.attacks.seconds)};
  // The telnet query fires only in the window after the guesses.
  const int64_t windows = KindOf(number) == Kind::kTelnetPayload ? 2 : 1;
  return {start, (start / length + windows) * length, true};
}

// Half are unused addresses, and half are existing hosts.
std::optional<Destinations::Host> AttackSchedule::DrawVictim(const DrawnQuery& query,
                                                             Random& random) const {
  const Destinations& destinations = network_.destinations;
  const Destinations::Census census = destinations.TakeCensus(query.scope, kCandidateVictims);
  if (census.nets.empty()) return std::nullopt;
  const uint32_t net = census.nets[random.Below(census.nets.size())];
  if (random.Chance(0.5)) return Destinations::Host{net, Destinations::kUnusedHost};
  if (NeedsQuietVictim(query.kind)) {
    return Destinations::Host{net, random.Below(destinations.KeysIn(net))};
  }
  const auto place = static_cast<size_t>(random.LogUniform(1, census.ranks.size() + 1) - 1);
  return destinations.HostOf(census.ranks[std::min(place, census.ranks.size() - 1)]);
}

PlannedAttack AttackSchedule::Plan(const DrawnQuery& query, double multiple, const Timing& timing,
                                   bool spread, const std::optional<Prefix>& victim,
                                   Random& random) const {
  const Settings& settings = network_.settings;
  const Destinations& destinations = network_.destinations;
  std::vector<Prefix> victims = destinations.Prefixes(query.scope);
  if (victim) {
    victims = {*victim};
  } else if (query.kind != Kind::kSuperspreader) {
    const std::optional<Destinations::Host> host = DrawVictim(query, random);
    const Prefix first = {query.scope.v6, victims[0].high, 0, uint8_t(victims[0].MaxLength())};
    victims = {host ? destinations.Address(*host) : first};
  }
  if (query.kind == Kind::kCarpetBombing) {
    victims = {victims[0].Truncated(NetLength(query.scope.v6))};
  }
  const AttackPackets packets(query.kind, multiple * query.threshold, victims, random.Bits());

  std::vector<uint32_t> switches = AllSwitches(network_);
  if (!spread) {
    const double most = kMostAddedLoad * settings.PacketsPerWindow() / switches.size();
    const double count = std::max<double>(packets.source() ? 1 : kHomeSwitches,
                                          std::ceil(packets.per_window() / most));
    random.Shuffle(switches);
    switches.resize(std::min<double>(count, switches.size()));
  }

  Attack summary = {.kind = std::string(Describe(query.kind).name),
                    .query = query.name,
                    .multiple = multiple,
                    .start = timing.start,
                    .end = timing.end,
                    .spread = spread,
                    .victims = victims};
  if (packets.source()) summary.sources = {*packets.source()};
  // A host that gains its sources over two windows is not suddenly popular.
  summary.abrupt = timing.pulse || query.kind == Kind::kSuddenlyPopular;
  if (const Nanos length = settings.config.window_length; summary.abrupt) {
    summary.start -= std::max<Nanos>(0, summary.start % length - kLatestAbruptStart * length);
  }
  return {summary, packets, switches};
}

std::shared_ptr<const PlannedAttack> AttackSchedule::Drawn(int64_t number) const {
  const std::lock_guard lock(mutex_);
  if (const auto found = recent_.find(number); found != recent_.end()) return found->second;
  if (recent_.size() == kMaxRecentAttacks) recent_.clear();
  const Settings& settings = network_.settings;
  const Nanos length = settings.config.window_length;
  const uint64_t key = Key(settings.seed, Topic::kAttack);
  Random random(Key(key, number));
  const Timing timing = TimingOf(number);
  const DrawnQuery query =
      query_set_.DrawTarget(KindOf(number), timing.start / length, timing.end / length, random);
  const double multiple =
      random.LogUniform(settings.attacks.min_multiple, settings.attacks.max_multiple);
  return recent_[number] = std::make_shared<PlannedAttack>(
             Plan(query, multiple, timing, IsPicked(Key(key, -1), number), std::nullopt, random));
}

AttackSchedule::Attacks AttackSchedule::In(int64_t window) const {
  const Settings& settings = network_.settings;
  const Nanos length = settings.config.window_length;
  const auto overlaps = [&](Nanos start, Nanos end) {
    return start < (window + 1) * length && end > window * length;
  };
  Attacks attacks;
  for (const auto& attack : fixed_) {
    if (overlaps(attack->summary.start, attack->summary.end)) attacks.push_back(attack);
  }
  if (window < 0 || settings.attacks.per_minute == 0 || query_set_.kinds().empty()) return attacks;
  const double per_second = settings.attacks.per_minute / 60;
  const double since = (window - 2) * settings.WindowSeconds() - settings.attacks.seconds;
  const auto last = static_cast<int64_t>((window + 1) * settings.WindowSeconds() * per_second);
  for (auto number = std::max<int64_t>(0, since * per_second); number <= last; ++number) {
    const Timing timing = TimingOf(number);
    if (overlaps(timing.start, timing.end)) attacks.push_back(Drawn(number));
  }
  return attacks;
}

}  // namespace needlepoint::traffic
