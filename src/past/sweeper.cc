#include "past/sweeper.h"

#include <fcntl.h>

#include <map>
#include <memory>
#include <system_error>
#include <utility>

#include "base/file.h"
#include "past/rings.h"

namespace needlepoint::past {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSweepingLane = 2'000'000;  // Apart from all of a node's other work.

struct Sweeper {
  Sweeping sweeping;
  Descriptor lock;
  std::map<fs::path, Nanos> idle_for;  // As counted in sweeps, so without any pause.
};

Descriptor OpenRecording(const fs::path& folder, int flags = 0) {
  return Descriptor(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC | flags));
}

// It takes no lock itself, which another sweeper would mistake for a switch's.
bool IsCertainlyIdle(const fs::path& folder) {
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  return fcntl(OpenRecording(folder, O_NOFOLLOW).number(), F_OFD_GETLK, &lock) == 0 &&
         lock.l_type == F_UNLCK;
}

void SweepOnce(Sweeper& sweeper) {
  const Sweeping& sweeping = sweeper.sweeping;
  // Anew each time, as the folder may have been made or replaced since.
  Descriptor own = OpenRecording(sweeping.own);
  struct flock lock = {.l_type = F_RDLCK, .l_whence = SEEK_SET};
  if (fcntl(own.number(), F_OFD_SETLK, &lock) == 0) sweeper.lock = std::move(own);

  const std::map<fs::path, Nanos> before = std::exchange(sweeper.idle_for, {});
  std::error_code error;
  for (fs::directory_iterator entry(sweeping.folder, error), end; !error && entry != end;
       entry.increment(error)) {
    const fs::path& folder = entry->path();
    if (folder == sweeping.own || !IsCertainlyIdle(folder)) continue;
    const Nanos idle = before.contains(folder) ? before.at(folder) + kSweepPeriod : 0;
    if (idle >= (sweeping.expected.contains(folder) ? kExpectedLife : kUnexpectedLife)) {
      DeleteRings(folder);
    } else {
      sweeper.idle_for[folder] = idle;
    }
  }
}

void KeepSweeping(const std::shared_ptr<Sweeper>& sweeper, runtime::Environment& environment) {
  sweeper->sweeping.after(kSweepPeriod, [sweeper, &environment] {
    environment.OffloadApart(
        kSweepingLane, [sweeper] { SweepOnce(*sweeper); },
        [sweeper, &environment] { KeepSweeping(sweeper, environment); });
  });
}

}  // namespace

void StartSweeping(Sweeping sweeping, runtime::Environment& environment) {
  const auto sweeper = std::make_shared<Sweeper>(Sweeper{std::move(sweeping), Descriptor(), {}});
  // At once, so that a switch which has come back holds its lock before anybody sweeps again.
  SweepOnce(*sweeper);
  KeepSweeping(sweeper, environment);
}

}  // namespace needlepoint::past
