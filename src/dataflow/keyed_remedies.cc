// Settling one key or one cell: choosing a remedy, and asking for lower cutoffs or full readings.
#include <algorithm>

#include "dataflow/keyed_reader.h"
#include "dataflow/sampling.h"

namespace needlepoint::dataflow {
namespace {

constexpr int kMaxTightenings = 2;

// Of the room left under the quiet bound, the part handed out as new cutoffs. The rest lets a few
// switches exceed theirs without another round.
constexpr double kTighteningShare = 0.9;

// A key that has shown this much of the quiet bound will not be cleared by silence.
constexpr double kHopelessShare = 0.7;

// A cell may have pinned keys besides its own entry.
constexpr int64_t kEntriesPerCell = 2;

// Most of a key's traffic enters at a few switches. A follower's count there alone often rules the
// key out, as when a host has many SYNs but far more data.
constexpr size_t kGlancedSwitches = 4;

// Where there are many tightenings, a switch gets room to answer one in this many. If that was too
// little, it is asked again with room for all.
constexpr int64_t kRareAnswers = 16;

}  // namespace

int64_t KeyedReader::LeastOf(const Doubt& key) const {
  const KeyRecord& record = ledger_.keys()[key.index];
  return std::max(static_cast<int64_t>(record.weight) << record.shift, quiet_.value_or(0) + 1);
}

void KeyedReader::Follow(const KeyedReader& leader, const Doubt& key, const pipeline::Key& own,
                         const Aim& aim) {
  const KeyRecord& led = leader.ledger_.keys()[key.index];
  KeyRecord& record = ledger_.Track(own);
  enough_ = aim.enough;
  if (switches() <= 2 * kGlancedSwitches) return;
  record.likely_under = aim.under > 0 ? SampledProvingAtMost(aim.under, record.shift) : 0;
  if ((ledger_.IsDistinct() && enough_ == 0) || own != led.key || switches() != leader.switches())
    return;
  std::vector<std::pair<uint64_t, uint32_t>> sightings;
  for (const auto& [s, at] : led.at) {
    if (!at.counted.empty()) sightings.emplace_back(at.counted[leader.style_.measure], s);
  }
  std::ranges::sort(sightings, std::greater());
  sightings.resize(std::min(sightings.size(), kGlancedSwitches));
  for (const auto& [count, s] : sightings) record.likely_at.push_back(s);
}

void KeyedReader::Glance(KeyRecord& key, RoundBuilder& round) {
  for (const uint32_t s : key.likely_at) {
    if (!std::ranges::binary_search(askable_, s)) continue;
    if (pipeline::Ask* ask = round.Buy(s, blank_, 1)) ask->probes.push_back({key.key, 0});
  }
  if (!round.rehearsal()) key.likely_at.clear();
}

bool KeyedReader::IsUnread(const CellRecord& cell, uint32_t s) const {
  return !map_.Zooms() && ledger_.CutoffAt(cell, s) > 0;
}

// Whether a probe there could tell more.
bool KeyedReader::IsUnread(const KeyRecord& key, uint32_t s) const {
  const KeyRecord::AtSwitch* at = key.at.Find(s);
  if ((at != nullptr && at->probed) || key.CutoffAt(s) == 0) return false;
  return ledger_.UnseenAt(key, s, 0) > 0;
}

template <typename Record>
bool KeyedReader::HasUnread(const Record& record) const {
  return std::ranges::any_of(askable_, [&](uint32_t s) { return IsUnread(record, s); });
}

template <typename Record>
std::vector<uint32_t> KeyedReader::Unread(const Record& record) const {
  std::vector<uint32_t> unread = askable_;
  std::erase_if(unread, [&](uint32_t s) { return !IsUnread(record, s); });
  return unread;
}

// Whether some switches gave no bound, as their answers were cut off before they came to the key.
bool KeyedReader::IsPartlyTightened(const KeyRecord& key) const {
  return !style_.scans && key.tightenings > 0 && std::ranges::any_of(askable_, [&](uint32_t s) {
    return key.CutoffAt(s) == pipeline::kUnbounded && IsUnread(key, s);
  });
}

Remedy KeyedReader::RemedyFor(const CellRecord& cell) const {
  if (flooded_ || trawl_.IsFull() || (triage_ && HasHeavyKey(cell))) return Remedy::kNone;
  if (!HasUnread(cell)) return WorthFetching(cell) ? Remedy::kFetch : Remedy::kNone;
  return allowance_ > 0 && cell.tightenings < kMaxTightenings ? Remedy::kTighten : Remedy::kRead;
}

Proposal KeyedReader::ProposeForCrowd(uint32_t crowd) {
  const auto [remedy, is_new] = crowd_remedies_.try_emplace(crowd, Remedy::kNone);
  for (size_t i = 0; is_new && i < crowds_[crowd].size(); ++i) {
    remedy->second = std::min(remedy->second, RemedyFor(ledger_.cells()[crowds_[crowd][i]]));
  }
  return {remedy->second, About(Doubt::About::kCrowd, crowd)};
}

// What silence might show the key to be under; 0 if there is nothing to aim at.
int64_t KeyedReader::BoundToProve(const KeyRecord& key) const {
  return allowance_ > 0 ? QuietIn(key) : key.likely_under;
}

Proposal KeyedReader::ProposeForKey(const KeyRecord& key) {
  if (key.cell == nullptr || key.estimate.unseen[0] == 0) return {};
  // With no threshold every key of the cell matters, and its spills settle them all at once.
  if (!quiet_ && IsCrowded(*key.cell) && RemedyFor(*key.cell) == Remedy::kFetch) {
    if (const Proposal crowd = ProposeForCrowd(CrowdOf(*key.cell)); crowd.remedy != Remedy::kNone)
      return crowd;
  }
  const Doubt doubt = About(Doubt::About::kKey, key.index);
  const auto weight = static_cast<double>(trawl_.IsFull() ? key.elements.size() : key.weight);
  // More of a follower's count could then only rule the key out.
  if (triage_ && key.likely_under > 0 && weight > static_cast<double>(key.likely_under)) return {};
  const auto offer = [&](Remedy remedy, int skim_halvings = 0) {
    return Proposal{remedy,       doubt, false, weight, std::ssize(key.elements) < enough_,
                    skim_halvings};
  };
  const auto askable = [&](uint32_t s) { return std::ranges::binary_search(askable_, s); };
  if (std::ranges::any_of(key.likely_at, askable)) return offer(Remedy::kTighten);
  if (trawl_.IsFull()) return offer(trawl_.IsWorthDeepening(key) ? Remedy::kFetch : Remedy::kNone);
  if (NeedsGleaning(key)) return offer(Ungleaned(key).empty() ? Remedy::kNone : Remedy::kFetch);
  if (Sweeps(key)) return offer(Remedy::kFetch);
  const bool unread = HasUnread(key);
  const bool holds_enough = HoldsEnough(key);
  // In triage, the switches that were read may hold enough for a first skim.
  const bool may_skim = !unread || holds_enough || (triage_ && key.skim_shift == 0);
  const int halvings = may_skim ? SkimHalvings(key, unread) : 0;
  if (holds_enough || halvings > 0) return offer(Remedy::kFetch, halvings);
  if (unread) {
    const bool tighten = (key.tightenings < kMaxTightenings || IsPartlyTightened(key)) &&
                         weight < kHopelessShare * static_cast<double>(BoundToProve(key));
    return offer(tighten ? Remedy::kTighten : Remedy::kRead);
  }
  // A surge overruns the meters, so the spills of a sum would add little to it.
  if (triage_ && !ledger_.IsDistinct()) return {};
  if (NeighboursMayClear(key)) return offer(Remedy::kFetch);
  return offer(Holding(key).empty() || IsBeyondProof(key) ? Remedy::kNone : Remedy::kFetch);
}

Proposal KeyedReader::Propose(const Doubt& doubt) {
  if (doubt.about == Doubt::About::kCrowd) return ProposeForCrowd(doubt.index);
  const bool unscanned = map_.table().keys.empty() && style_.scans &&
                         std::ranges::any_of(askable_, [&](uint32_t s) { return NeedsScan(s); });
  if (doubt.about == Doubt::About::kRemainder || unscanned) {
    return ProposeForRemainder(About(Doubt::About::kRemainder));
  }
  return ProposeForKey(ledger_.keys()[doubt.index]);
}

std::vector<uint64_t> KeyedReader::LowerCutoffs(int64_t slack, int shift,
                                                const std::vector<uint32_t>& among) const {
  std::vector<uint64_t> cutoffs = Shares(
      static_cast<uint64_t>(kTighteningShare * static_cast<double>(std::max<int64_t>(slack, 0))),
      among);
  for (uint64_t& cutoff : cutoffs) cutoff <<= shift;
  return cutoffs;
}

// False if the new cutoffs would be no lower.
bool KeyedReader::Rescan(CellRecord& cell, bool tighten, RoundBuilder& round) {
  bool asked = false;
  const std::vector<uint32_t> unread = Unread(cell);
  int64_t slack = tighten ? QuietIn(cell) : 0;
  for (const auto& [s, at] : cell.at) {
    if (!at.rest.empty()) slack -= Size(at.unexplained);
  }
  const std::vector<uint64_t> cutoffs = LowerCutoffs(slack, cell.shift, unread);
  for (size_t i = 0; i < unread.size(); ++i) {
    const uint32_t s = unread[i];
    if (cutoffs[i] >= ledger_.CutoffAt(cell, s)) continue;
    pipeline::Ask* ask =
        tighten ? round.BuyChance(s, blank_, kRareAnswers) : round.Buy(s, blank_, kEntriesPerCell);
    if (ask == nullptr) return true;
    const bool is_first = !std::exchange(asked, true);
    if (round.rehearsal()) continue;
    ledger_.AskForCell(cell, s, cutoffs[i], *ask);
    if (is_first && tighten) ++cell.tightenings;
  }
  return asked;
}

void KeyedReader::Probe(KeyRecord& key, bool tighten, RoundBuilder& round) {
  std::vector<uint32_t> unread = Unread(key);
  const bool resumes = tighten && IsPartlyTightened(key);
  if (tighten) {
    std::erase_if(unread,
                  [&](uint32_t s) { return resumes && key.CutoffAt(s) != pipeline::kUnbounded; });
    if (unread.empty()) return Probe(key, false, round);
  } else if (triage_) {
    const auto unseen = [&](uint32_t s) { return ledger_.UnseenAt(key, s, style_.measure); };
    if (std::vector<uint32_t> hot = StandingOut(unread, unseen); !hot.empty())
      unread = std::move(hot);
  }
  std::vector<uint64_t> cutoffs(unread.size());
  if (tighten && !round.rehearsal()) {
    int64_t slack = BoundToProve(key) - Size(key.estimate.seen);
    for (const uint32_t s : askable_) {
      if (slack <= 0 || std::ranges::binary_search(unread, s)) continue;
      slack -= static_cast<int64_t>(ledger_.UnseenAt(key, s, style_.measure));
    }
    cutoffs = LowerCutoffs(slack, key.shift, unread);
  }
  const bool gambles = tighten && !resumes;
  for (size_t i = 0; i < unread.size(); ++i) {
    pipeline::Ask* ask = gambles ? round.BuyChance(unread[i], blank_, kRareAnswers)
                                 : round.Buy(unread[i], blank_, 1);
    if (ask == nullptr) return;
    if (round.rehearsal()) continue;
    ask->probes.push_back({key.key, cutoffs[i]});
    // Also if the grant runs out partway, or the first switches would be asked the same for ever.
    if (i == 0 && gambles) ++key.tightenings;
  }
}

void KeyedReader::Pursue(const Proposal& proposal, RoundBuilder& round) {
  const bool tighten = proposal.remedy == Remedy::kTighten;
  if (proposal.doubt.about == Doubt::About::kRemainder) return Scan(round);
  if (proposal.doubt.about == Doubt::About::kKey) {
    KeyRecord& key = ledger_.keys()[proposal.doubt.index];
    if (tighten && !key.likely_at.empty()) return Glance(key, round);
    if (proposal.remedy == Remedy::kFetch) return FetchKey(key, proposal.skim_halvings, round);
    return Probe(key, tighten, round);
  }
  for (const uint32_t index : crowds_[proposal.doubt.index]) {
    if (round.room() <= 0) return round.Forgo();
    CellRecord& cell = ledger_.cells()[index];
    const Remedy remedy = RemedyFor(cell);
    if (remedy == Remedy::kFetch) FetchCell(cell, round);
    if (remedy >= Remedy::kFetch) continue;
    // A cell that lower cutoffs would not change must be read in full, or it would never settle.
    if (!Rescan(cell, remedy == Remedy::kTighten, round)) Rescan(cell, false, round);
  }
}

}  // namespace needlepoint::dataflow
