// A copy of the store in one file: a line of JSON, etcd's database, and a SHA-256 of all before it.
// If the line says `attached`, each attachment follows the database after its size, and then comes
// the size of all those. Sizes take 8 bytes.
//
// The database keeps its revisions, which the positions of webhooks and watchers refer to.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "etcd/etcd_server.h"
#include "runtime/event_loop.h"

namespace needlepoint::etcd {

struct BackupHeader {
  std::string cluster_id;
  std::string cluster_file;  // Its text.
  bool local = false;        // The cluster was made by `up`.
  std::string time;
  bool attached = false;
  // The store's, up to then: see archive/inventory.h. Earlier releases wrote none.
  std::set<uint64_t> lineages;
  // The first whose results the store had, and the end of them. Releases up to 0.8.0 wrote none.
  std::pair<Window, Window> stored_windows;
};

using TakeAttachment = std::function<absl::Status(std::string_view bytes)>;
using Attach = std::function<absl::Status(const TakeAttachment& take)>;

// Has every write that was acknowledged before the call. It replaces only an earlier backup,
// and only by a whole one. Only its owner can read it. Gives its size. If the header says
// `attached`, it calls `attach` once the database is copied.
absl::StatusOr<uint64_t> SaveBackup(runtime::EventLoop& loop, const EtcdOptions& options,
                                    const net::Tls& tls, const BackupHeader& header,
                                    const std::filesystem::path& file,
                                    const Attach& attach = nullptr);

// Reads the whole file. Bad input if it is no backup, or is damaged.
absl::StatusOr<BackupHeader> CheckBackup(const std::filesystem::path& file);

// Of a checked backup.
absl::Status ReadAttachments(const std::filesystem::path& file, const TakeAttachment& take);
uint64_t AttachedBytes(const std::filesystem::path& file);

// Gives a stopped member a disk made from a checked backup, which the other members will then
// copy. Its earlier data moves to `replaced` in its folder.
absl::Status RestoreBackup(runtime::EventLoop& loop, const EtcdOptions& options,
                           const net::Tls& tls, const std::filesystem::path& file);

}  // namespace needlepoint::etcd
