// How far a stopped etcd member's Raft log reaches, read from its disk.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>

namespace needlepoint::store {

// Ordered as Raft orders logs in an election.
struct LogEnd {
  uint64_t term = 0;
  uint64_t index = 0;
  auto operator<=>(const LogEnd&) const = default;

  // Term 1 holds only the founding members: no leader has written yet.
  bool HasData() const { return term > 1; }
};

// The end of what is intact. Zeros if the folder holds no log.
LogEnd ReadLogEnd(const std::filesystem::path& data_folder);

}  // namespace needlepoint::store
