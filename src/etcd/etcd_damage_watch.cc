#include "etcd/etcd_damage_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace needlepoint::etcd {
namespace {

constexpr Nanos kGapBetweenAudits = 5 * kSecond;
constexpr Nanos kGapBetweenPages = 20 * kMillisecond;
constexpr Nanos kTimePerOwnByte = kSecond / 1'000'000;
constexpr Nanos kTimePerWitnessByte = kSecond / 100'000;  // Those cross the network.

}  // namespace

DamageWatch::DamageWatch(const EtcdOptions& options, const net::Tls& tls)
    : thread_([this, options, tls](const std::stop_token& stop) {
        runtime::EventLoop loop;
        const std::stop_callback end(stop, [&loop] {
          net::asio::post(loop.io(), [&loop] { loop.Stop(absl::CancelledError("")); });
        });
        while (AuditOnce(loop, options, tls).ok()) {
        }
      }) {}

// Fails only when the loop is stopped.
absl::Status DamageWatch::AuditOnce(runtime::EventLoop& loop, const EtcdOptions& options,
                                    const net::Tls& tls) {
  for (Audit audit(loop, options, tls, options.self); !audit.done();) {
    const bool failed = !audit.Continue(0).ok();
    if (audit.done() || !audit.damage().empty()) Publish(audit.damage());
    const Audit::Bytes read = audit.TakeBytesRead();
    NP_RETURN_IF_ERROR(loop.Sleep((failed ? kGapBetweenAudits : kGapBetweenPages) +
                                  static_cast<Nanos>(read.of_member) * kTimePerOwnByte +
                                  static_cast<Nanos>(read.of_witnesses) * kTimePerWitnessByte));
  }
  return loop.Sleep(kGapBetweenAudits);
}

void DamageWatch::Publish(const std::vector<Damage>& damage) {
  const std::scoped_lock lock(mutex_);
  if (!damage.empty() && (damage_.empty() || damage.front() != damage_.front()))
    spdlog::error("in this member's copy of the store, {}", Describe(damage.front()));
  damage_ = damage;
}

std::vector<std::string> DamageWatch::Keys() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> keys;
  keys.reserve(damage_.size());
  for (const Damage& one : damage_) keys.push_back(one.key);
  return keys;
}

bool DamageWatch::CanBeRepaired() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count(damage_, Damage::Kind::kRepairable, &Damage::kind) > 0;
}

}  // namespace needlepoint::etcd
