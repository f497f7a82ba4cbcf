#include "archive/buffered_disk.h"

#include <algorithm>

namespace needlepoint::archive {

absl::StatusOr<std::string> BufferedDisk::Read(const std::string& name, uint64_t offset,
                                               uint64_t bytes) {
  {
    const std::scoped_lock lock(mutex_);
    if (const auto file = files_.find(name); file != files_.end())
      return file->second.substr(std::min(offset, file->second.size()), bytes);
  }
  return disk_->Read(name, offset, bytes);
}

absl::Status BufferedDisk::Write(const std::string& name, std::string_view bytes) {
  NP_RETURN_IF_ERROR(disk_->Write(name, bytes));
  Drop(name);
  return absl::OkStatus();
}

void BufferedDisk::Remove(const std::string& name) {
  if (!Drop(name)) disk_->Remove(name);
}

void BufferedDisk::SetAside(const std::string& name) {
  if (!Drop(name)) disk_->SetAside(name);
}

bool BufferedDisk::Buffer(const std::string& name, std::string bytes) {
  const std::scoped_lock lock(mutex_);
  if (files_.contains(name)) return true;
  if (bytes.size() > room_) return false;
  room_ -= bytes.size();
  files_[name] = std::move(bytes);
  return true;
}

Disk::Sizes BufferedDisk::Buffered() const {
  const std::scoped_lock lock(mutex_);
  Sizes sizes;
  for (const auto& [name, bytes] : files_) sizes[name] = bytes.size();
  return sizes;
}

absl::Status BufferedDisk::Flush() {
  for (const auto& [name, size] : Buffered()) {
    NP_ASSIGN_OR_RETURN(const std::string bytes, Read(name, 0, size));
    NP_RETURN_IF_ERROR(Write(name, bytes));
  }
  return absl::OkStatus();
}

bool BufferedDisk::Drop(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const auto file = files_.extract(name);
  if (file) room_ += file.mapped().size();
  return !file.empty();
}

}  // namespace needlepoint::archive
