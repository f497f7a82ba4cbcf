// The steps that wait for the node's threads for heavy work, which may have more than they can do.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "stream/context.h"
#include "stream/pending_results.h"

namespace needlepoint::stream {

enum class Effort : uint8_t { kOrdinary, kUnknown, kCostly };

// A step cannot be interrupted, so each effort has a thread of its own. Steps run in the order in
// which they come, unless they are costly, or unknown while the node stalls. Those are held, and
// the oldest query's go first, whichever node owns it: taking turns, all would miss their
// deadlines.
class WorkQueue {
 public:
  // Destroying it drops `done`, and `work` too unless that has begun.
  struct Step {
    std::function<void()> work;  // Runs beside others, so it must own all that it changes.
    std::function<void()> done;
    Window window = 0;
    Nanos added = 0;   // In awake time, like the next.
    Nanos joined = 0;  // When it no longer waited for other queries' held steps.
  };

  explicit WorkQueue(const Context& context) : context_(context) {}

  [[nodiscard]] std::shared_ptr<Step> Add(const Pending& pending, Effort effort,
                                          std::function<void()> work, std::function<void()> done);

  // Lets the next held steps go, if it is time.
  void Advance();

  // Its result has to be made without it.
  bool IsOverdue(const Step& step) const;

  // A step on the node's own thread has turned out costly.
  void NoteStall();
  // Several just have, so runs that have no history should not be tried there.
  bool Stalls() const;

 private:
  struct Place {
    Window first_window = 0;
    std::string query;
    auto operator<=>(const Place&) const = default;
  };

  struct Lane {
    Effort effort;
    std::multimap<Place, std::weak_ptr<Step>> held;
    Place last_place;                // Of the last step that was let go.
    Nanos place_since = 0;           // When steps of other places last were, in awake time.
    std::optional<Nanos> ended = 0;  // When it ended, likewise.
    Nanos long_step = 0;             // The longest of late.
  };

  void Advance(Lane& lane);
  void Offload(Effort effort, const std::shared_ptr<Step>& step, std::function<void()> then);

  const Context& context_;
  Lane unknown_{Effort::kUnknown};
  Lane costly_{Effort::kCostly};
  std::deque<Nanos> stalls_;  // The last few, in awake time.
};

}  // namespace needlepoint::stream
