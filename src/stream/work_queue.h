// The steps that wait for the node's threads for heavy work, which may have more than they can do.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "stream/context.h"
#include "stream/pending_results.h"

namespace needlepoint::stream {

enum class Effort : uint8_t { kOrdinary, kUnknown, kCostly };

inline constexpr size_t kThreadsPerEffort = 4;
inline constexpr size_t kOrdinaryThreads = 3;
// For runtime::Environment::OffloadApart.
constexpr size_t LaneOf(Effort effort, size_t thread) {
  return static_cast<size_t>(effort) * kThreadsPerEffort + thread;
}

// A step cannot be interrupted, so each effort has threads of its own. An ordinary step goes at
// once to the one that has fewest. The others are held, and the oldest query's go first, whichever
// node owns it: taking turns, all would miss their deadlines. A step that finds only newer queries'
// steps running does not wait for them, and gets a further thread. Trials go in batches, as the
// node looks at all its runs between two turns.
class WorkQueue {
 public:
  // Destroying it drops `done`, and `work` too unless that has begun.
  struct Step {
    std::function<void()> work;  // Runs beside others, so it must own all that it changes.
    std::function<void()> done;
    // Set for a trial: a step that is quick unless it proves costly, which this tells afterwards.
    std::function<bool()> proved_costly;
    Window window = 0;
    Nanos added = 0;   // In awake time, like the next.
    Nanos joined = 0;  // When it no longer waited for other queries' held steps.
  };

  explicit WorkQueue(const Context& context) : context_(context) {}

  [[nodiscard]] std::shared_ptr<Step> Add(const Pending& pending, Effort effort,
                                          std::function<void()> work, std::function<void()> done);

  // Lets held steps go. Call it after adding all that are ready, so that the oldest is among them.
  void Advance();

  // Its result has to be made without it.
  bool IsOverdue(const Step& step) const;

  // A step on the node's own thread has turned out costly.
  void NoteStall();
  // Several just have, so runs that have no history should not be tried there.
  bool Stalls() const;

 private:
  struct Place {
    std::pair<bool, int64_t> seniority;
    Window first_window = 0;
    std::string query;
    auto operator<=>(const Place&) const = default;
  };

  using Held = std::multimap<Place, std::weak_ptr<Step>>;

  struct Lane {
    Effort effort;
    Held held;
    Place last_place;       // Of the last step that was let go.
    Nanos place_since = 0;  // When steps of other places last were, in awake time.
    std::array<std::optional<Place>, kThreadsPerEffort> running;
  };

  void Advance(Lane& lane);
  static Held TakeBatch(Held& held);
  // Runs the steps in order, up to the first trial that proves costly. `then` gets the rest.
  void Offload(size_t lane, Held batch, std::function<void(Held)> then);

  const Context& context_;
  std::array<int, kOrdinaryThreads> ordinary_{};  // The steps that each thread has.
  Lane unknown_{Effort::kUnknown};
  Lane costly_{Effort::kCostly};
  std::deque<Nanos> stalls_;  // The last few, in awake time.
};

}  // namespace needlepoint::stream
