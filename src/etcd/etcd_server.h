// How an etcd member is run.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/process.h"
#include "net/address.h"

namespace needlepoint::etcd {

struct EtcdMember {
  net::Address address;  // For clients.
  net::Address peer;
  net::Address guard;  // Where the member's guard tells the others about its disk.
};

struct EtcdOptions {
  std::string cluster_id;
  std::vector<EtcdMember> members;
  size_t self = 0;
  std::filesystem::path folder;  // This member's alone.
  std::string credentials;       // Empty is plain TCP.
  Nanos election_timeout = 250 * kMillisecond;
  int64_t quota_bytes = int64_t{8} << 30;
  // The guards hold results to the quota, but look only once a second. etcd's own limit stops all
  // writes, also those that make room, so it lies this much higher.
  int64_t slack_bytes = int64_t{1} << 30;
  bool scratch = false;                    // Writes are not synced.
  int entries_between_snapshots = 10'000;  // Held in memory, and replayed on a start.

  int64_t LimitBytes() const { return quota_bytes + slack_bytes; }
  std::filesystem::path DataFolder() const { return folder / "data"; }
  std::filesystem::path Database() const { return DataFolder() / "member" / "snap" / "db"; }
  std::string Url(const net::Address& address) const;
  std::string PeerUrl(size_t member) const { return Url(members[member].peer); }
  static std::string MemberName(size_t index) { return fmt::format("etcd-{}", index); }
};

// Held by the etcd process that uses the folder.
std::filesystem::path EtcdLock(const std::filesystem::path& folder);

enum class EtcdStart : uint8_t {
  kAsIs,   // With the identity on its disk, or with none as a founder of the cluster.
  kJoin,   // With an empty disk, after it was added to the cluster.
  kAlone,  // As the only member, with what its disk knows to be committed.
};

absl::StatusOr<Process> StartEtcd(const EtcdOptions& options, EtcdStart how,
                                  const std::vector<size_t>& members);

}  // namespace needlepoint::etcd
