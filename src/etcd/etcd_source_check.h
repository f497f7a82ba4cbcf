// A member that rejoins gives up its copy of the store, and is sent the leader's. So its guard
// first audits that one, and has the other member lead if only its copy is sound.
#pragma once

#include "etcd/etcd_admin.h"
#include "etcd/etcd_audit.h"

namespace needlepoint::etcd {

// For the guard of a stopped member.
class SourceCheck {
 public:
  SourceCheck(runtime::EventLoop& loop, const EtcdOptions& options, net::Tls tls, EtcdAdmin& admin)
      : loop_(loop), options_(options), tls_(std::move(tls)), admin_(admin) {}

  void Reset();

  // Works for about a second at most, and gives kUnavailable until it knows whether the leader's
  // copy is sound. It gives that only in a call which took no time for the audit, as the caller's
  // view of the guards must be fresh.
  absl::StatusOr<bool> Advance();

 private:
  void Begin(size_t member);
  absl::Status Conclude();

  runtime::EventLoop& loop_;
  const EtcdOptions& options_;
  const net::Tls tls_;
  EtcdAdmin& admin_;
  std::optional<Audit> audit_;
  std::optional<size_t> damaged_leader_;
  std::optional<bool> is_sound_;
  Nanos concluded_ = 0;
};

}  // namespace needlepoint::etcd
