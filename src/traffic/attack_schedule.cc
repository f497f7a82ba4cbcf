#include "traffic/attack_schedule.h"

#include <algorithm>
#include <cmath>

#include "traffic/applications.h"
#include "traffic/surge.h"

namespace needlepoint::traffic {
namespace {

constexpr int64_t kOneIn = kPulseOneIn;  // And as many attacks are spread.
constexpr size_t kMaxRecentAttacks = 1'024;
constexpr size_t kCandidateVictims = 256;
constexpr double kLatestAbruptStart = 0.9;  // Of a window; its packets need some time.

// An attack takes more switches if it would add more than this to a mean switch's load.
constexpr double kMostAddedLoad = 0.5;

// Exactly one number in each run of kOneIn.
bool IsPicked(uint64_t key, int64_t number) {
  return static_cast<uint64_t>(number % kOneIn) == Key(key, number / kOneIn) % kOneIn;
}

// These queries compare the attack with the victim's healthy traffic, which must not drown it.
bool NeedsQuietVictim(Kind kind) {
  return kind == Kind::kSynFlood || kind == Kind::kIncompleteFlows ||
         kind == Kind::kSlowConnections || kind == Kind::kSuddenlyPopular;
}

}  // namespace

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
  for (PlannedAttack& flood : PlanSurge(network)) {
    fixed_.push_back(std::make_shared<PlannedAttack>(std::move(flood)));
  }
}

size_t AttackSchedule::Targets() const {
  return query_set_.kinds().size() + network_.settings.listed_limits.size();
}

std::optional<uint32_t> AttackSchedule::LimitOf(int64_t number) const {
  const size_t turn = number % Targets();
  if (turn < query_set_.kinds().size()) return std::nullopt;
  return turn - query_set_.kinds().size();
}

Kind AttackSchedule::KindOf(int64_t number) const {
  if (const auto limit = LimitOf(number)) return network_.settings.listed_limits[*limit].kind;
  return query_set_.kinds()[number % Targets()];
}

DrawnQuery AttackSchedule::TargetOf(int64_t number, const Timing& timing, Random& random) const {
  if (const auto limit = LimitOf(number)) {
    const uint32_t customer = random.Below(network_.destinations.customers().size());
    return query_set_.Limit(*limit, {customer, random.Chance(kIpv6Share)});
  }
  const Nanos length = network_.settings.config.window_length;
  return query_set_.DrawTarget(KindOf(number), timing.start / length, timing.end / length, random);
}

AttackSchedule::Timing AttackSchedule::TimingOf(int64_t number) const {
  const Settings& settings = network_.settings;
  const Nanos length = settings.config.window_length;
  const uint64_t key = Key(settings.seed, Topic::kAttackTiming);
  const Nanos start = ToNanos(number * 60 / settings.attacks.per_minute) +
                      static_cast<Nanos>(ToUnit(Key(key, number)) * length);
  if (IsPicked(Key(key, -1), number)) {
    // The telnet query fires only in the window after the guesses.
    const int64_t windows = KindOf(number) == Kind::kTelnetPayload ? 2 : 1;
    return {start, (start / length + windows) * length, true};
  }
  // Steps of the golden ratio give even a short run its shares. Pulses take no part in them.
  const AttackSettings& attacks = settings.attacks;
  const double place = ToUnit(Key(key, -2) + number * kGoldenRatio) * (kOneIn - 1) / kOneIn;
  if (place < attacks.long_share) return {start, start + ToNanos(attacks.long_seconds)};
  const Nanos ramp =
      place < attacks.long_share + attacks.ramp_share ? ToNanos(attacks.ramp_seconds) : 0;
  return {start, start + ramp + ToNanos(attacks.seconds), false, ramp};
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
                    .victims = victims,
                    .ramp = timing.ramp};
  if (packets.source()) summary.sources = {*packets.source()};
  // A host that gains its sources over two windows is not suddenly popular.
  summary.abrupt = timing.pulse || (query.kind == Kind::kSuddenlyPopular && timing.ramp == 0);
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
  const uint64_t key = Key(settings.seed, Topic::kAttack);
  Random random(Key(key, number));
  const Timing timing = TimingOf(number);
  const DrawnQuery query = TargetOf(number, timing, random);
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
  if (window < 0 || settings.attacks.per_minute == 0 || Targets() == 0) return attacks;
  const double per_second = settings.attacks.per_minute / 60;
  const double since = (window - 2) * settings.WindowSeconds() - settings.LongestAttackSeconds();
  const auto last = static_cast<int64_t>((window + 1) * settings.WindowSeconds() * per_second);
  for (auto number = std::max<int64_t>(0, since * per_second); number <= last; ++number) {
    const Timing timing = TimingOf(number);
    if (overlaps(timing.start, timing.end)) attacks.push_back(Drawn(number));
  }
  return attacks;
}

}  // namespace needlepoint::traffic
