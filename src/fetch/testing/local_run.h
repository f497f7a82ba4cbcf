// Drives a QueryRun against switches in the same process: for tests and for measuring tuples.
#pragma once

#include <functional>

#include "emulator/data_plane.h"
#include "fetch/query_run.h"

namespace needlepoint::fetch {

// Null for a switch that does not answer.
using SnapshotAt = std::function<emulator::Snapshot*(uint32_t switch_index, Window window)>;

// An ask gets no section if the switch lacks its window.
std::vector<program::Section> AnswerLocally(const SnapshotAt& snapshot_at, uint32_t switch_index,
                                            std::span<const program::Ask> asks);

struct LocalOutcome {
  Outcome outcome;
  int rounds = 0;
  size_t parts = 0;
  int64_t tuples_of_parts = 0;  // Beyond those in the outcome's usage.
};

// Spends at most `budget` tuples, and grants at most `grant` of them in a round. A run that needs
// more is divided into up to `helpers` parts, and each of those may spend as much again.
LocalOutcome RunLocally(const RunSetup& setup, const SnapshotAt& snapshot_at, int64_t budget,
                        int64_t grant, size_t max_rows = 1'000'000, size_t helpers = 0);

// The same, but divided from the start if the query can be.
LocalOutcome RunInParts(const RunSetup& setup, const SnapshotAt& snapshot_at, int64_t budget,
                        int64_t grant, size_t max_rows, size_t parts);

struct LocalLook {
  std::vector<program::Focus> focus;
  int64_t tuples = 0;
};

// Runs one lookout, with no limit on its tuples. A switch's preview may be null.
LocalLook LookLocally(const program::Program& program,
                      std::span<const bounds::SplitQuery* const> queries, Window window,
                      std::span<const std::unique_ptr<emulator::Preview>> previews);

}  // namespace needlepoint::fetch
