// etcd's semantics in memory, for tests and the simulator.
#pragma once

#include <boost/range/iterator_range_core.hpp>
#include <deque>
#include <map>
#include <memory>

#include "runtime/environment.h"
#include "store/store.h"

namespace needlepoint::store {

// The data that all clients share. Calls take effect at once.
class MemoryDatabase {
 public:
  // Like etcd, refuses a transaction that is too large or that writes a key twice.
  absl::StatusOr<TxnResult> Apply(const Txn& txn);
  absl::StatusOr<Changes> ChangesAfter(const KeyRange& range, Revision after) const;
  absl::Status Compact(Revision revision);

  // Calls `listener` with each put, for as long as it lives. It must not call back in.
  using Listener = std::function<void(const Entry&)>;
  void Listen(std::weak_ptr<Listener> listener) { listeners_.push_back(std::move(listener)); }

  Revision revision() const { return revision_; }

 private:
  using Entries = std::map<std::string, Entry>;

  static boost::iterator_range<Entries::const_iterator> Select(const Entries& entries,
                                                               const KeyRange& range);
  Entries AsOf(Revision revision, const KeyRange& range) const;
  bool Holds(const Condition& condition) const;
  std::vector<Entry> Get(const Operation& operation) const;
  void Put(Entry entry);

  Revision revision_ = 1;
  Revision compacted_ = 0;
  Entries entries_;
  std::deque<Entry> puts_;                       // From revision `compacted_` on.
  std::deque<std::pair<Revision, Entry>> gone_;  // Likewise, by when each was replaced or deleted.
  std::vector<std::weak_ptr<Listener>> listeners_;
};

// One node's client, with no latency and no faults. Both arguments outlive it.
class MemoryStore : public Store {
 public:
  static constexpr Nanos kWaitTimeout = 2 * kSecond;

  MemoryStore(runtime::Environment& environment, MemoryDatabase& database);

  void Run(Txn txn, std::function<void(absl::StatusOr<TxnResult>)> done) override;
  void Wait(KeyRange range, Revision after,
            std::function<void(absl::StatusOr<Changes>)> done) override;
  void Compact(Revision revision) override;

 private:
  struct Waiter {
    KeyRange range;
    Revision after = 0;
    std::function<void(absl::StatusOr<Changes>)> done;
  };

  void WakeAfter(Nanos delay, uint64_t waiter);

  runtime::Environment& environment_;
  MemoryDatabase& database_;
  std::shared_ptr<MemoryDatabase::Listener> listener_;
  std::map<uint64_t, Waiter> waiters_;
  uint64_t waiters_made_ = 0;
};

}  // namespace needlepoint::store
