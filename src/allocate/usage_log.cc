#include "allocate/usage_log.h"

#include "query/limits.h"

namespace needlepoint::allocate {

constexpr size_t kWindowsKept = 16;
constexpr size_t kMaxHistories = 2 * query::kMaxQueries;

void UsageLog::Add(const std::string& name, int64_t version, Window window,
                   const fetch::Usage& usage) {
  if (usage.fell_back) return;
  const std::scoped_lock lock(mutex_);
  // A planner that does not lead never replans, and so is never told which queries have ended.
  if (histories_.size() > kMaxHistories) histories_.clear();
  History& history = histories_[{name, version}];
  if (!history.recent.empty() && history.recent.back().window >= window) return;
  history.recent.push_back({window, usage});
  if (history.recent.size() > kWindowsKept) history.recent.pop_front();
  history.exact_streak = usage.exact ? history.exact_streak + 1 : 0;
}

std::vector<History> UsageLog::Of(const Allocation& plan) {
  const std::scoped_lock lock(mutex_);
  decltype(histories_) kept;
  std::vector<History> histories;
  for (const AllocatedQuery& query : plan.queries) {
    auto node = histories_.extract({query.name, query.version});
    histories.push_back(node ? node.mapped() : History{});
    kept.insert(std::move(node));
  }
  histories_ = std::move(kept);
  return histories;
}

}  // namespace needlepoint::allocate
