// The part of etcd that roles use.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/status.h"

namespace needlepoint::store {

using Revision = int64_t;

inline constexpr size_t kMaxTxnOperations = 128;
inline constexpr size_t kMaxTxnBytes = 1'400'000;

// [first, end); one key if `end` is empty.
struct KeyRange {
  std::string first;
  std::string end;
};

struct Entry {
  std::string key;
  std::string value;
  Revision modified = 0;
};

// Must hold for every key in the range. With no key there, the revision counts as 0, and
// kValueEquals fails.
struct Condition {
  enum class Kind : uint8_t { kModifiedEquals, kModifiedBefore, kValueEquals };
  Kind kind = Kind::kModifiedEquals;
  KeyRange range;
  Revision revision = 0;
  std::string value;
};

struct Operation {
  enum class Kind : uint8_t { kGet, kPut, kDelete };
  Kind kind = Kind::kGet;
  KeyRange range;
  std::string value;  // kPut
  int64_t limit = 0;  // kGet; 0 is none.
  bool keys_only = false;
  bool descending = false;
  Revision modified_after = 0;  // kGet leaves out the other keys.
  Revision as_of = 0;  // kGet reads the store as it was then, and fails if that is compacted away.
};

struct Txn {
  std::vector<Condition> conditions;
  std::vector<Operation> then;
  std::vector<Operation> otherwise;
  bool makes_room = false;  // Its results are taken even by a store that is near its quota.
  // A read whose answer goes to a client, who may have heard from another node. It takes as long as
  // a write.
  bool for_client = false;
};

struct TxnResult {
  bool succeeded = false;
  Revision revision = 0;
  std::vector<std::vector<Entry>> entries;  // For each operation of the branch that ran.
  bool repeated = false;  // Another run may have succeeded, even if this one did not.
};

struct Changes {
  std::vector<Entry> puts;  // In the order of their commits; none if the wait timed out.
  Revision through = 0;     // Nothing up to here is left out: pass it to the next Wait.
};

// Linearizable, but for one fault of etcd: after its leader was paused, a read may lack other
// nodes' latest writes, unless it is `for_client`.
//
// Each callback runs once, within a few seconds, like an Environment's.
class Store {
 public:
  virtual ~Store() = default;

  // After an error, the transaction may have been applied, or may still be. A slow one may be run
  // again, even after its answer, so its conditions must stop any repeat that would do harm.
  virtual void Run(Txn txn, std::function<void(absl::StatusOr<TxnResult>)> done) = 0;

  // Waits for puts in the range after a revision. kOutOfRange: that revision is compacted away.
  virtual void Wait(KeyRange range, Revision after,
                    std::function<void(absl::StatusOr<Changes>)> done) = 0;

  // Lets the store discard overwritten and deleted values from before the revision. It does so at
  // its own pace, so this may be called often.
  virtual void Compact(Revision revision) = 0;
};

}  // namespace needlepoint::store
