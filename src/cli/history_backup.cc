#include "cli/history_backup.h"

#include "archive/fetcher.h"
#include "etcd/etcd_folder.h"
#include "node/participant.h"

namespace needlepoint::cli {
namespace {

constexpr int kHistoryTries = 3;

absl::StatusOr<archive::Inventory> ReadInventory(node::Participant& self) {
  NP_ASSIGN_OR_RETURN(const store::TxnResult read,
                      self.loop().Await<absl::StatusOr<store::TxnResult>>([&](auto done) {
                        self.store().Run(
                            archive::Inventory::Reads(/*for_client=*/true, /*with_repeats=*/false),
                            done);
                      }));
  return archive::Inventory::Decode(read, self.cluster().planners.size());
}

// Of what the planners hold now, the windows that are wanted.
using WantedWindows = std::function<archive::Windows(const archive::Inventory&, archive::Layer)>;

// Takes from `owed` what it has passed on, and what has expired or is lost.
absl::Status FetchOwed(node::Participant& self, archive::Fetcher& fetcher,
                       const WantedWindows& wanted,
                       std::map<archive::Layer, archive::Windows>& owed, const TakeSegment& take) {
  NP_ASSIGN_OR_RETURN(const archive::Inventory inventory, ReadInventory(self));
  for (const archive::Layer layer : {archive::Layer::kCurrent, archive::Layer::kUndone}) {
    archive::Windows& left = owed.try_emplace(layer, archive::Span(0, kNever)).first->second;
    left &= wanted(inventory, layer);
    while (!left.empty()) {
      NP_ASSIGN_OR_RETURN(const archive::Segment segment,
                          self.loop().Await<absl::StatusOr<archive::Segment>>([&](auto done) {
                            fetcher.Fetch(inventory, layer, lower(left), std::nullopt, done);
                          }));
      const archive::Windows valid = inventory.lineage.ValidIn(segment.id, layer);
      NP_RETURN_IF_ERROR(take(segment, valid));
      left -= valid;
    }
  }
  return absl::OkStatus();
}

bool IsUnanswered(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

absl::Status FetchWanted(const deploy::ClusterFile& cluster, const WantedWindows& wanted,
                         const TakeSegment& take) {
  NP_ASSIGN_OR_RETURN(const auto self, node::Participant::Observe(cluster));
  self->loop().StopOnSignals();
  archive::Fetcher fetcher(self->loop(), /*speed=*/1);
  self->OnMessage([&](protocol::NodeId /*from*/, protocol::Message message, size_t /*bytes*/) {
    if (auto* part = std::get_if<protocol::SegmentPart>(&message))
      fetcher.Receive(std::move(*part));
  });
  std::map<archive::Layer, archive::Windows> owed;
  for (int tries = 1;; ++tries) {
    absl::Status fetched = FetchOwed(*self, fetcher, wanted, owed, take);
    if (!IsUnanswered(fetched) || tries == kHistoryTries) return fetched;
    NP_RETURN_IF_ERROR(self->loop().Sleep(kSecond));
  }
}

absl::Status Refusal(const std::filesystem::path& backup, std::string_view what,
                     std::string_view cure) {
  return absl::FailedPreconditionError(fmt::format(
      "{} has {}, so nothing was saved: {}, or choose another file", backup.string(), what, cure));
}

absl::StatusOr<archive::Inventory> InventoryForBackup(const deploy::ClusterFile& cluster) {
  NP_ASSIGN_OR_RETURN(const auto self, node::Participant::Observe(cluster));
  absl::StatusOr<archive::Inventory> inventory = ReadInventory(*self);
  for (int tries = 1; tries < kHistoryTries && IsUnanswered(inventory.status()); ++tries)
    inventory = ReadInventory(*self);
  if (IsUnanswered(inventory.status()))
    return absl::UnavailableError("the store has no quorum: see `needlepoint status`");
  return inventory.value_or(archive::Inventory{});  // A damaged record must not prevent a backup.
}

// Its segments lack the windows that were still in the store.
absl::Status CheckStoreIsNoLastCopy(const std::filesystem::path& backup,
                                    const etcd::BackupHeader& header,
                                    const archive::Windows& lost) {
  const auto [first, end] = header.stored_windows;
  if (!intersects(lost, archive::Span(first, end))) return absl::OkStatus();
  return Refusal(backup, "history that the planners have lost in its copy of the store",
                 "move it to a safe place");
}

absl::Status CheckIsNoLastCopy(const std::filesystem::path& backup, const archive::Lineage& lineage,
                               const archive::Windows& lost, const archive::Windows& saved_undone) {
  if (!lost.empty())
    fmt::print(stderr, "No planner has some of the history before window {}.\n", upper(lost));
  const absl::StatusOr<etcd::BackupHeader> header = etcd::CheckBackup(backup);
  if (!header.ok()) return absl::OkStatus();
  NP_RETURN_IF_ERROR(etcd::ReadAttachments(backup, [&](std::string_view bytes) {
    const auto segment = archive::CheckSegment(std::string(bytes));
    if (!segment.ok()) return absl::OkStatus();
    if (!lineage.Knows(segment->id))
      return Refusal(backup, "the history of another store",
                     "bring that back with `needlepoint restore`");
    if (intersects(lost, lineage.ValidIn(segment->id)) ||
        !(lineage.ValidIn(segment->id, archive::Layer::kUndone) - saved_undone).empty()) {
      return Refusal(backup, "history that the planners have lost",
                     "give it back to them with `needlepoint restore --planner`");
    }
    return absl::OkStatus();
  }));
  return CheckStoreIsNoLastCopy(backup, *header, lost);
}

}  // namespace

absl::Status FetchSegmentsFrom(const deploy::ClusterFile& cluster, Window first,
                               const TakeSegment& take) {
  const auto wanted = [first](const archive::Inventory& inventory, archive::Layer layer) {
    return layer == archive::Layer::kCurrent ? inventory.anywhere & archive::Span(first, kNever)
                                             : archive::Windows();
  };
  return FetchWanted(cluster, wanted, take);
}

absl::Status FetchHistory(const deploy::ClusterFile& cluster, const std::filesystem::path& replaced,
                          const etcd::TakeAttachment& take) {
  archive::Inventory latest;
  archive::Windows saved;
  archive::Windows saved_undone;
  const auto wanted = [&](const archive::Inventory& inventory, archive::Layer layer) {
    latest = inventory;
    return inventory.OnlyArchived(layer);
  };
  absl::Status fetched =
      FetchWanted(cluster, wanted, [&](const archive::Segment& segment, const auto& /*valid*/) {
        saved += latest.lineage.ValidIn(segment.id);
        saved_undone += latest.lineage.ValidIn(segment.id, archive::Layer::kUndone);
        return take(segment.bytes);
      });
  if (fetched.ok())
    return CheckIsNoLastCopy(replaced, latest.lineage, latest.Lost() - saved, saved_undone);
  if (!IsUnanswered(fetched)) return fetched;
  return absl::UnavailableError(
      fmt::format("{}, so nothing was saved: see `needlepoint status`, or add --no-history",
                  std::string(fetched.message())));
}

absl::Status PrepareBackup(const deploy::ClusterFile& cluster,
                           const std::filesystem::path& replaced, etcd::BackupHeader& header) {
  NP_ASSIGN_OR_RETURN(const archive::Inventory inventory, InventoryForBackup(cluster));
  for (const auto& [id, ending] : inventory.lineage.earlier) header.lineages.insert(id);
  if (inventory.lineage.id != 0) header.lineages.insert(inventory.lineage.id);
  header.stored_windows = {inventory.floor, inventory.closed};
  const absl::StatusOr<etcd::BackupHeader> old = etcd::CheckBackup(replaced);
  if (!old.ok()) return absl::OkStatus();
  const bool related =
      old->lineages.empty() ||
      std::ranges::find_first_of(old->lineages, header.lineages) != old->lineages.end();
  if (old->cluster_id != header.cluster_id || !related)
    return Refusal(replaced, "the queries and the history of another store",
                   "bring that back with `needlepoint restore`");
  if (header.attached) return absl::OkStatus();
  if (etcd::AttachedBytes(replaced) == 0)
    return CheckStoreIsNoLastCopy(replaced, *old, inventory.Lost());
  absl::Status held =
      FetchHistory(cluster, replaced, [](std::string_view) { return absl::OkStatus(); });
  if (!IsUnanswered(held)) return held;
  return Refusal(replaced, "history, and the planners cannot show that they still have it",
                 "bring them back");
}

absl::Status RestoreHistory(const std::filesystem::path& backup,
                            const std::filesystem::path& folder) {
  const std::shared_ptr<archive::Disk> disk = archive::OpenFolder(folder, /*store_quota=*/0);
  absl::Status restored =
      etcd::ReadAttachments(backup, [&](std::string_view bytes) -> absl::Status {
        NP_ASSIGN_OR_RETURN(const archive::Segment segment,
                            archive::CheckSegment(std::string(bytes)));
        return disk->Write(segment.id.FileName(), segment.bytes);
      });
  if (std::filesystem::exists(folder)) restored.Update(etcd::ReturnToOwner(folder));
  return restored;
}

}  // namespace needlepoint::cli
