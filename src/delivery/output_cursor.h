// How far each output has come in its log.
//
//   webhooks/<id>            the position after the last line that it took, for any kind of output
//   output-problems/<id>     why it is failing, or nothing
//   discards/<first>/<last>  the last of those windows, which `set-time --discard` took back
#pragma once

#include <optional>

#include "control/context.h"
#include "delivery/log.h"

namespace needlepoint::delivery {

inline constexpr store::WindowKeys kDiscards{"discards/"};

struct Destination {
  enum class Kind : uint8_t { kWebhook, kBatchWebhook, kAlertmanager, kPostgres };

  Log log() const { return kind == Kind::kPostgres ? kResultLog : kEventLog; }
  std::string Id() const;
  // Given the entries of OutputCursors.
  std::optional<Position> PositionIn(const std::vector<store::Entry>& entries) const;

  Kind kind = Kind::kWebhook;
  std::string url;
};

std::vector<Destination> DestinationsOf(const Config& config);
store::KeyRange OutputCursors();

// Stores positions in the background, one write at a time, so that no event waits for a commit.
// Each write checks the one before, which stops a planner that has lost the lead without knowing.
class OutputCursor {
 public:
  // `on_change` is called when `unsaved` has fallen, or `lost` has become true.
  OutputCursor(const control::Context& context, Destination to, std::function<void()> on_change);

  // Forgets what is not saved, and gives the stored position, if there is one. Or else it takes
  // over from an output that is no longer configured, and whose problem begins with `failing`.
  void Load(const std::string& failing, control::Callback<std::optional<Position>> done);

  // The receiver has taken `events` more, and is at `position`.
  void Advance(Position position, size_t events);

  // As of the last Load, or as set since. It is stored like a position.
  const std::string& problem() const { return problem_; }
  void SetProblem(const std::string& problem);

  // The events that a successor would post again.
  size_t unsaved() const { return unsaved_; }
  // Another planner has written the cursor since Load.
  bool lost() const { return lost_; }

 private:
  void Write(const std::string& value, const std::string& problem, size_t events);
  void WriteNext();
  void TakeOver(const std::string& failing, const store::TxnResult& read);

  const control::Context& context_;
  const Destination to_;
  const std::string key_;
  const std::function<void()> on_change_;
  int64_t loads_ = 0;  // A write from before the last Load is ignored.
  store::Revision revision_ = 0;
  std::optional<Position> position_;
  std::string problem_;
  bool changed_ = false;    // Either of those, since the last write began.
  std::string taken_over_;  // The key of that output's problem.
  size_t unsaved_ = 0;
  bool writing_ = false;
  bool lost_ = false;
};

}  // namespace needlepoint::delivery
