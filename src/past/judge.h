// The one judgement of a switch's recorded windows. It rests on what the cluster tells the switch
// of its clock and its packets, which is what the live results rest on.
//
// A record is written with the doubts that stand at its window's close, and verdicts change those
// later. Silence changes nothing: a confirmed clock stays so until it is set or found wrong.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "past/doubts.h"
#include "runtime/environment.h"
#include "sampled/window_samples.h"

namespace needlepoint::past {

class Judge {
 public:
  struct Options {
    Nanos window_length = 0;
    bool may_recount = false;  // Stream nodes compare its packets with other switches'.
    bool time_leaps = false;   // As in a replay with gaps, where that is no step of the clock.
  };
  struct Opinion {
    uint64_t stint = 0;
    Doubts doubts = 0;
  };
  // Of a stint's clock, and so of the windows that it has recorded undated.
  struct Confirmation {
    // Given the last window of which each stint has a usable record.
    std::vector<Verdict> VerdictsBeside(const std::map<uint64_t, Window>& last_by_stint) const;

    uint64_t stint = 0;
    Window first = 0;
    Window last = 0;
    bool is_firm = false;  // It rests on a whole window's votes, and not only on the first.
  };

  Judge(Options options, runtime::Environment& environment);

  void Hear(protocol::NodeId from, const protocol::Message& message);
  // Before the close of the window that it came with.
  void Hear(const sampled::Hindsight& counters);
  Opinion Close(Window window);

  std::vector<Verdict> TakeVerdicts() { return std::exchange(verdicts_, {}); }
  std::optional<Confirmation> TakeConfirmation() { return std::exchange(confirmation_, {}); }
  // Whether a verdict on that window is likely to come in a moment.
  bool IsOpen(Window window) const;
  // It holds for now, and is not to be stored: transit goes on until a later result shows none.
  std::optional<Verdict> Suspicion() const;

 private:
  // The time in which nobody has set this process's clock.
  struct Stint {
    enum class Clock : uint8_t { kUnknown, kRight, kWrong };

    uint64_t id = 0;
    Nanos offset = 0;  // Of the clock from the steady one.
    Nanos began = 0;
    std::optional<Window> stepped_from;  // Where the clock stood before.
    Clock clock = Clock::kUnknown;
    std::map<protocol::NodeId, bool> votes;  // Whether it is right, since the last close.
    bool was_confirmed = false;              // At some close.

    // The windows that it has closed, and the first that no vote has vouched for to its end.
    Window first = kNever;
    Window last = -1;
    Window unchecked = kNever;
  };

  void NoteStep();
  void HearPull(protocol::NodeId from, const protocol::Pull& pull);
  void HearRecount(protocol::WindowSpan windows);
  void PresumeRecount(Window last);
  void Vote(protocol::NodeId from, bool is_right);
  bool IsOutvoted() const;
  void Confirm();
  void Refute(const Stint& stint);
  bool SpansStep(Window window) const;
  Window WindowAt(Nanos time) const { return time / options_.window_length; }

  const Options options_;
  runtime::Environment& environment_;
  Stint stint_;
  std::optional<Stint> former_;  // The last with a right clock, until this one is judged.
  std::vector<Verdict> verdicts_;
  std::optional<Confirmation> confirmation_;

  std::optional<protocol::WindowSpan> recounted_;  // The latest such windows, with no gap.
  Window named_ = -1;  // The last window of any result that has named the switch for transit.
  Window found_ = -1;  // The last whose own sample has shown transit.
  Window closed_ = -1;
  Window pulled_ = -1;    // The last that a stream node has asked about.
  Window compared_ = -1;  // The same, in time for an answer.
  Window presumed_ = -1;  // The last that is doubted only because nobody has.
  Window settled_ = -1;   // All results before it are committed.
};

}  // namespace needlepoint::past
