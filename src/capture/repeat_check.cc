#include "capture/repeat_check.h"

#include <algorithm>
#include <cmath>
#include <functional>

namespace needlepoint {
namespace {

constexpr size_t kMostKeysInWindow = 1'024;
constexpr size_t kMostOpenKeys = 1 << 15;
constexpr size_t kMostSightings = 12;
constexpr size_t kMostFramesOfTwin = 4;  // A flood repeats a packet more often.
// Further apart, a flood's packets from different sources have one identification by chance.
constexpr uint64_t kMostFramesInTranslation = 1'000;
// A generator that sends a few of one packet in every window makes twins too, but all alike.
constexpr size_t kFewestToTell = 8;
constexpr uint64_t kFewestTwinsInOneWindow = 50;
constexpr uint64_t kMostFramesPerTwin = 20;

// Whether these are few enough for a twin, and two of them have the same bytes and are `related`.
bool HasPair(const auto& frames, const auto& related) {
  if (frames.size() > kMostFramesOfTwin) return false;
  for (const auto& a : frames) {
    for (const auto& b : frames) {
      if (&a != &b && a.further.starts_with(b.further) && related(a, b)) return true;
    }
  }
  return false;
}

// Whether it comes again, however late, with hops left that `compare` so with those before.
bool HopsChange(const auto& frames, const auto& compare) {
  return HasPair(frames, [&](const auto& a, const auto& b) {
    return a.flow == b.flow && compare(std::max(&a, &b)->hops_left, std::min(&a, &b)->hops_left);
  });
}

}  // namespace

void RepeatCheck::HopChanges::Add(bool fell, bool rose) {
  falls += fell ? 1 : 0;
  rises += rose ? 1 : 0;
}

bool RepeatCheck::HopChanges::ShowRouter() const {
  const auto by_chance = static_cast<uint64_t>(6 * std::sqrt(rises));  // Four standard deviations.
  return falls >= rises + by_chance + kFewestToTell;
}

// The furthest windows are judged first, as the capture is least likely to come back to them.
void RepeatCheck::Enter(Window window) {
  while (open_keys_ > kMostOpenKeys) {
    const auto last = std::prev(open_.end());
    Judge(window - open_.begin()->first > last->first - window ? open_.begin() : last);
  }
  window_ = window;
  open_here_ = &open_[window];
}

void RepeatCheck::Take(const IpView& ip, const Fingerprint& print, uint32_t port, Nanos time) {
  OpenWindow& open = *open_here_;
  auto& sightings = open.by_key[print.Key()];
  if (sightings.size() == kMostSightings) return;
  if (sightings.empty()) ++open_keys_;
  sightings.push_back({time, open.frames, ip.Flow(), port, ip.hops_left, print.HasIdentification(),
                       ip.protocol == kProtoTcp, std::string(print.FurtherBytes())});
  while (open.by_key.size() > kMostKeysInWindow) {
    ++open.halvings;
    open_keys_ -= absl::erase_if(
        open.by_key, [&](const auto& entry) { return !IsSampled(entry.first, open.halvings); });
  }
}

// Whenever the packet comes, it comes again at once. Its key may recur, as identifications do.
bool RepeatCheck::IsQuickTwin(Sightings all) {
  const auto may_be_copies = [](const Sighting& a, const Sighting& b) {
    if (a.flow == b.flow || a.port != b.port) return true;
    // A relay sends one datagram to several receivers.
    return (a.hops_left != b.hops_left || a.has_identification || a.is_tcp) &&
           std::max(a.place, b.place) - std::min(a.place, b.place) <= kMostFramesInTranslation;
  };
  size_t first = 0;
  for (size_t i = 1; i < all.size(); ++i) {
    if (all[i].time - all[i - 1].time <= kLongestQuickTwin) continue;
    if (!HasPair(all.subspan(first, i - first), may_be_copies)) return false;
    first = i;
  }
  const bool last_may_be_cut = first > 0 && all.size() == kMostSightings;
  return last_may_be_cut || HasPair(all.subspan(first), may_be_copies);
}

// Leaves out a sighting that follows one with the same ends by less than `copies_within`.
void RepeatCheck::AddToSample(uint64_t key, Sightings all, Nanos copies_within) {
  for (size_t i = 0; i < all.size(); ++i) {
    const Sighting& one = all[i];
    const auto is_original = [&](const Sighting& earlier) {
      return earlier.flow == one.flow && one.time - earlier.time < copies_within;
    };
    if (std::ranges::any_of(all.first(i), is_original)) continue;
    sample_.Add({key, one.flow, one.time, static_cast<uint32_t>(HashBytes(one.further)),
                 static_cast<uint8_t>(one.further.size()), static_cast<uint8_t>(one.hops_left),
                 one.has_identification, one.is_tcp});
  }
}

void RepeatCheck::Judge(std::map<Window, OpenWindow>::iterator open) {
  auto& [window, sample] = *open;
  Tally& tally = tallies_[window];
  tally.frames += std::min<uint64_t>(sample.frames >> sample.halvings, kMostKeysInWindow);
  tally.halvings = std::max(tally.halvings, sample.halvings);
  ++tally.parts;
  for (auto& [key, sightings] : sample.by_key) {
    if (sightings.size() == 1) {
      ++tally.singles;
      AddToSample(key, sightings, 0);
      continue;
    }
    std::ranges::sort(sightings, {}, [](const Sighting& s) { return std::pair(s.time, s.place); });
    const Sighting& first = sightings[0];
    // A router's copy has fewer hops left, a retransmission as many, and a further probe more.
    const bool fell = HopsChange(sightings, std::less());
    const bool rose = HopsChange(sightings, std::greater());
    const bool is_quick = IsQuickTwin(sightings);
    const bool is_numbered = first.has_identification || first.is_tcp;
    (is_quick ? quick_ : tally.late).Add(fell, rose);
    if (is_numbered) numbered_.Add(fell, rose);
    if (!fell && !is_quick) {
      if (first.has_identification && sightings.size() < kMostSightings) {
        AddToSample(key, sightings, 0);
      }
      continue;
    }
    AddToSample(key, sightings, is_quick ? kLongestQuickTwin + 1 : INT64_MAX);
    ++tally.twins;
    if (twin_keys_.size() < kFewestToTell) twin_keys_.insert(key);
    if (fell && (is_numbered || is_quick) && routed_keys_.size() < kFewestToTell) {
      routed_keys_.insert(key);
    }
  }
  open_keys_ -= sample.by_key.size();
  open_.erase(open);
}

bool RepeatCheck::ShowsMirror() const {
  if (routed_keys_.size() >= kFewestToTell && (quick_.ShowRouter() || numbered_.ShowRouter())) {
    return true;
  }
  Tally all;
  for (const auto& [window, tally] : tallies_) {
    const uint64_t twins = tally.TwinsBeyondChance();
    if (twins << tally.halvings >= kFewestTwinsInOneWindow &&
        twins * kMostFramesPerTwin >= tally.frames) {
      return true;
    }
    all.frames += tally.frames;
    all.twins += tally.twins;
    all.late.falls += tally.late.falls;
    all.late.rises += tally.late.rises;
  }
  return twin_keys_.size() >= kFewestToTell &&
         all.TwinsBeyondChance() * kMostFramesPerTwin >= all.frames;
}

std::set<Window> RepeatCheck::Finish() {
  while (!open_.empty()) Judge(open_.begin());
  std::set<Window> doubled = WindowsWithTwins();
  std::vector<ContentSample::Passage> passages = sample_.contents.FindWithin();
  if (passages.empty()) return doubled;
  const auto delay = [](const auto& passage) { return passage.to.time - passage.from.time; };
  const auto late =
      passages.end() - static_cast<ptrdiff_t>(std::min(passages.size(), kFewestToTell));
  std::ranges::nth_element(passages, late, {}, delay);
  likeness_ = {KeptBy(passages), delay(*late) > kLongestTransit ? delay(*late) : 0};
  // A window after a doubled one may hold a few late copies, whose originals it lacks.
  if (delay(*late) > kLongestQuickTwin) {
    for (const Window window : std::set(doubled)) {
      if (tallies_.contains(window + 1)) doubled.insert(window + 1);
    }
  }
  // That sample is too thin to clear any one window.
  const auto unseen = std::ranges::count_if(
      passages, [&](const auto& passage) { return !doubled.contains(passage.to.window); });
  if (std::cmp_less(unseen, kFewestToTell)) return doubled;
  for (const auto& [window, tally] : tallies_) doubled.insert(window);
  return doubled;
}

std::set<Window> RepeatCheck::WindowsWithTwins() const {
  const bool parts_repeat =
      sample_.CountRepeats(kLongestQuickTwin) >= kFewestToTell &&
      std::ranges::any_of(tallies_, [](const auto& entry) { return entry.second.parts > 1; });
  if (!parts_repeat && !ShowsMirror()) return {};

  uint64_t twins = 0;
  uint64_t windows_with_twins = 0;
  for (const auto& [window, tally] : tallies_) {
    twins += tally.twins << tally.halvings;
    windows_with_twins += tally.twins > 0 ? 1 : 0;
  }
  std::set<Window> doubled;
  for (const auto& [window, tally] : tallies_) {
    // A flood can thin a sample so far that it would miss as many twins as other windows have.
    const bool would_show =
        tally.halvings == 0 || twins >> tally.halvings >= kFewestToTell * windows_with_twins;
    const bool can_tell = would_show && tally.singles >= kFewestToTell && tally.parts == 1;
    if (tally.twins > 0 || !can_tell) doubled.insert(window);
  }
  return doubled;
}

}  // namespace needlepoint
