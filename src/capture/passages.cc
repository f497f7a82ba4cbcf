#include "capture/passages.h"

#include <algorithm>
#include <map>

namespace needlepoint {
namespace {

constexpr size_t kMostSampled = 4'096;
constexpr uint32_t kMostOfOneContent = 16;  // More are a flood.
constexpr int64_t kFewestDifferent = 8;
constexpr int64_t kMostResentFraction = 20;
constexpr int64_t kMatchesPerStray = 4;       // Chance makes about as many of each.
constexpr uint32_t kLongestFlight = 1 << 24;  // Bytes. A firewall shifts numbers by far more.
constexpr Fingerprint::Kept kOnlyNumbers = {.identification = false, .settings = false};
constexpr Nanos kJitter = 20 * kMillisecond;
constexpr int kMostContentsPerIdentification = 8;  // Some senders give all packets the same.

// The most by which the delays within kJitter outnumber those of the spans on either side.
std::span<const ContentSample::Passage> SteadyOnes(std::vector<ContentSample::Passage>& matches,
                                                   int64_t& surplus) {
  const auto delay = [](const auto& match) { return match.to.time - match.from.time; };
  std::ranges::sort(matches, {}, delay);
  const auto from = [&](Nanos low) {
    return std::span(std::ranges::lower_bound(matches, low, {}, delay),
                     std::ranges::lower_bound(matches, low + kJitter, {}, delay));
  };
  std::span<const ContentSample::Passage> peak;
  surplus = 0;
  for (const auto& match : matches) {
    const Nanos low = delay(match);
    const int64_t beside =
        std::max(std::ssize(from(low - kJitter)), std::ssize(from(low + kJitter)));
    if (std::ssize(from(low)) - beside <= surplus) continue;
    peak = from(low);
    surplus = std::ssize(peak) - beside;
  }
  return peak;
}

}  // namespace

// Of one kind of content.
class ContentSample::Poll {
 public:
  Poll(std::span<const ContentSample* const> samples, Content content, bool within)
      : samples_(samples), content_(content), within_(within), identifications_(samples.size()) {
    std::vector<Seen> all;
    for (size_t sample = 0; sample < samples.size(); ++sample) {
      for (const Sighting& one : PartOf(sample).sightings) all.push_back({&one, sample});
    }
    std::ranges::stable_sort(
        all, {}, [](const Seen& seen) { return std::pair(seen.one->key, seen.one->time); });
    ForEachContent(all, [this](std::span<const Seen> same) {
      ++identifications_[same[0].sample][same[0].one->identification];
    });
    ForEachContent(all, [this](std::span<const Seen> same) { Add(same); });
  }

  // Calls `take` for each way that has too many passages for chance.
  void Finish(const auto& take) {
    for (auto& [way, votes] : ways_) {
      const auto fewer = std::min(std::ssize(PartOf(way.first).sightings),
                                  std::ssize(PartOf(way.second).sightings));
      if (votes.different < kFewestDifferent || votes.possible * kMostResentFraction <= fewer)
        continue;
      if (std::ssize(votes.matches) <= kMatchesPerStray * votes.rises) continue;
      const bool are_identified = 2 * votes.identified > std::ssize(votes.matches) &&
                                  votes.identified > kMatchesPerStray * votes.strays;
      int64_t surplus = 0;
      const std::span<const Passage> steady = SteadyOnes(votes.matches, surplus);
      if (are_identified || 2 * surplus > votes.possible)
        take(way, are_identified ? votes.matches : steady);
    }
  }

 private:
  struct Seen {
    const Sighting* one;
    size_t sample;
  };
  struct Votes {
    std::vector<Passage> matches;  // That have a mark.
    int64_t identified = 0;        // Of those.
    int64_t strays = 0;            // With the same identification, but too late.
    int64_t rises = 0;             // That would have a mark, had they not gained hops.
    int64_t different = 0;         // Contents.
    int64_t possible = 0;          // Passages, at most.
    std::optional<uint64_t> last_key;
  };

  static void ForEachContent(std::span<const Seen> all, const auto& visit) {
    for (size_t first = 0, end = 1; first < all.size(); ++end) {
      if (end < all.size() && all[end].one->key == all[first].one->key) continue;
      visit(all.subspan(first, end - first));
      first = end;
    }
  }

  const Part& PartOf(size_t sample) const { return samples_[sample]->parts_[content_]; }
  int64_t CountAt(size_t sample, uint64_t key) const { return PartOf(sample).counts.at(key); }

  void Add(std::span<const Seen> same) {
    const uint64_t key = same[0].one->key;
    // A flood's identifications wrap, and only by those can its packets be told apart.
    const bool is_flood =
        same.size() > 2 * kMostOfOneContent || std::ranges::any_of(same, [&](const Seen& seen) {
          return CountAt(seen.sample, key) > kMostOfOneContent;
        });
    if (is_flood && content_ != kWhole) return;
    same = same.first(std::min<size_t>(same.size(), 2 * kMostOfOneContent));
    for (const Seen& from : same) {
      for (const Seen& to : same) {
        if (within_ ? &from >= &to : from.sample == to.sample) continue;
        if (from.one->further_bytes == to.one->further_bytes &&
            from.one->further != to.one->further)
          continue;
        // The bots of one tool number their SYNs alike.
        const bool may_be_bots =
            within_ || same.size() > 2 || from.one->identification != to.one->identification;
        if (from.one->is_syn && from.one->flow != to.one->flow && may_be_bots) continue;
        const Way way(from.sample, to.sample);
        if (!Vote(way, *from.one, *to.one, is_flood)) continue;
        Votes& votes = ways_[way];
        votes.matches.push_back({*from.one, *to.one});
        if (std::exchange(votes.last_key, key) == key) continue;
        ++votes.different;
        const auto at = [&](size_t sample) {
          return std::ranges::count(same, sample, &Seen::sample);
        };
        votes.possible += within_ ? at(0) / 2 : std::min(at(from.sample), at(to.sample));
      }
    }
  }

  // Whether the second may be the first again.
  bool Vote(Way way, const Sighting& from, const Sighting& to, bool is_flood) {
    const bool same_flow = from.flow == to.flow;
    const uint32_t shift = to.sequence_number - from.sequence_number;
    // A connection may carry the same data again.
    if (same_flow && shift != 0 && std::min(shift, -shift) < kLongestFlight) return false;
    const bool identified =
        from.identification_is_mark && from.identification == to.identification &&
        identifications_[way.first][from.identification] <= kMostContentsPerIdentification;
    if (!identified && !same_flow && !from.has_sequence_number) return false;
    // Between two captures, that is a passage the other way.
    if (to.hops_left > from.hops_left) {
      if (within_) ++ways_[way].rises;
      return false;
    }
    const Nanos apart = std::abs(to.time - from.time);
    const bool routed = to.hops_left < from.hops_left;
    if (!identified)
      return routed || (same_flow && from.has_tcp_data && !is_flood && apart <= kLongestQuickTwin);
    const bool may_pass = routed || apart <= kLongestTransit;
    ++(may_pass ? ways_[way].identified : ways_[way].strays);
    return may_pass;
  }

  const std::span<const ContentSample* const> samples_;
  const Content content_;
  const bool within_;
  std::vector<absl::flat_hash_map<uint16_t, int>> identifications_;  // Contents that have each.
  std::map<Way, Votes> ways_;
};

void ContentSample::Add(const IpView& ip, Nanos time, Window window) {
  const Fingerprint print(ip);
  const auto offer = [&](Content content, uint64_t key) {
    if (IsSampled(key, parts_[content].halvings)) Take(content, key, ip, time, window);
  };
  if (print.HasIdentification()) offer(kWhole, Mix(print.Key(), ip.Flow()));
  if (print.HasNumbers()) offer(kNumbers, print.Key(kOnlyNumbers));
  if (const std::optional<uint64_t> key = print.DataKey()) offer(kData, *key);
}

void ContentSample::Take(Content content, uint64_t key, const IpView& ip, Nanos time,
                         Window window) {
  Part& part = parts_[content];
  uint32_t& count = part.counts[key];
  count = std::min(count + 1, kMostOfOneContent + 1);
  if (count > kMostOfOneContent) return;
  const Fingerprint print(ip);
  // A firewall that shifts sequence numbers rewrites TCP's options too.
  const std::string_view further = content == kData ? print.TcpData() : print.FurtherBytes();
  const bool key_has_identification = content == kWhole || (content == kData && further.empty());
  part.sightings.push_back(
      {key, time, window, print.SequenceNumber(), static_cast<uint32_t>(ip.Flow()),
       static_cast<uint32_t>(print.Key(kOnlyNumbers)),
       static_cast<uint32_t>(print.Key({.identification = false, .numbers = false})),
       static_cast<uint32_t>(HashBytes(further)), static_cast<uint8_t>(further.size()),
       static_cast<uint8_t>(ip.hops_left), static_cast<uint16_t>(ip.identification),
       print.HasIdentification() && !key_has_identification,
       content != kData && print.HasSequenceNumber(), print.HasTcpData(), ip.IsSyn()});
  while (part.sightings.size() > kMostSampled) {
    ++part.halvings;
    std::erase_if(part.sightings,
                  [&](const Sighting& old) { return !IsSampled(old.key, part.halvings); });
    absl::erase_if(part.counts,
                   [&](const auto& old) { return !IsSampled(old.first, part.halvings); });
  }
}

std::vector<ContentSample::Passage> ContentSample::FindWithin() const {
  std::vector<Passage> found;
  const std::array self = {this};
  for (const Content content : {kWhole, kNumbers, kData}) {
    Poll(self, content, /*within=*/true).Finish([&](Way, std::span<const Passage> passages) {
      found.insert(found.end(), passages.begin(), passages.end());
    });
  }
  return found;
}

std::optional<ContentSample::Way> ContentSample::FindBetween(
    std::span<const ContentSample* const> samples) {
  std::optional<Way> found;
  for (const Content content : {kWhole, kNumbers, kData}) {
    Poll(samples, content, /*within=*/false).Finish([&](Way way, std::span<const Passage>) {
      if (!found) found = std::minmax(way.first, way.second);
    });
  }
  return found;
}

Fingerprint::Kept KeptBy(std::span<const ContentSample::Passage> passages) {
  const auto keep = [&](auto ContentSample::Sighting::*field) {
    return std::ranges::count_if(passages, [&](const auto& passage) {
             return passage.from.*field != passage.to.*field;
           }) < kFewestDifferent;
  };
  using Sighting = ContentSample::Sighting;
  const bool identification = keep(&Sighting::identification);
  const bool numbers = keep(&Sighting::numbers);
  // The ends make up for what is lost.
  return {identification, numbers, !(identification && numbers) && keep(&Sighting::flow),
          keep(&Sighting::settings)};
}

}  // namespace needlepoint
