#include "etcd/etcd_folder.h"

#include <absl/strings/ascii.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "base/file.h"

namespace needlepoint::etcd {
namespace {

namespace fs = std::filesystem;

constexpr char kMark[] = "cluster-id";
constexpr char kReplaced[] = "replaced";
constexpr char kRejoining[] = "rejoining";
constexpr char kPartner[] = "partner";
constexpr char kOwesEpoch[] = "owes-epoch";
constexpr size_t kMaxMarkBytes = 4'096;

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
