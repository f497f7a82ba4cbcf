#include "node/first_plan.h"

#include <spdlog/spdlog.h>

#include "control/allocation_log.h"
#include "deploy/node_name.h"
#include "node/fixed_settings.h"
#include "store/plan_log.h"
#include "timekeeping/carried_time.h"

namespace needlepoint::node {
namespace {

// After this, the cluster starts without the missing nodes, and results name the missing switches.
constexpr Nanos kReadinessTimeout = 60 * kSecond;
constexpr Nanos kReadinessRetryDelay = 200 * kMillisecond;
constexpr size_t kMaxNoteBytes = 200'000;  // For each list in the start record.

// Runs `work` on the pool, so that the loop goes on answering probes.
template <typename T>
absl::StatusOr<T> Compute(runtime::EventLoop& loop, std::function<absl::StatusOr<T>()> work) {
  return loop.Await<absl::StatusOr<T>>([&](auto done) {
    const auto value = std::make_shared<absl::StatusOr<T>>();
    loop.Offload([value, work] { *value = work(); }, [value, done] { done(std::move(*value)); });
  });
}

absl::StatusOr<TrafficSample> LoadSample(const deploy::ClusterFile& cluster) {
  NP_ASSIGN_OR_RETURN(const auto scenario, deploy::LoadScenario(cluster.inputs));
  return deploy::LoadTraining(cluster.inputs, cluster.config, cluster.MakeTopology(),
                              scenario.get());
}

// Planning can take long, so the plan is made first and moved to the first window afterwards.
void MoveTo(allocate::Allocation& plan, Window first) {
  for (allocate::AllocatedQuery& query : plan.queries) query.first_window += first - plan.from;
  plan.from = first;
}

std::vector<std::string> Notes(const allocate::Decision& decision, allocate::Verdict::Kind kind) {
  std::vector<std::string> notes;
  size_t bytes = 0;
  for (const allocate::Verdict& verdict : decision.verdicts) {
    if (verdict.kind != kind) continue;
    notes.push_back(bytes < kMaxNoteBytes ? verdict.name + ": " + verdict.why : verdict.name);
    bytes += notes.back().size();
  }
  return notes;
}

struct FirstPlan {
  allocate::Decision decision;
  std::map<std::string, store::Catalog::Failed> refused;  // Kept, so that `status` shows them.
};

absl::StatusOr<FirstPlan> MakeFirstPlan(const deploy::ClusterFile& cluster,
                                        allocate::Planner& planner, uint64_t secret) {
  NP_ASSIGN_OR_RETURN(const auto scenario, deploy::LoadScenario(cluster.inputs));
  NP_ASSIGN_OR_RETURN(const auto queries, deploy::LoadQueries(cluster.inputs, scenario.get()));
  FirstPlan first{planner.StartWith(cluster.MakeMembers(), queries,
                                    ChooseStart(cluster, net::WallNow()).first_window, secret)};
  NP_RETURN_IF_ERROR(CheckRunnable(first.decision.plan, cluster.config));
  for (size_t i = 0; i < queries.size(); ++i) {
    const allocate::Verdict& verdict = first.decision.verdicts[i];
    if (verdict.kind != allocate::Verdict::Kind::kRefused) continue;
    spdlog::warn("the query {} is refused: {}", verdict.name, verdict.why);
    first.refused[verdict.name] = {.text = queries[i].text,
                                   .why = "it was refused when the cluster began: " + verdict.why};
  }
  return first;
}

// Succeeds also if another process has started the cluster meanwhile.
absl::Status Commit(Participant& self, FirstPlan first) {
  allocate::Decision& decision = first.decision;
  runtime::EventLoop& loop = self.loop();
  self.NoteLevel(decision.plan.members);
  // This host's clock may be the wrong one.
  Nanos lead = self.OthersLead().value_or(0);
  if (std::abs(lead) <= timekeeping::kTolerance) lead = 0;
  while (true) {
    StartRecord start = ChooseStart(self.cluster(), net::WallNow() + lead);
    start.refusals = Notes(decision, allocate::Verdict::Kind::kRefused);
    start.coarse = Notes(decision, allocate::Verdict::Kind::kCoarse);
    MoveTo(decision.plan, start.first_window);
    store::Catalog catalog = control::MakeCatalog(decision.plan);
    catalog.failed = first.refused;
    for (const auto& [name, query] : first.refused) catalog.last_versions[name] = query.version;
    store::Publication publication =
        control::PrepareAllocation(decision.plan, catalog, nullptr, loop.Random());
    publication.commit.then.push_back(PutStart(start));
    publication.commit.then.push_back(PutFixedSettings(self.cluster()));
    const auto published = loop.Await<absl::StatusOr<store::TxnResult>>(
        [&](auto done) { store::Publish(self.store(), std::move(publication), done); });
    if (published.ok() && published->succeeded && self.cluster().speed > 0) {
      spdlog::info("published the first plan; its window begins in {} ms",
                   (start.wall - net::WallNow() - lead) / kMillisecond);
    }
    if (!absl::IsUnavailable(published.status())) return published.status();
    NP_RETURN_IF_ERROR(loop.Sleep(kReadinessRetryDelay));
  }
}

absl::Status StartCluster(Participant& self, const std::shared_ptr<allocate::Planner>& planner) {
  const deploy::ClusterFile& cluster = self.cluster();
  const auto plan = [&cluster, planner, secret = self.loop().Random()] {
    return MakeFirstPlan(cluster, *planner, secret);
  };
  NP_ASSIGN_OR_RETURN(FirstPlan first, Compute<FirstPlan>(self.loop(), plan));
  NP_ASSIGN_OR_RETURN(const auto missing,
                      self.AwaitStage(Participant::Stage::kReady, kReadinessTimeout));
  if (!missing.empty()) spdlog::warn("starting without {}", deploy::Enumerate(cluster, missing));
  return Commit(self, std::move(first));
}

}  // namespace

absl::StatusOr<std::shared_ptr<allocate::Planner>> TrainAndStart(Participant& self,
                                                                 bool may_start) {
  const deploy::ClusterFile& cluster = self.cluster();
  absl::StatusOr<TrafficSample> sample =
      Compute<TrafficSample>(self.loop(), [&cluster] { return LoadSample(cluster); });
  NP_ASSIGN_OR_RETURN(const auto started, ReadStart(self.loop(), self.store()));
  if (!sample.ok()) {
    // Training affects only cost, so a running cluster need not lose a planner over it.
    if (!started) return sample.status();
    spdlog::warn("planning without training: {}", std::string(sample.status().message()));
    sample = TrafficSample{};
  }
  std::shared_ptr<allocate::Planner> planner =
      allocate::Planner::Create(cluster.config, cluster.MakeTopology(), *std::move(sample));
  if (may_start && !started) NP_RETURN_IF_ERROR(StartCluster(self, planner));
  return planner;
}

}  // namespace needlepoint::node
