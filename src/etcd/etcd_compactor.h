// Compacts the store no faster than its members can follow.
#pragma once

#include "etcd/etcd_client.h"
#include "store/store.h"

namespace needlepoint::etcd {

// Is answered once the member has done the work. It compacts up to `wanted`, but never `newest`,
// which the store must have reached: if that revision only deleted keys, etcd before 3.4.32 would
// forget it in a crash or a copy, and give its number out again.
net::HttpRequest CompactionRequest(store::Revision wanted, store::Revision newest);

// Whether the history is gone, also if an earlier compaction took it.
bool HasCompacted(const absl::Status& answer);

// A compaction walks all keys, however little it frees, and each member queues those that it has
// not done. So this runs one at a time, and then rests for twice as long as that took. It waits at
// each member in turn, so that even the slowest has few in its queue.
//
// It must outlive the running of its loop.
class EtcdCompactor {
 public:
  EtcdCompactor(runtime::EventLoop& loop, const EtcdEndpoints& endpoints, const EtcdClient& client);

  void Want(store::Revision revision);

 private:
  void Begin();
  void Compact(net::HttpClient& member, store::Revision newest);
  void Rest(Nanos time);

  runtime::EventLoop& loop_;
  const EtcdClient& client_;
  std::vector<net::HttpClient> gateways_;
  store::Revision wanted_ = 0;
  store::Revision done_ = 0;
  bool busy_ = false;  // Or resting.
  size_t turns_ = 0;
  Nanos took_ = 0;  // The latest, even if it was given up.
};

}  // namespace needlepoint::etcd
