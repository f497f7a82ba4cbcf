#include "sampled/port_checks.h"

namespace needlepoint::sampled {
namespace {

constexpr Nanos kPortMemory = 300 * kSecond;
// An agent has shown all its ports by then, or that it sends no counters.
constexpr Nanos kUsualCounterPeriod = 31 * kSecond;
// Counters are overdue once this part of their period more has passed.
constexpr int64_t kLatenessDivisor = 4;
constexpr int64_t kPeriodsOfRemovedPort = 3;
// Counters that stand still while so many samples come are taken to be old, for so long.
constexpr int64_t kSamplesOfOldCounters = 4;
constexpr Nanos kLongestStandstill = 10 * kSecond;
// A unicast packet is sampled at most as it comes and as it goes.
constexpr double kShareOfTwoDirections = 0.5;

bool IsRecent(std::optional<Nanos> time, Nanos now) { return time && now - *time < kPortMemory; }

bool Has(const std::vector<uint32_t>& ports, uint32_t port) {
  return std::ranges::find(ports, port) != ports.end();
}

bool IsBlank(uint32_t counter) { return counter == 0 || counter == PortCounters::kUnknown; }

// Whether its packets are so few that they could have had no sample.
bool IsTrickle(const Span& span) {
  return !Span{.counted = span.counted, .one_in = span.one_in}.FallsShort();
}

// None if the counters were reset, or may have wrapped around.
std::optional<int64_t> PacketsBetween(const std::array<uint32_t, 3>& before,
                                      const std::array<uint32_t, 3>& after) {
  int64_t packets = 0;
  for (size_t i = 0; i < after.size(); ++i) {
    const auto more = static_cast<int32_t>(after[i] - before[i]);
    if (more < 0) return std::nullopt;
    packets += more;
  }
  return packets;
}

}  // namespace

void Accounts::ReportSilence(Nanos now, const Prefix& agent, uint32_t sub_agent) {
  reports.Add(now, "silence", [own = name, agent, sub_agent](int64_t) {
    return fmt::format(
        "Switch {} no longer hears from sub-agent {} of agent {}. If that is gone for good, stop "
        "and start the switch.",
        own, sub_agent, FormatPrefix(agent));
  });
}

PortChecks::Port* PortChecks::Find(Nanos now, uint32_t index, Accounts& accounts) {
  if (const auto known = ports_.find(index); known != ports_.end()) return &known->second;
  if (accounts.ports >= kMostPorts) {
    has_too_many_ = true;
    accounts.reports.Add(now, "ports", [name = accounts.name](int64_t) {
      return fmt::format(
          "Switch {} hears of over {} ports, and cannot check the rest: give each router a switch "
          "of its own.",
          name, kMostPorts);
    });
    return nullptr;
  }
  ++accounts.ports;
  Port& port = ports_[index];
  port.is_ignored = Has(accounts.core_ports, index) || Has(accounts.unsampled_ports, index);
  return &port;
}

// Whether its packet has had its chance of a sample where it came in.
bool PortChecks::EnteredElsewhere(Nanos now, const FlowSample& sample, const Port& source) const {
  if (sample.input == sample.source_index || sample.input == source.bundle) return false;
  const auto input = ports_.find(sample.input);
  return input != ports_.end() && IsRecent(input->second.entered_at, now);
}

// Until a port's next counters come, it may be one more member of the input's bundle.
bool PortChecks::MayHaveJoined(Nanos now, const FlowSample& sample, Port& port) const {
  if (!ports_.at(sample.input).is_virtual) return false;
  if (!port.polled_at) return true;
  if (!IsRecent(port.left_at, now)) port.joined_at = now;
  return port.joined_at >= port.polled_at;
}

std::optional<double> PortChecks::AddSample(Nanos now, const FlowSample& sample,
                                            Accounts& accounts) {
  Port* found = Find(now, sample.CountedAt(), accounts);
  Port& port = found != nullptr ? * found : spare_ = {};
  if (port.bundle == 0 && sample.input == port.former_bundle &&
      sample.output != sample.source_index && !IsRecent(left_at_, now))
    port.bundle = port.former_bundle;
  const Direction direction = sample.DirectionIn(port.bundle);
  const bool is_second = direction == Direction::kUnclear && EnteredElsewhere(now, sample, port);
  const bool has_left =
      direction == Direction::kEgress || (is_second && !MayHaveJoined(now, sample, port));
  if (has_left || (is_second && port.polled_at)) NoteEgress(now, now, port, accounts);
  if (has_left) return std::nullopt;
  const bool is_clear = direction == Direction::kIngress;
  const bool is_core =
      Has(accounts.core_ports, sample.input) || Has(accounts.core_ports, sample.CountedAt());
  port.sampled_at = now;
  port.one_in = sample.one_in;
  port.open +=
      {.sampled = sample.one_in, .unclear = is_clear ? 0 : sample.one_in, .one_in = sample.one_in};
  if (!is_clear && sample.input == sample.output) port.open.hairpins += sample.one_in;
  if (is_clear && sample.IsOfPort()) port.entered_at = now;
  double share = is_second ? 0 : port.share;
  if (!is_clear && !is_core) share = std::min(share, ShareOfUnclear(now, sample, port, accounts));
  if (sample.input != sample.CountedAt())
    CreditInput(now, sample, is_clear && port.bundle != 0 && sample.input == port.bundle, accounts);
  return is_core ? std::nullopt : std::optional(share);
}

// A bundle's counters count its members' packets, and a subinterface's some of its port's.
void PortChecks::CreditInput(Nanos now, const FlowSample& sample, bool is_bundle,
                             Accounts& accounts) {
  if (!is_bundle && !ports_.contains(sample.input)) return;
  Port* input = Find(now, sample.input, accounts);
  if (input == nullptr) return;
  input->open += {.elsewhere = sample.one_in, .one_in = sample.one_in};
  input->is_virtual |= is_bundle;
  if (is_bundle) input->entered_at = now;
}

double PortChecks::ShareOfUnclear(Nanos now, const FlowSample& sample, Port& port,
                                  Accounts& accounts) {
  port.unclear_at = unclear_at_ = now;
  if (trusts_unclear_) return 1;
  if (IsRecent(left_at_, now) || (!has_counters_ && now - began_ > kUsualCounterPeriod)) {
    accounts.reports.Add(now, "unclear", [name = accounts.name, at = sample.source_index](int64_t) {
      return fmt::format(
          "Samples from port {} of switch {} may be of packets that leave there, so only half of "
          "them count for sure: have the router sample only at ingress, and send counters.",
          at, name);
    });
  }
  return sample.output == kSeveralPorts ? 0 : kShareOfTwoDirections;
}

void PortChecks::NoteEgress(Nanos now, Nanos since, Port& port, Accounts& accounts) {
  port.left_at = left_at_ = now;
  has_agreed_ = false;
  if (std::exchange(trusts_unclear_, false) && IsRecent(unclear_at_, now))
    accounts.open.NoteExcess(since, now);
}

void PortChecks::AddMember(Nanos now, const BundleMember& member, Accounts& accounts) {
  if (member.bundle == member.port) return;
  Port* port = Find(now, member.port, accounts);
  if (port == nullptr || port->bundle == member.bundle) return;
  port->former_bundle = std::exchange(port->bundle, member.bundle);
  port->unclear_at.reset();
}

// A port that has no samples of its own may have had them as a part of another.
bool PortChecks::IsJudged(const Port& port) const {
  if (port.is_ignored) return false;
  if (port.sampled_at) return true;
  const auto bundle = ports_.find(port.bundle);
  return !port.is_virtual && (port.bundle == 0 || bundle == ports_.end() ||
                              !(bundle->second.sampled_at || bundle->second.is_ignored));
}

std::optional<Span> PortChecks::Close(Nanos now, const PortCounters& counters, Port& port) const {
  const std::optional<PortCounters> before = port.reading;
  const std::optional<int64_t> counted =
      before ? PacketsBetween(before->packets_in, counters.packets_in) : std::nullopt;
  if (counted == 0 && port.open.sampled >= kSamplesOfOldCounters * port.open.one_in &&
      now - port.open.from < kLongestStandstill)
    return std::nullopt;
  port.reading = counters;
  Span span = std::exchange(port.open, {.from = now});
  span.elsewhere += static_cast<int64_t>(lost_ - std::exchange(port.lost_at_reading, lost_));
  if (!counted) {
    // Counters that wrap around in every period are not worth waiting for.
    if (before && span.from == port.checked_from) port.checked_until = now;
    port.checked_from = now;
    return std::nullopt;
  }
  span.counted = *counted;
  span.refused = PacketsBetween(before->refused_in, counters.refused_in).value_or(0);
  return span;
}

void PortChecks::AddCounters(Nanos now, uint32_t sub_agent, const PortCounters& counters,
                             Accounts& accounts) {
  if (counters.packets_in[0] == PortCounters::kUnknown) return;
  Port* port = Find(now, counters.port, accounts);
  if (port == nullptr) return;
  // An agent that lacks the counters may also give zeros.
  if (std::ranges::all_of(counters.packets_in, IsBlank) && IsRecent(port->entered_at, now)) return;
  has_counters_ = true;
  port->is_virtual |= counters.IsVirtual();
  port->sub_agent = sub_agent;
  if (const std::optional<Nanos> before = std::exchange(port->polled_at, now)) {
    const Nanos gap = std::max(now - *before, kSecond);
    port->period =
        port->period == 0 ? gap : std::clamp(gap, port->period * 7 / 8, port->period * 2);
  } else {
    port->checked_until = std::max(began_, now - kLongestCounterPeriod);
  }
  std::optional<Span> span = Close(now, counters, *port);
  if (!span) return;
  span->one_in =
      std::max<int64_t>(span->one_in, port->one_in > 0 ? port->one_in : accounts.sparsest);
  port->short_until = std::min(port->short_until, now);
  port->missed = port->trickled = 0;
  // Without any sample, the router counts as missing anyway.
  if (IsJudged(*port) && accounts.sparsest > 0) {
    CheckExcess(now, counters.port, *span, *port, accounts);
    if (IsRecent(port->left_at, now)) span->sampled -= span->hairpins / 2;
    CheckShortfall(now, counters.port, *span, *port, accounts);
  }
  if (!port->excesses.IsInDoubt()) port->checked_until = now;
  port->agreed_from = port->missed == 0 && port->trickled == 0 ? span->from : 0;
}

void PortChecks::CheckShortfall(Nanos now, uint32_t index, const Span& span, Port& port,
                                Accounts& accounts) {
  const std::optional<Span> found = port.shortfalls.Add(span);
  if (!found) return;
  if (span.sampled == 0) {
    accounts.reports.Add(now, "unsampled",
                         [name = accounts.name, index, n = found->counted](int64_t) {
                           return fmt::format(
                               "Port {} of switch {} counted {} packets, but sent no sample. Have "
                               "the router sample it, "
                               "or list it under `unsampled_ports` in [sampling].",
                               index, name, n);
                         });
  } else {
    accounts.reports.Add(now, "shortfall", [name = accounts.name, index, all = *found](int64_t) {
      return fmt::format(
          "Port {} of switch {} counted {} packets, but its samples stand for {}. Its exporter "
          "stalled or sheds samples, so results since its previous counters may be too low.",
          index, name, all.counted, all.sampled);
    });
  }
  // As on a port for management. That little is no reason to call the router missing.
  if (IsTrickle(span)) {
    port.trickled = span.counted;
    return accounts.open.NoteLoss(span.from, now, port.trickled);
  }
  port.missed = span.MostMissed();
  accounts.open.NoteMissed(found->from, now, found->MostMissed());
  // Only samples that are clearly too few can have waited in a queue.
  if (!span.FallsShort() || !IsRecent(port.sampled_at, now)) return;
  if (span.from > port.short_at + kLongestSampleDelay) port.short_from = span.from;
  port.short_at = now;
  port.short_until = kNever;
}

void PortChecks::CheckExcess(Nanos now, uint32_t index, const Span& span, Port& port,
                             Accounts& accounts) {
  const std::optional<Span> found = port.excesses.Add(span);
  const double share = std::exchange(port.share, 1);
  if (!found) {
    has_agreed_ |= span.sampled > 0 && !span.IsExceededBy(span.sampled) && !IsTrickle(span);
    return;
  }
  if (found->unclear > 0) NoteEgress(now, port.excesses.since(), port, accounts);
  if (!found->IsExceededBy(found->sampled - found->unclear)) return;
  port.share = std::min(kShareOfTwoDirections,
                        static_cast<double>(span.counted) / static_cast<double>(span.sampled));
  if (share == 1) accounts.open.NoteExcess(port.excesses.since(), now);
  accounts.reports.Add(now, "excess", [name = accounts.name, index, span](int64_t) {
    return fmt::format(
        "Port {} of switch {} counted {} packets, but its samples stand for {}, so only some of "
        "them count for sure. If its counters are wrong, list it under `unsampled_ports` in "
        "[sampling].",
        index, name, span.counted, span.sampled);
  });
}

void PortChecks::Restart(uint32_t sub_agent) {
  for (auto& [index, port] : ports_) {
    if (port.sub_agent == sub_agent) port.reading.reset();
  }
}

bool PortChecks::WasShortAt(Nanos time) const {
  return std::ranges::any_of(ports_, [=](const auto& entry) {
    const Port& port = entry.second;
    return port.short_from < time &&
           time < std::min(port.short_until, port.short_at + kLongestSampleDelay);
  });
}

bool PortChecks::HasAgreedSince(uint32_t port, Nanos time) const {
  const auto found = ports_.find(port);
  return found != ports_.end() && IsJudged(found->second) && found->second.agreed_from >= time;
}

bool PortChecks::HasCountersOf(uint32_t port) const {
  const auto found = ports_.find(port);
  return found != ports_.end() && found->second.polled_at && !found->second.is_ignored;
}

bool PortChecks::Awaits(uint32_t sub_agent) const {
  return std::ranges::any_of(ports_, [&](const auto& entry) {
    return entry.second.polled_at && entry.second.sub_agent == sub_agent && IsJudged(entry.second);
  });
}

void PortChecks::Describe(Window window, const std::function<Nanos(uint32_t)>& last_sent,
                          WindowSamples& samples, Coverage& coverage, Accounts& accounts) {
  const Nanos start = accounts.open.StartOf(window);
  const Nanos end = accounts.open.StartOf(window + 1);
  coverage.lacks_counters |= std::exchange(has_too_many_, false);
  Nanos first_round = kUsualCounterPeriod;
  bool has_checked_unclear = true;
  has_counters_ = false;
  for (auto& [index, port] : ports_) {
    if (!port.polled_at) {
      coverage.lacks_counters |= port.sampled_at.has_value();
      continue;
    }
    if (port.period > 0) first_round = std::min(first_round, port.period);
    const Nanos period = port.period > 0 ? port.period : kLongestCounterPeriod;
    const Nanos sent = last_sent(port.sub_agent);
    if (sent > *port.polled_at + kPeriodsOfRemovedPort * period + kLongestStandstill ||
        (!IsJudged(port) && !IsRecent(port.polled_at, end))) {
      port = {.is_ignored = port.is_ignored, .sampled_at = port.sampled_at};
      continue;
    }
    has_counters_ = true;
    if (!IsJudged(port)) continue;
    if (sent + period + period / kLatenessDivisor < end) {
      samples.partial = true;
      accounts.ReportSilence(end + kLongestSampleDelay, agent_, port.sub_agent);
    }
    if (port.open.from < start) {
      samples.missed += port.missed;
      samples.lost += port.trickled;
    }
    has_checked_unclear &= !port.unclear_at || port.checked_until == port.polled_at;
    // Samples from egress could make up for any that are missing.
    coverage.lacks_counters |= IsRecent(port.unclear_at, end) && IsRecent(left_at_, end);
    coverage.has_counters = true;
    coverage.from = std::max(coverage.from, port.reading ? port.checked_from : kNever);
    coverage.until = std::min(coverage.until, port.checked_until);
  }
  // Ports that it has not shown yet may have had packets.
  if (end + kLongestSampleDelay < began_ + first_round)
    coverage.until = std::min(coverage.until, began_);
  trusts_unclear_ |= has_agreed_ && has_checked_unclear && !IsRecent(left_at_, end);
  absl::erase_if(ports_, [=](const auto& entry) {
    const Port& port = entry.second;
    return !port.polled_at &&
           !IsRecent(std::max({port.sampled_at, port.entered_at, port.left_at}), start);
  });
}

}  // namespace needlepoint::sampled
