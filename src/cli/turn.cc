#include "cli/turn.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cli/terminal.h"

namespace needlepoint::cli {
namespace {

namespace fs = std::filesystem;

constexpr char kFileName[] = ".needlepoint-turn";

absl::Status Lock(const Descriptor& lock, const fs::path& folder) {
  if (flock(lock.number(), LOCK_EX | LOCK_NB) == 0) return absl::OkStatus();
  ProgressLine progress;
  progress.Show("Waiting for another command in " + folder.string());
  return flock(lock.number(), LOCK_EX) == 0 ? absl::OkStatus()
                                            : SystemError("cannot lock " + folder.string());
}

// Or the folder's owner could not wait for root, nor follow a command of root's that was killed.
void GiveToOwner(const Descriptor& lock, const fs::path& folder) {
  struct stat owner = {};
  if (stat(folder.c_str(), &owner) == 0) std::ignore = fchown(lock.number(), owner.st_uid, -1);
}

bool IsAt(const Descriptor& lock, const fs::path& file) {
  struct stat held = {};
  struct stat named = {};
  return fstat(lock.number(), &held) == 0 && lstat(file.c_str(), &named) == 0 &&
         held.st_ino == named.st_ino;
}

}  // namespace

Turn::~Turn() {
  if (lock_.is_open() && !file_.empty()) unlink(file_.c_str());
}

absl::StatusOr<Turn> TakeTurn(const deploy::StateFolder& folder) {
  const fs::path file = folder.path / kFileName;
  while (true) {
    Descriptor lock(open(file.c_str(), O_RDONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (lock.is_open()) {
      GiveToOwner(lock, folder.path);
    } else if (errno == EEXIST) {
      lock = Descriptor(open(file.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
      if (!lock.is_open() && errno == ENOENT) continue;
      if (!lock.is_open()) return SystemError("cannot lock " + file.string());
    } else {
      // `down` must work on a disk that is full or read-only.
      lock = Descriptor(open(folder.path.c_str(), O_RDONLY | O_CLOEXEC));
      NP_RETURN_IF_ERROR(Lock(lock, folder.path));
      return Turn(std::move(lock), {});
    }
    NP_RETURN_IF_ERROR(Lock(lock, folder.path));
    if (IsAt(lock, file)) return Turn(std::move(lock), file);
  }
}

}  // namespace needlepoint::cli
