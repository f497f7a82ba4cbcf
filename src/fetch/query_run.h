// Answers one query for one window, by asking switches round after round until the bounds decide.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "bounds/relation.h"
#include "bounds/split_query.h"
#include "config/config.h"
#include "fetch/kept_rows.h"
#include "fetch/usage.h"
#include "program/readout.h"
#include "query/result.h"

namespace needlepoint::fetch {

// A query as it was laid out in one window. The pointers share ownership of the plan.
struct Layout {
  std::shared_ptr<const program::Program> program;
  std::shared_ptr<const bounds::SplitQuery> query;
  std::vector<bool> outsiders;  // By switch, or empty: drained, or no member, in all of it.
  bool before_start = false;    // The window is earlier than the timeline's first.
  // For each switch that was in service in only a part of a long window: see
  // program::MarkOfAbsence.
  std::map<uint32_t, uint64_t> absences;
  bool unknown = false;  // It has no program, as a replay skipped it, but it may have had packets.
  std::vector<uint32_t> drained;  // The switches that were, in any part of it.

  bool MayHaveThreshold() const;  // For some keys at least: see bounds/threshold.h.
};

// What one run leaves for the next run of the same version. It only saves tuples: a run with an
// empty one is just as right.
class Hints;

struct RunSetup {
  const Topology* topology = nullptr;  // Outlives the run.
  Strategy strategy = Strategy::kNeedlepoint;
  Levers levers;
  Window window = 0;
  // By lag, from 0 to the query's lookback. No program: the window lies outside the timeline.
  std::vector<Layout> layouts;
  // By switch, or empty: in any part of the window. A long window leaves out only its layout's
  // outsiders.
  std::vector<bool> drained;
  bool coarse = false;  // Admitted at coarser refinement.
  // The node cannot afford a summary from every switch for all its queries at once.
  bool sparing = false;
  std::shared_ptr<const Hints> hints;
  program::Slices slices = program::kAllSlices;  // Fewer make the run a part: see parts.h.
  int64_t last_place = 0;  // Of a part: a guess at the rank of the last row of a `top`.
  bool scattered = false;  // Of a band: its prefixes may be too many to name.
  std::shared_ptr<const Earlier> earlier;      // Without it, `earlier` may give any rows.
  std::map<uint32_t, Window> link_down_since;  // By switch. Only Assemble reads it.
  double sampling_chance = kSamplingChance;
  uint32_t level = ~0U;  // The protocol level of the nodes that may read its findings.

  // The query's window that lies so many of its own back, and the reverse.
  Window WindowAt(int lag) const { return window - lag * layouts[0].query->period.windows; }
  int64_t LagOf(Window earlier) const {
    return (window - earlier) / layouts[0].query->period.windows;
  }
  bool HasLocalBounds() const { return strategy == Strategy::kNeedlepoint && levers.local_bounds; }
};

struct Round {
  std::vector<std::vector<program::Ask>> asks;  // By switch; empty if there are none at all.
  int64_t granted = 0;  // The most tuples that the sections can hold: each ask's limit, plus one.
};

struct Outcome {
  query::Result result;               // The caller sets query, version, start and labels.
  std::vector<program::Focus> focus;  // For every switch, from window + 2, once committed.
  Usage usage;
  std::shared_ptr<const Hints> hints;
  KeptWindow kept;
};

// Of a run that read sampled switches.
struct SampledFindings {
  // Takes in those of another part or band.
  void Add(const SampledFindings& other) {
    switches = std::max(switches, other.switches);
    unchecked = std::max(unchecked, other.unchecked);
    one_in = std::max(one_in, other.one_in);
    awaited = std::max(awaited, other.awaited);
  }

  uint32_t switches = 0;  // See query::Sampling.
  uint32_t unchecked = 0;
  uint32_t one_in = 1;
  std::vector<bounds::Row> estimate;  // As `seen` would be if the estimates were the truth.
  std::optional<uint32_t> awaited;    // See program::Sampled.
  // As `seen` would be if the sampled switches had only the packets that their samples prove. It is
  // left out where that makes no further row certain, and below level 4.
  std::optional<std::vector<bounds::Row>> least;
};

// What a run found: the rows of its last step, within bounds. See assemble.h.
struct Findings {
  program::Slices slices = program::kAllSlices;
  uint32_t divided_leaf = 0;         // Of a part, like the next.
  std::optional<int64_t> top_floor;  // If the owner applies `top`: see TopFloor.

  std::vector<bounds::Row> seen;     // As if the missing switches had no traffic.
  std::vector<uint32_t> missing;     // Switches.
  std::vector<uint32_t> partial;     // Those of them, or of all if it `stopped`, that reported.
  std::vector<bounds::Row> bounded;  // If any are, or the past is in doubt: whatever is unknown.
  std::optional<bounds::ColumnSet> key;  // See Relation.
  std::optional<query::Reason> stopped;
  std::vector<program::Focus> focus;
  Usage usage;
  std::vector<uint32_t> missing_earlier;   // From the windows that `earlier` reads.
  std::optional<SampledFindings> sampled;  // From level 3 on.

  bool HasBounded() const {
    return !missing.empty() || !missing_earlier.empty() || !bounded.empty();
  }
  const std::vector<bounds::Row>& Least() const {
    return sampled && sampled->least ? *sampled->least : seen;
  }
  int64_t Tuples() const;                       // When it is sent to another node.
  bool HasSomeOf(uint32_t switch_index) const;  // Whether any of its packets went into the rows.
  // Marks finished findings as `stopped`, and keeps what HasSomeOf says of so many switches.
  void Stop(query::Reason reason, uint32_t switches);
};

struct Conclusion {
  Findings findings;
  std::shared_ptr<const Hints> hints;
};

inline constexpr int64_t kAmpleBudget = int64_t{1} << 40;

// What an exact result would still take.
struct Demand {
  int64_t round = 0;       // What Wanted gives for kAmpleBudget.
  int64_t withheld = 0;    // Tuples for the entries that switches had no room to list.
  bool futile = false;     // Its cells are full of small keys, which no question can rule out.
  bool divisible = false;  // It is about many keys, so parts would each take less.
  int64_t held = 0;        // Of `round`: spills and packets that switches have said they hold.
  int64_t least = 0;       // Of `round`: its first sample, which proves nothing if it is cut off.
  bool blind = false;      // It has yet to list its view, so the answers so far say little.
  bool follows = false;    // Some of `round` is about other views than the leading one.
  bool named = false;      // Most of its rows are certain, so it lacks mainly their values.
  int64_t certain = 0;     // Rows, on the switches that have answered.
};

// No I/O and no clock. Call Next, then Absorb for each switch that answers and GiveUp for each that
// does not, until Wanted is 0 or time or budget runs out; then Finish.
class QueryRun {
 public:
  static std::unique_ptr<QueryRun> Create(RunSetup setup);
  virtual ~QueryRun() = default;

  // The grant that the next round would like; 0 when asking more cannot help. `budget` is all that
  // the run may still spend: it does not begin what it cannot finish within that.
  virtual int64_t Wanted(int64_t budget) = 0;

  // Whether the budget that Wanted was last given is too little for the run to end exact.
  virtual bool FallsShort() const = 0;

  // The round that Wanted just priced, cut down to `grant` if need be, most useful parts first. A
  // grant of under two tuples a switch may buy no asks.
  virtual Round Next(int64_t grant) = 0;

  // The same without its questions about the leading view, which another run is reading.
  virtual Round NextOfFollowers(int64_t /*grant*/) { return {}; }

  // Sections' `ask` indexes are into `asks`. Safe on any sections, and at any time before Finish: a
  // late answer brings a switch back.
  virtual void Absorb(uint32_t switch_index, const std::vector<program::Ask>& asks,
                      const std::vector<program::Section>& sections) = 0;

  // The same for the answer to a run that shares this one's reads. It must be given them all.
  virtual void Overhear(uint32_t switch_index, const std::vector<program::Ask>& asks,
                        const std::vector<program::Section>& sections) {
    Absorb(switch_index, asks, sections);
  }

  // The switch is asked no more. If it never answered, the result names it.
  virtual void GiveUp(uint32_t switch_index) = 0;

  // The last asks of the switch are taken back, so it is not to blame for their lack of an answer.
  virtual void Withdraw(uint32_t switch_index) = 0;

  // Between rounds. The switch counts packets that another has counted, so the two cannot be
  // added up.
  virtual void NoteRecounts(uint32_t /*switch_index*/) {}

  // Between rounds. A rough guess, from what switches have withheld and the rows still in doubt.
  virtual Demand Outlook() = 0;

  // Between rounds. Its `seen` holds whatever the switches that have not answered will say. The run
  // goes on as if it had not been asked.
  virtual Findings Proved() { return {}; }

  // Between rounds. The focus that Finish would give now. The run may go on.
  virtual std::vector<program::Focus> Focus() { return {}; }

  // Into how many parts the query can be divided; 1 if it cannot be.
  virtual size_t SliceCount() const = 0;

  // Whether its steps have been slow, however few tuples it has taken.
  virtual bool IsCostly() const { return false; }

  // Those that count towards some of its leaves and not others: see second_pass.h.
  virtual std::set<uint32_t> UnevenSwitches() const { return {}; }

  // Whether it can estimate what those switches lack, and its answer if it does: see second_pass.h.
  virtual bool CanEstimate() const { return false; }
  virtual bounds::Relation EstimatedAnswer() { return {}; }

  // `stopped` says why the caller stops early, if it does: kThrottled or kDeadline.
  virtual Conclusion Finish(std::optional<query::Reason> stopped) = 0;
};

}  // namespace needlepoint::fetch
