// Says where one window's time went, and who was last. Instants are after the window's close.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "plan/members.h"
#include "timeline/board.h"
#include "timeline/wait.h"

namespace needlepoint::timeline {

// When half of them had finished, nine in ten, and all.
struct Phase {
  int64_t count = 0;
  Nanos half = 0;
  Nanos ninety = 0;
  Nanos last = 0;
};

struct SwitchTimes {
  uint32_t id = 0;
  std::string name;
  std::optional<protocol::SealTimes> seal;
  Nanos behind = 0;          // The median seal.
  int64_t results_held = 0;  // That waited for it longest.
  Nanos held = 0;            // The longest of those waits.
  bool answered = true;      // Each of those results.
};

struct NodeTimes {
  uint32_t id = 0;
  int64_t results = 0;     // That it committed.
  int64_t taken_over = 0;  // Of its own queries' results, by other nodes.
  Nanos committed = 0;     // The last of both kinds.
  Nanos behind = 0;        // The median node.
  Nanos cpu = 0;
};

struct ResultTimes {
  protocol::CommitTimes commit;
  int64_t runs = 0;
  Nanos began = kNever;                   // The first of them.
  std::optional<protocol::RunTimes> run;  // That ended last.
  std::string last_switch;                // The name of that run's.
  Waits waits;                            // They add up to the time of the commit.
};

// The mean of some results.
struct Group {
  Nanos committed = 0;
  double rounds = 0;
  Waits waits;
};

struct Analysis {
  // Keeps so many of each list.
  void Trim(size_t limit);

  Window window = 0;
  int64_t exact = 0;
  Phase sealed;
  Phase first_answers;  // Of results, once they had all those of their first round.
  Phase computed;
  Phase committed;
  Phase nodes_committed;
  Group typical;  // The middle fifth of the results.
  Group slowest;  // The last hundredth.
  Waits total;    // Of all results.
  int64_t unsealed = 0;
  int64_t skipped = 0;
  std::string verdict;  // A few sentences, for a person.

  // The latest first.
  std::vector<SwitchTimes> switches;
  std::vector<NodeTimes> nodes;
  std::vector<ResultTimes> results;
  bool trimmed = false;
};

Analysis Analyze(const WindowRecords& records, const plan::Members& members);

}  // namespace needlepoint::timeline
