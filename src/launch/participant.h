// A process's place in a cluster: its event loop, its connections and its view of the store.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "launch/start_record.h"
#include "net/transport.h"
#include "store/etcd_admin.h"
#include "store/etcd_store.h"
#include "store/plan_relay.h"

namespace needlepoint::launch {

// Every switch, stream node and planner.
std::map<messages::NodeId, net::Address> NodeAddresses(const ClusterFile& cluster);

class Participant {
 public:
  using Stage = messages::Vitals::Stage;

  // A node listens on its address. A conductor has none. A switch's index is its place in the
  // cluster file, until Identify.
  static absl::StatusOr<std::unique_ptr<Participant>> Join(ClusterFile cluster,
                                                           messages::NodeId self,
                                                           size_t pool_threads = 1);

  // Joins under a number of its own, beside conductor 0 and any other observer.
  static absl::StatusOr<std::unique_ptr<Participant>> Observe(ClusterFile cluster);

  const ClusterFile& cluster() const { return cluster_; }
  net::EventLoop& loop() { return loop_; }
  store::Store& store() { return store_; }
  const store::PlanRelay& relay() const { return *relay_; }  // Of a planner or a stream node.
  store::EtcdAdmin& store_admin() { return store_admin_; }

  void Identify(messages::NodeId self);
  bool WasDialedAs(messages::NodeId node) const { return transport_.WasDialedAs(node); }

  // Takes the nodes and their addresses from a plan, in place of those in the cluster file.
  void Learn(const planning::Members& members);

  // For an observer: brings cluster() up to date with the latest plan, if there is one. Runs the
  // loop. kDeadlineExceeded if the store does not answer in time.
  absl::Status FollowPlans(Nanos timeout, ClusterFile::Moves moves = ClusterFile::Moves::kPending);

  // Also to those that join later.
  void ConnectToAll(messages::Role role);

  // Gets every message but Probe and Vitals. Those that come earlier are
  // dropped.
  void OnMessage(net::Transport::Receiver receiver) { receiver_ = std::move(receiver); }

  void MarkReady() { vitals_.stage = Stage::kReady; }

  void MarkStoreReached(bool reached) { vitals_.reaches_store = reached; }

  // From now on, probes are told that the role runs. `fill` adds the role's own counts.
  void MarkRunning(std::function<void(messages::Vitals&)> fill = nullptr) {
    vitals_.stage = Stage::kRunning;
    before_answering_ = std::move(fill);
  }

  // The latest answer of each process that has ever been a node, by its incarnation.
  struct Answer {
    messages::NodeId node;
    messages::Vitals vitals;
    Nanos received = 0;  // On the steady clock.
  };
  const std::map<uint64_t, Answer>& answers() const { return answers_; }

  void ProbeAll();

  // Probes until every other node has answered anew that it is at `stage` or later. Gives those
  // that had not by the timeout.
  absl::StatusOr<std::vector<messages::NodeId>> AwaitStage(Stage stage, Nanos timeout);

  // Waits for the cluster's start, and sets the loop's clock by it. Bad input if the file
  // has other fixed settings than the store.
  absl::StatusOr<net::Cluster> AwaitCluster();
  // The same for a node that has heard of the start from another.
  net::Cluster TakeStart(StartRecord start);
  const StartRecord& start() const { return start_; }

 private:
  Participant(ClusterFile cluster, messages::NodeId self, size_t pool_threads, net::Tls node_tls,
              const net::Tls& store_tls);
  void Receive(messages::NodeId from, messages::Message message, size_t bytes);

  ClusterFile cluster_;
  messages::NodeId self_;
  std::map<messages::NodeId, net::Address> nodes_;  // Without those that were removed.
  std::set<messages::Role> connected_roles_;
  net::EventLoop loop_;
  net::Transport transport_;
  store::EtcdStore store_;
  store::EtcdAdmin store_admin_;
  std::unique_ptr<store::PlanRelay> relay_;
  net::Transport::Receiver receiver_;
  StartRecord start_;
  messages::Vitals vitals_;
  std::function<void(messages::Vitals&)> before_answering_;
  std::map<uint64_t, Answer> answers_;
  std::function<void(messages::NodeId, Stage)> on_stage_;
};

}  // namespace needlepoint::launch
