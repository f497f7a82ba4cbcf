// An etcd member's folder, and whose it is.
//
//   cluster-id   the cluster that it belongs to
//   data         etcd's own
//   replaced     the data that a restore has displaced
//   rejoining    exists from when the guard wipes the data until the member votes again
//   data/partner the member that this one last set out to pair with
//   data/owes-epoch  exists from before the data becomes a new store until it has its epoch
//   data/changed     the store's last change that the guard has seen, and when it did
//   data/restored    when a restore made the data and where its log ended, until that has served
//   data/overtaken   exists if the other members took a change after that
#pragma once

#include "etcd/etcd_recovery.h"
#include "etcd/etcd_server.h"

namespace needlepoint::etcd {

// Whether the folder's mark names this cluster.
bool IsEtcdFolderOf(const std::filesystem::path& folder, std::string_view cluster_id);

// Bad input if the folder holds a store that is not known to be this cluster's.
absl::Status CheckEtcdFolder(const std::filesystem::path& folder, std::string_view cluster_id);

// Bad input if the data in the folder or beside it shows that the member had another place in the
// cluster file. A folder is named by that place, so the members would take empty or old folders for
// their own, and might found a new store beside the real one. Throws as ReadLog does.
absl::Status CheckEtcdPlace(const EtcdOptions& options);

// A folder beside this one with the data of a member of another host, as after disks were swapped.
std::optional<std::filesystem::path> FindStrayData(const EtcdOptions& options);

// Why the folder's disk takes no new file, as in "is read-only". Only a write shows that: a disk
// that has failed may still be mounted for writing, and one without inodes has free bytes.
std::optional<std::string> WriteFaultOf(const std::filesystem::path& folder);

// Bad input if etcd could not open one of the data's files.
absl::Status CheckDataIsUsable(const EtcdOptions& options);

// After CheckEtcdFolder, the folder belongs to this cluster.
absl::Status ClaimEtcdFolder(const EtcdOptions& options);

// What the folder says of a stopped member. Throws as ReadLog does.
Disk ReadDisk(const EtcdOptions& options);

// These set what ReadDisk gives.
absl::Status MarkRejoining(const EtcdOptions& options, std::optional<LogEnd> copy_of);
void MarkRejoined(const EtcdOptions& options);
absl::Status MarkPartner(const EtcdOptions& options, std::optional<size_t> partner);

absl::Status MarkEpochOwed(const EtcdOptions& options);
void MarkEpochBegun(const EtcdOptions& options);
bool OwesEpoch(const EtcdOptions& options);

Nanos SinceBoot();
absl::Status MarkRestored(const EtcdOptions& options, Nanos wall, Nanos since_boot);
// By this host's clock as it is now. It errs on the early side.
struct RestoreTime {
  Nanos time = 0;
  bool is_guess = false;  // The clock was set back since, or the host has rebooted.
};
std::optional<RestoreTime> RestoredAt(const EtcdOptions& options);
bool IsAsRestored(const EtcdOptions& options, LogEnd end);  // Nothing was logged since.
absl::Status MarkOvertaken(const EtcdOptions& options);
bool IsOvertaken(const EtcdOptions& options);
void MarkRestoreDone(const EtcdOptions& options);  // Takes back both.

// When the data last took an operator's change, by this host's clock. It errs on the late side.
class LastChange {
 public:
  explicit LastChange(const EtcdOptions& options) : data_(options.DataFolder()) {}

  void ReadFromDisk();              // Of a stopped member.
  void Note(const LoggedPut& put);  // Of store::kChangeKey.
  std::optional<Nanos> time() const;
  bool is_guess() const { return is_guess_; }  // The clock was set back since.

 private:
  void Keep(const LoggedPut& put, bool is_guess);

  std::filesystem::path data_;
  LoggedPut last_;
  bool is_guess_ = false;
};

// Moves a stopped member's data, if it has any, to `replaced`.
void SetDataAside(const EtcdOptions& options);

// Gives all that is in the folder to the user who runs the member: the owner of the folder, or if
// that is root and the member has not run there, of the one above it. Root may have put files there
// that this user could not read.
absl::Status ReturnToOwner(const std::filesystem::path& folder);

}  // namespace needlepoint::etcd
