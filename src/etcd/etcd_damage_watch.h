// Audits a serving member's copy of the store again and again, slowly and on a thread of its own.
#pragma once

#include <mutex>
#include <thread>

#include "etcd/etcd_audit.h"

namespace needlepoint::etcd {

class DamageWatch {
 public:
  DamageWatch(const EtcdOptions& options, const net::Tls& tls);

  // Of the audit under way, or of the last one while this has found nothing.
  std::vector<std::string> Keys() const;
  bool CanBeRepaired() const;

 private:
  absl::Status AuditOnce(runtime::EventLoop& loop, const EtcdOptions& options, const net::Tls& tls);
  void Publish(const std::vector<Damage>& damage);

  mutable std::mutex mutex_;
  std::vector<Damage> damage_;
  std::jthread thread_;
};

}  // namespace needlepoint::etcd
