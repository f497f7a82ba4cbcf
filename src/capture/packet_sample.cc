#include "capture/packet_sample.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <set>

namespace needlepoint {
namespace {

constexpr size_t kMostEntries = 1 << 14;
constexpr int64_t kFewestShared = 8;

struct Sighting {
  PacketSample::Entry entry;
  size_t sample = 0;

  auto operator<=>(const Sighting&) const = default;
};
using Sightings = std::span<const Sighting>;  // Of one packet, in the order of time.
using Pair = std::pair<size_t, size_t>;       // Of samples.
using Votes = std::map<Pair, int64_t>;        // For their sharing packets, less those against.

// Passes `visit` each of the stretches between which `parts` holds.
void ForEachStretch(Sightings all, const auto& parts, const auto& visit) {
  for (size_t first = 0, end = 1; first < all.size(); ++end) {
    if (end < all.size() && !parts(all[end - 1].entry, all[end].entry)) continue;
    visit(all.subspan(first, end - first));
    first = end;
  }
}

std::vector<Sighting> Gather(std::span<const PacketSample> samples) {
  std::vector<Sighting> all;
  for (size_t i = 0; i < samples.size(); ++i) {
    for (const PacketSample::Entry& entry : samples[i].entries()) all.push_back({entry, i});
  }
  std::ranges::sort(all);
  return all;
}

void ForEachPacket(Sightings all, const auto& visit) {
  const auto differ = [](const auto& a, const auto& b) {
    return a.key != b.key || a.flow != b.flow;
  };
  ForEachStretch(all, differ, visit);
}

bool HaveSameBytes(const PacketSample::Entry& a, const PacketSample::Entry& b) {
  return a.further_bytes != b.further_bytes || a.further_hash == b.further_hash;
}

// Passes `visit` each sighting and the next, if another sample has that one.
void ForEachMatch(Sightings all, const auto& visit) {
  for (size_t i = 1; i < all.size(); ++i) {
    const Sighting& a = all[i - 1];
    const Sighting& b = all[i];
    if (a.sample != b.sample && HaveSameBytes(a.entry, b.entry)) {
      visit(Pair(std::minmax(a.sample, b.sample)), a.entry, b.entry);
    }
  }
}

bool AreFarApart(const PacketSample::Entry& a, const PacketSample::Entry& b) {
  return b.time - a.time > kLongestTransit;
}

bool RecursInASample(Sightings all) {
  std::set<size_t> seen;
  return std::ranges::any_of(all, [&](const Sighting& s) { return !seen.insert(s.sample).second; });
}

// A flood that is spread over two switches has equal packets at both by chance. Most of those are
// far apart in time, and copies are not.
class SharingPoll {
 public:
  void Add(Sightings all) {
    for (const Sighting& one : all) {
      if (!one.entry.has_identification) ++flow_sizes_[{one.sample, one.entry.flow}];
    }
    if (all.size() == 1) return;
    if (!RecursInASample(all)) {
      AddUnique(all);
    } else if (all[0].entry.has_identification) {
      AddRecurring(all);
    }
  }

  std::optional<Pair> Finish() {
    // A connection that moves resends a few segments. One in transit shows most of them at both.
    for (const auto& [where, shared] : maybe_resent_) {
      const auto& [pair, flow] = where;
      const int64_t fewer =
          std::min(flow_sizes_.at({pair.first, flow}), flow_sizes_.at({pair.second, flow}));
      if (2 * shared > fewer) unique_[pair] += shared;
    }
    for (const Votes* votes : {&unique_, &recurring_}) {
      for (const auto& [pair, surplus] : *votes) {
        if (surplus >= kFewestShared) return pair;
      }
    }
    return std::nullopt;
  }

 private:
  void AddUnique(Sightings all) {
    ForEachMatch(all, [&](Pair pair, const auto& a, const auto& b) {
      const bool may_be_resent = !a.has_identification && a.hops_left == b.hops_left;
      if (may_be_resent && !a.is_tcp) return;
      if (AreFarApart(a, b)) {
        --unique_[pair];
      } else {
        ++(may_be_resent ? maybe_resent_[{pair, a.flow}] : unique_[pair]);
      }
    });
  }

  // Identifications wrap. In transit, the packet is at both switches once each time that it comes.
  void AddRecurring(Sightings all) {
    Votes votes;
    const auto vote = [&](Sightings some, int64_t weight) {
      ForEachMatch(some, [&](Pair pair, const auto&, const auto&) { votes[pair] += weight; });
    };
    std::vector<Sighting> alone;
    ForEachStretch(all, AreFarApart, [&](Sightings near) {
      if (near.size() == 1) alone.push_back(near[0]);
      vote(near, RecursInASample(near) ? -1 : 1);
    });
    vote(alone, -1);
    for (const auto& [pair, surplus] : votes) recurring_[pair] += std::min<int64_t>(surplus, 1);
  }

  Votes unique_;
  Votes recurring_;
  std::map<std::pair<Pair, uint64_t>, int64_t> maybe_resent_;             // By flow.
  absl::flat_hash_map<std::pair<size_t, uint64_t>, int64_t> flow_sizes_;  // By sample and flow.
};

}  // namespace

void PacketSample::Add(const Entry& entry) {
  if (IsSampled(entry.key, halvings_)) entries_.push_back(entry);
  while (entries_.size() > kMostEntries) {
    ++halvings_;
    std::erase_if(entries_, [&](const Entry& old) { return !IsSampled(old.key, halvings_); });
  }
}

size_t PacketSample::CountRepeats(Nanos within) const {
  size_t repeats = 0;
  ForEachPacket(Gather({this, 1}), [&](Sightings all) {
    if (all.size() == 2 && HaveSameBytes(all[0].entry, all[1].entry) &&
        all[1].entry.time - all[0].entry.time <= within) {
      ++repeats;
    }
  });
  return repeats;
}

std::optional<std::pair<size_t, size_t>> PacketSample::FindSharing(
    std::span<const PacketSample> samples) {
  const std::vector<Sighting> gathered = Gather(samples);
  SharingPoll poll;
  ForEachPacket(gathered, [&](Sightings all) { poll.Add(all); });
  if (const auto pair = poll.Finish()) return pair;
  std::vector<const ContentSample*> contents;
  for (const PacketSample& sample : samples) contents.push_back(&sample.contents);
  return ContentSample::FindBetween(contents);
}

}  // namespace needlepoint
