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

// Takes from `owed` what it has passed on, and what has expired or is lost.
absl::Status FetchOwed(node::Participant& self, archive::Fetcher& fetcher, archive::Layer layer,
                       archive::Windows& owed, const etcd::TakeAttachment& take) {
  NP_ASSIGN_OR_RETURN(const archive::Inventory inventory, ReadInventory(self));
  owed &= inventory.OnlyArchived(layer);
  while (!owed.empty()) {
    NP_ASSIGN_OR_RETURN(const archive::Segment segment,
                        self.loop().Await<absl::StatusOr<archive::Segment>>([&](auto done) {
                          fetcher.Fetch(inventory, layer, lower(owed), std::nullopt, done);
                        }));
    NP_RETURN_IF_ERROR(take(segment.bytes));
    owed -= inventory.lineage.ValidIn(segment.id, layer);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status FetchHistory(const deploy::ClusterFile& cluster, const etcd::TakeAttachment& take) {
  NP_ASSIGN_OR_RETURN(const auto self, node::Participant::Observe(cluster));
  self->loop().StopOnSignals();
  archive::Fetcher fetcher(self->loop(), /*speed=*/1);
  self->OnMessage([&](protocol::NodeId /*from*/, protocol::Message message, size_t /*bytes*/) {
    if (auto* part = std::get_if<protocol::SegmentPart>(&message))
      fetcher.Receive(std::move(*part));
  });
  archive::Windows owed(archive::Span(0, kNever));
  archive::Windows undone_owed = owed;
  absl::Status fetched;
  for (int tries = 0; tries < kHistoryTries; ++tries) {
    fetched = FetchOwed(*self, fetcher, archive::Layer::kCurrent, owed, take);
    if (fetched.ok())
      fetched = FetchOwed(*self, fetcher, archive::Layer::kUndone, undone_owed, take);
    if (!absl::IsUnavailable(fetched) && !absl::IsDeadlineExceeded(fetched)) return fetched;
    NP_RETURN_IF_ERROR(self->loop().Sleep(kSecond));
  }
  return absl::UnavailableError(
      fmt::format("{}, so nothing was saved: see `needlepoint status`, or add --no-history",
                  std::string(fetched.message())));
}

absl::Status RestoreHistory(const std::filesystem::path& backup,
                            const std::filesystem::path& folder) {
  const std::shared_ptr<archive::Disk> disk = archive::OpenFolder(folder, /*reserve_bytes=*/0);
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
