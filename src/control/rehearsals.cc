#include "control/rehearsals.h"

#include <algorithm>
#include <set>

namespace needlepoint::control {
namespace {

constexpr size_t kMediumChanges = 128;

absl::StatusOr<Revision> Try(allocate::Planner& planner, const Snapshot& base, Request request,
                             Window from) {
  const std::stop_token left = request.client_left;
  for (allocate::Change& change : request.changes) change.abandoned = left;
  Revision revision;
  if (!left.stop_requested())
    revision = Revise(planner, base, {std::move(request)}, from, /*opening=*/false);
  if (left.stop_requested()) return absl::UnavailableError("the client closed its connection");
  return revision;
}

// It renews no long table, as the plan may then be published from a window that cannot do that.
std::optional<allocate::Allocation> RebaseAhead(allocate::Planner& planner, const Snapshot& base,
                                                allocate::Allocation layout, Window from) {
  std::set<std::pair<std::string, uint64_t>> outgrown;
  for (allocate::AllocatedQuery& query : layout.queries) {
    if (std::exchange(query.outgrown, false)) outgrown.emplace(query.name, query.meaning);
  }
  std::optional<allocate::Allocation> plan = Rebase(planner, base, std::move(layout), from).plan;
  if (!plan) return plan;
  for (allocate::AllocatedQuery& query : plan->queries)
    query.outgrown = outgrown.contains({query.name, query.meaning});
  return plan;
}

}  // namespace

Rehearsals::Lane Rehearsals::LaneOf(const Request& request) {
  return Additions(request) <= kMediumChanges ? kMedium : kLarge;
}

void Rehearsals::Rehearse(Request request, Callback<Request> done) {
  const auto shared = std::make_shared<Request>(std::move(request));
  const auto finish = [shared, done] { done(std::move(*shared)); };
  const auto work = [planner = context_.planner, shared, finish, done = std::move(done)](
                        const Snapshot& base, Window from) -> std::function<void()> {
    const absl::StatusOr<Revision> revision = Try(*planner, base, *shared, from);
    if (!revision.ok()) return [done, why = revision.status()] { done(why); };
    KeepDrafts(*revision, 0, *shared);
    return finish;
  };
  Enqueue(LaneOf(*shared), {work, [finish](const absl::Status&) { finish(); }});
}

void Rehearsals::DryRun(Request request, Callback<Answer> done) {
  const Lane lane = LaneOf(request);
  auto work = [planner = context_.planner, request = std::move(request), done](const Snapshot& base,
                                                                               Window from) {
    absl::StatusOr<Revision> revision = Try(*planner, base, request, from);
    if (!revision.ok()) return std::function([done, why = revision.status()] { done(why); });
    return std::function([done, answer = std::move(revision->answers[0])] { done(answer); });
  };
  Enqueue(lane, {std::move(work), done});
}

void Rehearsals::CatchUp(allocate::Allocation layout,
                         std::function<void(std::shared_ptr<const allocate::Allocation>)> done) {
  auto work = [planner = context_.planner, layout = std::move(layout), done](const Snapshot& base,
                                                                             Window from) {
    std::optional<allocate::Allocation> plan = RebaseAhead(*planner, base, layout, from);
    return [done, rebased = plan ? std::make_shared<const allocate::Allocation>(*std::move(plan))
                                 : nullptr] { done(rebased); };
  };
  Enqueue(kLayouts, {std::move(work), [done](const absl::Status&) { done(nullptr); }});
}

void Rehearsals::Enqueue(Lane lane, Task task) {
  ++waiting_;
  lanes_[lane].push_back(std::move(task));
  if (lanes_[lane].size() == 1) Begin(lane);
}

void Rehearsals::Begin(Lane lane) {
  latest_.Read([this, lane](absl::StatusOr<SharedSnapshot> base) {
    if (!base.ok()) {
      // Each would only wait out a timeout of its own.
      const std::deque<Task> tasks = std::exchange(lanes_[lane], {});
      waiting_ -= tasks.size();
      for (const Task& task : tasks) task.fail(base.status());
      return;
    }
    const Window from = std::max((*base)->head.from, calendar_.FirstOpen(0));
    context_.Compute([work = std::move(lanes_[lane].front().work), base = *std::move(base),
                      from] { return work(*base, from); },
                     [this, lane](const std::function<void()>& then) {
                       End(lane);
                       then();
                     });
  });
}

void Rehearsals::End(Lane lane) {
  --waiting_;
  lanes_[lane].pop_front();
  if (!lanes_[lane].empty()) Begin(lane);
}

}  // namespace needlepoint::control
