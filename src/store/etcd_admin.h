// Questions and orders to etcd's members and their guards: health, membership and space.
#pragma once

#include "store/etcd_client.h"
#include "store/etcd_log.h"
#include "store/etcd_server.h"

namespace needlepoint::store {

// What a guard tells the others.
struct GuardState {
  std::string cluster_id;
  // Not 0 while etcd is stopped. It differs each time, and the log stays as it is meanwhile.
  uint64_t stop_id = 0;
  LogEnd log;
  std::vector<uint64_t> invited;  // The stops that this guard has decided may end.
  ResourceUse use;                // Of the etcd process.
};

using GuardStates = std::vector<std::optional<GuardState>>;  // None for a guard that is silent.

// Each call runs the loop until it has its answer. "Self" is the guard's own member.
class EtcdAdmin {
 public:
  EtcdAdmin(net::EventLoop& loop, const EtcdOptions& options, const net::Tls& tls);

  // Whether the member can serve a linearizable read.
  bool HasQuorum(size_t member);

  // Whether this member says that it has no leader. One that is too slow to answer does not.
  bool IsLeaderless();

  // Every member's guard, in order.
  GuardStates AskGuards();

  // These three go through the member that last had a quorum.
  absl::Status RemoveSelf();
  absl::StatusOr<std::vector<size_t>> AddSelfAsLearner();  // Gives the members.
  bool PromoteSelf();                                      // False until it has caught up.

  // If this member has hit its quota: frees what it can, and lifts the alarm once there is room.
  void ClearSpaceAlarm();

 private:
  absl::StatusOr<nlohmann::json> Send(size_t member, net::HttpRequest request, Nanos patience = 0);
  absl::StatusOr<nlohmann::json> Call(size_t member, std::string path,
                                      const nlohmann::json& body = nlohmann::json::object(),
                                      Nanos patience = 0);
  bool IsAt(const nlohmann::json& listed, size_t member) const;
  // Null if it is not a member.
  absl::StatusOr<nlohmann::json> FindSelf();

  net::EventLoop& loop_;
  const EtcdOptions options_;
  const net::Tls tls_;
  EtcdClient client_;
  size_t healthy_ = 0;
  uint64_t defragmented_at_ = 0;  // A revision.
};

}  // namespace needlepoint::store
