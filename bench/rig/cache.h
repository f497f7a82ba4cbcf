// A folder that keeps one recording: each window as it was last counted, and the last live plans.
//
//   plans                  the store's writes of plans, with their times
//   WINDOW/tables          the program and the entries; written last
//   WINDOW/SWITCH          what Count gave
#pragma once

#include <filesystem>
#include <optional>

#include "rig/counting.h"
#include "rig/store_host.h"

namespace needlepoint::rig {

struct RecordedPlans {
  uint64_t inputs = 0;            // A hash of the settings and the first queries.
  std::vector<uint64_t> changes;  // One of the scenario's changes, for each window that they cover.
  std::vector<PlanWrite> writes;
  std::vector<std::string> refusals;
};

// Different files may be used at once. One that is damaged, or of other types, counts as missing.
class Cache {
 public:
  explicit Cache(std::filesystem::path folder) : folder_(std::move(folder)) {}

  std::optional<RecordedPlans> ReadPlans() const;
  absl::Status WritePlans(const RecordedPlans& plans) const;

  std::vector<Window> Windows() const;  // That have tables, in order.
  std::optional<Tables> ReadTables(Window window) const;
  absl::StatusOr<std::string> ReadSwitch(Window window, uint32_t index) const;

  // Call Drop, then WriteSwitch for each, then WriteTables.
  absl::Status Drop(Window window) const;
  absl::Status WriteSwitch(Window window, uint32_t index, std::string_view counted) const;
  absl::Status WriteTables(const Tables& tables) const;

  // Counts one switch of each cached window again, and drops all windows if any comes out
  // otherwise. That notices a change to the scenario, the limits, the generator or the emulator,
  // and no other. Returns whether they were kept.
  absl::StatusOr<bool> DropIfStale(const Network& network, size_t threads) const;

 private:
  std::filesystem::path FolderOf(Window window) const { return folder_ / std::to_string(window); }

  const std::filesystem::path folder_;
};

}  // namespace needlepoint::rig
