// Answers one query for one window, by asking switches round after round until the bounds decide.
#pragma once

#include <memory>
#include <vector>

#include "config/config.h"
#include "dataflow/relation.h"
#include "dataflow/split_query.h"
#include "dataflow/usage.h"
#include "pipeline/readout.h"
#include "query/result.h"

namespace needlepoint::dataflow {

// A query as it was laid out in one window. The pointers share ownership of the plan.
struct Layout {
  std::shared_ptr<const pipeline::Program> program;
  std::shared_ptr<const SplitQuery> query;
  std::vector<bool> outsiders;  // By switch, or empty: those that were not members in that window.
};

// What one run leaves for the next run of the same version. It only saves tuples: a run with an
// empty one is just as right.
class Hints;

struct RunSetup {
  const Topology* topology = nullptr;  // Outlives the run.
  Strategy strategy = Strategy::kNeedlepoint;
  Levers levers;
  Window window = 0;
  // By lag, from 0 to the query's lookback. No program: the window lies outside the timeline, and
  // had no packets.
  std::vector<Layout> layouts;
  std::vector<bool> drained;  // By switch, or empty. These are not asked, and not counted.
  bool coarse = false;        // Admitted at coarser refinement.
  int64_t reservation = 0;    // Tuples. A coarse query that cannot finish may stop at these.
  // The node cannot afford a summary from every switch for all its queries at once.
  bool sparing = false;
  std::shared_ptr<const Hints> hints;
  pipeline::Slices slices = pipeline::kAllSlices;  // Or one of the parts that Split gave.
};

struct Round {
  std::vector<std::vector<pipeline::Ask>> asks;  // By switch; empty if there are none at all.
  int64_t granted = 0;  // The most tuples that the sections can hold: each ask's limit, plus one.
};

struct Outcome {
  query::Result result;                // The caller sets query, version, start and labels.
  std::vector<pipeline::Focus> focus;  // For every switch, from window + 2, once committed.
  Usage usage;
  std::shared_ptr<const Hints> hints;
};

// What a run found for one part of a query's keys, to be sent to the query's owner.
struct PartOutcome {
  std::vector<Row> seen;          // As if the missing switches had no traffic.
  std::vector<uint32_t> missing;  // Switches.
  std::vector<Row> bounded;       // If any are missing: what holds whatever they saw.
  bool keyed = false;             // The rows keep Relation::key.
  std::optional<query::Reason> stopped;
  std::vector<pipeline::Focus> focus;
  std::vector<LeafUsage> leaves;

  int64_t Tuples() const;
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

  // Sections' `ask` indexes are into `asks`. Safe on any sections, and at any time before Finish: a
  // late answer brings a switch back.
  virtual void Absorb(uint32_t switch_index, const std::vector<pipeline::Ask>& asks,
                      const std::vector<pipeline::Section>& sections) = 0;

  // The switch is asked no more. If it never answered, the result names it.
  virtual void GiveUp(uint32_t switch_index) = 0;

  // `stopped` says why the caller stops early, if it does: kThrottled or kDeadline. The result has
  // at most `max_rows` rows and as many affected entries; past that it is degraded.
  virtual Outcome Finish(std::optional<query::Reason> stopped, size_t max_rows) = 0;

  // Between rounds: two to `helpers` parts for other nodes to run, if the rest of the run is too
  // much for `budget` and its keys can be divided; otherwise none. A run splits once at most, and a
  // part never does.
  virtual std::vector<pipeline::Slices> Split(int64_t budget, size_t helpers) = 0;

  // In place of Finish, for a part. It holds at most `max_tuples`, or three.
  virtual PartOutcome FinishPart(std::optional<query::Reason> stopped, int64_t max_tuples) = 0;

  // Takes the answer for one or more parts, of the same layouts. The run goes on with the parts
  // that it has not adopted, so losing one only costs precision. Repeats are ignored.
  virtual void Adopt(pipeline::Slices slices, PartOutcome part) = 0;
};

}  // namespace needlepoint::dataflow
