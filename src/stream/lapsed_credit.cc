#include "stream/lapsed_credit.h"

#include <algorithm>
#include <utility>

namespace needlepoint::stream {

void LapsedCredit::Add(uint32_t switch_index, uint64_t pull, int64_t credit) {
  if (credit == 0) return;
  Owed& owed = by_switch_[switch_index];
  owed = {std::min(owed.credit + credit, context_.budget.limit()), std::max(owed.last_pull, pull)};
}

void LapsedCredit::KeepBack() {
  if (kept_until_) return;
  kept_until_ = context_.clock.Awake() + context_.timing.grant_life;
  UpdateBudget();
}

int64_t LapsedCredit::Answer(uint32_t switch_index, uint64_t pull, int64_t tuples) {
  const auto found = by_switch_.find(switch_index);
  if (found == by_switch_.end()) return 0;
  Owed& owed = found->second;
  const int64_t covered = pull <= owed.last_pull ? std::min(tuples, owed.credit) : 0;
  owed.credit -= covered;
  if (pull >= owed.last_pull) by_switch_.erase(found);  // A link keeps the order.
  UpdateBudget();
  return covered;
}

void LapsedCredit::Tick() {
  if (!kept_until_ || context_.clock.Awake() < *kept_until_) return;
  kept_until_.reset();
  by_switch_.clear();
  UpdateBudget();
}

void LapsedCredit::UpdateBudget() {
  int64_t kept = 0;
  if (kept_until_) {
    for (const auto& [index, owed] : by_switch_) kept += owed.credit;
  }
  // Probes find the links that have held nothing.
  kept = std::min(kept, std::max<int64_t>(context_.budget.share() - context_.switches(), 0));
  context_.budget.Grant(kept);
  context_.budget.Release(std::exchange(kept_, kept));
}

}  // namespace needlepoint::stream
