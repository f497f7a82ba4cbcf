// The store as a host of the rig, and a node's client of it.
#pragma once

#include <map>
#include <memory>

#include "rig/host.h"
#include "store/memory_store.h"

namespace needlepoint::rig {

// A transaction that published a plan, or a part of one.
struct PlanWrite {
  Nanos time = 0;
  std::vector<store::Operation> operations;
};

// It stands for etcd, so its own CPU time is never charged.
class StoreHost : public Host {
 public:
  StoreHost(Hardware hardware, uint32_t id, Nanos start);

  store::MemoryDatabase& database() { return database_; }
  store::Store& store() { return store_; }

  // Like the database's, and also notes the writes of plans.
  absl::StatusOr<store::TxnResult> Apply(const store::Txn& txn);
  const std::vector<PlanWrite>& plan_writes() const { return plan_writes_; }

  // Makes each at its time.
  void Repeat(std::vector<PlanWrite> writes);

 private:
  store::MemoryDatabase database_;
  store::MemoryStore store_{*this, database_};
  std::vector<PlanWrite> plan_writes_;
};

// A call fails if it gets no answer in time. Both hosts outlive the client.
class StoreClient : public store::Store {
 public:
  StoreClient(Host& host, StoreHost& server) : host_(host), server_(server) {}

  void Run(store::Txn txn, std::function<void(absl::StatusOr<store::TxnResult>)> done) override;
  void Wait(store::KeyRange range, store::Revision after,
            std::function<void(absl::StatusOr<store::Changes>)> done) override;
  void Compact(store::Revision revision) override;

 private:
  // `serve(reply)` runs on the server, and calls `reply(answer, bytes)` there.
  template <typename Answer, typename Serve>
  void Call(size_t bytes, Nanos patience, Serve serve, std::function<void(Answer)> done);

  Host& host_;
  StoreHost& server_;
};

}  // namespace needlepoint::rig
