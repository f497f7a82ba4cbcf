// The Store, on etcd.
#pragma once

#include <list>

#include "etcd/etcd_checksums.h"
#include "etcd/etcd_client.h"
#include "etcd/etcd_compactor.h"
#include "store/store.h"

namespace needlepoint::etcd {

// How often a member must be set to tell its watchers that it is alive. On a member that is not,
// watches are merely reopened more often.
inline constexpr Nanos kWatchProgressPeriod = kSecond;

// An EtcdStore adds conditions and reads for that key and kCrowdedKey to a transaction, or to a
// client's read a deletion of nothing.
inline constexpr size_t kAddedOperations = 2;

// Whether this is what an EtcdStore stopped its loop with, on meeting a new epoch.
bool IsRestoredStore(const absl::Status& status);

// No transaction succeeds in another epoch than the first that it saw. It stops the loop instead,
// and its owner must start again from nothing. So it does if all members' revisions go back.
//
// A record whose checksum fails is read from another member. If all have it so, its value is empty.
// An operator's change succeeds only if a second member has it too, or no other answers.
//
// It must outlive the running of its loop.
class EtcdStore : public store::Store {
 public:
  static constexpr Nanos kWaitTimeout = 3 * kSecond;

  EtcdStore(runtime::EventLoop& loop, const EtcdEndpoints& endpoints);
  ~EtcdStore() override;

  void Run(store::Txn txn, std::function<void(absl::StatusOr<store::TxnResult>)> done) override;
  void Wait(store::KeyRange range, store::Revision after,
            std::function<void(absl::StatusOr<store::Changes>)> done) override;
  void Compact(store::Revision revision) override { compactor_.Want(revision); }

  // The cluster's, which says whether what is written gets a checksum.
  void NoteLevel(uint32_t level) { checksums_.Enable(level >= kChecksumLevel); }

  // Empty if the store was never restored, or has not answered yet.
  std::string epoch() const { return epoch_.value_or(""); }

 private:
  class Watch;

  // `refused` is how many members have answered it with a damaged record. `change` is what it
  // puts at store::kChangeKey, if anything.
  void Call(net::HttpRequest request, size_t refused, std::optional<std::string> change,
            std::function<void(absl::StatusOr<store::TxnResult>)> done);
  // Removes the read of the epoch from the result.
  absl::Status TakeEpoch(store::TxnResult& result);
  void RunIfRoomy(store::Txn txn, std::function<void(absl::StatusOr<store::TxnResult>)> done);
  void ExplainStepBack(store::Revision seen, size_t behind, std::function<void(absl::Status)> done);
  absl::Status StartAgain();
  void NoteOutcome(const absl::Status& status);

  runtime::EventLoop& loop_;
  EtcdClient client_;
  EtcdCompactor compactor_;
  Checksums checksums_;
  std::list<std::shared_ptr<Watch>> watches_;
  std::optional<std::string> epoch_;
  store::Revision latest_ = 0;  // Of the answers and puts so far.
  bool crowded_ = false;        // The last results were refused for that.
  bool cut_off_ = false;        // The latest transaction got no answer.
};

}  // namespace needlepoint::etcd
