// The readers behind one query's leaves, and what passes between them.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "bounds/prober.h"
#include "fetch/keyed_reader.h"

namespace needlepoint::fetch {

class ReaderSet {
 public:
  // `setup` must outlive it. A part gives the leaf by which the whole query is divided, as its own
  // steps may lack the `top` that chose it.
  explicit ReaderSet(const RunSetup& setup, int64_t top_floor = 0,
                     std::optional<uint32_t> divided_leaf = std::nullopt);

  const std::vector<std::unique_ptr<Reader>>& all() const { return readers_; }

  std::vector<bounds::Relation> Leaves(Assume assume);
  // The query's steps over those. See sampled_groups.cc.
  bounds::Relation Answer(Assume assume, bounds::Work& work,
                          std::span<const bounds::Relation> earlier);
  std::vector<bounds::Relation> Extrapolated() const;  // For the sampling baseline.
  std::vector<uint32_t> Missing() const;
  std::vector<uint32_t> Partial() const;  // Those of them that reported some packets.
  std::vector<uint32_t> Heard() const;    // The switches that have reported any of their packets.
  // Those that have answered one reader, though they lack another's view or some of another window.
  std::set<uint32_t> UnevenSwitches() const;

  // Without its rows. None if no sampled switch has answered.
  std::optional<SampledFindings> Sampled() const;

  // estimated_past.cc
  // Whether those lack only earlier windows, whose leaves have the leader's keys.
  bool CanEstimate() const;
  // The leaves on the switches that are present. But in earlier windows, a key may also have had
  // its present share at the uneven switches. Needs CanEstimate.
  std::vector<bounds::Relation> Estimated();

  // Null if no reader has local bounds.
  KeyedReader* leader() const { return leader_; }
  // The leaf by whose slices the query can be divided: the leader's, or the only one.
  std::optional<uint32_t> divided_leaf() const { return divided_leaf_; }
  size_t SliceCount() const;
  bool IsDivided() const { return divided_leaf_ && setup_.slices != program::kAllSlices; }

  // What it has taken to aim the followers: see work.h.
  int64_t work() const { return prober_ ? prober_->work() : 0; }

  void SetTriage(bool triage);

  Proposal Propose(const Doubt& doubt) { return readers_[doubt.reader]->Propose(doubt); }
  void Widen(const Doubt& doubt) { Keyed(doubt.reader)->Widen(); }

  // Where the row joins one reader's key to another's remainder, has the other track that key.
  // Returns whether any was new.
  bool ShareKeys(const bounds::Row& row);

  // Whether the row stems from a leader's crowded cell, which no other reader can clear up.
  bool HasCrowd(const bounds::Row& row) const;

  // Turns the doubts that no new pin will settle into kFullPin, which also a part's owner can read.
  void MarkFullPins(program::Slices slices, std::vector<bounds::Row>& rows) const;

  // Whether the row stems from packets that no switch could name, or that a pin had no room for.
  static bool HasOverflow(const bounds::Row& row);

  // Fills in the outcome's focus, hints and usage of leaves.
  void Conclude(const bounds::Relation& answer, Outcome& outcome);
  // Only the focus of that. Unlike Conclude, it may be followed by further rounds.
  std::vector<program::Focus> Focus(const bounds::Relation& answer);

 private:
  // The leaf, if the query can be divided by it.
  std::optional<uint32_t> IfDivisible(uint32_t leaf) const;
  void Open(uint32_t leaf, const ReadingStyle& style, bool follows);
  KeyedReader* Keyed(size_t reader) const {
    return dynamic_cast<KeyedReader*>(readers_[reader].get());
  }
  void OpenReader(uint32_t leaf, ReaderSetup reader, const ReadingStyle& style, bool follows);
  // Null if the leaf has none, or several.
  KeyedReader* OnlyReader(uint32_t leaf) const;
  uint32_t LeafOf(const Reader& reader) const { return leaf_of_[reader.index()]; }
  // The key of `to` that a join pairs with this key of `from`, if that is known.
  std::optional<program::Key> KeyFor(const KeyedReader& to, const KeyedReader& from,
                                     const program::Key& key) const;
  Aim AimFor(const KeyedReader& follower, const KeyedReader& from, const Doubt& key);
  void AddWatchedKeys(Hints& hints) const;
  void AddFocus(std::vector<program::Focus>& all) const;

  const RunSetup& setup_;
  const bounds::SplitQuery& query_;
  std::vector<std::unique_ptr<Reader>> readers_;
  // By leaf: one for each of its origins, or none if its window had no packets. Leaves of one view
  // and window share their readers.
  std::vector<std::vector<Reader*>> readers_of_;
  std::vector<uint32_t> leaf_of_;  // By reader: the one that it was opened for.
  std::vector<bool> unplanned_;    // By leaf: its window ran without its view.
  KeyedReader* leader_ = nullptr;
  std::optional<uint32_t> divided_leaf_;
  std::optional<bounds::Prober> prober_;
  std::map<std::pair<uint32_t, int64_t>, int64_t> follower_bounds_;  // By leaf and leader's count.
  std::map<uint32_t, int64_t> enough_;                               // By leaf; see Aim.
};

}  // namespace needlepoint::fetch
