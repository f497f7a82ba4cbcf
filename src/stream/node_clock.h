// A stream node's sense of time, and how far it can be trusted.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <map>
#include <span>

#include "runtime/environment.h"
#include "stream/timing.h"

namespace needlepoint::stream {

class NodeClock {
 public:
  NodeClock(runtime::Environment& environment, const Timing& timing);

  // Call at least `timing.tick` apart. True if the node was paused or its clock stepped meanwhile.
  bool Tick();

  // Whether the next Tick will say so.
  bool Leaping() const;

  // The node has been computing since `began`: that casts no doubt on its clock.
  void NoteWork(Nanos began);

  // Decides which windows have closed.
  Nanos Trace() const { return environment_.Now(); }

  // How long the node has been running, leaving out pauses and steps. It never goes back, and gains
  // at most two ticks on real time. The budget is kept in this time.
  Nanos Awake() const;

  // With another node's reading of the time, in answer to a message that left at `sent`.
  bool Agrees(Nanos sent, Nanos reading) const;

  // The same, and notes it as a vote. A stream node has a full vote if it `reaches_switches`.
  bool Compare(protocol::NodeId witness, Nanos sent, Nanos reading, bool reaches_switches = false);

  // Takes back the votes of all other switches. The ids are in order.
  void KeepOnlyVotesOf(std::span<const uint32_t> switches);

  // Whether enough witnesses agree for the node to decide that a window has closed.
  bool Trusted() const;

  // Whether witnesses should be asked.
  bool InDoubt() const { return standing_ != Standing::kConfirmed; }

  // No switch has spoken for this clock since the node started, and nothing has decided against it.
  // The node then compares clocks with its peers, and is not trusted while it is ahead of most. A
  // slow clock only delays results, but a fast one spends windows that have yet to come.
  bool ReliesOnPeers() const;

  // An agreeing witness has seen this time go by.
  bool Witnessed(Nanos time) const { return witnessed_ >= time; }

 private:
  enum class Standing : uint8_t { kUnchecked, kConfirmed, kSuspect };
  // A dissent is explained if this clock's own leap makes up the difference.
  enum class Vote : uint8_t { kAgrees, kDissents, kExplained };

  // Each witness's latest.
  class Votes {
   public:
    void Cast(uint32_t witness, Vote vote, Nanos awake);
    void Forget(absl::FunctionRef<bool(uint32_t witness, Nanos cast)> is_void);
    bool empty() const { return votes_.empty(); }
    int Of(Vote vote) const { return counts_[static_cast<size_t>(vote)]; }
    int Against() const { return Of(Vote::kDissents) + Of(Vote::kExplained); }
    int Margin() const { return Of(Vote::kAgrees) - Against(); }

   private:
    std::map<uint32_t, std::pair<Vote, Nanos>> votes_;
    std::array<int, 3> counts_ = {};
  };

  bool IsOutvoted() const;

  runtime::Environment& environment_;
  const Timing& timing_;

  Nanos now_at_tick_;
  Nanos awake_at_tick_ = 0;
  mutable Nanos awake_ = 0;

  Standing standing_ = Standing::kUnchecked;
  bool confirmed_by_switch_ = false;  // Ever.
  Nanos unconfirmed_leap_ = 0;    // What the clock has gained on Awake since a witness last agreed.
  Nanos leap_from_switches_ = 0;  // And since a switch did.
  Nanos leapt_at_ = 0;            // The clock just after its last leap.
  Nanos worked_ = 0;              // Since the last tick.
  Votes switches_;
  Votes peers_;            // That reach the switches.
  Votes peers_not_ahead_;  // Whether they do or not.
  Nanos witnessed_ = 0;
};

}  // namespace needlepoint::stream
