// Which folder in a planner's --dir holds its archive.
//
// A planner's number is only its place in the cluster file. So each `history-N` has a mark that
// names its cluster and its planner's address, and N says only who made it. Earlier releases wrote
// no mark.
#pragma once

#include "deploy/cluster_file.h"

namespace needlepoint::deploy {

struct HistoryFolder {
  // The planner's own, or else one that no planner of the file can have, or else a new one. Bad
  // input if another cluster's is in its place.
  static absl::StatusOr<HistoryFolder> Find(const ClusterFile& cluster, uint32_t planner,
                                            const std::filesystem::path& dir);

  absl::Status Mark() const;

  std::filesystem::path path;
  std::string mark;
  bool has_run = false;   // It was this planner's before, or was made for it.
  bool in_doubt = false;  // It has files and no mark, so only the store can show whose they are.
};

// By planner, its zone or else its host. Archives in one place can be lost together.
std::vector<std::string> ArchivePlaces(const ClusterFile& cluster);

// Deletes the archives that are marked as this cluster's, and those without a mark of these
// planners.
void ClearHistoryFolders(const ClusterFile& cluster, const std::set<uint32_t>& planners,
                         const std::filesystem::path& dir);

}  // namespace needlepoint::deploy
