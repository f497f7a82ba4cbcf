// The stream role: answers queries from the switches' snapshots, and commits the results.
#pragma once

#include "runtime/environment.h"
#include "store/store.h"
#include "stream/digest_watcher.h"
#include "stream/look_ahead.h"
#include "stream/runner.h"

namespace needlepoint::stream {

// Holds nothing that another node cannot rebuild from the store and the snapshots.
class StreamNode : public runtime::Node {
 public:
  // `environment` and `store` outlive the node.
  StreamNode(runtime::Cluster cluster, uint32_t index, runtime::Environment& environment,
             store::Store& store, RunFactory make_run = fetch::QueryRun::Create);

  void Start() override;
  void Receive(protocol::NodeId from, protocol::Message message, size_t bytes) override;

  // Unless it hears from them, it has nothing to say to its peers before this time.
  Nanos QuietUntil() const;

  std::string TimeProblem() { return time_.Problem(); }
  std::vector<std::string> Problems();  // Any others, for a person.

 private:
  using RosterSource = std::pair<Window, const plan::Plan*>;

  void Tick();
  void Wake();
  void Step();
  void RestAfter(Nanos work);
  bool IsAble() const;
  void NoteReturn();
  Window Closing() const;
  void FollowMembers(Window closing);
  void ReportUsageIfDue(Window closing);
  void Tell(uint32_t node, protocol::PeerMessage message);
  void ReceiveFromPeer(uint32_t peer, protocol::PeerMessage message);
  void AnswerPings();
  void HoldForEarlierProcess();

  const runtime::Cluster cluster_;
  const Timing timing_;
  timekeeping::ClusterClock time_;
  NodeClock clock_;
  TupleBudget budget_;
  Roster roster_;
  const Context context_;
  PendingResults results_;
  Puller puller_;
  Peers peers_;
  FaultLog log_;
  Committer committer_;
  LookAhead look_ahead_;
  Runner runner_;
  DigestWatcher digests_{context_, results_, puller_, runner_.parts().notifier()};

  RosterSource roster_of_;
  RosterSource witnesses_of_;                 // Of the time.
  std::map<uint32_t, protocol::Ping> pings_;  // They wait while the time may be ahead.
  Nanos relays_until_ = 0;
  bool waking_ = false;
  bool isolated_ = false;
  bool resting_ = false;
  int64_t held_for_slow_links_ = 0;       // Of the budget, for longer than the next.
  int64_t held_for_earlier_process_ = 0;  // Tuples.
  std::optional<Window> last_closed_;     // Of the timeline.
};

}  // namespace needlepoint::stream
