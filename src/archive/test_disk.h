// For tests: a disk in memory, which can be copied, filled and damaged.
#pragma once

#include "archive/disk.h"

namespace needlepoint::archive {

class MemoryDisk : public Disk {
 public:
  absl::StatusOr<Sizes> List() override {
    Sizes sizes;
    for (const auto& [name, bytes] : files) sizes[name] = bytes.size();
    return sizes;
  }
  absl::StatusOr<std::string> Read(const std::string& name, uint64_t offset,
                                   uint64_t bytes) override {
    const auto file = FilesLike(name).find(name);
    if (file == FilesLike(name).end()) return absl::UnavailableError("there is no such file");
    return file->second.substr(std::min(offset, file->second.size()), bytes);
  }
  absl::Status Write(const std::string& name, std::string_view bytes) override {
    if (full) return absl::UnavailableError("the disk is full");
    FilesLike(name)[name] = bytes;
    return absl::OkStatus();
  }
  void Remove(const std::string& name) override { files.erase(name); }
  void SetAside(const std::string& name) override { files.erase(name); }

  std::map<std::string, std::string> files;
  std::map<std::string, std::string> other_files;  // Than segments.
  bool full = false;

 private:
  std::map<std::string, std::string>& FilesLike(const std::string& name) {
    return name.ends_with(kSegmentSuffix) ? files : other_files;
  }
};

}  // namespace needlepoint::archive
