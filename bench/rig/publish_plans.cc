#include "control/allocation_log.h"
#include "node/fixed_settings.h"
#include "node/participant.h"
#include "rig/wall_clock.h"
#include "runtime/virtual_time.h"

namespace needlepoint::rig {
namespace {

constexpr Nanos kPublishRetryDelay = 200 * kMillisecond;

struct TimedPlan {
  Nanos time = 0;
  store::Publication publication;
};

// The recorded plans, with the addresses of the cluster's members.
absl::StatusOr<std::vector<TimedPlan>> Readdress(const RecordedPlans& recorded,
                                                 const plan::Members& members) {
  runtime::VirtualTime time;
  runtime::VirtualEnvironment environment(time);
  store::MemoryDatabase database;
  store::MemoryStore store(environment, database);
  std::vector<TimedPlan> plans;
  control::Snapshot last;
  for (const PlanWrite& write : recorded.writes) {
    NP_RETURN_IF_ERROR(database.Apply({.then = write.operations}).status());
    const store::Operation& put = write.operations.front();
    if (!put.range.first.starts_with(store::PlanHeads().first)) continue;
    NP_ASSIGN_OR_RETURN(const auto head, store::ParsePlanHead({put.range.first, put.value}));
    absl::StatusOr<control::Snapshot> loaded;
    control::LoadSnapshot(store, environment, head, [&](auto done) { loaded = std::move(done); });
    time.RunFor(0);
    NP_RETURN_IF_ERROR(loaded.status());
    auto plan = std::make_shared<allocate::Allocation>(*loaded->plan);
    if (plan->members.switches.size() != members.switches.size() ||
        plan->members.streams.size() != members.streams.size()) {
      return BadInput("the recording has other numbers of switches or stream nodes");
    }
    plan->members = members;
    plans.push_back({write.time, control::PrepareAllocation(*plan, loaded->catalog,
                                                            last.plan ? &last : nullptr, 0)});
    last = {plans.back().publication.head, std::move(plan)};
  }
  return plans;
}

}  // namespace

absl::Status PublishPlans(const deploy::ClusterFile& cluster, const Cache& cache, Nanos lead) {
  const std::optional<RecordedPlans> recorded = cache.ReadPlans();
  if (!recorded) return BadInput("the cache has no plans of this build: use `rig run` first");
  NP_ASSIGN_OR_RETURN(std::vector<TimedPlan> plans, Readdress(*recorded, cluster.MakeMembers()));
  const Window first = plans.front().publication.head.from;
  const Window through = first + std::ssize(recorded->changes) - 1;
  if (cluster.speed == 0 || cluster.timeline.AtOrAfter(0) != first ||
      cluster.timeline.AtOrAfter(through + 1) != kNever) {
    return BadInput("the cluster file needs a speed, and `timeline = [{{first = {}, last = {}}}]`",
                    first, through);
  }
  NP_ASSIGN_OR_RETURN(const auto self, node::Participant::Observe(cluster));
  runtime::EventLoop& loop = self->loop();
  NP_RETURN_IF_ERROR(node::ReadStart(loop, self->store()).status());  // Waits for the store.
  const node::StartRecord start = node::StartAt(cluster, net::WallNow() + lead);
  loop.SetClock(start.ClockOf(cluster));
  plans.front().publication.commit.then.push_back(node::PutStart(start));
  plans.front().publication.commit.then.push_back(node::PutFixedSettings(cluster));

  std::optional<store::PlanHead> last;
  for (auto& [time, publication] : plans) {
    // A window early, or a planner would see that a query has ended, and publish a plan itself.
    const Nanos due = time - cluster.config.window_length;
    if (last) NP_RETURN_IF_ERROR(loop.Sleep(std::max<Nanos>(due - loop.Now(), 0)));
    publication.commit.conditions = {store::StillLatest(last ? &*last : nullptr)};
    const auto publish = [&, &next = publication] {
      return loop.Await<absl::StatusOr<store::TxnResult>>(
          [&](auto done) { store::Publish(self->store(), next, done); });
    };
    absl::StatusOr<store::TxnResult> published = publish();
    for (; absl::IsUnavailable(published.status()); published = publish()) {
      NP_RETURN_IF_ERROR(loop.Sleep(kPublishRetryDelay));
    }
    NP_RETURN_IF_ERROR(published.status());
    if (!published->succeeded) return BadInput("the store has a plan that is not the recording's");
    if (!last) fmt::print("the first window begins at {}\n", start.wall / kSecond);
    std::fflush(stdout);
    last = publication.head;
    last->published = published->revision;
  }
  return absl::OkStatus();
}

}  // namespace needlepoint::rig
