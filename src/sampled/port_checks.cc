#include "sampled/port_checks.h"

#include "bounds/sampled_bounds.h"

namespace needlepoint::sampled {
namespace {

constexpr size_t kMostPorts = 65'536;
constexpr double kChanceOfFalseShortfall = 1e-6;
// That a port lacks more than its shortfall is taken to be. It is far below any result's chance.
constexpr double kChanceOfLargerShortfall = 1e-32;
constexpr Nanos kPortMemory = 300 * kSecond;

// None if the counters are unknown, were reset, or may have wrapped around.
std::optional<int64_t> PacketsBetween(const PortCounters& before, const PortCounters& after) {
  if (after.packets_in[0] == PortCounters::kUnknown) return std::nullopt;
  int64_t packets = 0;
  for (size_t i = 0; i < after.packets_in.size(); ++i) {
    const auto more = static_cast<int32_t>(after.packets_in[i] - before.packets_in[i]);
    if (more < 0) return std::nullopt;
    packets += more;
  }
  return packets;
}

}  // namespace

PortChecks::Port* PortChecks::Find(uint32_t index) {
  if (ports_.size() < kMostPorts || ports_.contains(index)) return &ports_[index];
  has_too_many_ = true;
  return nullptr;
}

void PortChecks::AddSample(Nanos now, const FlowSample& sample) {
  Port* port = Find(sample.CountedAt());
  if (port == nullptr) return;
  // What it counted before may not have been sampled at all.
  if (!std::exchange(port->sampled_at, now)) port->last = {};
  port->open.estimated += sample.one_in;
  port->open.one_in = std::max<int64_t>(port->open.one_in, sample.one_in);
}

bool PortChecks::FallsShort(const Span& span) {
  const int64_t most = span.estimated + span.lost;
  return span.counted >
         bounds::SampledBounds(kChanceOfFalseShortfall, span.one_in, most).Most(most);
}

std::optional<PortChecks::Shortfall> PortChecks::AddCounters(Nanos now,
                                                             const PortCounters& counters,
                                                             OpenWindows& open) {
  Port* port = Find(counters.port);
  if (port == nullptr) return std::nullopt;
  const std::optional<PortCounters> before = std::exchange(port->reading, counters);
  const std::optional<int64_t> counted = before ? PacketsBetween(*before, counters) : std::nullopt;
  const Nanos from = std::exchange(port->read_at, now);
  Span span = std::exchange(port->open, {});
  if (span.estimated == 0) span.one_in = port->last.one_in;
  span.lost = static_cast<int64_t>(lost_ - std::exchange(port->lost_at_reading, lost_));
  span.counted = counted.value_or(0);
  const Span last = std::exchange(port->last, span);
  const bool was_short = std::exchange(port->missed, 0) > 0;
  if (was_short) port->short_until = now;
  if (!counted) port->checked_from = now;
  // A router may give counters that are some seconds old, so that one span has another's packets.
  const Span both{span.counted + last.counted, span.estimated + last.estimated,
                  span.lost + last.lost, std::max(span.one_in, last.one_in)};
  if (!port->sampled_at || !FallsShort(span) || !FallsShort(both)) return std::nullopt;
  const bounds::SampledBounds bounds(kChanceOfLargerShortfall, span.one_in, span.estimated);
  port->missed = span.counted - bounds.Fewest(span.estimated);
  if (from > port->short_at + kLongestSampleDelay) port->short_from = from;
  port->short_at = now;
  port->short_until = kNever;
  port->sampled_at = now;  // It stays a sampled port for as long as it falls short.
  open.Note(from, now, [&](WindowSamples& window) { window.missed += port->missed; });
  return Shortfall{counters.port, span.counted, span.estimated};
}

void PortChecks::Restart() {
  for (auto& [index, port] : ports_) port.reading.reset();
}

bool PortChecks::WasShortAt(Nanos time) const {
  return std::ranges::any_of(ports_, [=](const auto& entry) {
    const Port& port = entry.second;
    return port.short_from < time &&
           time < std::min(port.short_until, port.short_at + kLongestSampleDelay);
  });
}

void PortChecks::Describe(Nanos start, Nanos end, WindowSamples& window) {
  absl::erase_if(ports_, [=](const auto& entry) {
    return std::max(entry.second.read_at, entry.second.sampled_at.value_or(0)) <
           start - kPortMemory;
  });
  bool any = false;
  bool all = !std::exchange(has_too_many_, false);
  for (const auto& [index, port] : ports_) {
    if (!port.sampled_at) continue;
    any = true;
    all &= port.reading && port.checked_from <= start && port.read_at >= end;
    if (port.read_at < start) window.missed += port.missed;
  }
  window.checked = any && all && window.missed == 0 && !window.partial;
}

}  // namespace needlepoint::sampled
