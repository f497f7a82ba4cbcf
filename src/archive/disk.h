// Where a planner keeps its archive: files that are written once, whole.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"

namespace needlepoint::archive {

inline constexpr std::string_view kSegmentSuffix = ".segment";
inline constexpr std::string_view kOwnerFile = "owner";             // See deploy/history_folder.h.
inline constexpr std::string_view kLedgerFile = "open-alerts";      // See alert_ledger.h.
inline constexpr std::string_view kSeatsFile = "switch-addresses";  // See seat_ledger.h.

// Calls block. Reads may run beside any other call.
class Disk {
 public:
  using Sizes = std::map<std::string, uint64_t>;  // By name.
  virtual ~Disk() = default;

  virtual absl::StatusOr<Sizes> List() = 0;
  // Fewer bytes at the file's end. kDataLoss if the disk fails to give them.
  virtual absl::StatusOr<std::string> Read(const std::string& name, uint64_t offset,
                                           uint64_t bytes) = 0;
  // Durable and atomic.
  virtual absl::Status Write(const std::string& name, std::string_view bytes) = 0;
  virtual void Remove(const std::string& name) = 0;
  // Keeps a damaged file for a person to look at, and lists it no more unless it proves whole.
  virtual void SetAside(const std::string& name) = 0;
};

// What an archive of that size leaves of its disk for a store with that quota, which may share it.
// Where the quota is not free anyway, a small archive may still have a tenth of the room.
uint64_t BytesToLeaveFree(uint64_t capacity, uint64_t store_quota, uint64_t archive_bytes);

// The folder is made when it is first written. A segment's write fails rather than leave less free
// than that.
std::shared_ptr<Disk> OpenFolder(std::filesystem::path folder, uint64_t store_quota);

// Deletes the files that such a disk has made, and the folder if it holds no others.
void ClearFolder(const std::filesystem::path& folder);

}  // namespace needlepoint::archive
