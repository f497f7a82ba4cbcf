// A planner's copy of the newest plan, which every change builds on.
#pragma once

#include <memory>
#include <vector>

#include "control/context.h"
#include "store/plan_log.h"

namespace needlepoint::control {

struct Snapshot {
  store::PlanHead head;
  std::shared_ptr<const plan::Plan> plan;
  store::Catalog catalog;

  // The window that tells who the members are. Only a scheduled change of nodes comes after it.
  Window Present(Window now) const { return std::max(plan->from, now); }
  // With those that are scheduled to join.
  std::vector<uint32_t> StreamNodes(Window now) const;
};
using SharedSnapshot = std::shared_ptr<const Snapshot>;

class LatestPlan {
 public:
  explicit LatestPlan(const Context& context) : context_(context) {}

  // Gives a plan that holds every change acknowledged before the call, by any planner.
  void Read(Callback<SharedSnapshot> done);

  // The newest that was read or published here. Null at first.
  const SharedSnapshot& Cached() const { return cached_; }

  // The store's revision at the last read.
  store::Revision revision() const { return revision_; }

  void Offer(SharedSnapshot snapshot);

 private:
  void ReadHead(int attempt);
  void Finish(const absl::Status& status);

  const Context& context_;
  SharedSnapshot cached_;
  store::Revision revision_ = 0;
  std::vector<Callback<SharedSnapshot>> served_;   // By the read in progress.
  std::vector<Callback<SharedSnapshot>> waiting_;  // Came after it began.
};

// The version of a query that is, or will be, the last one; null if the plan has none.
const plan::PlannedQuery* FindQuery(const plan::Plan& plan, std::string_view name);

}  // namespace needlepoint::control
