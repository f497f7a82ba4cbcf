// Reads a view of counters by key: a kReduce or kDistinct table.
//
// A leading reader has a quiet bound. Each switch gets a share of it as its cutoff, so their
// silence together proves that nothing unmentioned can matter. A following reader starts with no
// knowledge, and is asked about the keys that the leader leaves in doubt.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "dataflow/ledger.h"
#include "dataflow/reader.h"
#include "dataflow/trawl.h"

namespace needlepoint::dataflow {

struct ReadingStyle {
  uint8_t measure = 0;
  std::optional<int64_t> quiet;
  int64_t top = 0;  // Above 0: the quiet bound is whatever leaves this many keys over it.
  bool scans = false;
  bool local_bounds = false;  // Otherwise a scan lists every entry.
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
  Relation Rows(const Leaf& leaf, Assume assume) override;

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
  void SetTriage(bool triage);
  // In triage: its cells are full of small keys, as from spoofed sources. No scan can clear them.
  bool IsFlooded() const { return flooded_; }

  // keyed_lessons.cc
  void Report(LeafUsage& usage) override;
  pipeline::Focus Focus() const;
  ReaderHints Lessons() const override;

  bool IsDistinct() const { return ledger_.IsDistinct(); }
  bool Leads() const { return quiet_.has_value(); }
  const pipeline::Key& KeyOf(const Doubt& doubt) const { return ledger_.keys()[doubt.index].key; }
  bool Tracks(const pipeline::Key& key) const { return ledger_.Tracks(key); }
  // From now on the view is as if it had only these of its regions.
  void Confine(pipeline::Slices slices) { blank_.slices &= slices; }
  pipeline::Slices slices() const { return blank_.slices; }
  // The least that the key's row can have, if it is to matter.
  int64_t LeastOf(const Doubt& key) const;
  // Starts to track another reader's key.
  void Follow(const KeyedReader& leader, const Doubt& key, const pipeline::Key& own,
              const Aim& aim);
  void NoteUnsettled(const Doubt& doubt, bool named) { unsettled_[doubt.Pack()] |= named; }

  bool IsPinned(uint32_t key) const;  // At any switch, as far as is known.

 private:
  class RowMaker;

  static constexpr int64_t kMaxKnownElements = 512;  // That a fetch names, to leave them out.

  void Take(uint32_t switch_index, const pipeline::Ask& ask,
            const pipeline::Section& section) override {
    ledger_.Absorb(switch_index, ask, section);
  }

  // The largest count of samples in the cell's region that is within the quiet bound; -1 if none.
  int64_t QuietIn(const CellRecord& cell) const { return quiet_by_shift_.at(cell.shift); }
  int64_t QuietIn(const KeyRecord& key) const { return quiet_by_shift_.at(key.shift); }
  int64_t Size(const Counts& counts) const { return static_cast<int64_t>(counts[style_.measure]); }
  bool IsCrowded(const CellRecord& cell) const;
  bool Sees(const CellRecord* cell) const {
    return slices() == pipeline::kAllSlices ||
           (cell != nullptr && (map_.SliceOf(cell->id) & slices()) != 0);
  }
  uint32_t CrowdOf(const CellRecord& cell) const {
    return map_.Zooms() ? cell.index : cell.id.region;
  }

  // keyed_scan.cc
  uint64_t VolumeAt(uint32_t s) const { return summaries_[s].value_or(Summary{}).cell_volume; }
  void Weigh(const std::function<uint64_t(uint32_t)>& volume_at);
  void SetQuiet(std::optional<int64_t> quiet);
  std::optional<int64_t> Negligible() const;
  void Refresh();
  int64_t KthWeight() const;
  std::vector<uint64_t> Shares(uint64_t total, const std::vector<uint32_t>& among) const;
  bool RemainderIsQuiet() const;
  Proposal ProposeForRemainder(const Doubt& doubt) const;
  bool NeedsScan(uint32_t s) const { return ledger_.sources()[s].cutoff > cutoffs_[s]; }
  bool IsHeavy(const KeyRecord& key) const;
  std::vector<const CellRecord*> HeavyCells(bool named) const;
  void Scan(RoundBuilder& round);
  void ScanSwitch(uint32_t s, int64_t limit, const std::vector<const CellRecord*>& exempt,
                  RoundBuilder& round);

  // keyed_remedies.cc
  Remedy RemedyFor(const CellRecord& cell) const;
  Proposal ProposeForCrowd(uint32_t crowd);
  Proposal ProposeForKey(const KeyRecord& key);
  int64_t BoundToProve(const KeyRecord& key) const;
  bool IsUnread(const CellRecord& cell, uint32_t s) const;
  bool IsUnread(const KeyRecord& key, uint32_t s) const;
  template <typename Record>
  bool HasUnread(const Record& record) const;
  template <typename Record>
  std::vector<uint32_t> Unread(const Record& record) const;
  bool IsPartlyTightened(const KeyRecord& key) const;
  std::vector<uint64_t> LowerCutoffs(int64_t slack, int shift,
                                     const std::vector<uint32_t>& among) const;
  bool Rescan(CellRecord& cell, bool tighten, RoundBuilder& round);
  void Probe(KeyRecord& key, bool tighten, RoundBuilder& round);
  void Glance(KeyRecord& key, RoundBuilder& round);

  // keyed_fetches.cc
  bool Holds(const KeyRecord::AtSwitch* at) const;
  std::vector<uint32_t> Holding(const KeyRecord& key) const;
  bool HoldsEnough(const KeyRecord& key) const;
  bool Sweeps(const KeyRecord& key) const;
  bool WorthFetching(const CellRecord& cell) const;
  bool NeighboursMayClear(const KeyRecord& key) const;
  void FetchCell(const CellRecord& cell, RoundBuilder& round);
  void Sweep(const KeyRecord& key, RoundBuilder& round);
  void FetchKey(KeyRecord& key, int skim_halvings, RoundBuilder& round);

  // keyed_skims.cc
  int64_t BoundToPass(const KeyRecord& key) const;
  double HeldInSample(const KeyRecord& key, uint32_t s, int extra) const;
  int SkimHalvings(const KeyRecord& key, bool only_likely) const;
  bool IsBeyondProof(const KeyRecord& key) const;
  bool Skim(KeyRecord& key, int extra, RoundBuilder& round);

  // keyed_gleaning.cc
  static std::vector<pipeline::Key> KnownElements(const KeyRecord& key);
  bool NeedsGleaning(const KeyRecord& key) const;
  std::vector<uint32_t> Ungleaned(const KeyRecord& key) const;
  void Glean(KeyRecord& key, RoundBuilder& round);

  // keyed_triage.cc
  bool HasOnlySmallKeys() const;
  bool CanTrawl() const;
  bool HasPassingKey() const;
  std::vector<uint32_t> HotSwitchesDue() const;
  bool HasHeavyKey(const CellRecord& cell) const;
  bool NeedsPin(const KeyRecord& key) const;
  static std::vector<uint32_t> StandingOut(std::vector<uint32_t> among,
                                           const std::function<uint64_t(uint32_t)>& most_at);

  // keyed_lessons.cc
  std::vector<std::pair<double, pipeline::Key>> PinCandidates() const;
  std::vector<Prefix> CloseHosts() const;
  void LearnStandingBounds(ReaderHints& hints) const;

  ReadingStyle style_;
  Ledger ledger_;
  Trawl trawl_{ledger_, blank_, askable_};
  std::optional<int64_t> quiet_;
  std::map<int, int64_t> quiet_by_shift_;
  uint64_t allowance_ = 0;         // The quiet bound in the units of cutoffs.
  std::vector<double> weights_;    // Each switch's share of the traffic.
  std::vector<uint64_t> cutoffs_;  // What a scan asks of each switch.
  std::vector<std::vector<std::pair<const CellRecord*, ReaderHints::Standing>>> standing_;
  std::map<uint32_t, std::vector<uint32_t>> crowds_;  // Their cells, as of the last Rows.
  absl::flat_hash_map<uint32_t, Remedy> crowd_remedies_;
  int64_t enough_ = 0;  // See Aim.
  bool seeks_top_ = false;
  bool surveys_ = false;
  bool triage_ = false;
  bool flooded_ = false;
  // Doubts, and whether a row of theirs is certain. Crowds come first, as a report lists only a
  // few.
  std::map<uint64_t, bool, std::greater<>> unsettled_;
};

}  // namespace needlepoint::dataflow
