#include "store/shared_plans.h"

#include <mutex>

#include "base/proto.h"

namespace needlepoint::store {
namespace {

class SharedPlans {
 public:
  // Without a `decoded` plan to keep, it may give none.
  StoredPlan FindOrKeep(Window from, const PlanBytes& bytes, StoredPlan decoded = {}) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(held_, [](const Held& one) { return one.plan.expired() || one.bytes.expired(); });
    for (const Held& one : held_) {
      if (one.from != from) continue;
      StoredPlan found{.plan = one.plan.lock(), .bytes = one.bytes.lock()};
      if (found.plan && found.bytes && *found.bytes == bytes) return found;
    }
    if (decoded.plan) held_.push_back({from, decoded.plan, decoded.bytes});
    return decoded;
  }

 private:
  struct Held {
    Window from = 0;
    std::weak_ptr<const plan::Plan> plan;
    std::weak_ptr<const PlanBytes> bytes;
  };

  std::mutex mutex_;
  std::vector<Held> held_;
};

}  // namespace

absl::StatusOr<StoredPlan> DecodeShared(Window from, PlanBytes bytes) {
  static auto& shared = *new SharedPlans;  // Threads may still decode while the process exits.
  if (StoredPlan found = shared.FindOrKeep(from, bytes); found.plan) return found;
  plan::Plan plan;
  if (!bytes.runs.empty()) {
    NP_ASSIGN_OR_RETURN(plan, proto::Decode<plan::Plan>(bytes.runs));
  }
  NP_RETURN_IF_ERROR(DecodeProgramPart(bytes.program, plan));
  plan.from = from;
  const auto kept = std::make_shared<const PlanBytes>(std::move(bytes));
  return shared.FindOrKeep(
      from, *kept, {.plan = std::make_shared<const plan::Plan>(std::move(plan)), .bytes = kept});
}

}  // namespace needlepoint::store
