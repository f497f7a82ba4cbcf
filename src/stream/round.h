// One round of a run: what it asks of each switch, and how far the answers have come.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "program/readout.h"

namespace needlepoint::stream {

// Sums over open requests. Tuples are in fixed point, so that adding and taking away is exact.
struct OpenSums {
  static constexpr double kUnit = 1.0 / (1 << 20);

  int64_t sent = 0;
  int64_t tuples = 0;  // That are expected of those which are not given up.
  int64_t queued = 0;  // Of those, like the next.
  int64_t unsent = 0;
};

// How a run stands in the contest for credits. Its holder may change the terms at any time.
struct Account {
  int64_t rank = 0;                  // The lowest goes first.
  int64_t leave_free = 0;            // Of the budget, for the later needs of others.
  int64_t leave_from_surprises = 0;  // And when it gets more credit than it is expected to take.
  int64_t spent = 0;     // The tuples that have come for it, those of unfinished answers too.
  bool waited = false;   // A request has had to wait for room in the budget.
  bool changed = false;  // A request has, since the holder cleared this.
  OpenSums open;
};

struct Round;

// A round's asks of one switch. The puller keeps trying until it is closed.
struct SwitchRequest {
  enum class State : uint8_t {
    kWaiting,  // To be sent, or for credit to go on.
    kSent,
    kClosed,  // It is answered or withdrawn, and the puller no longer touches its asks or pieces.
  };

  int64_t Cost() const { return limits + int64_t{ask_count} * (spare + 1); }  // In tuples, at most.
  void CutDown(int64_t cost);
  // So many tuples, or enough for a short list from each ask.
  double AtLeastALook(double tuples) const;
  // Brings its account up to date, after any change of its state or of what is expected.
  void Recount();
  // It keeps the whole round alive.
  std::shared_ptr<SwitchRequest> Share();

  Round* round = nullptr;
  uint32_t switch_index = 0;
  State state = State::kWaiting;
  bool in_line = false;
  bool given_up = false;  // The run has gone on without it.
  bool was_lost = false;
  uint32_t spare = 0;      // See protocol::Turn.
  uint32_t ask_count = 0;  // This and the next spare the puller a look at the asks.
  int64_t limits = 0;
  double expected = 0;  // The tuples still to come: a guess, until the switch has counted them.
  uint64_t pull = 0;    // The latest that carried it, while it is sent.
  uint64_t ticket = 0;  // Of the rest of its answer, if that is queued.
  // Since when the switch has owed a word on it: in awake time, and not before the window's close.
  // It owes none while the answer waits for credit.
  Nanos first_sent = kNever;
  Nanos last_sent = 0;
  int64_t last_credit = 0;
  OpenSums counted;  // Its part of the account's.
  std::vector<program::Ask> asks;
  std::vector<program::Section> pieces;  // The answer so far. Their `ask` indexes are into `asks`.
};

// Its requests lie side by side, as every sweep and every report passes through all the rounds.
struct Round : std::enable_shared_from_this<Round> {
  // `asks` are by switch. One with none gets no request.
  Round(Window asked_about, std::vector<std::vector<program::Ask>> asks);

  const Window window;
  std::vector<SwitchRequest> requests;  // By ascending switch. None is added or removed.
  bool may_cut = false;                 // See protocol::Turn.
  bool follows_up = false;              // It may then wait a little for others' rounds.
  bool previews = false;                // No result waits for it.
  Nanos opened = 0;                     // In awake time.
  std::shared_ptr<Account> account;
  // Runs once for each request that is answered, and must close it.
  std::function<void(SwitchRequest&)> on_answer;

  uint64_t sweep = 0;               // It causes no pull before that one.
  std::deque<SwitchRequest*> line;  // Those that wait for credit, in turn.
};

}  // namespace needlepoint::stream
