// The stream role: answers queries from the switches' snapshots, and commits the results.
#pragma once

#include "net/environment.h"
#include "store/store.h"
#include "stream/look_ahead.h"
#include "stream/runner.h"

namespace needlepoint::stream {

// Holds nothing that another node cannot rebuild from the store and the snapshots.
class StreamNode : public net::Node {
 public:
  // `environment` and `store` outlive the node.
  StreamNode(net::Cluster cluster, uint32_t index, net::Environment& environment,
             store::Store& store, RunFactory make_run = dataflow::QueryRun::Create);

  void Start() override;
  void Receive(messages::NodeId from, messages::Message message, size_t bytes) override;

  // Unless it hears from them, it has nothing to say to its peers before this time.
  Nanos QuietUntil() const;

 private:
  void Tick();
  void Wake();
  void Step();
  void RestAfter(Nanos work);
  bool IsAble() const;
  Window Closing() const;
  void FollowMembers(Window closing);
  void ReportUsageIfDue(Window closing);
  void Tell(uint32_t node, messages::PeerMessage message);
  void ReceiveFromPeer(uint32_t peer, messages::PeerMessage message);
  void AnswerPings();
  void HoldForEarlierProcess();

  const net::Cluster cluster_;
  const Timing timing_;
  NodeClock clock_;
  TupleBudget budget_;
  Roster roster_;
  const Context context_;
  PendingResults results_;
  Puller puller_;
  Peers peers_;
  Committer committer_;
  LookAhead look_ahead_;
  Runner runner_;

  std::pair<Window, const planning::Plan*> roster_of_;
  std::map<uint32_t, messages::Ping> pings_;  // They wait while the clock is in doubt.
  Nanos relays_until_ = 0;
  bool waking_ = false;
  bool resting_ = false;
  int64_t held_for_earlier_process_ = 0;  // Tuples.
  std::optional<Window> last_closed_;     // Of the timeline.
};

}  // namespace needlepoint::stream
