// Fetches a key's spills in steps, each the cheapest that is likely to settle the key.
//
// A sum needs all its spills. A distinct count often needs only to be proved over a bound, and a
// thin sample from a few switches does that for a count far over it. Each step that fails is
// followed by a denser or a wider one, and the last takes all that is left.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "fetch/ledger.h"
#include "fetch/round_builder.h"

namespace needlepoint::fetch {

struct FetchGoal {
  int64_t bound = -1;   // That a distinct count is to be proved over. Below 0: there is none.
  bool unread = false;  // Some switches have not said how many spills they hold.
  bool follows = false;
  // So many fetches of its elements go to few switches, as tuples matter more than round trips.
  int narrow_fetches = 0;
};

struct FetchStep {
  struct From {
    uint32_t switch_index = 0;
    double expected = 0;
    int64_t limit = 0;
  };
  int shift = 0;  // Of a sample thinner than the region's, or 0.
  std::vector<From> from;

  double Expected() const;
};

// How a view's pairs are spread over the switches that can be asked.
struct Entrances {
  Entrances() = default;
  Entrances(std::vector<uint32_t> askable, size_t switches,
            const std::function<uint64_t(uint32_t)>& pairs_at);

  // Its samples, if it is spread like that, by what the switches that were read have counted.
  double Guess(const KeyRecord& key) const;

  std::vector<uint32_t> largest_first;
  std::vector<double> shares;  // By switch.
};

class SpillFetcher {
 public:
  // The references are to a reader's members, which outlive it.
  SpillFetcher(Ledger& ledger, const program::Ask& blank, const std::vector<uint32_t>& askable,
               bool may_sample)
      : ledger_(ledger), blank_(blank), askable_(askable), may_sample_(may_sample) {}

  // Brings each key's `fewest` up to date. Call it after Ledger::Settle.
  void CountSamples();

  // None if fetching would not help, or if more switches should be read first.
  std::optional<FetchStep> Next(const KeyRecord& key, const FetchGoal& goal) const;

  // What would prove the count in a later window, if that were like this one.
  std::optional<FetchStep> Proof(const KeyRecord& key, int64_t bound) const;

  // A first sample from every switch, if the few that were read suggest that it proves the count.
  std::optional<FetchStep> LikelyProof(const KeyRecord& key, int64_t bound) const;

  // The thinnest sample that is likely to prove the count, from as few switches as have enough.
  std::optional<FetchStep> LikelySample(const KeyRecord& key, int64_t bound,
                                        const Entrances& entrances) const;

  // All that is left of the key's spills, where they would narrow its bounds.
  std::optional<FetchStep> Rest(const KeyRecord& key) const;

  // Whether some of what is unseen of the key was lost at a switch.
  bool HasLoss(const KeyRecord& key) const;

  void Take(KeyRecord& key, const FetchStep& step, RoundBuilder& round) const;

 private:
  std::vector<uint32_t> Holders(const KeyRecord& key) const;
  double HeldInSample(const KeyRecord& key, int shift) const;
  std::optional<int> CheapestLikelyShift(const KeyRecord& key, int64_t bound,
                                         double share = 1) const;
  std::optional<FetchStep> FromLargest(const KeyRecord& key, int64_t bound, bool afresh) const;
  std::optional<FetchStep> NewElements(const KeyRecord& key, int64_t bound,
                                       int narrow_fetches) const;

  std::optional<FetchStep> WholeSample(const KeyRecord& key, int64_t bound) const;
  bool MayDecide(const KeyRecord& key, int64_t bound, const FetchStep& rest) const;

  Ledger& ledger_;
  const program::Ask& blank_;
  const std::vector<uint32_t>& askable_;
  const bool may_sample_;
};

// The most elements that a fetch names, so that no switch sends them again.
inline constexpr int64_t kMaxKnownElements = 512;

}  // namespace needlepoint::fetch
