// Reads a view of counters by key: a kReduce or kDistinct table.
//
// A leading reader has a quiet bound. Each switch gets a share of it as its cutoff, so their
// silence together proves that nothing unmentioned can matter. A following reader starts with no
// knowledge, and is asked about the keys that the leader leaves in doubt.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "fetch/draws.h"
#include "fetch/ledger.h"
#include "fetch/packet_counts.h"
#include "fetch/prefix_bounds.h"
#include "fetch/reader.h"
#include "fetch/shares.h"
#include "fetch/skipper.h"
#include "fetch/spill_fetcher.h"
#include "fetch/sweep.h"

namespace needlepoint::fetch {

struct ReadingStyle {
  uint8_t measure = 0;
  std::optional<int64_t> quiet;
  int64_t top = 0;  // Above 0: the quiet bound rises to whatever leaves this many keys over it.
  bool scans = false;
  bool local_bounds = false;  // Otherwise a scan lists every entry.
  bool may_draw = false;      // It is a distinct count that the query only compares.
};

// What the query asks of a key's count in a follower; 0 where that is not known.
struct Aim {
  int64_t under = 0;   // Its row is certain if the count is at most this.
  int64_t enough = 0;  // kDistinct: the fewest elements that can give it a row.
};

class KeyedReader : public Reader {
 public:
  KeyedReader(const ReaderSetup& setup, const ReadingStyle& style);

  // keyed_rows.cc
  bounds::Relation Rows(const bounds::Leaf& leaf, Assume assume) override;
  // The same, but counts and sums are estimates, and a further column for each measure has the part
  // that sampled switches gave. WidenSum bounds a sum of those. See sampled_groups.cc.
  bounds::Relation RowsToAddUp(const bounds::Leaf& leaf, Assume assume);
  bounds::Bound WidenSum(const bounds::Bound& sum, const bounds::Bound& sampled, size_t measure,
                         Assume assume) const;

  // keyed_remedies.cc
  Proposal Propose(const Doubt& doubt) override;
  void Pursue(const Proposal& proposal, RoundBuilder& round) override;

  // keyed_scan.cc
  bool IsMidScan() override;
  void Widen();
  // Whether the doubt is about unnamed keys that this reader cannot show to be under its bound.
  bool IsCrowd(const Doubt& doubt) const;

  // keyed_triage.cc
  int64_t ScanPrice() const;  // Of the entries that switches have said they still hold.
  // Switches list their largest entries first, so those would be a flood's.
  bool ListsFewVictims() const;
  void SetTriage(bool triage);
  void PlanSweep();  // Once it is confined.
  void AskForSweep(RoundBuilder& round);
  // Its cells are full of small keys, as from spoofed sources. No scan can clear them.
  bool IsFlooded() const { return flooded_; }

  // keyed_lessons.cc
  void Report(LeafUsage& usage) override;
  bool SeeksHotElements() const { return skipper_.Seeks(quiet_.value_or(0), askable_); }
  void SeekHotElements(RoundBuilder& round);
  program::Focus Focus() const;
  ReaderHints Lessons() const override;

  // keyed_prefixes.cc
  void AskByPrefix(RoundBuilder& round);

  // keyed_watch.cc
  void Anticipate(RoundBuilder& round) override;
  std::vector<program::Key> WarmKeys(ReaderHints& hints) const;
  bool RulesOut(const program::Key& key) const;
  void Watch(const program::Key& key, ReaderHints& hints);

  // estimated_past.cc
  // The least part of the key's count that lies outside these switches; 0 if it is not known.
  double ShareOutside(const program::Key& key, const std::set<uint32_t>& ids) const;

  // Of the query's leader, which must be given the answers about other views too.
  PacketCounts& packets() { return packets_; }

  bool IsDistinct() const { return ledger_.IsDistinct(); }
  bool Follows() const { return !style_.scans; }
  bool Leads() const { return quiet_.has_value(); }
  const program::Key& KeyOf(const Doubt& doubt) const { return ledger_.keys()[doubt.index].key; }
  bool Tracks(const program::Key& key) const { return ledger_.Tracks(key); }
  // From now on the view is as if it had only these of its regions.
  void Confine(program::Slices slices) { blank_.slices &= slices; }
  program::Slices slices() const { return blank_.slices; }
  // The least that the key's row can have, if it is to matter.
  int64_t LeastOf(const Doubt& key) const;
  // Whether no follower need be asked about the key yet: lower cutoffs are likely to clear it, or
  // it is not among those that triage can name.
  bool NeedsNoFollower(const Doubt& key) const;
  // Starts to track another reader's key.
  void Follow(const KeyedReader& leader, const Doubt& key, const program::Key& own, const Aim& aim);
  void NoteUnsettled(const Doubt& doubt) { unsettled_.insert(doubt.Pack()); }
  void ForgetUnsettled() { unsettled_.clear(); }
  void NoteRow(const Doubt& key) { ledger_.keys()[key.index].has_row = true; }

  // Of the keys in doubt, keeps those that have no pin yet, and that there is one for.
  void KeepSoonPinned(program::Slices slices, std::set<uint32_t>& keys) const;

 private:
  class RowMaker;

  struct KeyPlan {
    enum class Act : uint8_t {
      kGlance,
      kRuleOut,
      kDraw,
      kTighten,
      kCountPackets,
      kRead,
      kReadCell,
      kFetch,
      kFetchCell,
      kNone
    };
    Act act = Act::kNone;
    FetchStep fetch;
  };
  // What a scan sees of a key.
  struct Showing {
    int64_t listed = 0;
    int64_t excess = 0;  // Over the cutoffs.
    int64_t quiet_switches = 0;
  };

  struct DrawPlan {
    void Add(uint32_t s, double records) {
      expected.emplace_back(s, records);
      price += records;
    }

    program::Draw draw;
    const Draws::Progress* begun = nullptr;
    std::vector<std::pair<uint32_t, double>> expected;  // Records, by switch.
    double price = 0;
  };

  void Take(uint32_t switch_index, const program::Ask& ask,
            const program::Section& section) override;
  void TakeAsHint(uint32_t switch_index, const program::Section& section) override {
    sweep_.Absorb(switch_index, section);
  }

  // The largest count of samples in the cell's region that is within the quiet bound; -1 if none.
  int64_t QuietIn(const CellRecord& cell) const { return quiet_by_shift_.at(cell.shift); }
  int64_t QuietIn(const KeyRecord& key) const { return quiet_by_shift_.at(key.shift); }
  int64_t Size(const Counts& counts) const { return static_cast<int64_t>(counts[style_.measure]); }
  bool IsCrowded(const CellRecord& cell) const;
  bool Sees(const CellRecord* cell) const {
    return slices() == program::kAllSlices ||
           (cell != nullptr && (map_.SliceOf(cell->id) & slices()) != 0);
  }
  uint32_t CrowdOf(const CellRecord& cell) const {
    return map_.Zooms() ? cell.index : cell.id.region;
  }

  // keyed_scan.cc
  uint64_t VolumeAt(uint32_t s) const { return summaries_[s].value_or(Summary{}).cell_volume; }
  void SetQuiet(std::optional<int64_t> quiet);
  std::optional<int64_t> Negligible() const;
  void Refresh();
  bool KnewTop() const {
    return style_.top > 0 && setup_.hints != nullptr && setup_.hints->top_threshold > 0;
  }
  bool SearchesBlindly() const { return style_.top > 0 && !KnewTop() && !style_.quiet; }
  int64_t NotUnderOwnBound(int64_t bound) const {
    return std::max(bound, style_.quiet.value_or(0));
  }
  int64_t KthWeight() const;
  void CountOpenKeys();
  bool IsOpen(const KeyRecord& key) const;
  uint64_t SpareAllowance() const;
  bool IsScanDue() const;
  bool RemainderIsQuiet() const;
  Proposal ProposeForRemainder(const Doubt& doubt) const;
  bool NeedsScan(uint32_t s) const { return ledger_.sources()[s].cutoff > cutoffs_[s]; }
  bool IsHeavy(const KeyRecord& key) const;
  std::vector<const CellRecord*> HeavyCells(bool named) const;
  bool WouldSpendAllOnScan(int64_t budget) const;
  void Scan(RoundBuilder& round);
  void ScanSwitch(uint32_t s, int64_t limit, const std::vector<const CellRecord*>& exempt,
                  RoundBuilder& round);

  // keyed_draws.cc
  int64_t BoundForDraws() const;  // Below 0 if there may be none.
  const Summary* LatestSummary(uint32_t s) const;
  bool HasStaleSummaries() const;
  std::optional<DrawPlan> RestOf(const Draws::Progress& begun) const;
  std::optional<DrawPlan> PlanViewDraw() const;
  void AskToDraw(const DrawPlan& plan, RoundBuilder& round) const;
  void ScanOrDraw(RoundBuilder& round);
  bool CallsForDraw(const CellRecord& cell) const;
  void DrawCells(RoundBuilder& round);
  std::optional<uint64_t> DrawLimitOf(const KeyRecord& key) const;
  double PriceOfDraw(const KeyRecord& key) const;
  void DrawKeys(const KeyRecord& first, RoundBuilder& round);
  void LearnPrices(ReaderHints::Prices& prices) const;

  // keyed_remedies.cc
  int64_t ShownIn(const CellRecord& cell) const;
  bool IsUnread(const CellRecord& cell, uint32_t s) const;
  bool IsUnread(const KeyRecord& key, uint32_t s) const;
  template <typename Record>
  bool HasUnread(const Record& record) const;
  template <typename Record>
  std::vector<uint32_t> Unread(const Record& record) const;
  static uint64_t RoomForCutoffs(int64_t bound, int64_t shown);
  double ChanceOfAnswer() const;

  Remedy RemedyFor(const CellRecord& cell) const;
  Proposal ProposeForCrowd(uint32_t crowd);
  int64_t SpillsWorthFetching(const CellRecord& cell) const;
  void FetchCell(const CellRecord& cell, int64_t most, RoundBuilder& round);
  void ReadCell(CellRecord& cell, bool tighten, RoundBuilder& round);
  bool Rescan(CellRecord& cell, bool tighten, RoundBuilder& round);

  int64_t BoundToProve(const KeyRecord& key) const;
  int64_t BoundToPass(const KeyRecord& key) const;
  bool MayBeAbsent(const KeyRecord& key) const;
  bool IsWorthTightening(const KeyRecord& key) const;
  bool PacketsMayClear(const KeyRecord& key) const;
  bool HasFewSpills(const CellRecord& cell) const;
  bool NeighboursMayClear(const KeyRecord& key) const;
  std::optional<KeyPlan::Act> ActOnCell(const KeyRecord& key) const;
  KeyPlan PlanFor(const KeyRecord& key) const;
  Proposal ProposeForKey(const KeyRecord& key);
  void PursueKey(KeyRecord& key, bool only_values, RoundBuilder& round);
  void Probe(const KeyRecord& key, const std::vector<uint32_t>& among, uint64_t room, double chance,
             RoundBuilder& round);
  void Glance(KeyRecord& key, RoundBuilder& round);
  void Tighten(KeyRecord& key, RoundBuilder& round);
  void Read(KeyRecord& key, RoundBuilder& round);

  // keyed_watch.cc
  std::vector<uint32_t> MainSwitches(const KeyRecord& key) const;
  int64_t ProvedBefore(const program::Key& key) const;  // Elements, in an earlier window.
  Showing ShowingOf(const KeyRecord& key) const;
  double ChanceOfAnswer(const ReaderHints::Watched& watched) const;
  double PriceOfWatching() const;
  void AskAbout(const ReaderHints::Watched& watched, KeyRecord& key, RoundBuilder& round);

  // keyed_triage.cc
  Skipper::Fill FillOfCells() const { return skipper_.FillOfCells(quiet_.value_or(0)); }
  bool HasOnlySmallKeys() const;
  bool HasLostTooMuch() const;
  void CheckForFlood();
  std::vector<uint32_t> WorthReadingFirst(const KeyRecord& key, std::vector<uint32_t> unread) const;
  bool HasPassingKey() const;
  std::vector<uint32_t> HotSwitchesDue() const;
  bool HasHeavyKey(const CellRecord& cell) const;
  static std::vector<uint32_t> StandingOut(std::vector<uint32_t> among,
                                           const std::function<uint64_t(uint32_t)>& most_at);

  // keyed_samples.cc
  void AllowForSampling();
  Counts EstimatedOf(const KeyRecord& key) const;  // What sampled switches add to its `seen`.

  // keyed_prefixes.cc
  std::vector<Prefix> ZoomsForDoubts() const;

  // keyed_naming.cc
  void PlanNaming();
  std::optional<FetchStep> SampleToName(const KeyRecord& key) const;
  std::vector<uint32_t> SwitchesToList() const;
  void ListForNames(RoundBuilder& round);

  // keyed_lessons.cc
  std::vector<std::pair<double, program::Key>> PinCandidates() const;
  std::vector<program::Key> PinsInOrder(size_t most) const;
  std::vector<Prefix> CloseHosts() const;
  void LearnCutoffs(ReaderHints& hints) const;
  void LearnStandingBounds(ReaderHints& hints) const;

  ReadingStyle style_;
  Ledger ledger_;
  SpillFetcher fetcher_{ledger_, blank_, askable_, setup_.run->levers.sampled_distinct};
  Skipper skipper_{map_, blank_, switches(),
                   setup_.hints != nullptr ? setup_.hints->skipping : Skipper::Lessons{}};
  Draws draws_{ledger_};
  PacketCounts packets_{*setup_.program, map_.table(), *setup_.run->topology, window()};
  PrefixBounds prefixes_{*setup_.program, map_, style_.measure, switches()};
  Sweep sweep_;
  Shares shares_{switches()};
  double cutoff_share_ = 0;
  std::optional<int64_t> quiet_;
  // The query's own bound. `style_` has a lower one if estimates within that prove this.
  std::optional<int64_t> own_quiet_ = style_.quiet;
  std::optional<int64_t> sampled_quiet_;  // The highest such, if it is worth asking for.
  std::map<int, int64_t> quiet_by_shift_;
  uint64_t allowance_ = 0;                   // The quiet bound in the units of cutoffs.
  std::optional<uint64_t> cell_draw_limit_;  // See DrawLimitFor; like the next.
  std::optional<uint64_t> key_draw_limit_;
  std::vector<uint64_t> cutoffs_;  // What a scan asks of each switch.
  std::vector<std::vector<std::pair<const CellRecord*, ReaderHints::Standing>>> standing_;
  std::map<uint32_t, std::vector<uint32_t>> crowds_;  // Their cells, as of the last Rows.
  absl::flat_hash_map<uint32_t, Remedy> crowd_remedies_;
  int64_t enough_ = 0;      // See Aim.
  bool seeks_top_ = false;  // The quiet bound follows the k-th largest key.
  int64_t open_keys_ = 0;   // Of a follower: those whose row it may still decide.
  bool surveys_ = false;
  bool lists_all_ = false;       // In its first scan, as cutoffs would save little.
  int64_t selective_price_ = 0;  // Records that came, less those that came only for that reason.
  bool anticipates_ = false;     // As the last rehearsal found, like the next three.
  bool starts_short_ = false;
  bool affords_draw_ = false;
  int64_t most_unforeseen_ = bounds::kHighest;  // Entries from one switch.
  bool reads_all_ = false;                      // Of the topology's switches, as of the last Rows.
  bool triage_ = false;
  bool flooded_ = false;
  enum class Naming : uint8_t { kListing, kSampling, kOver };
  Naming naming_ = Naming::kOver;  // As of the last Rows, like the next.
  Entrances entrances_;
  int listings_ = 0;
  int64_t listing_limit_ = 0;  // Entries from one switch, as the last rehearsal found.
  // Doubts. Crowds come first, as a report lists only a few.
  std::set<uint64_t, std::greater<>> unsettled_;
};

}  // namespace needlepoint::fetch
