#include "capture/unpacked_copies.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "base/process.h"
#include "capture/file_stamp.h"

namespace needlepoint {
namespace {

constexpr uint64_t kLeastBytesLeftFree = uint64_t{1} << 30;

uint64_t FreeBytesBeside(const Descriptor& file) {
  struct statvfs disk = {};
  return fstatvfs(file.number(), &disk) == 0 ? disk.f_bavail * disk.f_frsize : 0;
}

// All the copies of a process share the half, and the results may need the rest.
bool HasRoomForCopy(const Descriptor& copy) {
  static const uint64_t kLeftFree = std::max(FreeBytesBeside(copy) / 2, kLeastBytesLeftFree);
  return FreeBytesBeside(copy) > kLeftFree;
}

// Closed if it cannot be made, or if it could run into one of the process's limits.
Descriptor CreateCopy() {
  rlimit size = {};
  if (getrlimit(RLIMIT_FSIZE, &size) != 0 || size.rlim_cur != RLIM_INFINITY) return Descriptor();
  std::error_code no_folder;
  Descriptor file(open(std::filesystem::temp_directory_path(no_folder).c_str(),
                       O_TMPFILE | O_WRONLY | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (std::cmp_greater(file.number(), RaiseOpenFileLimit() / 4)) return Descriptor();
  return file;
}

}  // namespace

class UnpackedCopies::Copier final : public Decompressor {
 public:
  Copier(UnpackedCopies& copies, std::string name, std::unique_ptr<Decompressor> packed)
      : copies_(copies), name_(std::move(name)), packed_(std::move(packed)) {}

  size_t Read(std::span<char> into) override {
    const size_t count = packed_->Read(into);
    failure_ = packed_->failure();
    ends_early_ = packed_->ends_early();
    if (!copy_.is_open()) return count;
    if (!failure_.empty() || ends_early_ || !HasRoomForCopy(copy_) ||
        std::cmp_not_equal(write(copy_.number(), into.data(), count), count)) {
      copy_ = Descriptor();
    } else if (count < into.size()) {
      const std::string path = fmt::format("/proc/{}/fd/{}", getpid(), copy_.number());
      copies_.links_[name_] = {path, StampOfFile(fmt::format("/proc/self/fd/{}", copy_.number()))};
      copies_.held_.push_back(std::make_shared<Descriptor>(std::move(copy_)));
    }
    return count;
  }

  void Seek(uint64_t offset) override {
    copy_ = Descriptor();
    packed_->Seek(offset);
  }

  bool IsCompressed() const override { return true; }

 private:
  UnpackedCopies& copies_;
  const std::string name_;
  const std::unique_ptr<Decompressor> packed_;
  Descriptor copy_ = CreateCopy();
};

absl::StatusOr<std::unique_ptr<Decompressor>> UnpackedCopies::Open(
    const std::filesystem::path& piece) const {
  const auto link = links_.find(piece.filename());
  if (link != links_.end() && StampOfFile(link->second.path) == link->second.stamp) {
    if (auto copy = Decompressor::Open(link->second.path); copy.ok()) return copy;
  }
  return Decompressor::Open(piece);
}

absl::StatusOr<std::unique_ptr<Decompressor>> UnpackedCopies::OpenAndKeep(
    const std::filesystem::path& piece) {
  NP_ASSIGN_OR_RETURN(std::unique_ptr<Decompressor> file, Open(piece));
  if (!file->IsCompressed()) return file;
  return std::make_unique<Copier>(*this, piece.filename(), std::move(file));
}

}  // namespace needlepoint
