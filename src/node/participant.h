// A process's place in a cluster: its event loop, its connections and its view of the store.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "etcd/etcd_admin.h"
#include "etcd/etcd_store.h"
#include "node/start_record.h"
#include "runtime/transport_host.h"
#include "store/plan_relay.h"
#include "store/revocations.h"
#include "store/vacated_seats.h"

namespace needlepoint::node {

// Every switch, stream node and planner.
std::map<protocol::NodeId, net::Address> NodeAddresses(const deploy::ClusterFile& cluster);

// Begins an entry of Vitals::problems that needs no repair yet.
inline constexpr std::string_view kWarningMark = "warning: ";

class Participant {
 public:
  using Stage = protocol::Vitals::Stage;

  // A node listens on its address. A conductor has none. A switch's index is its place in the
  // cluster file, until Identify. One that is to TakeOver does not listen until then.
  static absl::StatusOr<std::unique_ptr<Participant>> Join(deploy::ClusterFile cluster,
                                                           protocol::NodeId self,
                                                           size_t pool_threads = 1,
                                                           bool listens = true);

  // Joins under a number of its own, beside conductor 0 and any other observer.
  static absl::StatusOr<std::unique_ptr<Participant>> Observe(deploy::ClusterFile cluster);

  const deploy::ClusterFile& cluster() const { return cluster_; }
  runtime::EventLoop& loop() { return loop_; }
  store::Store& store() { return served_store_ ? *served_store_ : store_; }
  const store::PlanRelay& relay() const { return *relay_; }  // Of a planner or a stream node.
  void NoteLevel(const plan::Members& members) { store_.NoteLevel(members.level); }
  etcd::EtcdAdmin& store_admin() { return store_admin_; }

  void Identify(protocol::NodeId self);

  // For a switch's restart. Probes are told what `begin` gives, and any later failure.
  void OnRestart(std::function<absl::Status(bool hurried)> begin) {
    begin_restart_ = std::move(begin);
  }
  void MarkRestartFailed(std::string_view why) { vitals_.restart_problem = why; }
  int ListeningSocket() { return transport_.Call(&runtime::Transport::ListeningSocket); }
  void HangUp() { transport_.Order(&runtime::Transport::HangUp); }
  absl::Status TakeOver(Descriptor listening);

  // A planner or a stream node hears no switch's key without this. It keeps a file in `dir`.
  void FollowRevocations(const std::filesystem::path& dir);
  // With this, a stream node takes only the time from a switch's old host. It too keeps a file.
  const store::VacatedSeats& FollowMoves(const std::filesystem::path& dir);

  // Takes the nodes and their addresses from a plan, in place of those in the cluster file.
  void Learn(const plan::Members& members);

  // For an observer: brings cluster() up to date with the latest plan, if there is one. Runs the
  // loop. kDeadlineExceeded if the store does not answer in time.
  absl::Status FollowPlans(Nanos timeout,
                           deploy::ClusterFile::Moves moves = deploy::ClusterFile::Moves::kPending);
  const plan::Members& followed_members() const { return followed_members_; }

  // Also to those that join later.
  void ConnectToAll(protocol::Role role);

  // Gets every message but Probe, Vitals, Restart and Seek. Those that come earlier are dropped.
  void OnMessage(runtime::Transport::Receiver receiver) { receiver_ = std::move(receiver); }

  void MarkReady() { vitals_.stage = Stage::kReady; }

  void MarkStoreReached(bool reached) { vitals_.reaches_store = reached; }

  // From now on, probes are told that the role runs. `fill` adds the role's own counts.
  void MarkRunning(std::function<void(protocol::Vitals&)> fill = nullptr) {
    vitals_.stage = Stage::kRunning;
    before_answering_ = std::move(fill);
  }

  // The latest answer of each process that has ever been a node, by its incarnation.
  struct Answer {
    protocol::NodeId node;
    protocol::Vitals vitals;
    Nanos received = 0;  // On the steady clock.
  };
  const std::map<uint64_t, Answer>& answers() const { return answers_; }

  void SendToAll(const protocol::Message& message);
  void ProbeAll() { SendToAll(protocol::Probe{}); }

  // By the nodes' answers since that time on the steady clock. 0 unless all have answered.
  uint32_t LowestLevelSince(Nanos asked) const;

  // What that node's clock is ahead of this host's.
  Nanos LeadOf(const Answer& answer);
  // The median switch's. If no switch has answered, the median node's.
  std::optional<Nanos> OthersLead();

  // Probes until every other node has answered anew that it is at `stage` or later. Gives those
  // that had not by the timeout.
  absl::StatusOr<std::vector<protocol::NodeId>> AwaitStage(Stage stage, Nanos timeout);

  // Waits for the cluster's start, and sets the loop's clock by it. Bad input if the file
  // has other fixed settings than the store.
  absl::StatusOr<runtime::Cluster> AwaitCluster();
  // The same for a node that has heard of the start from another.
  runtime::Cluster TakeStart(StartRecord start);
  const StartRecord& start() const { return start_; }

 private:
  Participant(deploy::ClusterFile cluster, protocol::NodeId self, size_t pool_threads,
              net::Tls node_tls, const net::Tls& store_tls);
  absl::Status Listen();
  void CheckOwnAddress();
  void NameSwitchesAsInFile();
  protocol::Vitals WithExpiry(protocol::Vitals vitals) const;
  void Receive(protocol::NodeId from, protocol::Message message, size_t bytes);

  deploy::ClusterFile cluster_;
  protocol::NodeId self_;
  std::map<protocol::NodeId, net::Address> nodes_;  // Without those that were removed.
  std::set<protocol::Role> connected_roles_;
  net::Tls node_tls_;
  runtime::EventLoop loop_;
  runtime::TransportHost transport_;
  etcd::EtcdStore store_;
  etcd::EtcdAdmin store_admin_;
  std::unique_ptr<store::Store> served_store_;  // In place of those two, if the file says so.
  std::unique_ptr<store::PlanRelay> relay_;
  plan::Members followed_members_;
  std::unique_ptr<store::RevocationFollower> revocations_;
  std::unique_ptr<store::VacatedSeats> vacated_;
  runtime::Transport::Receiver receiver_;
  StartRecord start_;
  protocol::Vitals vitals_;
  std::function<void(protocol::Vitals&)> before_answering_;
  std::map<uint64_t, Answer> answers_;
  std::function<void(protocol::NodeId, Stage)> on_stage_;
  bool checked_address_ = false;
  std::function<absl::Status(bool)> begin_restart_ = [](bool) {
    return absl::UnavailableError("it has not begun to count, or runs a replay or outages");
  };
};

// Fails if the cluster has gone on to a later release's protocol.
absl::Status CheckLevel(const plan::Members& members);

}  // namespace needlepoint::node
