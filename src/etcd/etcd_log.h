// An etcd member's Raft log, on its disk.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"

namespace needlepoint::etcd {

// Ordered as Raft orders logs in an election.
struct LogEnd {
  uint64_t term = 0;
  uint64_t index = 0;
  auto operator<=>(const LogEnd&) const = default;

  // Term 1 holds only the founding members: no leader has written yet.
  bool HasData() const { return term > 1; }
};

struct LoggedMember {
  enum class Standing : uint8_t {
    kLearner,
    kJoining,  // The log makes it a voter, but does not say that this was committed.
    kVoter,
    kLeaving,  // Likewise, for a voter's removal.
  };

  uint64_t id = 0;
  std::string peer_url;
  Standing standing = Standing::kVoter;
};

struct LogState {
  LogEnd end;                         // Of what is intact.
  uint64_t id = 0;                    // Whose log it is.
  std::vector<LoggedMember> members;  // None if they cannot be read.
  bool has_snapshot = false;          // A new member is then sent the database, not the whole log.
  bool damaged = false;               // It has files of a store, and no entry is intact.

  // Null if that is not a member.
  const LoggedMember* Find(uint64_t member) const;
};

// Zeros if the folder holds no log. etcd may be running. Throws
// std::filesystem::filesystem_error if a file cannot be read: that is not an empty disk.
LogState ReadLog(const std::filesystem::path& data_folder);

uint64_t CommittedIndex(const std::filesystem::path& data_folder);  // As far as the log knows.

struct LoggedPut {
  std::string value;
  Nanos by = 0;  // It was logged no later, by this host's clock.
};

// The key's last, if the log's recent part has one. Its transaction may have failed.
std::optional<LoggedPut> LastLoggedPut(const std::filesystem::path& data_folder,
                                       std::string_view key);

// For a stopped member that is about to start alone, and would then drop the entries that it does
// not know to be committed. Marks them all so, and raises its term to `least_term`.
absl::Status CommitWholeLog(const std::filesystem::path& data_folder, uint64_t least_term = 0);

}  // namespace needlepoint::etcd
