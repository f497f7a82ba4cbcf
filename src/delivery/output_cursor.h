// How far each output has come in its log.
//
//   webhooks/<id>            the position after the last line that it took, for any kind of output
//   output-problems/<id>     why it is failing, or nothing
//   output-notes/<id>        what else its next leader must know
//   output-noted-at/<id>     the position for which the refused events in those notes hold
//   discards/<first>/<last>  the last of those windows, which `set-time --discard` took back
#pragma once

#include <optional>
#include <set>

#include "control/context.h"
#include "delivery/log.h"
#include "delivery/refused_events.h"

namespace needlepoint::delivery {

inline constexpr store::WindowKeys kDiscards{"discards/"};

// In the problem of an output that has lines waiting, after its name.
inline constexpr std::string_view kIsFailing = " is failing";

struct Destination {
  enum class Kind : uint8_t { kWebhook, kBatchWebhook, kAlertmanager, kPostgres, kPostgresEvents };

  Log log() const { return kind == Kind::kPostgres ? kResultLog : kEventLog; }
  std::string Id() const;
  // Given the entries of OutputCursors.
  std::optional<Position> PositionIn(const std::vector<store::Entry>& entries) const;
  // Given those of AllOutputNotes.
  bool HasRefusedIn(const std::vector<store::Entry>& entries) const;

  Kind kind = Kind::kWebhook;
  std::string url;
};

// Readers in the middle of different passes have no order, so it is between two passes.
Position BeforeBoth(const Position& a, const Position& b);

std::vector<Destination> DestinationsOf(const Config& config);
store::KeyRange OutputCursors();
store::KeyRange AllOutputNotes();

// Deletes the problems of outputs that are no longer configured, so that no later one is taken for
// their successor. It does nothing while a configured one has yet to start.
void ForgetRemovedOutputs(const control::Context& context);

struct OutputNotes {
  std::vector<RefusedEvent> refused;  // Of those before its position.
  std::string memory;                 // The sink's own.
  std::set<std::string> replaced;     // The outputs that it went on from, as id@revision.
  bool operator==(const OutputNotes&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(OutputNotes, refused, memory, replaced)

// Stores positions in the background, one write at a time, so that no event waits for a commit.
// Each write checks the one before, which stops a planner that has lost the lead without knowing.
class OutputCursor {
 public:
  // `on_change` is called when `unsaved` has fallen, or `lost` has become true.
  OutputCursor(const control::Context& context, Destination to, std::function<void()> on_change);

  // Forgets what is not saved, and gives the stored position, if there is one. Or else it takes
  // all that waited for the outputs of its kind that are no longer configured, if any was failing.
  // If just one of their problems has `failing` in it, that output gets no later successor.
  void Load(const std::string& failing, control::Callback<std::optional<Position>> done);

  // Only that, for a planner that does not lead.
  void LoadProblem(std::function<void()> done);

  // The receiver has taken `events` more, and is at `position`.
  void Advance(Position position, size_t events);

  // As of the last Load, or as set since. It is stored like a position.
  const std::string& problem() const { return problem_; }
  void SetProblem(const std::string& problem);

  // Likewise, but they are stored only with the next position or problem, changed or not.
  const OutputNotes& notes() const { return notes_; }
  void SetRefused(const std::vector<RefusedEvent>& refused);
  void SetMemory(std::string memory);

  // Whether Load gave up refused events, as an earlier release may have posted later ones.
  bool overtaken() const { return overtaken_; }

  // The events that a successor would post again.
  size_t unsaved() const { return unsaved_; }
  // Another planner has written the cursor since Load.
  bool lost() const { return lost_; }

 private:
  void Write(const store::Txn& txn, size_t events);
  void WriteNext();
  OutputNotes ReadNotes(const std::string& id, const store::TxnResult& read);
  void TakeOver(std::string_view failing, const store::TxnResult& read);
  std::vector<std::string> Predecessors(std::string_view failing,
                                        const store::TxnResult& read) const;
  size_t CountSuccessors(const std::vector<std::string>& ids, const store::TxnResult& read) const;

  const control::Context& context_;
  const Destination to_;
  const std::string key_;
  const std::function<void()> on_change_;
  int64_t loads_ = 0;  // A write from before the last Load is ignored.
  store::Revision revision_ = 0;
  std::optional<Position> position_;
  std::string problem_;
  bool changed_ = false;  // Either of those, since the last write began.
  OutputNotes notes_;
  bool notes_changed_ = false;
  std::string taken_over_;  // That output's id, if no other can be its successor.
  bool overtaken_ = false;
  size_t unsaved_ = 0;
  bool writing_ = false;
  bool lost_ = false;
};

}  // namespace needlepoint::delivery
