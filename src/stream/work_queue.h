// The steps that wait for the node's one thread for heavy work, which may have more than it can do.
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

// Ordinary steps run in the order in which they come. The others are held, and join them one at a
// time in a fixed order of queries: taking turns, all would miss their deadlines.
class WorkQueue {
 public:
  // Destroying it drops `done`, and `work` too unless that has begun.
  struct Step {
    std::function<void()> work;  // Must own all that it uses.
    std::function<void()> done;
    Window window = 0;
    Nanos added = 0;   // In awake time, like the next.
    Nanos joined = 0;  // When it no longer waited for other queries' held steps.
  };

  explicit WorkQueue(const Context& context) : context_(context) {}

  [[nodiscard]] std::shared_ptr<Step> Add(const Pending& pending, Effort effort,
                                          std::function<void()> work, std::function<void()> done);

  // Lets the next held step go, if it is time.
  void Advance();

  // Its result has to be made without it.
  bool IsOverdue(const Step& step) const;

  // A step on the node's own thread has turned out costly.
  void NoteStall();
  // Several just have, so runs that have no history should not be tried there.
  bool Stalls() const;

 private:
  struct Place {
    Effort effort = Effort::kCostly;
    bool anothers = false;  // Its owner may only be slow, and is then running it too.
    Window first_window = 0;
    std::string query;
    auto operator<=>(const Place&) const = default;
  };

  void Offload(const std::shared_ptr<Step>& step, std::function<void()> then);

  const Context& context_;
  std::multimap<Place, std::weak_ptr<Step>> held_;
  Place last_place_;                // Of the last step that was let go.
  Nanos place_since_ = 0;           // When steps of other places last were, in awake time.
  std::optional<Nanos> ended_ = 0;  // When it ended, likewise.
  Nanos long_step_ = 0;             // The longest of late.
  std::deque<Nanos> stalls_;        // The last few, in awake time.
};

}  // namespace needlepoint::stream
