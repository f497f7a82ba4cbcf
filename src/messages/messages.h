// What nodes say to each other. Any message may be lost, delayed, reordered or repeated.
#pragma once

#include <array>
#include <compare>
#include <limits>
#include <map>
#include <string>
#include <variant>
#include <vector>

#include "dataflow/query_run.h"
#include "pipeline/readout.h"

namespace needlepoint::messages {

// The protocol's version follows the types inside Message by itself. Raise this when only their
// meaning changes.
inline constexpr int kProtocolRevision = 1;

enum class Role : uint8_t { kSwitch, kStream, kPlanner, kConductor };

struct NodeId {
  Role role = Role::kSwitch;
  uint32_t index = 0;
  auto operator<=>(const NodeId&) const = default;
};

// "switch", "stream", "planner" or "conductor".
constexpr std::string_view RoleName(Role role) {
  constexpr std::array<std::string_view, 4> kNames = {"switch", "stream", "planner", "conductor"};
  return static_cast<size_t>(role) < kNames.size() ? kNames[static_cast<size_t>(role)] : "unknown";
}

// Stream node to switch. One that comes before `window` is sealed waits for that, until it expires.
struct Pull {
  uint64_t id = 0;
  Window window = 0;  // The latest that is asked about.
  Nanos sent = 0;
  Nanos expires = 0;  // The grant lapses then, so no answer may leave later.
  std::vector<pipeline::Ask> asks;
  // Of all the sections. Most asks get silence, so this may be far less than their limits add up
  // to.
  int64_t max_tuples = std::numeric_limits<int64_t>::max();
};

// One tuple, besides its sections.
struct Report {
  uint64_t id = 0;
  Window window = 0;
  Nanos clock = 0;           // The switch's, on sending.
  Nanos counting_since = 0;  // Without a gap.
  Window plan_from = 0;      // Of the plan that `window` ran under.
  std::vector<pipeline::Section> sections;
  uint32_t asks_left = 0;  // The last ones, from the first whose section did not fit.
};

// Stream node to switch, after a commit.
struct Committed {
  Window focus_from = 0;
  std::vector<pipeline::Focus> focus;
  Window oldest_needed = 0;  // By the sender, or by any query that it may take over.
};

// Between stream nodes; each counts as one tuple. A node that doubts its clock does not answer.
struct Ping {
  Nanos sent = 0;
};
struct Pong {
  Nanos sent = 0;     // The ping's.
  Nanos clock = 0;    // The answering node's.
  bool able = false;  // It reaches the store and most switches.
  Nanos trace = 0;    // Its trace time, which is not its clock in an unpaced replay.
  // Of its share, the tuples that are taken or about to be. None if it can run no part.
  std::optional<int64_t> load;
  uint64_t part = 0;                // The one that it holds for the asking node; 0 if none.
  std::optional<Nanos> part_ready;  // Since when that is over, in trace time.
  // A Bloom filter of the queries that were just throttled there, which a successor serves last.
  uint64_t throttled = 0;
};

// Asks a peer to run a part of a query's keys, in place of any that it runs for the sender.
struct Delegate {
  uint64_t id = 0;
  std::string query;
  Window window = 0;
  int64_t plans = 0;  // The store's revision of the plans up to `window`.
  pipeline::Slices slices = 0;
  Nanos from = 0;  // In trace time, like the next.
  Nanos deadline = 0;
  bool has_others = false;  // The owner knows of other peers with room, should this one decline.
};

// Ends a part's run, and grants its answer.
struct Collect {
  uint64_t id = 0;
  int64_t max_tuples = 0;  // Of the outcome.
  Nanos expires = 0;       // As a Pull's.
};

struct Part {
  uint64_t id = 0;
  std::optional<dataflow::PartOutcome> outcome;  // None if the peer learned nothing.
  std::vector<uint32_t> unheard;                 // Switches that it asked in vain.

  int64_t Tuples() const { return 1 + (outcome ? outcome->Tuples() : 0); }
};

// Stream node to every planner, after its commits for a window.
struct UsageReport {
  struct Entry {
    std::string query;
    int64_t version = 0;
    dataflow::Usage usage;
    Nanos delay = 0;  // From the window's close to the commit.
  };
  Window window = 0;
  std::vector<Entry> entries;
  int64_t tuples = 0;  // All that the node took in since its last report.
  int64_t tuple_bytes = 0;
  std::map<int64_t, int64_t> tuples_by_tenth;  // The same, by tenth of a second of trace time.
  int64_t peak_tuples_per_second = 0;          // Over any one-second span.
};

// An unpaced replay has a conductor in place of a clock. It lets switches run a window only once
// the window two before is finished, and stream nodes only once every switch has sealed it.
// Repeated until it is answered; a node that is already done answers again.
struct Proceed {
  Window window = 0;
  // The store's revision of the latest plan that can matter to it, which spares nodes a reading of
  // the store. 0 if it is not known.
  int64_t plans = 0;
};
struct Done {
  Window window = 0;
  int64_t packets = 0;  // From a switch: all that it has processed.
  UsageReport usage;    // From a stream node.
  int64_t plans = 0;    // From a planner: as in Proceed, as far as it knows.
};

// Switch to a planner or a stream node, once in this period. It is answered at once, and again
// when the plans change.
inline constexpr Nanos kWatchPeriod = kSecond;
struct WatchPlans {
  int64_t revision = 0;  // Of the list that the switch has.
};
struct Origin {
  Window first_window = 0;
  Nanos wall = 0;     // When that window begins.
  std::string epoch;  // Changes when the store is restored.
  bool operator==(const Origin&) const = default;
};
struct PlanList {
  bool fresh = false;            // The sender reaches the store.
  std::optional<Origin> origin;  // None until the cluster has started.
  int64_t revision = 0;          // The store's, of the plan that was published last.
  // The first window and the body's name of each. Empty if the switch has this revision.
  std::vector<std::pair<Window, std::string>> plans;
};

struct FetchPlan {
  std::string body;
  uint64_t base = 0;  // A hash of the program that the switch loaded last; 0 if there is none.
};
struct PlanProgram {
  std::string body;
  uint64_t base = 0;  // What `packed` is a patch for; 0 if it is whole.
  uint64_t size = 0;  // When unpacked.
  std::string packed;
};

// To a planner, from a node whose entry in its own cluster file is not in the plans. Repeated.
struct Enroll {
  Role role = Role::kSwitch;
  std::string id;  // A switch's name, or a stream node's number.
  std::string address;
  std::string site;  // Empty if the file gives none.
};

// Answered by a node's process, not by its role, and so also before the role has started.
struct Probe {};
struct Vitals {
  enum class Stage : uint8_t { kLoading, kReady, kRunning };
  Stage stage = Stage::kLoading;
  uint64_t incarnation = 0;  // The counts below start again when it changes.
  int64_t pid = 0;
  Nanos cpu = 0;
  int64_t peak_memory_bytes = 0;
  int64_t packets = 0;
  std::vector<std::string> refusals;  // Of a scenario's changes, for a person.
};

using Message =
    std::variant<Pull, Report, Committed, Ping, Pong, UsageReport, Proceed, Done, Probe, Vitals,
                 Delegate, Collect, Part, WatchPlans, PlanList, FetchPlan, PlanProgram, Enroll>;

}  // namespace needlepoint::messages
