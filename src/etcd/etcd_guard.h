// Runs one etcd member so that an old or empty disk cannot lose an acknowledged write.
//
// A disk cannot tell whether it is current, so a member never just starts on it:
//   - If the others form a quorum, it is removed, rejoins empty as a learner, and is promoted.
//   - If not, the members stop and compare their logs, as etcd_recovery.h describes.
// A member that was restored or started alone supersedes the others, even if they serve. But a
// restored one stays out if they have taken an operator's change since the restore.
// The leader's guard also removes a member that is lost, so that the other two no longer need it.
#pragma once

#include "etcd/etcd_server.h"
#include "runtime/event_loop.h"

namespace needlepoint::etcd {

// A member waits for this much, as etcd sets aside two log segments of 64 MB.
inline constexpr uint64_t kMinFreeBytes = 192 << 20;

// What an operator may decide when the rule above cannot be met. Either can lose writes.
enum class Override : uint8_t {
  kNone,
  kTrustDisk,   // This disk is not old, so two such can compare without the third.
  kStartAlone,  // Make this disk the whole cluster, for the others to join.
};

// Returns when the loop is stopped, a signal kills etcd, or etcd cannot start. After etcd's other
// failures, such as a full disk, it starts over.
absl::Status GuardEtcd(runtime::EventLoop& loop, const EtcdOptions& options,
                       Override override = Override::kNone);

}  // namespace needlepoint::etcd
