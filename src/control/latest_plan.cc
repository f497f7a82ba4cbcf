#include "control/latest_plan.h"

#include "store/keys.h"

namespace needlepoint::control {
namespace {

constexpr int kMaxReadAttempts = 8;  // A burst of changes can replace a body as it is read.

}  // namespace

void LatestPlan::Read(Callback<SharedSnapshot> done) {
  if (!served_.empty()) return waiting_.push_back(std::move(done));
  served_.push_back(std::move(done));
  ReadHead(1);
}

void LatestPlan::Offer(SharedSnapshot snapshot) {
  if (!cached_ || snapshot->head.published > cached_->head.published) cached_ = std::move(snapshot);
}

void LatestPlan::ReadHead(int attempt) {
  const auto on_head = [this, attempt](absl::StatusOr<store::TxnResult> result) {
    if (!result.ok()) return Finish(result.status());
    revision_ = result->revision;
    if (result->entries[0].empty()) return Finish(absl::UnavailableError("there is no plan yet"));
    const absl::StatusOr<store::PlanHead> head = store::ParsePlanHead(result->entries[0][0]);
    if (!head.ok()) return Finish(head.status());
    if (cached_ && cached_->head.published >= head->published) return Finish(absl::OkStatus());
    const auto on_body = [this, attempt](absl::StatusOr<Snapshot> stored) {
      if (absl::IsNotFound(stored.status())) {
        if (attempt < kMaxReadAttempts) return ReadHead(attempt + 1);
        return Finish(absl::UnavailableError("the plan is changing too fast to read"));
      }
      if (!stored.ok()) return Finish(stored.status());
      Offer(std::make_shared<const Snapshot>(*std::move(stored)));
      Finish(absl::OkStatus());
    };
    LoadSnapshot(context_.store, context_.environment, *head, on_body,
                 cached_ ? store::TablesOf(*cached_->plan) : store::Tables{});
  };
  context_.store.Run({.then = {store::GetLast(store::PlanHeads())}, .for_client = true}, on_head);
}

void LatestPlan::Finish(const absl::Status& status) {
  const auto served = std::exchange(served_, std::exchange(waiting_, {}));
  if (!served_.empty()) ReadHead(1);
  for (const auto& done : served) {
    done(status.ok() ? absl::StatusOr<SharedSnapshot>(cached_) : status);
  }
}

const allocate::AllocatedQuery* FindQuery(const allocate::Allocation& plan, std::string_view name) {
  const allocate::AllocatedQuery* found = nullptr;
  for (const allocate::AllocatedQuery& query : plan.queries) {
    if (query.name == name && (!found || query.version > found->version)) found = &query;
  }
  return found;
}

}  // namespace needlepoint::control
