// Keeps a node's view of the plan log up to date.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "store/plan_log.h"

namespace needlepoint::store {

// Loads the plans that start around now or later at once, and older ones when they are asked for.
// Retries for as long as the store is away. Lives as long as its role.
class PlanFollower {
 public:
  // `on_change` runs when a plan is published, replaced or loaded.
  PlanFollower(Store& store, runtime::Environment& environment, PlanParts parts,
               std::function<void()> on_change);

  void Start();

  // The plan in force in `window`. Null if there is none or it is not loaded yet; then it is
  // fetched. Until a result for its first window is committed, a plan can still be replaced.
  std::shared_ptr<const plan::Plan> At(Window window);

  // Like At, but while that plan is being fetched, gives the latest earlier one that is loaded.
  std::shared_ptr<const plan::Plan> LatestLoaded(Window window);

  // Holds until a plan that starts at or before `window` is published, other than those seen so
  // far. Take it together with At, and commit the result under it.
  Condition Guard(Window window) const;
  Revision RevisionAt(Window window) const;  // That guard's.

  // The plans that it knows of, in order.
  std::vector<PlanHead> Heads() const;

  // Like At, for the bytes of the plan with that body.
  std::shared_ptr<const PlanBytes> BytesOf(const std::string& body);

  // Whether the store answered when it was last asked about the plans.
  bool InTouch() const { return in_touch_; }

  // Whether the log has been read at all.
  bool Ready() const { return through_ > 0; }

  // Whether every plan published up to that revision has been seen. Never for 0.
  bool HasSeen(Revision revision) const { return revision > 0 && through_ >= revision; }

  // Where the oldest plan starts; kNever if there is none.
  Window FirstFrom() const;
  // Where the plan after that of `window` starts; kNever if there is none.
  Window NextFrom(Window window) const;

  // Frees the plans that end before `window`. At can load them again.
  void ForgetBefore(Window window);

  // Reads the log now, such as after a Guard failed.
  void Refresh();

 private:
  struct Slot {
    PlanHead head;
    std::shared_ptr<const plan::Plan> plan;  // Of a replaced head, unless `current`.
    std::shared_ptr<const PlanBytes> bytes;  // Only with PlanParts::kProgram.
    bool current = false;
    bool wanted = false;
  };

  void List(std::function<void()> then);
  void Follow();
  bool Note(const Entry& entry, bool wanted);
  void LoadNext();
  void Loaded(const PlanHead& head, absl::StatusOr<StoredPlan> stored);

  Store& store_;
  runtime::Environment& environment_;
  const PlanParts parts_;
  const std::function<void()> on_change_;
  std::map<Window, Slot> slots_;  // By `from`.
  std::shared_ptr<const PlanBytes> last_loaded_;
  Revision through_ = 0;
  int unlisted_ = 0;  // Heads seen since the last listing.
  bool in_touch_ = false;
  bool loading_ = false;
  bool refreshing_ = false;
};

}  // namespace needlepoint::store
