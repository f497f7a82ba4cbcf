#include "stream/recounts.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace needlepoint::stream {
namespace {

constexpr int64_t kSampledWindowsHeld = 8;
constexpr int64_t kSampledLongWindowsHeld = 64;  // Many end together, and `previous` reads more.

}  // namespace

bool Recounts::HasSample(Span span, uint32_t switch_index) const {
  const auto held = samples_.find(span);
  return held != samples_.end() && held->second.by_switch.contains(switch_index);
}

std::vector<Recounts::Span> Recounts::LongSamplesOf(uint32_t switch_index) const {
  std::vector<Span> spans;
  for (const auto& [span, samples] : samples_) {
    if (span.IsLong() && samples.by_switch.contains(switch_index)) spans.push_back(span);
  }
  return spans;
}

void Recounts::AddSample(Span span, uint32_t switch_index, std::span<const uint64_t> marks) {
  if (span.first < 0 || span.first > span.last || HasSample(span, switch_index)) return;
  Samples& samples = samples_[span];
  // One that cannot be read still shows that the switch is live.
  samples.by_switch[switch_index] = PacketMarks::Unpack(marks).value_or(PacketMarks{});
  samples.poll.reset();
  samples.last_added = ++added_;
  const auto is_alike = [&](const auto& held) { return held.first.IsLong() == span.IsLong(); };
  if (std::ranges::count_if(samples_, is_alike) <=
      (span.IsLong() ? kSampledLongWindowsHeld : kSampledWindowsHeld))
    return;
  const auto stale = std::ranges::min_element(samples_, {}, [&](const auto& held) {
    return std::pair(!is_alike(held), held.second.last_added);
  });
  Judge(stale->first, stale->second, settled_);
  samples_.erase(stale);
}

void Recounts::Judge(Span windows, Samples& samples, Evidence& evidence) {
  if (!samples.poll) {
    samples.poll.emplace(samples.by_switch,
                         CopyPoll::Rules{LatestCopyIn(window_length_), windows.IsLong()});
  }
  for (const CopyWay& way : evidence[windows.last - windows.first + 1].Add(*samples.poll)) {
    Finding& finding = found_[way.node];
    finding.way = way;
    finding.told &= finding.last >= windows.first;
    finding.last = std::max(finding.last, windows.first);
    finding.sampled_through = std::max(finding.sampled_through, windows.last);
  }
}

std::optional<Window> Recounts::Untold(uint32_t switch_index) const {
  const auto known = found_.find(switch_index);
  if (known == found_.end() || known->second.told) return std::nullopt;
  return known->second.last;
}

void Recounts::Hear(uint32_t switch_index, std::optional<Window> told, Window now) {
  if (!told && !found_.contains(switch_index)) return;
  Finding& finding = found_[switch_index];
  finding.last = std::max(finding.last, told.value_or(0));
  finding.told = told == finding.last;
  if (finding.last > now) found_.erase(switch_index);  // The time has gone back.
}

std::set<uint32_t> Recounts::Since(Window window) {
  if (std::exchange(judged_, added_) != added_) {
    Evidence evidence = settled_;
    for (auto& [sampled, samples] : samples_) Judge(sampled, samples, evidence);
  }
  std::set<uint32_t> switches;
  for (const auto& [switch_index, finding] : found_) {
    if (finding.last >= window) switches.insert(switch_index);
  }
  return switches;
}

std::vector<std::string> Recounts::Problems(Window window, const Topology& topology) {
  std::vector<std::string> problems;
  for (const uint32_t switch_index : Since(0)) {
    const Finding& finding = found_.at(switch_index);
    const std::optional<CopyWay>& way = finding.way;
    if (!way || std::max(finding.last, finding.sampled_through) < window ||
        std::max(switch_index, way->entry) >= topology.switches.size())
      continue;
    problems.push_back(fmt::format(
        "Switch {} counts packets that switch {} counts too, so results name it as missing. They "
        "come to its `in_port` {}. List the ports between switches under [core_ports], and run "
        "`node restart` for those switches.",
        topology.switches[switch_index].name, topology.switches[way->entry].name, way->port));
  }
  return problems;
}

}  // namespace needlepoint::stream
