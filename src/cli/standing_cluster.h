// Starts the processes of a local cluster that outlives the command.
#pragma once

#include <set>

#include "cli/turn.h"
#include "deploy/supervisor.h"
#include "node/participant.h"

namespace needlepoint::cli {

class StandingCluster {
 public:
  // The caller has taken its turn.
  static absl::StatusOr<std::unique_ptr<StandingCluster>> Open(const deploy::StateFolder& folder);

  node::Participant& self() { return *self_; }
  const deploy::ClusterFile& cluster() const { return self_->cluster(); }

  // From now on its nodes are the latest plan's.
  absl::Status FollowPlans();

  bool RunsSwitch(const std::string& name) const;  // Even one that was removed.

  // Starts whatever is down, until every node runs. Gives how many it started. If a new cluster
  // fails to start, its processes end with this object.
  absl::StatusOr<size_t> Raise(bool is_new);

  // The same for these nodes alone. They end with this object, unless they are kept.
  absl::Status Start(protocol::Role role, const std::set<std::string>& ids);
  void Keep() { supervisor_.Release(); }

 private:
  using Choice = std::function<bool(const deploy::NodeName&)>;

  StandingCluster(deploy::StateFolder folder, std::unique_ptr<node::Participant> self);

  absl::Status FollowPlansWithin(Nanos timeout);
  absl::Status RaiseStore();
  absl::Status StartChosen(const Choice& chosen);
  absl::Status AwaitChosen(const Choice& chosen, Nanos timeout);

  const deploy::StateFolder folder_;
  const std::unique_ptr<node::Participant> self_;
  deploy::Supervisor supervisor_;
  size_t started_ = 0;
};

}  // namespace needlepoint::cli
