// Decides which waiting requests go in the next pulls, and with how much credit.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "stream/round.h"

namespace needlepoint::stream {

// What one pull is to carry.
struct Draft {
  struct Turn {
    SwitchRequest* request = nullptr;
    int64_t credit = 0;  // See protocol::Turn.
  };
  uint32_t switch_index = 0;
  std::vector<Turn> turns;  // By rank.
};

// Room in the budget goes to requests by rank, each getting what it is expected to take. A report
// costs a tuple whatever it holds, so when room is short, a few switches get credit for whole
// answers, and not all for a little. Other requests for those switches go along.
class Credits {
 public:
  struct Terms {
    size_t switches = 0;
    int64_t available = 0;
    int64_t least_piece = 1;  // A smaller part of an answer is not worth a report.
    uint64_t sweep = 0;       // The latest that has begun.
    Window open = 0;          // Pulls about it wait for its close, so they take no earlier one's.
    // The largest credit for a switch; 0 if it is to get no pull.
    absl::FunctionRef<int64_t(uint32_t)> most;
    absl::FunctionRef<const std::vector<std::shared_ptr<SwitchRequest>>&(uint32_t)> requests_of;
  };

  // Call it whenever a request begins to wait, or its switch is to get pulls again.
  void LineUp(SwitchRequest& request);

  // The credits and the reports together are within `terms.available`. All must be sent.
  std::vector<Draft> Divide(const Terms& terms);

 private:
  class Division;

  std::vector<std::shared_ptr<Round>> rounds_;  // Whose lines are not empty.
};

}  // namespace needlepoint::stream
