// What nodes say to each other. Any message may be lost, delayed, reordered or repeated.
// docs/internals/protocol.md says how these types may change.
#pragma once

#include <array>
#include <compare>
#include <limits>
#include <map>
#include <string>
#include <variant>
#include <vector>

#include "base/proto_bulk.h"
#include "fetch/query_run.h"
#include "program/digest.h"
#include "program/readout.h"
#include "protocol/timeline_report.h"

namespace needlepoint::protocol {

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

// One request's place in a pull. The switch sends its answer until the report holds `credit`
// tuples, those of earlier turns included, and queues the rest.
struct Turn {
  uint32_t asks = 0;  // They are the pull's next ones, unless there is a ticket.
  uint32_t credit = 0;
  uint32_t spare = 0;   // An ask may exceed its limit by so much, if nothing is then withheld.
  uint64_t ticket = 0;  // Of a queued answer to go on with. It serves once.
  // The answer is to end where the credit does, as if the asks' limits had been that low.
  bool may_cut = false;
};

// The cluster's windows that make one of a query's.
struct WindowSpan {
  bool IsLong() const { return first < last; }

  Window first = 0;
  Window last = 0;
  auto operator<=>(const WindowSpan&) const = default;
};

// Of a live switch's packets in all of a long window: see packet/transit_sample.h.
struct LongSample {
  WindowSpan span;
  std::vector<uint64_t> marks;
};

// Switches say why they have not answered, and stream nodes which switches they miss.
inline constexpr uint32_t kWitnessLevel = 4;

// Stream node to switch. It is answered at most once. One that comes before `window` is sealed
// waits for that, until it expires.
struct Pull {
  uint64_t id = 0;
  Window window = 0;  // The latest that is asked about.
  Nanos sent = 0;
  Nanos expires = 0;  // The credit lapses then, so no section may leave later.
  std::vector<program::Ask> asks;
  std::vector<Turn> turns;  // By rank.
  // If the switch's clock is before this or past `expires` on arrival, it reports only its clock.
  Nanos earliest = std::numeric_limits<Nanos>::min();
  bool time_agreed = false;        // `sent` is the cluster's time, and not the sender's best guess.
  std::string packed_asks;         // In place of `asks`: see key_book.h.
  std::optional<bool> has_sample;  // Set if the sender has the switch's of `window`.
  // The last window in which the switch was found to count another's packets. It passes that on.
  std::optional<Window> recounted;
  std::optional<std::vector<WindowSpan>> has_long_samples;  // Of those that the asks may read.
  // Of results that name the switch for that, for its recording. From kVerdictLevel on.
  std::optional<WindowSpan> recounted_windows;
  // If it expires while it waits, the switch is to say so. From kWitnessLevel on.
  std::optional<bool> wants_excuse;
};

// One tuple, besides its sections.
struct Report {
  // Only a finished answer proves anything, by its records or by its silence.
  enum class Progress : uint8_t { kForgotten, kQueued, kFinished };

  uint64_t id = 0;
  Window window = 0;
  Nanos clock = 0;           // The switch's, on sending.
  Nanos counting_since = 0;  // Without a gap.
  Window plan_from = 0;      // Of the plan that `window` ran under.
  // Pieces of answers: see pieces.h. Asks are numbered through all the turns.
  std::vector<program::Section> sections;
  std::vector<Progress> turns;
  uint64_t first_ticket = 0;  // The queued answers have this and the next ones, in turn.
  int64_t queued_tuples = 0;  // In all of those.
  bool only_clock = false;    // The pull came too early or too late, and gets no other answer.
  Window holds_from = std::numeric_limits<Window>::min();  // It has no earlier window, for good.
  // The cluster's time, carried forward from when the switch's clock last agreed with it.
  std::optional<Nanos> carried_time;
  bool lacks_keys = false;  // Of the node's KeyBook.
  // Of a live switch's packets in `window`: see packet/transit_sample.h. From level 2 on.
  std::optional<std::vector<uint64_t>> sample;
  std::optional<Window> recounted;  // The latest that a pull has named.
  // For the long tables that it asked about. From level 3 on.
  std::optional<std::vector<LongSample>> long_samples;
  // Of the last to fail, of its links that are down now. From level 3 on.
  std::optional<Window> link_down_since;
  // With `only_clock`: the pull has waited in vain for its window to be sealed.
  std::optional<bool> unsealed;
};

// Stream node to switch, after a window's runs or an audit.
struct Committed {
  Window focus_from = 0;  // With no focus, all results before this window are committed.
  std::vector<program::Focus> focus;
  Window oldest_needed = 0;  // By the sender, or by any query that it may take over.
  std::string packed_focus;  // In place of `focus`: see key_book.h.
};

// Stream node to switch, from level 3 on: a standing request for the open window's counts of keys
// that may be about to pass a threshold. It replaces the node's earlier ones.
struct WatchCounts {
  struct Item {
    program::DigestAsk ask;
    uint64_t threshold = 0;  // Network-wide.
  };
  Nanos sent = 0;
  Nanos expires = 0;
  std::vector<Item> items;
  // The switch may send so many digests in all, counting those that it has sent since `heard` by
  // its own clock.
  uint32_t credit = 0;
  Nanos gap = 0;  // It spreads them out by so much each, but for a burst of the credit.
  Nanos heard = 0;
};

// Each digest is a tuple. There is no mark besides, as silence proves nothing.
struct Digests {
  Window window = 0;
  Nanos clock = 0;  // The switch's, on sending.
  std::vector<program::Digest> digests;
  std::optional<std::vector<uint64_t>> sample;  // As in a Report, of the window so far.
};

// Between stream nodes; each counts as one tuple. A node that may be ahead of the time does not
// answer.
struct Ping {
  Nanos sent = 0;
  std::vector<uint32_t> unheard;  // The switches that fail to answer the sender.
};
struct Pong {
  Nanos sent = 0;                 // The ping's.
  Nanos clock = 0;                // The answering node's.
  bool reaches_switches = false;  // Most of them, and any that a peer does.
  bool able = false;              // And the store too.
  std::vector<uint32_t> heard;    // Those of the ping's switches that answer this node.
  // Those that fail to answer this node too. It does not know of the rest yet. From kWitnessLevel.
  std::optional<std::vector<uint32_t>> unheard;
};

// How a run stands in the contest for tuples.
struct Priority {
  int64_t reserved = 0;
  int64_t worth = 1;            // Of an exact result.
  bool all_or_nothing = false;  // It gets no tuples unless it can finish.
  bool fallback = false;        // It has the thresholds of the query's fallback.
};

// A result's owner asks a node to run a part of it. The node answers at once, and when it is done.
struct Assign {
  uint64_t id = 0;
  std::string query;
  Window window = 0;
  int64_t plans = 0;  // The store's revision of the plans up to `window`.
  program::Slices slices = program::kAllSlices;
  int64_t last_place = 0;  // See RunSetup.
  Priority priority;
  // In tuples.
  int64_t expected = 0;
  int64_t price = 0;        // Of the whole result.
  int64_t max_load = 0;     // The node declines if the part would take its load over this.
  bool steady = false;      // The query's last result was not throttled.
  int64_t rows = 0;         // That the result is expected to name, whether it is exact or not.
  bool may_divide = false;  // It hands the part back if that proves to be worth dividing.
  bool may_move = false;    // Or if it finds that it has no room.
  int64_t max_tuples = 0;   // Like a Collect's.
  Nanos expires = 0;
};

// Asks how a part stands, and grants its findings. A part that is not asked for is dropped.
struct Collect {
  uint64_t id = 0;
  int64_t max_tuples = 0;
  Nanos expires = 0;     // As a Pull's.
  bool stop = false;     // The result cannot be exact, so the part is to end with what it has.
  bool abridge = false;  // No larger grant will follow.
};

// The tuples that a window's parts take at one node.
struct Load {
  int64_t light = 0;  // Of light or steady results, which do not wait for the others.
  int64_t all = 0;
  int64_t For(bool is_light) const { return is_light ? light : all; }
  void Add(int64_t tuples, bool is_light) {
    all += tuples;
    light += is_light ? tuples : 0;
  }
};

struct PartReport {
  enum class State : uint8_t {
    kRunning,
    kReady,     // Its findings need a grant of `size` tuples.
    kDone,      // They are here. They are sent only once.
    kReturned,  // The node declined the part, gave it up, or does not know it.
  };
  uint64_t id = 0;
  State state = State::kReturned;
  std::optional<Load> load;  // None if the node can run no part.
  int64_t spent = 0;
  int64_t unmet = 0;      // What an exact result would still take.
  bool divisible = true;  // Whether parts of it would each take less.
  int64_t size = 0;
  std::optional<fetch::Findings> findings;
  std::vector<uint32_t> unheard;  // Switches that it asked in vain.

  int64_t Tuples() const { return findings ? findings->Tuples() : 1; }
};

using PeerMessage = std::variant<Ping, Pong, Assign, Collect, PartReport>;

// Stream node to every planner, after its commits for a window.
// Where a node runs. Its cluster file says which nodes are on the same host.
struct Host {
  int64_t cores = 0;  // That it may use. 0 if its time is virtual, and computing takes none.
  int64_t stream_nodes = 0;
  int64_t store_nodes = 0;  // etcd's members and the planners, which all handle every result.
};

inline constexpr uint32_t kCpuLevel = 3;

// What a stream node has used since its last report.
struct CpuReport {
  Nanos elapsed = 0;  // In real time.
  Nanos thread = 0;   // The node's own.
  Nanos process = 0;
  Host host;
};

struct UsageReport {
  struct Entry {
    std::string query;
    int64_t version = 0;
    fetch::Usage usage;
    Nanos delay = 0;  // From the window's close to the commit.
  };
  Window window = 0;
  std::vector<Entry> entries;
  int64_t tuples = 0;  // All that the node took in since its last report.
  int64_t tuple_bytes = 0;
  std::map<int64_t, int64_t> tuples_by_tenth;  // The same, by tenth of a second of trace time.
  int64_t peak_tuples_per_second = 0;          // Over any one-second span.
  int64_t request_items = 0;                   // In its messages to switches.
  int64_t request_bytes = 0;
  std::optional<TimelineReport> timeline;  // From level 3 on.
  std::optional<int64_t> digests;          // Of `tuples`. Likewise.
  std::optional<CpuReport> cpu;            // From kCpuLevel on.
};

// An unpaced replay has a conductor in place of a clock. It lets switches run a window only once
// the stream nodes' time has come to the window's start.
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
  int64_t plans = 0;    // From a planner: as in Proceed, as far as it knows.
};

// Switch to a planner or a stream node, once in this period. It is answered at once, and again
// when the plans change.
inline constexpr Nanos kWatchPeriod = kSecond;
inline constexpr int64_t kPlannersHeard = 3;  // By each switch.
struct WatchPlans {
  int64_t revision = 0;  // Of the list that the switch has.
  uint64_t dropped = 0;  // The frames that it had no room for since it started, for a metric.
  // To a planner, from level 3 on: those that it has not told that planner yet.
  std::optional<std::vector<SealTimes>> seals;
};
struct Origin {
  Window first_window = 0;
  Nanos wall = 0;        // When that window begins.
  std::string epoch;     // Changes when the store is restored.
  std::string settings;  // Those that every node's cluster file must have.
  bool operator==(const Origin&) const = default;
};
struct PlanList {
  bool fresh = false;            // The sender reaches the store.
  std::optional<Origin> origin;  // None until the cluster has started.
  int64_t revision = 0;          // The store's, of the plan that was published last.
  Window oldest = 0;             // Where the oldest plan that the store keeps starts.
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
  // Its old self: a switch's former name at this address, or a stream node's address that is gone.
  std::string replaces;
  bool returns = false;  // It was a member until a restore undid that.
  std::string zone;      // A stream node's.
};

// A planner asks its own process, or a stream node's, which switch answers at a member's address.
inline constexpr Nanos kSeekTimeout = 3 * kSecond;  // On the wall clock.
struct Seek {
  std::string address;
};
struct Sighting {
  // Of several callers' findings, the last in this order counts.
  enum class Kind : uint8_t {
    kUnreachable,  // Nothing shows whether a switch runs there.
    kVacant,       // The host refused the call, or what answered is no switch with that address.
    kHangs,        // The call was taken and not answered, as by a paused process.
    kFound,
  };
  std::string address;
  Kind kind = Kind::kVacant;
  std::string name;  // With kFound.
};

// In an unpaced replay, stream nodes keep virtual time, in steps that they all take together. Their
// messages to each other go through the conductor, and arrive with the next step.
struct Letter {
  uint32_t node = 0;  // The sender in a Step, and the receiver in a Stepped.
  PeerMessage message;
};
struct Step {
  Nanos until = 0;  // Repeated until it is taken.
  std::vector<Letter> mail;
};
struct Stepped {
  Nanos until = 0;
  std::string waits_for;  // Empty if the step is taken.
  int64_t events = 0;     // That the node has run so far.
  Nanos quiet_until = 0;  // It has nothing to do with its peers before then.
  std::vector<Letter> mail;
};

// An operator's command to every node: if its host's clock agrees, that is the cluster's time.
struct SetTime {
  Nanos time = 0;
};

// To a planner: asks for a part of the segment of its archive that holds the window.
struct FetchSegment {
  uint64_t id = 0;
  Window window = 0;
  uint64_t offset = 0;
  // It is to be of the history that a restore undid. Only planners of level 2 claim to hold any.
  std::optional<bool> undone;
};
struct SegmentPart {
  uint64_t id = 0;
  std::optional<std::string> bytes;  // None if the planner cannot give it.
};

// An operator's command to a switch's process. Repeated until its Vitals have the id.
struct Restart {
  uint64_t id = 0;
  uint64_t incarnation = 0;
  bool hurried = false;  // It is not to wait for the end of a long window.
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
  bool reaches_store = false;         // A planner's latest check found a member with a quorum.
  Nanos clock = 0;                    // Its host's.
  std::string time_problem;           // For a person; empty if there is none.
  std::string name;                   // A switch's, as in its cluster file.
  std::string address;                // Likewise.

  std::vector<std::string> problems;  // For a person.

  uint64_t restart = 0;         // The last that it was asked for.
  std::string restart_problem;  // Why that was called off.
  bool took_over = false;       // It began with a restart, and so missed nothing.
  uint32_t level = 0;           // Its release has this protocol level.
};

inline constexpr uint32_t kRecordingLevel = 3;
inline constexpr uint32_t kVerdictLevel = 4;  // See past/judge.h.

// Planner to switch: a question about its recording. It is repeated until it is answered, and the
// switch stops working on one that is not.
struct AskRecording {
  uint64_t id = 0;
  std::string query;                // Its text, which past/scans.h divides into scans.
  std::vector<std::string> tables;  // Their ids.
  uint64_t fingerprint = 0;         // Of those scans.
  Window first = 0;  // There are `spans` in a row from here, each of so many windows.
  int64_t windows = 1;
  int64_t spans = 1;
  std::vector<WindowSpan> terms;  // In which the switch was a member.
  int64_t rows = 0;               // The credit for each scan of each span.
  int64_t one_in = 1;             // Denser samples are thinned to this.
  std::map<std::string, std::string>
      packed_tables;  // By id, once the switch has said it lacks one.
  std::optional<std::vector<std::string>> addresses;  // By term. From kVerdictLevel on.
};

// Counts and sums are estimates: each sample counts for the packets that it stands for.
struct RecordedGroup {
  std::string key;
  std::vector<int64_t> values;  // The packets, and then each aggregate.
  uint64_t absent = 0;          // A bit for each aggregate that no sample had a value for.
};

// One tuple, besides its groups. Its lists are in the order of a group's values.
struct RecordedScan {
  int64_t windows = 0;  // That it has a record of.
  bool lacks_packets = false;
  int64_t one_in = 1;             // The most that one sample stands for.
  int64_t packets = 0;            // In all groups.
  int64_t lost = 0;               // What the samples stood for that a router failed to deliver.
  std::vector<int64_t> largest;   // That one sample added, before it was weighted.
  std::vector<int64_t> withheld;  // The most that a group has which is not listed.
  std::vector<int64_t> slack;     // What any group may have besides, listed or not.
  std::vector<RecordedGroup> groups;
  // It has a router's samples that no counters have confirmed. Only if the ask has addresses.
  std::optional<bool> unchecked;
};

// One tuple, besides its scans.
struct RecordingReport {
  enum class State : uint8_t { kWorking, kDone, kLacksTables, kFailed };
  uint64_t id = 0;
  State state = State::kWorking;
  int64_t windows_read = 0;         // So far.
  std::vector<RecordedScan> scans;  // Span by span.
};

// Planner to switch, repeated while it holds: the victims whose samples are to be kept for longer.
struct KeepRecorded {
  std::vector<std::string> nets;
};

// Planner to switch, from kVerdictLevel on: how the `clock` of a Report compared with the cluster's
// time. Only its asker can tell a fast clock from a slow link.
struct ClockVerdict {
  Nanos clock = 0;
  bool is_right = false;
};

using Message =
    std::variant<Pull, Report, Committed, PeerMessage, UsageReport, Proceed, Done, Probe, Vitals,
                 Step, Stepped, WatchPlans, PlanList, FetchPlan, PlanProgram, Enroll, Seek,
                 Sighting, SetTime, FetchSegment, SegmentPart, Restart, TimelineReport, WatchCounts,
                 Digests, AskRecording, RecordingReport, KeepRecorded, ClockVerdict>;

}  // namespace needlepoint::protocol

namespace needlepoint::proto {

template <>
inline constexpr bool kIsBulk<protocol::Turn> = true;
template <>
inline constexpr bool kIsBulk<program::Section> = true;
template <>
inline constexpr bool kIsBulk<fetch::Findings> = true;

}  // namespace needlepoint::proto
