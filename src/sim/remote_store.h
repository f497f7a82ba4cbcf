// The store as one node reaches it: late, and sometimes not at all.
#pragma once

#include "base/dice.h"
#include "runtime/virtual_time.h"
#include "sim/conditions.h"
#include "sim/history.h"
#include "store/memory_store.h"

namespace needlepoint::sim {

class RemoteStore : public store::Store {
 public:
  // What outlives every node.
  struct Site {
    runtime::VirtualTime& time;
    store::MemoryDatabase& database;
    const Conditions& conditions;
    History& history;
    NodeId& writer;  // Of the transaction that is being applied.
  };

  RemoteStore(Site site, NodeId node, runtime::Environment& environment, Dice dice)
      : site_(site),
        node_(node),
        environment_(environment),
        dice_(dice),
        local_(environment, site.database) {}

  void Run(store::Txn txn, std::function<void(absl::StatusOr<store::TxnResult>)> done) override;
  void Wait(store::KeyRange range, store::Revision after,
            std::function<void(absl::StatusOr<store::Changes>)> done) override;
  void Compact(store::Revision revision) override;

 private:
  bool Reachable() const;
  void NoteCursorsRead(const store::TxnResult& result);
  Nanos Latency() {
    return dice_.Between(kMillisecond, site_.conditions.one_way) + site_.conditions.store_delay;
  }
  template <typename Done>
  void Fail(Done done);

  const Site site_;
  const NodeId node_;
  runtime::Environment& environment_;
  Dice dice_;
  store::MemoryStore local_;
};

}  // namespace needlepoint::sim
