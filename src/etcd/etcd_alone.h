// Makes one stopped member's disk the whole store.
#pragma once

#include <list>

#include "etcd/etcd_admin.h"

namespace needlepoint::etcd {

// Each call runs etcd for a moment on a port that no node knows, so that no write is acknowledged
// meanwhile. It must outlive the running of its loop.
class LoneEtcd {
 public:
  LoneEtcd(runtime::EventLoop& loop, EtcdOptions options, net::Tls tls)
      : loop_(loop), options_(std::move(options)), tls_(std::move(tls)) {}

  // For a disk that has every acknowledged write. There is a quorum once the partner has joined.
  absl::Status PairWith(size_t partner);

  // For a disk that may not. It begins an epoch, in a term from SupersedingTerm.
  absl::Status Supersede(uint64_t term);

  // Gives an identity and a log to a folder that has only a database, and puts store::kRestoredKey.
  absl::Status Found(const std::string& restored);

  // Gives an empty folder the log of one of a new store's founders, who then elect above `term`.
  absl::Status BeginLog(uint64_t term);

  // Whether etcd starts here on an empty folder, with the member's ports and settings.
  bool StartsWithoutData();

 private:
  absl::Status Run(EtcdStart how, const std::function<absl::Status(EtcdAdmin&)>& work);

  runtime::EventLoop& loop_;
  EtcdOptions options_;
  const net::Tls tls_;
  std::list<EtcdAdmin> admins_;
};

}  // namespace needlepoint::etcd
