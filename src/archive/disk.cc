#include "archive/disk.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <set>
#include <vector>

#include "archive/segment.h"
#include "base/file.h"

namespace needlepoint::archive {
namespace {

namespace fs = std::filesystem;

// A draft that is older was left by a crash. A younger one may be that of a restore.
constexpr std::chrono::hours kDraftLife{1};
constexpr std::string_view kSetAsideSuffix = ".damaged";

bool IsOfArchive(const fs::path& file) {
  const std::string name = file.filename();
  return name.find(kSegmentSuffix) != std::string::npos || name == kOwnerFile ||
         name.starts_with(kLedgerFile) || name.starts_with(kSeatsFile);
}

class FolderDisk : public Disk {
 public:
  FolderDisk(fs::path folder, uint64_t store_quota)
      : folder_(std::move(folder)), store_quota_(store_quota) {}

  absl::StatusOr<Sizes> List() override {
    Sizes sizes;
    try {
      if (!fs::exists(folder_)) return sizes;
      TakeBackWholeFiles();
      for (const fs::directory_entry& entry : fs::directory_iterator(folder_)) {
        const fs::path& file = entry.path();
        if (file.extension() == kSegmentSuffix) {
          // One that this user may not read is no copy.
          if (faccessat(AT_FDCWD, file.c_str(), R_OK, AT_EACCESS) == 0 || errno != EACCES)
            sizes[file.filename()] = entry.file_size();
        } else if (IsOfArchive(file) && file.extension() == ".part" &&
                   fs::file_time_type::clock::now() - entry.last_write_time() > kDraftLife) {
          Remove(file.filename());
        }
      }
    } catch (const fs::filesystem_error& error) {
      return absl::UnavailableError(
          fmt::format("cannot list {}: {}", folder_.string(), error.code().message()));
    }
    return sizes;
  }

  absl::StatusOr<std::string> Read(const std::string& name, uint64_t offset,
                                   uint64_t bytes) override {
    const fs::path path = folder_ / name;
    std::ifstream file(path, std::ios::binary | std::ios::ate);
    if (!file) return SystemError("cannot open " + path.string());
    const auto size = static_cast<uint64_t>(file.tellg());
    offset = std::min(offset, size);
    std::string read(std::min(bytes, size - offset), '\0');
    if (file.seekg(static_cast<std::streamoff>(offset)).read(read.data(), std::ssize(read))) {
      return read;
    }
    return absl::DataLossError(SystemError("cannot read " + path.string()).message());
  }

  absl::Status Write(const std::string& name, std::string_view bytes) override {
    std::error_code error;
    if (fs::create_directories(folder_, error))
      fs::permissions(folder_, fs::perms::owner_all, error);
    // The other files are small and do not pile up, and a restore depends on them.
    if (name.ends_with(kSegmentSuffix)) NP_RETURN_IF_ERROR(CheckRoomFor(bytes.size()));
    return ReplaceFile(folder_ / name, bytes, Readers::kOwner);
  }

  void Remove(const std::string& name) override {
    std::error_code listed_again;
    fs::remove(folder_ / name, listed_again);
  }

  void SetAside(const std::string& name) override {
    std::error_code listed_again;
    fs::rename(folder_ / name, folder_ / (name + std::string(kSetAsideSuffix)), listed_again);
  }

 private:
  // A file is set aside also if the disk fails to give it, which may pass.
  void TakeBackWholeFiles() {
    for (const fs::path& file : std::vector<fs::path>(fs::directory_iterator(folder_), {})) {
      if (file.extension() != kSetAsideSuffix || wrong_.contains(file) ||
          fs::exists(folder_ / file.stem()))
        continue;
      absl::StatusOr<std::string> bytes = Read(file.filename(), 0, UINT64_MAX);
      if (!bytes.ok()) continue;
      std::error_code tried_again;
      if (CheckSegment(*std::move(bytes)).ok()) {
        fs::rename(file, folder_ / file.stem(), tried_again);
      } else {
        wrong_.insert(file);
      }
    }
  }

  absl::Status CheckRoomFor(uint64_t bytes) {
    std::error_code error;  // The write shows it.
    const fs::space_info space = fs::space(folder_, error);
    const auto reserve = [&](uint64_t archive_bytes) {
      return BytesToLeaveFree(space.capacity, store_quota_, archive_bytes);
    };
    // Only a disk that is short needs the files listed.
    if (error || space.available >= reserve(space.capacity) + bytes) return absl::OkStatus();
    NP_ASSIGN_OR_RETURN(const Sizes sizes, List());
    uint64_t held = bytes;
    for (const auto& [name, size] : sizes) held += size;
    if (space.available >= reserve(held) + bytes) return absl::OkStatus();
    return absl::UnavailableError(
        fmt::format("the disk of {} is full, but for up to {} MB that are left to the store",
                    folder_.string(), reserve(held) / 1'000'000));
  }

  const fs::path folder_;
  const uint64_t store_quota_;
  std::set<fs::path> wrong_;  // Were set aside, and have been read whole since.
};

}  // namespace

uint64_t BytesToLeaveFree(uint64_t capacity, uint64_t store_quota, uint64_t archive_bytes) {
  constexpr uint64_t kRoomToStart = 384 << 20;  // Twice what an etcd member's guard waits for.
  constexpr uint64_t kFreePerArchivedByte = 9;
  const uint64_t for_store = std::min(store_quota, kFreePerArchivedByte * archive_bytes);
  return std::min(std::max(for_store, kRoomToStart), capacity / 10);
}

std::shared_ptr<Disk> OpenFolder(fs::path folder, uint64_t store_quota) {
  return std::make_shared<FolderDisk>(std::move(folder), store_quota);
}

void ClearFolder(const fs::path& folder) {
  std::error_code absent_or_shared;
  for (const fs::path& file :
       std::vector<fs::path>(fs::directory_iterator(folder, absent_or_shared), {})) {
    if (IsOfArchive(file)) fs::remove(file);
  }
  if (fs::is_directory(fs::symlink_status(folder))) fs::remove(folder, absent_or_shared);
}

}  // namespace needlepoint::archive
