#include "stream/recounts.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "packet/transit_sample.h"

namespace needlepoint::stream {
namespace {

constexpr int64_t kSampledWindowsHeld = 8;
constexpr int64_t kSampledLongWindowsHeld = 64;  // Many end together, and `previous` reads more.
constexpr Nanos kLongestTransit = 500 * kMillisecond;  // With the error between two clocks.
// A flood that is spread over switches has equal packets at several by chance. Most of those are
// further apart than this part of a window, and each such outweighs several that are not. So does
// a packet that came twice to one switch in that time, which chance brings about as often.
constexpr int64_t kTransitFraction = 8;
constexpr int64_t kWeightOfChance = 4;
constexpr int kJitterMilliseconds = 10;     // Delays that agree so well are no chance, even so.
constexpr int64_t kUnseenTwinsOfBurst = 2;  // It has no packets far apart to speak against it.
constexpr int64_t kFewestInTransit = 6;

struct Passage {
  uint32_t switch_index = 0;
  PacketMark mark;
};
using Passages = absl::InlinedVector<Passage, 1>;

int MillisecondsBetween(const Passage& from, const Passage& to) {
  return static_cast<int16_t>(to.mark.millisecond - from.mark.millisecond);
}

// By how many those near their median outnumber the others.
int64_t SurplusOfSteady(std::vector<int> delays) {
  std::ranges::sort(delays);
  const auto is_steady = [median = delays[delays.size() / 2]](int delay) {
    return std::abs(delay - median) <= kJitterMilliseconds;
  };
  return 2 * std::ranges::count_if(delays, is_steady) - std::ssize(delays);
}

bool AreWithin(Nanos span, const Passages& all) {
  return std::ranges::all_of(all, [&](const Passage& one) {
    return std::abs(MillisecondsBetween(all[0], one)) * kMillisecond <= span;
  });
}

// Takes out those of each switch that has two, as a sender may repeat a packet at any switch. Adds
// one to its `twins` if they are within the span.
void TakeOutRepeats(Nanos span, Passages& all, std::map<uint32_t, int64_t>& twins) {
  Passages single;
  for (const Passage& one : all) {
    if (single.empty() || single.back().switch_index != one.switch_index) {
      single.push_back(one);
      continue;
    }
    if (AreWithin(span, {single.back(), one})) ++twins[one.switch_index];
    single.pop_back();
  }
  all = std::move(single);
}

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

void Recounts::AddSample(Span span, uint32_t switch_index, std::vector<uint64_t> marks) {
  if (marks.size() > TransitSample::kMostMarks || span.first < 0 || span.first > span.last ||
      HasSample(span, switch_index))
    return;
  Samples& samples = samples_[span];
  samples.by_switch[switch_index] = std::move(marks);
  samples.judged = false;
  samples.last_added = ++added_;
  const auto is_alike = [&](const auto& held) { return held.first.IsLong() == span.IsLong(); };
  if (std::ranges::count_if(samples_, is_alike) <=
      (span.IsLong() ? kSampledLongWindowsHeld : kSampledWindowsHeld))
    return;
  const auto stale = std::ranges::min_element(samples_, {}, [&](const auto& held) {
    return std::pair(!is_alike(held), held.second.last_added);
  });
  Judge(stale->first, stale->second);
  samples_.erase(stale);
}

void Recounts::Judge(Span windows, Samples& samples) {
  if (std::exchange(samples.judged, true)) return;
  absl::flat_hash_map<uint64_t, Passages> packets;
  for (const auto& [switch_index, marks] : samples.by_switch) {
    for (const uint64_t packed : marks) {
      const PacketMark mark = PacketMark::Unpack(packed);
      packets[mark.hash].push_back({switch_index, mark});
    }
  }
  struct Poll {
    int64_t surplus = 0;
    std::map<uint32_t, std::vector<int>> delays;  // By the switch at which they entered.
    Passages arrivals;                            // Of those packets.
  };
  std::map<uint32_t, Poll> polls;
  std::map<uint32_t, int64_t> twins;
  const Nanos span = std::min(kLongestTransit, window_length_ / kTransitFraction);
  for (auto& [hash, all] : packets) {
    TakeOutRepeats(span, all, twins);
    if (all.size() < 2) continue;
    const Passage& first =
        *std::ranges::max_element(all, {}, [](const Passage& one) { return one.mark.hops_left; });
    const bool is_transit = AreWithin(span, all);
    for (const Passage& later : all) {
      if (&later == &first) continue;
      Poll& poll = polls[later.switch_index];
      if (is_transit) {
        poll.delays[first.switch_index].push_back(MillisecondsBetween(first, later));
        poll.arrivals.push_back(later);
      } else {
        poll.surplus -= kWeightOfChance;
      }
    }
  }
  const Window length = windows.last - windows.first + 1;
  for (auto& [switch_index, poll] : polls) {
    int64_t steady = 0;
    int64_t beyond_chance = -kWeightOfChance * twins[switch_index];
    for (const auto& [entry, delays] : poll.delays) {
      steady += SurplusOfSteady(delays);
      beyond_chance += std::ssize(delays) - kWeightOfChance * twins[entry];
    }
    // Those of a long window may be of a burst in each of its parts.
    if (windows.IsLong() || AreWithin(span, poll.arrivals))
      beyond_chance -= kWeightOfChance * kUnseenTwinsOfBurst;
    poll.surplus += std::max(steady, beyond_chance);
    // Once it has been found, less will do to show that it goes on.
    const auto known = found_.find(switch_index);
    const bool goes_on = known != found_.end() && known->second.last >= windows.first - length;
    if (poll.surplus < (goes_on ? 1 : kFewestInTransit)) continue;
    Finding& finding = found_[switch_index];
    finding.entry = poll.delays.begin()->first;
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
  for (auto& [sampled, samples] : samples_) Judge(sampled, samples);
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
    const uint32_t entry = finding.entry;
    if (std::max(finding.last, finding.sampled_through) < window ||
        std::max(switch_index, entry) >= topology.switches.size())
      continue;
    problems.push_back(fmt::format(
        "Switch {} counts packets that switch {} counts too, so results name it as missing. List "
        "the ports between switches under [core_ports], and run `node restart` for those switches.",
        topology.switches[switch_index].name, topology.switches[entry].name));
  }
  return problems;
}

}  // namespace needlepoint::stream
