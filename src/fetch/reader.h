// Reads one view in one window for a QueryRun: holds what is known, and knows what to ask next.
#pragma once

#include <algorithm>
#include <vector>

#include "bounds/relation.h"
#include "fetch/query_run.h"
#include "fetch/round_builder.h"
#include "fetch/sampled_part.h"
#include "fetch/skipper.h"
#include "fetch/spill_fetcher.h"
#include "fetch/view_map.h"

namespace needlepoint::fetch {

// Something in a reader that a row depends on.
struct Doubt {
  enum class About : uint8_t {
    kKey,
    kCrowd,      // The keys with no name yet, in the crowded cells that share a row.
    kRemainder,  // Whatever no switch has mentioned.
    kFullPin,    // A key that stayed in doubt though it was pinned. Only in a finished run's rows.
    kBand,       // The row is of the band with this index. Only in findings: see band_scopes.h.
  };
  uint32_t reader = 0;  // Of 23 bits.
  About about = About::kRemainder;
  uint32_t index = 0;

  uint64_t Pack() const {
    return uint64_t{reader} << 40 | static_cast<uint64_t>(about) << 32 | index;
  }
  static Doubt Unpack(uint64_t bits) {
    return {static_cast<uint32_t>(bits >> 40), static_cast<About>(static_cast<uint8_t>(bits >> 32)),
            static_cast<uint32_t>(bits)};
  }
};

// What can be done about a doubt, cheapest first. A row gets the first that any of its doubts
// offers.
enum class Remedy : uint8_t {
  kScan,     // List the entries over each switch's share of the threshold.
  kTighten,  // Ask again with lower cutoffs. Costs nothing if the switches stay silent.
  kRead,     // Ask every switch for all that it has.
  kFetch,    // Pull spills.
  kRefine,   // Go on with a distinct count that has passed its bound, or is dear to settle.
  kWiden,    // Give up the threshold, or scan a view that was to be read by key.
  kNone,
};

struct Proposal {
  Remedy remedy = Remedy::kNone;
  Doubt doubt;
  bool only_values = false;  // Every row that it serves is already certain to be there.
  double urgency = 0;        // Larger goes first when the budget is short.
  bool decisive = false;     // No row that it serves can be certain while this doubt stands.
  bool lossy = false;  // Some of the key's packets are beyond recall, so its value cannot be exact.
  bool dear = false;   // It fetches many spills.
  bool has_turn = false;  // It goes before those of any urgency: see sweep.h.
};

// What a keyed reader leaves for the next window's.
struct ReaderHints {
  struct Standing {
    program::Key cell;
    uint64_t cutoff = 0;
    Window expires = 0;
  };
  struct AtSwitch {
    std::optional<program::Summary> summary;  // The latest, of any window.
    uint32_t entries = 0;
    std::vector<Standing> standing;
  };
  // A key to ask about in the first round.
  struct Watched {
    program::Key key;
    bool everywhere = false;  // With cutoffs, if what it showed leaves room for any.
    int64_t shown = 0;        // To the scan.
    int64_t answers = 0;      // Switches that had it and did not list it.
    std::vector<uint32_t> at;
    FetchStep fetch;
    int64_t likely_under = 0;
  };
  // What a view that may be drawn from took, when it was last read in each way.
  struct Prices {
    double scan = 0;
    double draw = 0;
  };
  uint64_t view = 0;
  program::Slices slices = program::kAllSlices;
  std::vector<AtSwitch> switches;
  int64_t top_threshold = 0;
  double cutoff_share = 0;
  bool lists_all = false;
  Prices prices;
  std::vector<program::Key> warm;  // Sorted.
  int64_t enough = 0;              // See Aim.
  std::vector<Watched> watched;
  Skipper::Lessons skipping;
  std::optional<int64_t> sampled_quiet;  // The quiet bound, where samples made it lower.
  // The only facts among these: so many elements each key was proved to have in that window.
  Window window = 0;
  absl::flat_hash_map<program::Key, int64_t> fewest;

  // Blank for a switch that has joined since.
  const AtSwitch& At(uint32_t s) const {
    static const AtSwitch kBlank;
    return s < switches.size() ? switches[s] : kBlank;
  }
};

class Hints {
 public:
  std::vector<ReaderHints> readers;
  bool exact = false;
  bool throttled = false;
  int64_t named_of_more = 0;  // Its certain rows, if it had no tuples to decide the others.
  std::vector<std::shared_ptr<const Hints>> bands;  // In place of all else. Some may be null.
  Window window = kNever;  // Of the run, which these switches were missing from.
  std::vector<uint32_t> missing;
};

// Which rows to give.
enum class Assume : uint8_t {
  kEstimates,    // As the next, and as if sampled switches' estimates were true. Only to steer by.
  kOnlyPresent,  // As if the switches that are absent had no traffic.
  kNothing,
  kLeast,  // As kOnlyPresent, and as if sampled switches had only what their samples prove.
};

struct ReaderSetup {
  const RunSetup* run = nullptr;
  const program::Program* program = nullptr;
  const program::View* view = nullptr;
  std::vector<uint32_t> switches;  // Those that it reads, in order.
  uint32_t index = 0;
  Window window = 0;
  bool summarize = false;
  const ReaderHints* hints = nullptr;
};

// Its public calls name switches as the run does. Within, each is its place in `switch_ids`.
class Reader {
 public:
  explicit Reader(const ReaderSetup& setup);
  virtual ~Reader() = default;

  bool Reads(const program::Ask& ask) const;
  // `section` is null if the switch left it out.
  void Absorb(uint32_t switch_index, const program::Ask& ask, const program::Section* section);

  // `silent` switches have never answered the run; `unreachable` ones are asked no more.
  void SetReach(const std::vector<bool>& silent, const std::vector<bool>& unreachable);

  // Switches that lack packets. One that counted only some of them is still read.
  std::vector<uint32_t> Missing() const;

  // Switches whose first answer had this state.
  std::vector<uint32_t> AnsweredAs(program::Section::State state) const;
  // Whether the switch with this id has said so: see program::Section.
  bool IsSteady(uint32_t id) const { return std::ranges::count(steady_, id) > 0; }

  virtual bounds::Relation Rows(const bounds::Leaf& leaf, Assume assume) = 0;
  virtual Proposal Propose(const Doubt& doubt) = 0;
  virtual void Pursue(const Proposal& proposal, RoundBuilder& round) = 0;
  // Whether it is partway through reading all of its view.
  virtual bool IsMidScan() = 0;
  virtual void Report(LeafUsage& usage);
  virtual ReaderHints Lessons() const;

  // Asks for summaries where the round does not already.
  void Summarize(RoundBuilder& round);
  // Of an earlier window, at the switches that may lack it. The others answer with silence. So a
  // second pass can begin before the first has spent the tuples.
  void AskWhoLacksWindow(RoundBuilder& round);

  // Adds to the first round what the last window suggests will be needed.
  virtual void Anticipate(RoundBuilder& /*round*/) {}

  uint32_t index() const { return setup_.index; }
  Window window() const { return setup_.window; }
  const ViewMap& map() const { return map_; }
  const SampledPart& sampled() const { return sampled_; }
  const std::vector<uint32_t>& switch_ids() const { return setup_.switches; }

 protected:
  virtual void Take(uint32_t switch_index, const program::Ask& ask,
                    const program::Section& section) = 0;
  // The answer to an ask about other slices than the reader's, which proves nothing.
  virtual void TakeAsHint(uint32_t /*switch_index*/, const program::Section& /*section*/) {}

  uint32_t switches() const { return states_.size(); }
  bool IsAskable(uint32_t s) const { return s < is_askable_.size() && is_askable_[s]; }
  Doubt About(Doubt::About about, uint32_t index = 0) const { return {setup_.index, about, index}; }

  // Packets that no counter has, and that no estimate allows for. It may be kUnbounded.
  uint64_t MostMissed(Assume assume) const;

  using Summary = program::Summary;

  const ReaderSetup setup_;
  const ViewMap map_;
  program::Ask blank_;
  SampledPart sampled_{*setup_.run, map_.table()};
  std::vector<bool> absent_;
  std::vector<uint32_t> askable_;
  std::vector<std::optional<Summary>> summaries_;

 private:
  // Whether it is drained, or was no member in this window.
  bool IsLeftOut(uint32_t s) const;

  std::vector<std::optional<program::Section::State>> states_;
  std::vector<uint64_t> dropped_;
  std::vector<uint32_t> steady_;
  std::vector<bool> is_askable_;
  std::vector<bool> lost_;  // The switch no longer has the snapshot that it first answered from.
};

}  // namespace needlepoint::fetch
