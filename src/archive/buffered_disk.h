// A disk with some memory before it, for the files that it cannot take for now.
#pragma once

#include <mutex>

#include "archive/disk.h"

namespace needlepoint::archive {

// Files in memory are read and removed like the others, but List leaves them out.
class BufferedDisk : public Disk {
 public:
  BufferedDisk(std::shared_ptr<Disk> disk, size_t max_bytes)
      : disk_(std::move(disk)), room_(max_bytes) {}

  absl::StatusOr<Sizes> List() override { return disk_->List(); }
  absl::StatusOr<std::string> Read(const std::string& name, uint64_t offset,
                                   uint64_t bytes) override;
  absl::Status Write(const std::string& name, std::string_view bytes) override;
  void Remove(const std::string& name) override;
  void SetAside(const std::string& name) override;

  bool Buffer(const std::string& name, std::string bytes);  // False if there is no room.
  Sizes Buffered() const;                                   // It does not block.
  absl::Status Flush();                                     // Stops at the first failure.

 private:
  bool Drop(const std::string& name);

  const std::shared_ptr<Disk> disk_;
  mutable std::mutex mutex_;  // Never held while the disk is used.
  std::map<std::string, std::string> files_;
  size_t room_;
};

}  // namespace needlepoint::archive
