// A planner's copy of the newest plan, which every change builds on.
#pragma once

#include <memory>
#include <vector>

#include "control/allocation_log.h"
#include "control/context.h"

namespace needlepoint::control {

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
const allocate::AllocatedQuery* FindQuery(const allocate::Allocation& plan, std::string_view name);

}  // namespace needlepoint::control
