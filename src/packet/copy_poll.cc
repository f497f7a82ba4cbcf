#include "packet/copy_poll.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdlib>
#include <ranges>

#include "packet/copy_evidence.h"

namespace needlepoint {
namespace {

using Again = PacketMark::Again;

constexpr int kJitterMilliseconds = 10;

int MillisecondsBetween(uint16_t from, uint16_t to) { return static_cast<int16_t>(to - from); }

bool IsBefore(const PacketMark& a, const PacketMark& b) {
  if (a.hops_left != b.hops_left) return a.hops_left > b.hops_left;
  return MillisecondsBetween(a.millisecond, b.millisecond) > 0;
}

}  // namespace

CopyPoll::CopyPoll(const std::map<uint32_t, PacketMarks>& by_node, Rules rules) : rules_(rules) {
  absl::flat_hash_map<uint64_t, absl::InlinedVector<Passage, 1>> packets;
  for (const auto& [node, sample] : by_node) {
    nodes_[node].last_id = sample.last_id;
    for (const auto& [port, marks] : sample.by_port) {
      Port& at = ports_[{node, port}];
      for (const PacketMark& mark : marks) {
        at.ids.push_back(mark.id);
        packets[mark.id].push_back({{node, port}, mark});
      }
      if (rules.within_ports) CompareWithin({node, port}, marks);
    }
  }
  for (const auto& [id, passages] : packets) Compare(passages);
}

// A router's copy has fewer hops left, and a bridge's comes at once. Chance makes as many packets
// that have more hops left, and more that come later.
void CopyPoll::CompareWithin(Place place, const std::vector<PacketMark>& marks) {
  const auto count = [&](Again again) -> int {
    return std::ranges::count(marks, again, &PacketMark::again);
  };
  const int at_once = std::ranges::count_if(
      marks, [](const PacketMark& mark) { return mark.again == Again::kAtOnce && mark.is_unique; });
  const int routed = count(Again::kWithFewerHops);
  const int twice = routed + count(Again::kAtOnce);
  const int all = static_cast<int>(marks.size());
  // Copies that took a longer way look like retransmissions, but those are never nearly all.
  const int again = twice + count(Again::kSoon) + count(Again::kWithMoreHops);
  const int seen_twice = again > kWeightOfChance * (all - again) ? again : twice;
  if (seen_twice == 0) return;
  const int otherwise = all - twice - count(Again::kNo);
  const int rose = count(Again::kWithMoreHops) + count(Again::kAtOnce);
  const bool only_routed =
      routed - kWeightOfChance * rose > routed + at_once - kWeightOfChance * otherwise;
  // One such packet in each window may be a probe that is always the same.
  matches_[{place.first, place.second, place.first}].votes = {
      .copies = std::max(routed + (only_routed ? 0 : at_once) - 1, 0),
      .seen_twice = seen_twice - 1,
      .seen_once = all - seen_twice,
      .unlike = only_routed ? rose : otherwise};
}

// The passages are in the order of their nodes.
void CopyPoll::Compare(std::span<const Passage> of_packet) {
  absl::InlinedVector<const Passage*, 4> singles;
  for (size_t i = 0; i < of_packet.size(); ++i) {
    const Passage& one = of_packet[i];
    const auto is_same_node = [&](size_t j) {
      return j < of_packet.size() && of_packet[j].place.first == one.place.first;
    };
    const bool has_next = is_same_node(i + 1);
    if (one.mark.again == Again::kNo && !has_next && !is_same_node(i - 1)) {
      singles.push_back(&one);
      continue;
    }
    // A sender may repeat a packet at any node.
    Port& port = ports_[one.place];
    port.ids_seen_once.push_back(one.mark.id);
    const bool is_twin =
        one.mark.again > Again::kMuchLater ||
        (has_next &&
         IsNear(MillisecondsBetween(one.mark.millisecond, of_packet[i + 1].mark.millisecond)));
    port.twins += is_twin ? 1 : 0;
    nodes_[one.place.first].twins += is_twin ? 1 : 0;
  }
  if (singles.empty()) return;
  const Passage* first = *std::ranges::min_element(singles, IsBefore, &Passage::mark);
  ports_[first->place].ids_seen_once.push_back(first->mark.id);
  for (const Passage* later : singles) {
    if (later != first) Match(*first, *later);
  }
}

void CopyPoll::Match(const Passage& first, const Passage& later) {
  Matches& matches = matches_[{later.place.first, later.place.second, first.place.first}];
  const int delay = MillisecondsBetween(first.mark.millisecond, later.mark.millisecond);
  const bool is_routed = later.mark.hops_left < first.mark.hops_left;
  if (IsNear(delay) || is_routed) {
    ++matches.votes.seen_twice;
  } else {
    ports_[later.place].ids_seen_once.push_back(later.mark.id);
  }
  if (!is_routed && !later.mark.is_unique) return;
  if (!IsNear(delay)) {
    ++matches.votes.unlike;
    return;
  }
  ++matches.votes.copies;
  matches.delays.push_back(delay);
  matches.arrivals.push_back(later.mark.millisecond);
}

bool CopyPoll::IsNear(int milliseconds) const {
  return std::abs(milliseconds) * kMillisecond <= rules_.latest_copy;
}

// Delays that agree are no chance, unless the packets all came in a burst. Those of a long window
// may be of a burst in each of its parts.
bool CopyPoll::IsSteady(const Matches& matches) const {
  if (rules_.is_long || matches.arrivals.empty()) return false;
  std::vector<int> times;
  times.reserve(matches.arrivals.size());
  for (const uint16_t arrival : matches.arrivals)
    times.push_back(MillisecondsBetween(matches.arrivals[0], arrival));
  if (IsNear(std::ranges::max(times) - std::ranges::min(times))) return false;
  std::vector<int> delays = matches.delays;
  std::ranges::sort(delays);
  const auto is_steady = [median = delays[delays.size() / 2]](int delay) {
    return std::abs(delay - median) <= kJitterMilliseconds;
  };
  const int64_t steady = std::ranges::count_if(delays, is_steady);
  return steady > kWeightOfChance * (std::ssize(delays) - steady);
}

std::vector<CopyWay> CopyPoll::Ways() const {
  const auto ways = std::views::keys(matches_);
  return {ways.begin(), ways.end()};
}

std::optional<CopyVotes> CopyPoll::VotesOn(const CopyWay& way) const {
  const auto port = ports_.find({way.node, way.port});
  const auto entry = nodes_.find(way.entry);
  if (port == ports_.end() || entry == nodes_.end()) return std::nullopt;
  const auto matches = matches_.find(way);
  const bool has_matches = matches != matches_.end();
  CopyVotes votes = has_matches ? matches->second.votes : CopyVotes{};
  const auto is_comparable = [&](uint64_t id) { return id <= entry->second.last_id; };
  votes.compared = std::ranges::count_if(port->second.ids, is_comparable);
  if (way.entry == way.node) return votes;
  votes.seen_once = std::ranges::count_if(port->second.ids_seen_once, is_comparable);
  if (!has_matches || !IsSteady(matches->second))
    votes.twins = port->second.twins + entry->second.twins;
  return votes;
}

}  // namespace needlepoint
