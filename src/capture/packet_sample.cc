#include "capture/packet_sample.h"

#include <algorithm>
#include <map>

namespace needlepoint {
namespace {

constexpr size_t kMostEntries = 1 << 14;
constexpr int64_t kFewestShared = 8;
constexpr Nanos kLongestTransit = 500 * kMillisecond;  // With the error between two clocks.

}  // namespace

void PacketSample::Add(const Entry& entry) {
  if (IsSampled(entry.key, halvings_)) entries_.push_back(entry);
  while (entries_.size() > kMostEntries) {
    ++halvings_;
    std::erase_if(entries_, [&](const Entry& old) { return !IsSampled(old.key, halvings_); });
  }
}

// Pairs each sighting of a packet with the next. A packet that a sample has over `most_sightings`
// times is sent again and again, and shows nothing.
std::vector<PacketSample::Match> PacketSample::FindMatches(std::span<const PacketSample> samples,
                                                           size_t most_sightings) {
  std::vector<std::pair<Entry, size_t>> all;
  for (size_t i = 0; i < samples.size(); ++i) {
    for (const Entry& entry : samples[i].entries_) all.emplace_back(entry, i);
  }
  std::ranges::sort(all);
  std::vector<Match> matches;
  for (auto first = all.begin(), end = first; first != all.end(); first = end) {
    end = std::find_if(first, all.end(), [&](const auto& other) {
      return other.first.key != first->first.key || other.first.flow != first->first.flow;
    });
    if (end - first == 1) continue;
    std::map<size_t, size_t> sightings;
    const auto recurs = [&](const auto& one) { return ++sightings[one.second] > most_sightings; };
    if (std::any_of(first, end, recurs)) continue;
    for (auto next = first + 1; next != end; ++next) {
      const auto& [a, sample_a] = next[-1];
      const auto& [b, sample_b] = *next;
      if (a.further_bytes == b.further_bytes && a.further_hash != b.further_hash) continue;
      matches.push_back({std::minmax(sample_a, sample_b), b.time - a.time,
                         a.is_bare_datagram && a.hops_left == b.hops_left});
    }
  }
  return matches;
}

size_t PacketSample::CountRepeats(Nanos within) const {
  return std::ranges::count_if(FindMatches({this, 1}, 2),
                               [&](const Match& match) { return match.apart <= within; });
}

// A flood that is spread over two switches has equal packets at both by chance. Most of those are
// far apart in time, and copies are not.
std::optional<std::pair<size_t, size_t>> PacketSample::FindSharing(
    std::span<const PacketSample> samples) {
  std::map<std::pair<size_t, size_t>, int64_t> surplus;
  for (const Match& match : FindMatches(samples, 1)) {
    if (match.may_be_resent) continue;
    surplus[match.samples] += match.apart <= kLongestTransit ? 1 : -1;
  }
  for (const auto& [pair, near] : surplus) {
    if (near >= kFewestShared) return pair;
  }
  return std::nullopt;
}

}  // namespace needlepoint
