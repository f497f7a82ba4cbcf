// One random test of the per-window path: planner, data planes, stream side and result.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "program/program.h"
#include "property/random_traffic.h"

namespace needlepoint::property {

enum class Outage : uint8_t {
  kSilent,     // The switch does not answer for the window.
  kRestarted,  // It counted only the window's second half, and says so.
  kForgotten,  // It answers that it does not have the window.
  kDropped,    // It lacks the window's first few packets, and says how many.
};

// The time at the start of its window whose packets the switch does not report.
inline Nanos TimeLost(Outage outage, Nanos window_length) {
  if (outage == Outage::kDropped) return window_length / 40;
  return outage == Outage::kRestarted ? window_length / 2 : window_length;
}

struct Trial {
  uint64_t seed = 0;
  Config config;
  Topology topology;
  Timeline::Stretch windows;
  std::vector<MemoryPacket> packets;
  std::vector<MemoryPacket> training;
  std::vector<std::string> queries;
  size_t late_queries = 0;  // The last so many are admitted after the first window.
  std::map<std::pair<uint32_t, Window>, Outage> outages;

  // What one query may spend in a window, and in a round. Without a budget, its reservation.
  std::optional<int64_t> budget;
  int64_t grant = 1'000'000;
  size_t max_rows = 1'000'000;
  size_t helpers = 0;         // Nodes that may take parts of a run.
  bool squeezed = false;      // Each plan's regions are cut down at random before switches get it.
  bool skipping = false;      // Distinct tables get skip entries, and switches lists of their own.
  bool shared = false;        // Each query runs twice, and the two runs share their reads.
  bool late = false;          // Runs go on without some answers, which come later.
  bool drawn = false;         // Each plan's distinct tables are cut down by Crowd.
  bool zooming = false;       // Plans get small rows by prefix, and switches zooms of their own.
  int workers = 1;            // Of each switch. Several take turns, and are previewed in between.
  bool saturating = false;    // Counts by address get narrow counters.
  bool last_drained = false;  // The last switch is no member.
  // The last so many switches answer from the data plane of the one before them, to save memory.
  // Like it they have no packets, and they share its outages.
  uint32_t idle_copies = 0;
  std::map<uint32_t, uint32_t> one_in;  // By switch, for those that see only a sample.
  bool must_be_exact = false;

  // Where it is known, by query: the body of one for the keys that pass its threshold, or none.
  std::map<std::string, std::optional<std::string>> thresholds;
  bool must_suspect = false;  // Every row that such a query has on the switches that reported.
  Window unkept = kNever;     // Its rows for `earlier` are lost.

  struct Flood {
    Window window = 0;
    Prefix victim;
  };
  bool judges_alerts = false;
  std::optional<Flood> flood;  // It saturates any narrow cell.
};

// Limits, budgets and switches are ample and sound, so nothing may be refused or degraded.
Trial AmpleTrial(uint64_t seed);

// Any strategy and levers, with tiny registers and budgets, and switches that fail.
Trial HarshTrial(uint64_t seed);

// Sound switches and an ample budget, but squeezed plans: many keys share each cell.
Trial CrowdedTrial(uint64_t seed);

// Squeezed plans and short budgets, so that runs are divided among helpers; some switches fail.
Trial DividedTrial(uint64_t seed);

// The same, with queries of one to three tables whose owners have much left to do.
Trial MergedTrial(uint64_t seed);

// Ample limits, and queries that compare listed rows with their past.
Trial ListedPastTrial(uint64_t seed);

// Distinct counts whose switches skip elements: those that runs choose, and others at random.
Trial SkippingTrial(uint64_t seed);

// Distinct counts with thresholds of hundreds, and keys on both sides of them in crowded cells, so
// that runs draw. Some switches fail, lose spills or skip, and some runs are divided or shared.
Trial DrawingTrial(uint64_t seed);

// Floods across whole nets, under counts by address that zoom into them. Switches miss some of what
// they are asked to pin and zoom into.
Trial ZoomingTrial(uint64_t seed);

// The same with rarer keys, scopes and measures. Switches often have several workers or narrow
// counters, and one may be drained.
Trial OddZoomingTrial(uint64_t seed);

// A crowded, divided or skipping one, or an ample one, with runs that share their reads.
Trial SharedTrial(uint64_t seed);

// One of the other kinds, whose runs go on without late switches.
Trial LateTrial(uint64_t seed);

// An ample, harsh, crowded or divided one, whose queries look their thresholds up by address.
Trial BandedTrial(uint64_t seed);

// Many switches fail, under queries whose rows a missing switch leaves in doubt. Half of the trials
// have ample limits.
Trial OutageTrial(uint64_t seed);

// One of the other kinds, with switches that drop a few packets. So the bounds have little slack.
Trial DroppingTrial(uint64_t seed);

// One of the other kinds, in which some switches see only a sample of their packets.
Trial SampledTrial(uint64_t seed);

// One of the other kinds, in which most queries have windows of their own.
Trial LongWindowTrial(uint64_t seed);

// One of the other kinds, whose queries read their own earlier rows.
Trial EarlierTrial(uint64_t seed);

// One of the other kinds, whose queries group by what they look up for an address.
Trial RoutedTrial(uint64_t seed);

// One of the other kinds, on so many switches. A few dozen have packets.
Trial WideTrial(uint64_t seed, uint32_t switches);

// One of the other kinds, or a flood of one window on a planner's narrow cells. Its alerts are
// judged.
Trial AlertingTrial(uint64_t seed);

// Cuts more regions out of the tables that can have several, inside the routes of others.
void Subdivide(program::Program& program, Dice& dice);

// Regions that a planner would hardly choose, but that readers must still bound.
void Squeeze(program::Program& program, Dice& dice);

// Leaves distinct tables few cells, and often enough spills to tell their keys apart.
void Crowd(program::Program& program, Dice& dice);

// Gives every table that can have them small rows by prefix and by host, and often few pins.
void SqueezeZoomRows(program::Program& program, Dice& dice);

// Those of the tables that count by address, so that floods saturate them.
void NarrowCounters(program::Program& program, Dice& dice);

// For a person who is looking into a failure.
std::string Describe(const Trial& trial);

}  // namespace needlepoint::property
