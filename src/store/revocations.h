// Which keys of switches are revoked.
//
//   revoked/<switch>  a Revocation (JSON)
//
// A record names the good key, and not the bad ones, so it needs no list of all the keys that were
// ever issued.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>

#include "runtime/environment.h"
#include "runtime/switch_rights.h"
#include "store/store.h"

namespace needlepoint::store {

struct Revocation {
  std::string good_key;  // The fingerprint of the switch's only good key; empty if it has none.
  int64_t serial = 0;    // Higher in a later record.
};

// Gives the write that does so. The serial is at least `now`, so that it also passes those that a
// restore has just undone.
void RevokeAllBut(Store& store, const std::string& switch_name, const std::string& fingerprint,
                  Nanos now, std::function<void(absl::StatusOr<Txn>)> done);

// Gives the revocations about once a second, while the store answers. It keeps them in `file` too,
// which the nodes of a host may share, and puts back any that the store has lost in a restore.
// It must outlive the running of the environment.
class RevocationFollower {
 public:
  RevocationFollower(Store& store, runtime::Environment& environment, std::filesystem::path file,
                     std::function<void(runtime::Revocations)> on_read);

 private:
  void Read();
  void Merge(const std::vector<Entry>& entries);

  Store& store_;
  runtime::Environment& environment_;
  const std::filesystem::path file_;
  const std::function<void(runtime::Revocations)> on_read_;
  std::map<std::string, Revocation> known_;  // By switch.
};

}  // namespace needlepoint::store
