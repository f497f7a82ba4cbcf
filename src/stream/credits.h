// Decides which waiting requests go in the next pulls, and with how much credit.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "program/readout.h"

namespace needlepoint::stream {

// How a run stands in the contest for credits. Its holder may change the terms at any time.
struct Account {
  int64_t rank = 0;                  // The lowest goes first.
  int64_t leave_free = 0;            // Of the budget, for the later needs of others.
  int64_t leave_from_surprises = 0;  // And when it gets more credit than it is expected to take.
  int64_t spent = 0;     // The tuples that have come for it, those of unfinished answers too.
  bool waited = false;   // A request has had to wait for room in the budget.
  bool changed = false;  // A request was sent, or is to be again, since the holder cleared this.
};

// One round's asks of one switch. The puller keeps trying until it is answered or destroyed.
struct SwitchRequest {
  std::vector<program::Ask> asks;
  Window window = 0;
  // Runs once, with the whole answer, whose `ask` indexes are into `asks`. Must not destroy any
  // request.
  std::function<void(std::vector<program::Section>)> on_answer;
  std::shared_ptr<Account> account;
  double expected = 0;  // The tuples still to come: a guess, until the switch has counted them.
  uint32_t spare = 0;   // See protocol::Turn, as for the next.
  bool may_cut = false;
  bool urgent = false;  // It does not wait for the next sweep.

  // The rest is the puller's.
  uint32_t switch_index = 0;
  uint64_t sweep = 0;  // It causes no pull before that one.
  uint64_t pull = 0;   // The latest that carried it; 0 if it is waiting to be sent.
  // Since when the switch has owed a word on it: in awake time, and not before the window's close.
  // It owes none while the answer waits for credit.
  std::optional<Nanos> first_sent;
  Nanos last_sent = 0;
  int64_t last_credit = 0;
  int losses = 0;
  uint64_t ticket = 0;                   // Of the rest of its answer, if that is queued.
  std::vector<program::Section> pieces;  // What came before that.
  bool in_line = false;
  bool answered = false;

  int64_t Cost() const;  // The most tuples that the sections can hold.
  void CutDown(int64_t cost);
  // So many tuples, or enough for a short list from each ask.
  double AtLeastALook(double tuples) const;
  bool Waits() const { return pull == 0 && !answered; }
};

// What one pull is to carry.
struct Draft {
  struct Turn {
    std::shared_ptr<SwitchRequest> request;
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
    int64_t available = 0;
    int64_t least_piece = 1;  // A smaller part of an answer is not worth a report.
    uint64_t sweep = 0;       // The latest that has begun.
    Window open = 0;          // Pulls about it wait for its close, so they take no earlier one's.
    // The largest credit for a switch; 0 if it is to get no pull.
    absl::FunctionRef<int64_t(uint32_t)> most;
    absl::FunctionRef<const std::vector<std::weak_ptr<SwitchRequest>>&(uint32_t)> requests_of;
  };

  // Call it whenever a request begins to wait, or its switch is to get pulls again.
  void LineUp(const std::shared_ptr<SwitchRequest>& request);

  // The credits and the reports together are within `terms.available`. All must be sent.
  std::vector<Draft> Divide(const Terms& terms);

 private:
  struct Line {
    std::shared_ptr<Account> account;
    std::deque<std::weak_ptr<SwitchRequest>> requests;
  };
  class Division;

  std::vector<Line> lines_;
};

}  // namespace needlepoint::stream
