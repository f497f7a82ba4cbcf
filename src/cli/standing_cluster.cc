#include "cli/standing_cluster.h"

#include "cli/terminal.h"

namespace needlepoint::cli {
namespace {

using deploy::NodeName;
using protocol::Role;

constexpr Nanos kReadyTimeout = 300 * kSecond;  // The first plan of a large cluster takes minutes.
constexpr Nanos kJoinTimeout = 60 * kSecond;
constexpr Nanos kRoundTimeout = 200 * kMillisecond;
constexpr Nanos kStoreTimeout = 15 * kSecond;

}  // namespace

absl::StatusOr<std::unique_ptr<StandingCluster>> StandingCluster::Open(
    const deploy::StateFolder& folder) {
  NP_RETURN_IF_ERROR(folder.CheckIsNoDeployment());
  NP_RETURN_IF_ERROR(folder.CheckIsOwn());
  NP_ASSIGN_OR_RETURN(auto file, deploy::ReadClusterFile(folder.path / deploy::kClusterFileName));
  NP_ASSIGN_OR_RETURN(auto self, node::Participant::Observe(std::move(file)));
  return std::unique_ptr<StandingCluster>(new StandingCluster(folder, std::move(self)));
}

StandingCluster::StandingCluster(deploy::StateFolder folder,
                                 std::unique_ptr<node::Participant> self)
    : folder_(std::move(folder)),
      self_(std::move(self)),
      supervisor_(self_->loop(), {.cluster_file = folder_.path / deploy::kClusterFileName,
                                  .folder = folder_,
                                  .detached = true,
                                  .may_restart = [](auto&, int) { return false; }}) {}

absl::Status StandingCluster::FollowPlans() { return FollowPlansWithin(kStoreTimeout); }

absl::Status StandingCluster::FollowPlansWithin(Nanos timeout) {
  absl::Status followed = self_->FollowPlans(timeout);
  if (!absl::IsDeadlineExceeded(followed)) return followed;
  return absl::UnavailableError("the cluster's store does not answer: see `needlepoint status`");
}

bool StandingCluster::RunsSwitch(const std::string& name) const {
  const auto& all = cluster().switches;
  const auto index =
      static_cast<uint32_t>(std::ranges::find(all, name, &deploy::SwitchEntry::name) - all.begin());
  return LockHolder(folder_.Lock(NameOf(cluster(), {Role::kSwitch, index}))).has_value();
}

// Only the store knows which nodes were added and removed. Planners can report on it meanwhile.
absl::Status StandingCluster::RaiseStore() {
  NP_RETURN_IF_ERROR(
      StartChosen([](const NodeName& node) { return node.role == deploy::kEtcdRole; }));
  if (absl::Status followed = FollowPlans(); !absl::IsUnavailable(followed)) return followed;
  NP_RETURN_IF_ERROR(
      StartChosen([](const NodeName& node) { return node.role == RoleName(Role::kPlanner); }));
  ProgressLine progress;
  progress.Show("Waiting for the store");
  return FollowPlansWithin(kReadyTimeout);
}

absl::StatusOr<size_t> StandingCluster::Raise(bool is_new) {
  self_->loop().StopOnSignals();
  absl::Status status = is_new ? absl::OkStatus() : RaiseStore();
  const auto starts_here = [this](const NodeName& node) {
    return node.role != RoleName(Role::kSwitch) ||
           !cluster().unlisted.contains({Role::kSwitch, node.index});
  };
  if (status.ok()) status = AwaitChosen(starts_here, kReadyTimeout);
  if (status.ok() || !is_new) supervisor_.Release();
  NP_RETURN_IF_ERROR(status);
  return started_;
}

absl::Status StandingCluster::Start(Role role, const std::set<std::string>& ids) {
  return AwaitChosen(
      [&](const NodeName& node) { return node.role == RoleName(role) && ids.contains(node.id); },
      kJoinTimeout);
}

absl::Status StandingCluster::StartChosen(const Choice& chosen) {
  for (const NodeName& node : deploy::ListNodes(cluster())) {
    if (!chosen(node) || LockHolder(folder_.Lock(node))) continue;
    NP_RETURN_IF_ERROR(supervisor_.Start(node));
    ++started_;
  }
  return absl::OkStatus();
}

absl::Status StandingCluster::AwaitChosen(const Choice& chosen, Nanos timeout) {
  ProgressLine progress;
  std::string awaited;
  for (const Nanos began = net::SteadyNow(); net::SteadyNow() - began < timeout;) {
    NP_RETURN_IF_ERROR(StartChosen(chosen));
    NP_ASSIGN_OR_RETURN(auto behind,
                        self_->AwaitStage(node::Participant::Stage::kRunning, kRoundTimeout));
    std::erase_if(behind, [&](protocol::NodeId node) { return !chosen(NameOf(cluster(), node)); });
    awaited = deploy::Enumerate(cluster(), behind);
    for (const NodeName& node : deploy::ListNodes(cluster())) {
      if (!awaited.empty() || node.role != deploy::kEtcdRole || !chosen(node)) continue;
      // A founder's first etcd may have a quorum, though its guard is about to start it over.
      const std::optional<etcd::GuardState> guard = self_->store_admin().AskGuards()[node.index];
      const bool serves = guard && guard->serving && self_->store_admin().HasQuorum(node.index);
      if (!serves) awaited = node.ToString();
    }
    if (awaited.empty()) return absl::OkStatus();
    progress.Show("Waiting for " + awaited);
    if (behind.empty()) NP_RETURN_IF_ERROR(self_->loop().Sleep(kRoundTimeout));
  }
  return absl::DeadlineExceededError(fmt::format("gave up waiting for {}", awaited));
}

}  // namespace needlepoint::cli
