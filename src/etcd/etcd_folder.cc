#include "etcd/etcd_folder.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <map>

#include "base/file.h"
#include "net/trace_clock.h"
#include "store/change_key.h"

namespace needlepoint::etcd {
namespace {

namespace fs = std::filesystem;

constexpr char kMark[] = "cluster-id";
constexpr char kReplaced[] = "replaced";
constexpr char kRejoining[] = "rejoining";
constexpr char kPartner[] = "partner";
constexpr char kOwesEpoch[] = "owes-epoch";
constexpr char kChanged[] = "changed";
constexpr char kRestoredMark[] = "restored";
constexpr char kOvertaken[] = "overtaken";
constexpr size_t kMaxMarkBytes = 4'096;
constexpr size_t kMostMembers = 3;

std::string BootId() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

// The place that the cluster file gives to the member whose log this is.
std::optional<size_t> PlaceOf(const LogState& log, const EtcdOptions& options) {
  const LoggedMember* own = log.Find(log.id);
  for (size_t place = 0; own != nullptr && place < options.members.size(); ++place) {
    if (options.PeerUrl(place) == own->peer_url) return place;
  }
  return std::nullopt;
}

absl::Status Misplaced(const fs::path& folder, const LogState& log, size_t place) {
  return BadInput(
      "{} holds the data of the member at {}, which the cluster file now makes etcd {}, so nothing "
      "was changed: put the file's etcd entries back in their order, or rename that folder to {}",
      folder.string(), log.Find(log.id)->peer_url, place, EtcdOptions::MemberName(place));
}

// Those of this cluster's folders beside the member's that have data, and that no guard here uses.
std::map<fs::path, LogState> LogsBeside(const EtcdOptions& options) {
  std::map<fs::path, LogState> logs;
  for (size_t other = 0; other < kMostMembers; ++other) {
    const fs::path folder = options.folder.parent_path() / EtcdOptions::MemberName(other);
    if (!IsEtcdFolderOf(folder, options.cluster_id) || LockHolder(EtcdLock(folder))) continue;
    if (other < options.members.size() &&
        options.members[other].peer.host == options.members[options.self].peer.host)
      continue;
    LogState log = ReadLog(EtcdOptions{.folder = folder}.DataFolder());
    if (log.end.HasData()) logs[folder] = std::move(log);
  }
  return logs;
}

}  // namespace

bool IsEtcdFolderOf(const fs::path& folder, std::string_view cluster_id) {
  const absl::StatusOr<std::string> owner = ReadFile(folder / kMark, kMaxMarkBytes);
  return owner.ok() &&
         absl::StripAsciiWhitespace(*owner) == absl::StripAsciiWhitespace(std::string(cluster_id));
}

// Another cluster's log would count as this one's, and could even be the furthest.
absl::Status CheckEtcdFolder(const fs::path& folder, std::string_view cluster_id) {
  const bool has_store =
      fs::exists(EtcdOptions{.folder = folder}.DataFolder()) || fs::exists(folder / kReplaced);
  if (!has_store || IsEtcdFolderOf(folder, cluster_id)) return absl::OkStatus();
  if (const auto owner = ReadFile(folder / kMark, kMaxMarkBytes); !owner.ok()) {
    return BadInput("cannot tell whose store {} holds: {}. That file must hold its cluster's id",
                    folder.string(), std::string(owner.status().message()));
  }
  return BadInput("{} holds another cluster's store: choose another --dir, or delete it",
                  folder.string());
}

absl::Status CheckEtcdPlace(const EtcdOptions& options) {
  const LogState own = ReadLog(options.DataFolder());
  if (const size_t place = PlaceOf(own, options).value_or(options.self); place != options.self) {
    return Misplaced(options.folder, own, place);
  }
  for (const auto& [folder, log] : LogsBeside(options)) {
    if (log.end > own.end && log.Find(log.id) != nullptr &&
        PlaceOf(log, options).value_or(options.self) == options.self) {
      return Misplaced(folder, log, options.self);
    }
  }
  return absl::OkStatus();
}

std::optional<fs::path> FindStrayData(const EtcdOptions& options) {
  const std::map<fs::path, LogState> logs = LogsBeside(options);
  return logs.empty() ? std::nullopt : std::optional(logs.begin()->first);
}

std::optional<std::string> WriteFaultOf(const fs::path& folder) {
  const fs::path trial = folder / "write-trial.tmp";
  const Descriptor file(open(trial.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  const int error = file.is_open() ? 0 : errno;
  unlink(trial.c_str());
  if (error == EROFS) return "is read-only";
  if (error != ENOSPC && error != EDQUOT && error != EIO) return std::nullopt;
  return "takes no new file: " + std::generic_category().message(error);
}

absl::Status CheckDataIsUsable(const EtcdOptions& options) {
  for (const fs::path& path : fs::recursive_directory_iterator(options.DataFolder())) {
    if (access(path.c_str(), R_OK | W_OK) != 0 && errno == EACCES)
      return BadInput("this user may not read and write {}: check its owner", path.string());
  }
  return absl::OkStatus();
}

absl::Status ClaimEtcdFolder(const EtcdOptions& options) {
  NP_RETURN_IF_ERROR(CheckEtcdFolder(options.folder, options.cluster_id));
  if (IsEtcdFolderOf(options.folder, options.cluster_id)) return absl::OkStatus();
  NP_RETURN_IF_ERROR(MakeFolder(options.folder));
  return ReplaceFile(options.folder / kMark, options.cluster_id);
}

Disk ReadDisk(const EtcdOptions& options) {
  Disk disk{ReadLog(options.DataFolder()), fs::exists(options.folder / kRejoining)};
  if (LogEnd end; std::ifstream(options.folder / kRejoining) >> end.term >> end.index) {
    disk.copy_of = end;
  }
  if (size_t partner = 0; std::ifstream(options.DataFolder() / kPartner) >> partner) {
    if (partner < options.members.size() && partner != options.self) disk.partner = partner;
  }
  return disk;
}

absl::Status MarkRejoining(const EtcdOptions& options, std::optional<LogEnd> copy_of) {
  return ReplaceFile(options.folder / kRejoining,
                     copy_of ? fmt::format("{} {}", copy_of->term, copy_of->index) : "");
}

void MarkRejoined(const EtcdOptions& options) { fs::remove(options.folder / kRejoining); }

absl::Status MarkPartner(const EtcdOptions& options, std::optional<size_t> partner) {
  return ReplaceFile(options.DataFolder() / kPartner, partner ? std::to_string(*partner) : "");
}

absl::Status MarkEpochOwed(const EtcdOptions& options) {
  return ReplaceFile(options.DataFolder() / kOwesEpoch, "");
}

void MarkEpochBegun(const EtcdOptions& options) { fs::remove(options.DataFolder() / kOwesEpoch); }

bool OwesEpoch(const EtcdOptions& options) { return fs::exists(options.DataFolder() / kOwesEpoch); }

absl::Status MarkRestored(const EtcdOptions& options, Nanos wall, Nanos since_boot) {
  const LogEnd end = ReadLog(options.DataFolder()).end;
  return ReplaceFile(
      options.DataFolder() / kRestoredMark,
      fmt::format("{} {} {} {} {}", wall, end.term, end.index, since_boot, BootId()));
}

Nanos SinceBoot() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return now.tv_sec * kSecond + now.tv_nsec;
}

std::optional<RestoreTime> RestoredAt(const EtcdOptions& options) {
  std::ifstream mark(options.DataFolder() / kRestoredMark);
  Nanos wall = 0;
  if (!(mark >> wall)) return std::nullopt;
  LogEnd end;
  Nanos since_boot = 0;
  std::string boot;
  mark >> end.term >> end.index >> since_boot >> boot;
  // After a reboot, nothing shows how wrong the clock was.
  if (boot != BootId()) return RestoreTime{0, /*is_guess=*/true};
  const Nanos latest = net::WallNow() - (boot.empty() ? 0 : SinceBoot() - since_boot);
  if (wall <= latest + kSecond) return RestoreTime{wall};
  return RestoreTime{boot.empty() ? 0 : latest, /*is_guess=*/true};
}

// Guards of level 1 leave the mark when they serve.
bool IsAsRestored(const EtcdOptions& options, LogEnd end) {
  Nanos wall = 0;
  LogEnd restored;
  std::ifstream mark(options.DataFolder() / kRestoredMark);
  return mark >> wall >> restored.term >> restored.index && restored == end;
}

absl::Status MarkOvertaken(const EtcdOptions& options) {
  return ReplaceFile(options.DataFolder() / kOvertaken, "");
}

bool IsOvertaken(const EtcdOptions& options) {
  return fs::exists(options.DataFolder() / kOvertaken);
}

void MarkRestoreDone(const EtcdOptions& options) {
  for (const char* mark : {kRestoredMark, kOvertaken}) fs::remove(options.DataFolder() / mark);
}

void LastChange::ReadFromDisk() {
  last_ = {};
  is_guess_ = false;
  std::ifstream mark(data_ / kChanged);
  std::getline(mark >> last_.by >> is_guess_ >> std::ws, last_.value);
  // The guard may have ended before it saw the last one.
  if (const auto logged = LastLoggedPut(data_, store::kChangeKey)) Note(*logged);
  // Or no restore would count until a clock that was set back had caught up.
  if (last_.by > net::WallNow()) Keep({last_.value, net::WallNow()}, /*is_guess=*/true);
}

void LastChange::Note(const LoggedPut& put) {
  if (put.value != last_.value) Keep(put, /*is_guess=*/false);
}

void LastChange::Keep(const LoggedPut& put, bool is_guess) {
  is_guess_ = is_guess;
  last_ = put;
  // Without the mark, the change will only seem later than it was.
  ReplaceFile(data_ / kChanged, fmt::format("{} {:d} {}", put.by, is_guess, put.value))
      .IgnoreError();
}

std::optional<Nanos> LastChange::time() const {
  return last_.value.empty() ? std::nullopt : std::optional(last_.by);
}

void SetDataAside(const EtcdOptions& options) {
  if (!fs::exists(options.DataFolder())) return;
  fs::remove_all(options.folder / kReplaced);
  fs::rename(options.DataFolder(), options.folder / kReplaced);
}

absl::Status ReturnToOwner(const fs::path& folder) {
  struct stat owner = {};
  for (const fs::path& path :
       {folder, fs::exists(EtcdLock(folder)) ? folder : folder.parent_path()}) {
    if (owner.st_uid == 0 && stat(path.c_str(), &owner) != 0) {
      return SystemError("cannot read " + path.string());
    }
  }
  if (geteuid() != 0 || owner.st_uid == 0) return absl::OkStatus();
  std::vector<fs::path> paths(fs::recursive_directory_iterator(folder), {});
  paths.push_back(folder / ".");
  for (const fs::path& path : paths) {
    if (lchown(path.c_str(), owner.st_uid, owner.st_gid) != 0) {
      return SystemError("cannot change the owner of " + path.string());
    }
  }
  return absl::OkStatus();
}

}  // namespace needlepoint::etcd
