// Does the slow part of a large change beside the queue that publishes plans.
//
// A request is first admitted to the latest plan, and only its drafts are kept. With those,
// admitting it for real takes about as long as a small change, so it neither holds up others nor
// keeps losing races to them.
#pragma once

#include <array>
#include <deque>

#include "control/calendar.h"
#include "control/revision.h"

namespace needlepoint::control {

class Rehearsals {
 public:
  // So many additions need only a Pricer.
  static constexpr size_t kSmallChanges = 8;

  Rehearsals(const Context& context, LatestPlan& latest, const Calendar& calendar)
      : context_(context), latest_(latest), calendar_(calendar) {}

  // Gives the request back with its drafts, unless its client has left.
  void Rehearse(Request request, Callback<Request> done);

  void DryRun(Request request, Callback<Answer> done);

  // Gives a layout of the latest plan's queries, or null if it is of no more use.
  void CatchUp(allocate::Allocation layout,
               std::function<void(std::shared_ptr<const allocate::Allocation>)> done);

  size_t waiting() const { return waiting_; }

 private:
  // Works on the latest plan, and gives what to do next on the role's thread.
  using Work = std::function<std::function<void()>(const Snapshot& base, Window from)>;
  struct Task {
    Work work;
    std::function<void(const absl::Status&)> fail;
  };
  // One task at a time in each, so that a request waits only for those of about its size.
  enum Lane : uint8_t { kMedium, kLarge, kLayouts, kLanes };

  static Lane LaneOf(const Request& request);
  void Enqueue(Lane lane, Task task);
  void Begin(Lane lane);
  void End(Lane lane);

  const Context& context_;
  LatestPlan& latest_;
  const Calendar& calendar_;
  std::array<std::deque<Task>, kLanes> lanes_;  // The first of each is under way.
  size_t waiting_ = 0;
};

}  // namespace needlepoint::control
