// A copy of the store in one file: a line of JSON, etcd's database, and a SHA-256 of both.
//
// The database keeps its revisions, which the positions of webhooks and watchers refer to.
#pragma once

#include <filesystem>
#include <string>

#include "etcd/etcd_server.h"
#include "runtime/event_loop.h"

namespace needlepoint::etcd {

struct BackupHeader {
  std::string cluster_id;
  std::string cluster_file;  // Its text.
  bool local = false;        // The cluster was made by `up`.
  std::string time;
};

// Has every write that was acknowledged before the call. It replaces only an earlier backup,
// and only by a whole one. Only its owner can read it. Gives its size.
absl::StatusOr<uint64_t> SaveBackup(runtime::EventLoop& loop, const EtcdOptions& options,
                                    const net::Tls& tls, const BackupHeader& header,
                                    const std::filesystem::path& file);

// Reads the whole file. Bad input if it is no backup, or is damaged.
absl::StatusOr<BackupHeader> CheckBackup(const std::filesystem::path& file);

// Gives a stopped member a disk made from a checked backup, which the other members will then
// copy. Its earlier data moves to `replaced` in its folder.
absl::Status RestoreBackup(runtime::EventLoop& loop, const EtcdOptions& options,
                           const net::Tls& tls, const std::filesystem::path& file);

}  // namespace needlepoint::etcd
