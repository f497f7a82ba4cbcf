// Runs one etcd member so that an old or empty disk cannot lose an acknowledged write.
//
// A disk cannot tell whether it is current, so a member never just starts on it:
//   - If the others form a quorum, it is removed, rejoins empty as a learner, and is promoted.
//   - If not, all three members stop and compare their logs. An acknowledged write is on two disks,
//     so with one bad disk the furthest log has them all. The members with that log start, and at
//     most one other, which cannot be elected without a vote that they would refuse.
#pragma once

#include <optional>
#include <vector>

#include "net/event_loop.h"
#include "store/etcd_log.h"
#include "store/etcd_server.h"

namespace needlepoint::store {

// A member waits for this much, as etcd sets aside two log segments of 64 MB.
inline constexpr uint64_t kMinFreeBytes = 192 << 20;

// What an operator may decide when the rule above cannot be met. Either can lose writes.
enum class Override : uint8_t {
  kNone,
  kTrustDisk,   // Start on this disk without comparing.
  kStartAlone,  // Make this disk the whole cluster, for the others to join.
};

// The members that may start after all have stopped; the first has the furthest log. `attempt`
// counts earlier choices that formed no quorum, as a member may hold an identity that was removed.
std::vector<size_t> ChooseStarters(const std::vector<LogEnd>& logs, uint64_t attempt);

// Returns when the loop is stopped or a signal kills etcd. After etcd's own failures, such as a
// full disk, it starts over.
absl::Status GuardEtcd(net::EventLoop& loop, const EtcdOptions& options,
                       Override override = Override::kNone);

}  // namespace needlepoint::store
