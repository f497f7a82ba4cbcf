// Settling one key or one cell: choosing a remedy, and asking for lower cutoffs or full readings.
#include <algorithm>
#include <bit>
#include <climits>
#include <cmath>

#include "base/saturating.h"
#include "fetch/keyed_reader.h"
#include "fetch/sampling.h"

namespace needlepoint::fetch {
namespace {

// Of the room left under the quiet bound, the part handed out as new cutoffs. The rest lets a few
// switches exceed theirs without another round.
constexpr double kTighteningShare = 0.85;

// Where a key has shown much, more of it will come to light: about this part as much again.
constexpr double kHiddenShare = 0.1;

// A cell may have pinned keys besides its own entry.
constexpr int64_t kEntriesPerCell = 2;

// That a switch answers a lower cutoff. Thousands of them come from a surge, and are nearly all
// silent.
constexpr double kChanceOfAnswer = 0.25;
constexpr double kChanceOfAnswerInTriage = 1.0 / 16;

// A follower of fewer keys reads them at once, as a round trip costs more than their readings.
constexpr int64_t kFewestKeysToTighten = 64;

// By then the switches that see most of a key have sent the elements that the others would repeat.
constexpr int kNarrowFetches = 2;

// Spills that cannot make a key exact are still fetched if they are as few as this.
constexpr int64_t kFewSpills = 1'000;

// A probe of a key that shares its cell is a tuple that reading the whole table would not take. So
// the cell's spills are fetched instead, unless they are this many times more.
constexpr int64_t kSpillsPerProbe = 5;

// Each step towards naming the keys of a cell that cannot be cleared takes this many spills, for
// each that the quiet bound allows.
constexpr int64_t kNamingSpills = 4;

// By so many deviations, a sample may overstate a count that the key's packets then clear.
constexpr double kLuckyDeviations = 3;

// A cell with many pinned keys is read in doubling steps, as each takes a round.
int64_t EntriesToAskFor(const CellRecord& cell, uint32_t s) {
  if (cell.at.Find(s) == nullptr) return kEntriesPerCell;
  const auto is_listed = [s](const KeyRecord* key) {
    const KeyRecord::AtSwitch* at = key->at.Find(s);
    return at != nullptr && at->listed;
  };
  return std::max<int64_t>(kEntriesPerCell, std::ranges::count_if(cell.keys, is_listed));
}

// In the whole query, if this part of it has so many.
bool AreMany(int64_t keys, const RunSetup& run) {
  return keys * int64_t{program::kSlices} >= kFewestKeysToTighten * std::popcount(run.slices);
}

}  // namespace

int64_t KeyedReader::LeastOf(const Doubt& key) const {
  const KeyRecord& record = ledger_.keys()[key.index];
  return std::max(static_cast<int64_t>(record.weight) << record.shift, quiet_.value_or(0) + 1);
}

bool KeyedReader::NeedsNoFollower(const Doubt& key) const {
  const KeyRecord& record = ledger_.keys()[key.index];
  if (naming_ != Naming::kOver) return record.fewest <= quiet_ && !SampleToName(record);
  // The more that a key has shown, the higher are the cutoffs that its followers can be given.
  const bool may_grow = slices() != program::kAllSlices && !IsDistinct() && !record.IsPinned() &&
                        std::cmp_less_equal(record.weight, QuietIn(record));
  return allowance_ > 0 && record.cell != nullptr && (may_grow || !IsHeavy(record)) &&
         PlanFor(record).act <= KeyPlan::Act::kTighten;
}

void KeyedReader::Follow(const KeyedReader& leader, const Doubt& key, const program::Key& own,
                         const Aim& aim) {
  const KeyRecord& led = leader.ledger_.keys()[key.index];
  KeyRecord& record = ledger_.Track(own);
  enough_ = aim.enough;
  record.likely_pinned = led.IsPinned();
  record.likely_under = aim.under > 0 ? SampledProvingAtMost(aim.under, record.shift) : 0;
  // Most keys of a surge are victims, which a glance does not rule out.
  if (own != led.key || switches() != leader.switches() || (triage_ && !IsDistinct())) return;
  record.likely_at = leader.MainSwitches(led);
  double there = 0;
  for (const uint32_t s : record.likely_at)
    there += static_cast<double>(leader.Size(led.at.Find(s)->counted));
  if (there > 0) record.likely_share = there / static_cast<double>(led.weight);
}

// A follower's count at the few switches that see most of a key often rules the key out, as when a
// host has many SYNs but far more data. Or its elements there are enough.
void KeyedReader::Glance(KeyRecord& key, RoundBuilder& round) {
  FetchStep elements;
  for (const uint32_t s : key.likely_at) {
    program::Ask* ask = IsAskable(s) ? round.Buy(s, blank_, 1) : nullptr;
    if (ask == nullptr) continue;
    ask->probes.push_back({key.key, 0});
    // Switches send the same elements, so where keys are many only the first is asked for those.
    const bool sparing = AreMany(open_keys_, *setup_.run);
    if (sparing && !elements.from.empty()) continue;
    const int64_t share = sparing ? enough_ : 2 * enough_ / std::ssize(key.likely_at) + 1;
    elements.from.push_back({s, static_cast<double>(share), std::min(share, enough_)});
  }
  if (enough_ > 0 && enough_ <= kMaxKnownElements && key.shift == 0)
    fetcher_.Take(key, elements, round);
  if (!round.rehearsal()) key.likely_at.clear();
}

// What the switches that were read have in it, under no key's name.
int64_t KeyedReader::ShownIn(const CellRecord& cell) const {
  int64_t shown = 0;
  for (const auto& [s, at] : cell.at) {
    if (!at.rest.empty()) AddSaturating(shown, Size(at.unexplained));
  }
  return shown;
}

bool KeyedReader::IsUnread(const CellRecord& cell, uint32_t s) const {
  return !map_.Zooms() && ledger_.CutoffAt(cell, s) > 0;
}

// Whether a probe there could tell more.
bool KeyedReader::IsUnread(const KeyRecord& key, uint32_t s) const {
  const KeyRecord::AtSwitch* at = key.at.Find(s);
  if ((at != nullptr && at->probed) || key.CutoffAt(s) == 0) return false;
  if (ledger_.UnseenAt(key, s, 0) == 0) return false;
  // If all its cell's entries are known, a probe can only count its spills.
  const CellRecord::AtSwitch* in_cell = key.cell->at.Find(s);
  if (in_cell == nullptr || !in_cell->listed || IsUnread(*key.cell, s) || map_.Zooms()) return true;
  return in_cell->spills.whole || key.SeemsPinned() ||
         (ledger_.IsDistinct() && in_cell->spills.Left() > 0);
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

// How many of the cell's spills are worth fetching: all, if that would clear it.
int64_t KeyedReader::SpillsWorthFetching(const CellRecord& cell) const {
  int64_t left = 0;
  int64_t lost = 0;
  int64_t fetched = 0;
  for (const auto& [s, at] : cell.at) {
    if (at.rest.empty() || at.unexplained[0] == 0 || absent_[s]) continue;
    const int64_t held = IsAskable(s) ? at.spills.Left() : 0;
    left += held;
    fetched += at.spills.fetched;
    if (!at.spills.whole) AddSaturating(lost, std::max<int64_t>(1, Size(at.unexplained) - held));
  }
  if (lost <= std::max<int64_t>(QuietIn(cell), 0)) return left;
  // Only its spills can name the key that fills an anonymous cell.
  if (!map_.table().anonymous) return 0;
  return quiet_ ? std::clamp<int64_t>(kNamingSpills * (QuietIn(cell) + 1) - fetched, 0, left)
                : left;
}

void KeyedReader::FetchCell(const CellRecord& cell, int64_t most, RoundBuilder& round) {
  if (!round.Claim(&cell, RoundBuilder::Use::kFetchAll)) return;
  std::vector<std::pair<Held, uint32_t>> holders;
  for (const auto& [s, at] : cell.at) {
    if (at.spills.Left() > 0 && at.unexplained[0] > 0 && IsAskable(s))
      holders.emplace_back(at.spills, s);
  }
  std::ranges::stable_sort(holders, std::greater(),
                           [](const auto& one) { return one.first.Left(); });
  const auto has_all = [](const KeyRecord::AtSwitch& at) {
    return at.spills.fetched > 0 && at.spills.Left() == 0;
  };
  BySwitch<std::vector<program::Key>> known;
  for (size_t i = 0; i < cell.keys.size() && !round.rehearsal(); ++i) {
    for (const auto& [s, at] : cell.keys[i]->at) {
      if (has_all(at)) known.Get(s).push_back(cell.keys[i]->key);
    }
  }
  for (const auto& [held, s] : holders) {
    const int64_t limit = std::clamp<int64_t>(std::min(most, round.room() - 1), 1, held.Left());
    program::Ask* ask = round.Buy(s, blank_, limit);
    if (ask == nullptr) return;
    round.NoteHeld(limit);
    // Where spills were lost, each one that comes lowers the bound, even a repeat.
    const bool once = IsDistinct() && held.whole && !map_.Zooms();
    const int64_t wanted = once ? std::clamp<int64_t>(most, 1, held.Left()) : limit;
    if (!round.rehearsal()) {
      ask->fetches.push_back({.of = program::Fetch::Of::kCell,
                              .key = cell.name,
                              .skip = held.fetched,
                              .limit = static_cast<uint32_t>(wanted),
                              .known = known.ValueOr(s, {}),
                              .tell_loss = once});
    }
    most -= limit;
    if (most <= 0) return;
  }
}

Remedy KeyedReader::RemedyFor(const CellRecord& cell) const {
  if (flooded_ || naming_ != Naming::kOver || (triage_ && HasHeavyKey(cell))) return Remedy::kNone;
  if (CallsForDraw(cell)) return Remedy::kRead;
  if (!HasUnread(cell)) return SpillsWorthFetching(cell) > 0 ? Remedy::kFetch : Remedy::kNone;
  return allowance_ > 0 && cell.tightenings == 0 ? Remedy::kTighten : Remedy::kRead;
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

// A distinct count that would decide the key's row if it were proved to be over it; -1 if unknown.
int64_t KeyedReader::BoundToPass(const KeyRecord& key) const {
  if (quiet_) return *quiet_;
  if (style_.scans) return -1;
  if (key.likely_under <= 0) return enough_ - 1;
  return MostElements(key.likely_under + 1, key.shift) - 1;
}

// Switches are silent about a pinned key that they did not see, even at a cutoff of 0.
bool KeyedReader::MayBeAbsent(const KeyRecord& key) const {
  return key.likely_pinned && key.weight == 0 && key.tightenings == 0;
}

// What may be handed out as cutoffs, where `shown` of `bound` is taken.
uint64_t KeyedReader::RoomForCutoffs(int64_t bound, int64_t shown) {
  const double room = kTighteningShare * static_cast<double>(bound - shown) -
                      kHiddenShare * static_cast<double>(shown);
  return static_cast<uint64_t>(std::max(room, 0.0));
}

bool KeyedReader::IsWorthTightening(const KeyRecord& key) const {
  if (MayBeAbsent(key)) return true;
  if (RoomForCutoffs(BoundToProve(key), static_cast<int64_t>(key.weight)) == 0) return false;
  if (style_.scans) return key.tightenings == 0;
  const bool many =
      key.SeemsPinned() ? open_keys_ >= kFewestKeysToTighten : AreMany(open_keys_, *setup_.run);
  if (!triage_ && !many) return false;
  // Some switches gave no bound if their answers were cut off before they came to the key.
  return key.tightenings < 2 || std::ranges::any_of(askable_, [&](uint32_t s) {
           return key.CutoffAt(s) == program::kUnbounded && IsUnread(key, s);
         });
}

// Whether a few spills of the other keys in its cell could take the key's count under the bound.
bool KeyedReader::NeighboursMayClear(const KeyRecord& key) const {
  if (!quiet_ || ledger_.IsDistinct() || style_.measure != 0) return false;
  int64_t left = 0;
  for (const auto& [s, at] : key.cell->at) {
    if (!at.rest.empty() && at.unexplained[0] > 0 && IsAskable(s)) left += at.spills.Left();
  }
  return left > 0 && left <= kFewSpills && Size(key.estimate.seen) <= QuietIn(key);
}

bool KeyedReader::PacketsMayClear(const KeyRecord& key) const {
  if (!IsDistinct() || allowance_ == 0 || triage_ || key.cleared ||
      switches() != setup_.run->topology->switches.size() ||
      (key.shift == 0 && !fetcher_.HasLoss(key))) {
    return false;
  }
  const auto samples = static_cast<double>(key.weight);
  return std::ldexp(samples - kLuckyDeviations * std::sqrt(samples), key.shift) <
             static_cast<double>(quiet_.value_or(0)) &&
         packets_.CanCount(key.key, askable_);
}

// Whether probing each of its open keys would cost about as much as its spills.
bool KeyedReader::HasFewSpills(const CellRecord& cell) const {
  int64_t left = 0;
  int64_t probes = 0;
  for (const auto& [s, at] : cell.at) {
    if (at.rest.empty() || at.unexplained[0] == 0 || at.spills.Left() == 0 || !IsAskable(s))
      continue;
    left += at.spills.Left();
    probes += cell.open_keys;
  }
  return left > 0 && left <= kSpillsPerProbe * probes;
}

// Keys that share a cell are settled together, so that no switch reads the cell out for each.
std::optional<KeyedReader::KeyPlan::Act> KeyedReader::ActOnCell(const KeyRecord& key) const {
  if (triage_ || flooded_ || map_.Zooms() || key.SeemsPinned()) return std::nullopt;
  if (HasUnread(*key.cell)) {
    return key.cell->open_keys > 1 ? std::optional(KeyPlan::Act::kReadCell) : std::nullopt;
  }
  return HasFewSpills(*key.cell) ? std::optional(KeyPlan::Act::kFetchCell) : std::nullopt;
}

KeyedReader::KeyPlan KeyedReader::PlanFor(const KeyRecord& key) const {
  using Act = KeyPlan::Act;
  if (naming_ != Naming::kOver) {
    std::optional<FetchStep> step = naming_ == Naming::kSampling ? SampleToName(key) : std::nullopt;
    return step ? KeyPlan{Act::kFetch, *std::move(step)} : KeyPlan{};
  }
  if (std::ranges::any_of(key.likely_at, [&](uint32_t s) { return IsAskable(s); }))
    return {Act::kGlance};
  if (key.likely_under > 0 && HasUnread(key)) {
    if (auto step = fetcher_.LikelyProof(key, BoundToPass(key)))
      return {Act::kRuleOut, *std::move(step)};
  }
  // More of a follower's count could then only rule the key out.
  if (triage_ && key.likely_under > 0 && std::cmp_greater(key.weight, key.likely_under)) return {};
  const double draw = PriceOfDraw(key);
  if (draw > 0 && (fetcher_.HasLoss(key) || (key.drawn > 0 && draw < switches())))
    return {Act::kDraw};
  const bool unread = HasUnread(key);
  const bool tighten = unread && IsWorthTightening(key);
  const std::optional<Act> on_cell = unread ? ActOnCell(key) : std::nullopt;
  if (tighten) return {on_cell && IsCrowded(*key.cell) ? *on_cell : Act::kTighten};
  if (!unread && PacketsMayClear(key)) return {Act::kCountPackets};
  // A surge overruns the meters, so the spills of a sum would add little to it.
  if (triage_ && !ledger_.IsDistinct()) return {unread ? Act::kRead : Act::kNone};
  FetchGoal goal{BoundToPass(key), unread, !style_.scans};
  if (AreMany(open_keys_, *setup_.run)) goal.narrow_fetches = triage_ ? INT_MAX : kNarrowFetches;
  if (std::optional<FetchStep> step = fetcher_.Next(key, goal)) {
    // A count can seem high only for its repeats, which a draw leaves out.
    if (draw > 0 && step->Expected() > kFewSpills) return {Act::kDraw};
    const bool only_values =
        !ledger_.IsDistinct() && (!quiet_ || Size(key.estimate.seen) > QuietIn(key));
    const bool futile = only_values && step->Expected() > kFewSpills && fetcher_.HasLoss(key);
    if (!futile) return {Act::kFetch, *std::move(step)};
  }
  if (on_cell) return {*on_cell};
  if (unread) return {triage_ && key.sample_shift > 0 ? Act::kNone : Act::kRead};
  return {NeighboursMayClear(key) ? Act::kFetchCell : Act::kNone};
}

Proposal KeyedReader::ProposeForKey(const KeyRecord& key) {
  if (key.cell == nullptr || key.estimate.unseen[0] == 0) return {};
  // With no threshold every key of the cell matters, and its spills settle them all at once.
  if (!quiet_ && IsCrowded(*key.cell) && RemedyFor(*key.cell) == Remedy::kFetch) {
    if (const Proposal crowd = ProposeForCrowd(CrowdOf(*key.cell)); crowd.remedy != Remedy::kNone)
      return crowd;
  }
  Proposal proposal{.doubt = About(Doubt::About::kKey, key.index),
                    .urgency = static_cast<double>(key.weight),
                    .decisive = key.fewest < enough_};
  if (naming_ != Naming::kOver) proposal.urgency = std::ldexp(entrances_.Guess(key), key.shift);
  proposal.has_turn = sweep_.turn() != 0 && (map_.SliceOf(key.cell->id) & sweep_.turn()) != 0;
  const auto [act, fetch] = PlanFor(key);
  ledger_.keys()[key.index].awaits_draw = act == KeyPlan::Act::kDraw;
  proposal.lossy = !ledger_.IsDistinct() && fetcher_.HasLoss(key);
  proposal.dear = fetch.Expected() > kFewSpills;
  if (act == KeyPlan::Act::kNone) return proposal;
  const int64_t bound = BoundToPass(key);
  if (act <= KeyPlan::Act::kTighten) {
    proposal.remedy = Remedy::kTighten;
  } else if (ledger_.IsDistinct() && bound >= 0 && (key.fewest > bound || proposal.dear)) {
    proposal.remedy = Remedy::kRefine;
  } else {
    proposal.remedy = act <= KeyPlan::Act::kReadCell ? Remedy::kRead : Remedy::kFetch;
  }
  return proposal;
}

Proposal KeyedReader::Propose(const Doubt& doubt) {
  if (doubt.about == Doubt::About::kCrowd) return ProposeForCrowd(doubt.index);
  const bool unscanned = map_.table().keys.empty() && style_.scans && IsScanDue();
  if (doubt.about == Doubt::About::kRemainder || unscanned) {
    return ProposeForRemainder(About(Doubt::About::kRemainder));
  }
  return ProposeForKey(ledger_.keys()[doubt.index]);
}

double KeyedReader::ChanceOfAnswer() const {
  return triage_ ? kChanceOfAnswerInTriage : kChanceOfAnswer;
}

void KeyedReader::ReadCell(CellRecord& cell, bool tighten, RoundBuilder& round) {
  // A cell that lower cutoffs would not change must be read in full, or it would never settle.
  if (round.Claim(&cell, RoundBuilder::Use::kList) && !Rescan(cell, tighten, round))
    Rescan(cell, false, round);
}

// False if the new cutoffs would be no lower.
bool KeyedReader::Rescan(CellRecord& cell, bool tighten, RoundBuilder& round) {
  bool asked = false;
  const std::vector<uint32_t> unread = Unread(cell);
  const std::vector<uint64_t> cutoffs =
      shares_.Split(tighten ? RoomForCutoffs(QuietIn(cell), ShownIn(cell)) : 0, unread, cell.shift);
  for (size_t i = 0; i < unread.size(); ++i) {
    const uint32_t s = unread[i];
    if (cutoffs[i] >= ledger_.CutoffAt(cell, s)) continue;
    program::Ask* ask = cutoffs[i] > 0 ? round.Expect(s, blank_, ChanceOfAnswer())
                                       : round.Buy(s, blank_, EntriesToAskFor(cell, s));
    if (ask == nullptr) return true;
    const bool is_first = !std::exchange(asked, true);
    if (round.rehearsal()) continue;
    ledger_.AskForCell(cell, s, cutoffs[i], *ask);
    if (is_first && tighten) ++cell.tightenings;
  }
  return asked;
}

void KeyedReader::Probe(const KeyRecord& key, const std::vector<uint32_t>& among, uint64_t room,
                        double chance, RoundBuilder& round) {
  std::vector<uint64_t> cutoffs(among.size());
  if (!round.rehearsal()) cutoffs = shares_.Split(room, among, key.shift);
  for (size_t i = 0; i < among.size(); ++i) {
    program::Ask* ask =
        chance < 1 ? round.Expect(among[i], blank_, chance) : round.Buy(among[i], blank_, 1);
    if (ask == nullptr) return;
    if (!round.rehearsal()) ask->probes.push_back({key.key, cutoffs[i]});
  }
}

void KeyedReader::Tighten(KeyRecord& key, RoundBuilder& round) {
  std::vector<uint32_t> unread = Unread(key);
  const auto is_bounded = [&](uint32_t s) { return key.CutoffAt(s) != program::kUnbounded; };
  const bool resumes =
      key.tightenings > 0 && !std::ranges::all_of(unread, is_bounded) && !style_.scans;
  if (resumes) std::erase_if(unread, is_bounded);
  const int64_t seen = Size(key.estimate.seen);
  int64_t bound = MayBeAbsent(key) ? 0 : BoundToProve(key);
  std::vector<uint32_t> others;
  if (!round.rehearsal()) std::ranges::set_difference(askable_, unread, std::back_inserter(others));
  for (size_t i = 0; i < others.size() && bound > 0; ++i)
    bound -= static_cast<int64_t>(ledger_.UnseenAt(key, others[i], style_.measure));
  // Also if the grant runs out partway, or the first switches would be asked the same for ever.
  if (!round.rehearsal() && !resumes) ++key.tightenings;
  key.read_in_full |= !round.rehearsal() && bound == 0;
  Probe(key, unread, RoomForCutoffs(bound, seen), resumes ? 1 : ChanceOfAnswer(), round);
}

void KeyedReader::Read(KeyRecord& key, RoundBuilder& round) {
  std::vector<uint32_t> unread = Unread(key);
  if (triage_) unread = WorthReadingFirst(key, std::move(unread));
  key.read_in_full |= !round.rehearsal();
  Probe(key, unread, 0, 1, round);
}

void KeyedReader::PursueKey(KeyRecord& key, bool only_values, RoundBuilder& round) {
  // No bound and no sample gives a value.
  KeyPlan plan = PlanFor(key);
  if (only_values && HasUnread(key)) {
    plan.act = ActOnCell(key).value_or(KeyPlan::Act::kRead);
  } else if (only_values && ledger_.IsDistinct() && !fetcher_.HasLoss(key)) {
    if (auto rest = fetcher_.Rest(key)) plan = {KeyPlan::Act::kFetch, *std::move(rest)};
  }
  switch (plan.act) {
    case KeyPlan::Act::kGlance:
      return Glance(key, round);
    case KeyPlan::Act::kDraw:
      return DrawKeys(key, round);
    case KeyPlan::Act::kTighten:
      return Tighten(key, round);
    case KeyPlan::Act::kCountPackets:
      return packets_.Ask(key.key, askable_, round);
    case KeyPlan::Act::kRead:
      return Read(key, round);
    case KeyPlan::Act::kReadCell:
      key.read_in_full |= !round.rehearsal();
      return ReadCell(*key.cell, false, round);
    case KeyPlan::Act::kRuleOut:
    case KeyPlan::Act::kFetch:
      if (round.Claim(key.cell, RoundBuilder::Use::kFetchOneKey))
        fetcher_.Take(key, plan.fetch, round);
      return;
    case KeyPlan::Act::kFetchCell:
      return FetchCell(*key.cell, bounds::kHighest, round);
    case KeyPlan::Act::kNone:
      return;
  }
}

void KeyedReader::Pursue(const Proposal& proposal, RoundBuilder& round) {
  if (proposal.doubt.about == Doubt::About::kRemainder) return ScanOrDraw(round);
  if (proposal.doubt.about == Doubt::About::kKey)
    return PursueKey(ledger_.keys()[proposal.doubt.index], proposal.only_values, round);
  for (const uint32_t index : crowds_[proposal.doubt.index]) {
    if (round.room() <= 0) return round.Forgo();
    CellRecord& cell = ledger_.cells()[index];
    const Remedy remedy = RemedyFor(cell);
    if (remedy != Remedy::kNone && CallsForDraw(cell)) {
      DrawCells(round);
      continue;
    }
    if (remedy == Remedy::kFetch) FetchCell(cell, SpillsWorthFetching(cell), round);
    if (remedy < Remedy::kFetch) ReadCell(cell, remedy == Remedy::kTighten, round);
  }
}

}  // namespace needlepoint::fetch
