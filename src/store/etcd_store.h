// The Store, on etcd.
#pragma once

#include <list>

#include "store/etcd_client.h"
#include "store/store.h"

namespace needlepoint::store {

// How often a member must be set to tell its watchers that it is alive. On a member that is not,
// watches are merely reopened more often.
inline constexpr Nanos kWatchProgressPeriod = kSecond;

// A restore puts new random text here. Revisions and cursors may have gone back then, so nothing
// that a node knew from before can be trusted.
inline constexpr char kEpochKey[] = "epoch";

// An EtcdStore adds conditions and reads for that key and kCrowdedKey to a transaction.
inline constexpr size_t kAddedOperations = 2;

// Whether this is what an EtcdStore stopped its loop with, on meeting a new epoch.
bool IsRestoredStore(const absl::Status& status);

// No transaction succeeds in another epoch than the first that it saw. It stops the loop instead,
// and its owner must start again from nothing. So it does if the revisions go back.
//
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

  // Empty if the store was never restored, or has not answered yet.
  std::string epoch() const { return epoch_.value_or(""); }

 private:
  class Watch;

  // Removes the read of the epoch from the result.
  absl::Status TakeEpoch(TxnResult& result);
  absl::Status StartAgain();
  void NoteOutcome(const absl::Status& status);

  net::EventLoop& loop_;
  EtcdClient client_;
  std::list<std::shared_ptr<Watch>> watches_;
  std::optional<std::string> epoch_;
  Revision latest_ = 0;   // Of the answers so far.
  bool cut_off_ = false;  // The latest transaction got no answer.
};

}  // namespace needlepoint::store
