// Questions and orders to etcd's members and their guards: health, membership and space.
#pragma once

#include "etcd/etcd_client.h"
#include "etcd/etcd_health.h"
#include "etcd/etcd_json.h"
#include "store/store.h"

namespace needlepoint::etcd {

inline constexpr Nanos kSlowDiskPatience = 5 * kSecond;  // For a read.

// Each call runs the loop until it has its answer. "Self" is the guard's own member.
class EtcdAdmin {
 public:
  EtcdAdmin(runtime::EventLoop& loop, const EtcdOptions& options, const net::Tls& tls);

  // Whether the member can serve a linearizable read.
  bool HasQuorum(size_t member, Nanos patience = 0) {
    return QuorumTerm(member, patience).has_value();
  }
  // The term in which it has served one.
  std::optional<uint64_t> QuorumTerm(size_t member, Nanos patience = 0);

  // Returns once the member has applied every earlier write, which a read does not prove.
  absl::Status CatchUp(size_t member, Nanos patience = 0);

  // Every member's guard, in order.
  GuardStates AskGuards();
  std::vector<MemberHealth> Health();
  // For an operator. If no member is quick enough, those that their guards run get longer.
  std::vector<MemberHealth> PatientHealth();
  EtcdHealth& health() { return health_; }

  std::vector<std::string> DamagedAt(size_t member);  // Some keys, as its guard says.

  bool IsLeader(Nanos patience = 0) { return Leads(options_.self, patience); }
  bool Leads(size_t member, Nanos patience = 0);
  absl::Status HandLeadership(size_t from, size_t to);
  absl::StatusOr<std::string> ValueOf(const std::string& key);  // Empty if there is none.
  // Whether this member would list that one to a peer that joins. It needs no quorum.
  bool TellsPeersOf(uint64_t id);

  // These go through the member that last had a quorum.
  absl::StatusOr<size_t> CountVoters();
  absl::StatusOr<bool> IsVoter(size_t member);
  absl::Status Remove(size_t member);
  absl::StatusOr<std::vector<size_t>> Add(size_t member, bool as_learner);  // Gives the members.
  absl::Status PromoteSelf();  // Fails until it has caught up.

  // Makes every node that knew the store before start again.
  absl::Status BeginEpoch();
  absl::Status Put(const std::string& key, const std::string& value);

  // If this member has hit its quota: frees what it can, and lifts the alarm once there is room.
  // After kDataLoss, the member's file cannot be trusted.
  absl::Status ClearSpaceAlarm();
  void LiftSpaceAlarm();  // Whether there is room or not.
  // Deleting results, or removing a query, takes a put. So if that has left this member full, this
  // gives a `slack_bytes` with room for puts, with which etcd must start again. It gives no other
  // until the data has been within the quota.
  std::optional<int64_t> WidenSlack();

  std::optional<int64_t> BytesInUse(size_t member);  // Of its file.

  // Rises as this member sends copies of its file. None unless one is under way.
  std::optional<uint64_t> CopyProgress();

  // Of the leader's file, to this member since it started.
  struct Copies {
    uint64_t received = 0;
    uint64_t arriving = 0;
  };
  absl::StatusOr<Copies> CountCopies();

  // Puts kCrowdedKey when the data nears the quota, and deletes it once there is room again.
  void RationSpace();

 private:
  void ShedKeys();
  absl::StatusOr<nlohmann::json> Send(size_t member, net::HttpRequest request, Nanos patience = 0);
  absl::StatusOr<nlohmann::json> Call(size_t member, std::string path,
                                      const nlohmann::json& body = nlohmann::json::object(),
                                      Nanos patience = 0);
  absl::Status Defragment(store::Revision newest);
  absl::StatusOr<std::string> Metrics(Nanos patience);
  bool IsAt(const nlohmann::json& listed, size_t member) const;
  // Null if it is not a member.
  absl::StatusOr<nlohmann::json> Find(size_t member);

  runtime::EventLoop& loop_;
  EtcdOptions options_;
  std::vector<net::HttpClient> gateways_;
  net::HttpClient peer_port_;
  EtcdHealth health_;
  size_t healthy_ = 0;
  store::Revision defragmented_at_ = 0;
  int full_rounds_ = 0;  // Of ClearSpaceAlarm, in a row.
  const int64_t usual_slack_bytes_ = options_.slack_bytes;
  bool may_widen_ = true;
};

// For store::kEpochKey. Every node that meets it starts again.
std::string NewEpoch();

}  // namespace needlepoint::etcd
