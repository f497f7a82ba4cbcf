// The stream role: answers queries from the switches' snapshots, and commits the results.
#pragma once

#include "net/environment.h"
#include "store/store.h"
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

 private:
  void Tick();
  void Wake();
  void StepPaced();
  void StepUnpaced();
  void Work(Window closed);
  void ReceiveFromPeer(uint32_t peer, messages::Message message, size_t bytes);
  void AnswerPings();
  bool Able() const;
  void Proceed(const messages::Proceed& proceed);
  bool DefersCommits() const;
  Window OldestOwnDebt() const;
  void ReportHelp();
  void HoldForEarlierProcess();

  const net::Cluster cluster_;
  const Timing timing_;
  NodeClock clock_;
  TupleBudget budget_;
  const Context context_;
  DebtBook book_;
  Puller puller_;
  Peers peers_;
  Crew crew_;
  Committer committer_;
  Runner runner_;

  std::map<uint32_t, messages::Ping> pings_;  // They wait while the clock is in doubt.
  bool waking_ = false;
  int64_t held_for_earlier_process_ = 0;  // Tuples.

  // Unpaced.
  std::optional<Window> allowed_;
  Nanos proceeded_ = 0;  // When that was set.
  bool brisk_ = false;
  int unread_windows_ = 0;  // Since the cursors were last read.
  Window running_ = 0;
  std::optional<Window> begun_;
  std::optional<messages::Done> done_;
};

}  // namespace needlepoint::stream
