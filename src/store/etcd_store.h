// The Store, on etcd 3.4.
#pragma once

#include <list>

#include "store/etcd_client.h"
#include "store/store.h"

namespace needlepoint::store {

// How often a member must be set to tell its watchers that it is alive. On a member that is not,
// watches are merely reopened more often.
inline constexpr Nanos kWatchProgressPeriod = kSecond;

// It must outlive the running of its loop.
class EtcdStore : public Store {
 public:
  static constexpr Nanos kWaitTimeout = 3 * kSecond;

  EtcdStore(net::EventLoop& loop, const EtcdEndpoints& endpoints);
  ~EtcdStore() override;

  void Run(Txn txn, std::function<void(absl::StatusOr<TxnResult>)> done) override;
  void Wait(KeyRange range, Revision after,
            std::function<void(absl::StatusOr<Changes>)> done) override;
  void Compact(Revision revision, std::function<void(absl::Status)> done) override;

 private:
  class Watch;

  void NoteOutcome(const absl::Status& status);

  net::EventLoop& loop_;
  EtcdClient client_;
  std::list<std::shared_ptr<Watch>> watches_;
  bool cut_off_ = false;  // The latest transaction got no answer.
};

}  // namespace needlepoint::store
