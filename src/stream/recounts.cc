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

constexpr size_t kSampledWindowsHeld = 8;
constexpr Nanos kLongestTransit = 500 * kMillisecond;  // With the error between two clocks.
// A flood that is spread over switches has equal packets at several by chance. Most of those are
// further apart than this part of a window, and each such outweighs several that are not.
constexpr int64_t kTransitFraction = 8;
constexpr int64_t kWeightOfChance = 4;
constexpr int kJitterMilliseconds = 10;  // In a short burst, only their scattered delays show it.
constexpr int64_t kFewestInTransit = 6;

struct Passage {
  uint32_t switch_index = 0;
  PacketMark mark;
};
using Passages = absl::InlinedVector<Passage, 1>;  // Of one packet.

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

}  // namespace

bool Recounts::HasSample(Window window, uint32_t switch_index) const {
  const auto held = samples_.find(window);
  return held != samples_.end() && held->second.by_switch.contains(switch_index);
}

void Recounts::AddSample(Window window, uint32_t switch_index, std::vector<uint64_t> marks) {
  if (marks.size() > TransitSample::kMostPackets || HasSample(window, switch_index)) return;
  Samples& samples = samples_[window];
  samples.by_switch[switch_index] = std::move(marks);
  samples.judged = false;
  samples.last_added = ++added_;
  if (samples_.size() <= kSampledWindowsHeld) return;
  const auto stale = std::ranges::min_element(
      samples_, {}, [](const auto& held) { return held.second.last_added; });
  Judge(stale->first, stale->second);
  samples_.erase(stale);
}

void Recounts::Judge(Window window, Samples& samples) {
  if (std::exchange(samples.judged, true)) return;
  absl::flat_hash_map<uint64_t, Passages> packets;
  for (const auto& [switch_index, marks] : samples.by_switch) {
    for (const uint64_t packed : marks) {
      const PacketMark mark = PacketMark::Unpack(packed);
      Passages& all = packets[mark.hash];
      if (all.empty() || all.back().switch_index != switch_index)
        all.push_back({switch_index, mark});
    }
  }
  struct Poll {
    int64_t surplus = 0;
    std::map<uint32_t, std::vector<int>> delays;  // By the switch at which they entered.
  };
  std::map<uint32_t, Poll> polls;
  for (const auto& [hash, all] : packets) {
    const Passage& first =
        *std::ranges::max_element(all, {}, [](const Passage& one) { return one.mark.hops_left; });
    const bool is_transit =
        AreWithin(std::min(kLongestTransit, window_length_ / kTransitFraction), all);
    for (const Passage& later : all) {
      if (&later == &first) continue;
      Poll& poll = polls[later.switch_index];
      if (is_transit) {
        poll.delays[first.switch_index].push_back(MillisecondsBetween(first, later));
      } else {
        poll.surplus -= kWeightOfChance;
      }
    }
  }
  for (auto& [switch_index, poll] : polls) {
    for (const auto& [entry, delays] : poll.delays) poll.surplus += SurplusOfSteady(delays);
    // Once it has been found, less will do to show that it goes on.
    const auto known = found_.find(switch_index);
    const bool goes_on = known != found_.end() && known->second.last >= window - 1;
    if (poll.surplus < (goes_on ? 1 : kFewestInTransit)) continue;
    Finding& finding = found_[switch_index];
    finding.entry = poll.delays.begin()->first;
    finding.told &= finding.last >= window;
    finding.last = std::max(finding.last, window);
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
  for (const uint32_t switch_index : Since(window)) {
    const uint32_t entry = found_.at(switch_index).entry;
    if (std::max(switch_index, entry) >= topology.switches.size()) continue;
    problems.push_back(fmt::format(
        "Switch {} counts packets that switch {} counts too, so results name it as missing. List "
        "the ports between switches under [core_ports], and run `node restart` for those switches.",
        topology.switches[switch_index].name, topology.switches[entry].name));
  }
  return problems;
}

}  // namespace needlepoint::stream
