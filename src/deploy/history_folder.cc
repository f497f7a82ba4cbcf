#include "deploy/history_folder.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "archive/disk.h"
#include "base/file.h"
#include "base/hash.h"

namespace needlepoint::deploy {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxHistoryMarkBytes = 1 << 16;

struct HistoryOwner {
  std::string address;
  std::string cluster_id;
};

std::string FormatMark(const HistoryOwner& owner) {
  const std::string lines = owner.address + '\n' + owner.cluster_id + '\n';
  return fmt::format("{}{:016x}", lines, HashBytes(lines));
}

// A damaged mark is as none.
std::optional<HistoryOwner> ParseMark(const std::string& mark) {
  const std::pair<std::string, std::string> lines = absl::StrSplit(mark, '\n');
  const HistoryOwner owner{lines.first, lines.second};
  return mark == FormatMark(owner) ? std::optional(owner) : std::nullopt;
}

fs::path NumberedHistory(const fs::path& dir, size_t number) {
  return dir / fmt::format("history-{}", number);
}

// By the folders' numbers.
std::map<size_t, std::optional<HistoryOwner>> HistoryOwnersIn(const fs::path& dir) {
  std::map<size_t, std::optional<HistoryOwner>> owners;
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(dir, missing)) {
    const std::string name = entry.path().filename();
    size_t number = 0;
    if (!absl::SimpleAtoi(name.substr(name.find('-') + 1), &number) ||
        NumberedHistory(dir, number).filename() != name)
      continue;
    owners[number] =
        ParseMark(ReadFile(entry.path() / archive::kOwnerFile, kMaxHistoryMarkBytes).value_or(""));
  }
  return owners;
}

}  // namespace

absl::StatusOr<HistoryFolder> HistoryFolder::Find(const ClusterFile& cluster, uint32_t planner,
                                                  const fs::path& dir) {
  const std::vector<PlannerEntry>& planners = cluster.planners;
  const std::string address = planners.at(planner).address.ToString();
  const auto owners = HistoryOwnersIn(dir);
  const auto take = [&](size_t number, bool has_run) {
    const fs::path path = NumberedHistory(dir, number);
    const bool unmarked = owners.contains(number) && !owners.at(number);
    const auto files = unmarked ? archive::OpenFolder(path, 0)->List() : archive::Disk::Sizes{};
    return HistoryFolder{path, FormatMark({address, cluster.id}), has_run,
                         !files.ok() || !files->empty()};
  };
  const auto is_free = [&](const std::optional<HistoryOwner>& owner) {
    if (!owner) return true;
    const auto address_of = [](const PlannerEntry& one) { return one.address.ToString(); };
    return owner->cluster_id == cluster.id &&
           std::ranges::count(planners, owner->address, address_of) == 0;
  };
  for (const auto& [number, owner] : owners) {
    if (owner && owner->cluster_id == cluster.id && owner->address == address)
      return take(number, true);
  }
  if (const auto usual = owners.find(planner); usual != owners.end()) {
    const std::optional<HistoryOwner>& owner = usual->second;
    if (is_free(owner)) return take(planner, true);
    if (owner && owner->cluster_id != cluster.id) {
      return BadInput("{} holds another cluster's history: choose another --dir, or delete it",
                      NumberedHistory(dir, planner).string());
    }
  }
  for (const auto& [number, owner] : owners) {
    if (is_free(owner) && (number >= planners.size() || !planners[number].address.IsOfThisHost()))
      return take(number, false);
  }
  size_t number = planner;
  while (owners.contains(number)) number += planners.size();  // So that no two planners pick one.
  return take(number, false);
}

absl::Status HistoryFolder::Mark() const {
  const fs::path file = path / archive::kOwnerFile;
  if (ReadFile(file, kMaxHistoryMarkBytes).value_or("") == mark) return absl::OkStatus();
  return archive::OpenFolder(path, 0)->Write(file.filename(), mark);
}

std::vector<std::string> ArchivePlaces(const ClusterFile& cluster) {
  std::vector<std::string> places;
  for (const PlannerEntry& planner : cluster.planners) {
    const std::string zone = cluster.ZoneOf(planner.address.host);
    places.push_back(zone.empty() ? planner.address.host : zone);
  }
  return places;
}

void ClearHistoryFolders(const ClusterFile& cluster, const std::set<uint32_t>& planners,
                         const fs::path& dir) {
  for (const auto& [number, owner] : HistoryOwnersIn(dir)) {
    if (owner ? owner->cluster_id == cluster.id : planners.contains(number))
      archive::ClearFolder(NumberedHistory(dir, number));
  }
}

}  // namespace needlepoint::deploy
