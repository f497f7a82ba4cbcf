// A file of the archive: every result and alert event of some windows. A stretch or a bundle is
// whole in each segment that has one of its windows, and is read from the one that has its last.
//
//   "npseg01\n", the size of the index, its checksum    8 bytes each
//   the index                                           the segment's id, and a list of its blocks
//   the blocks                                          each with records of one query, compressed
//
// A record that was damaged in the store has an empty block, which earlier releases can pass over.
// It is listed as <first window>/<last window>/<query>.
#pragma once

#include <optional>
#include <span>

#include "archive/disk.h"
#include "delivery/subscription.h"

namespace needlepoint::archive {

using Wanted = delivery::OlderRecords::Wanted;

// All of it is in the file's name, so that a planner starts without opening a file.
struct SegmentId {
  std::string FileName() const;
  static std::optional<SegmentId> Parse(const std::string& file_name);
  bool operator==(const SegmentId&) const = default;

  Window first = 0;
  Window end = 0;
  Window reach = 0;  // The earliest window with a line here, which a repeat may put before `first`.
  int64_t counted = 0;   // The windows under which it has a result that was not long overdue.
  uint64_t lineage = 0;  // See inventory.h.
};

struct Segment {
  SegmentId id;
  std::string bytes;
};

// Where a lineage's segments stop counting. A stretch or a bundle that spans it is cut there,
// unless the next lineage has it too.
struct Ending {
  bool operator==(const Ending&) const = default;

  Window window = kNever;
  std::set<std::string> carried_over;  // The queries whose spanning result the next one has.
  Window discarded_from = 0;  // Up to here, its later windows were only undone by a restore.
};

struct SegmentExtras {
  std::vector<store::RepeatedWindows> damaged_results;
  std::vector<store::RepeatedWindows> damaged_events;
  bool labels_once = false;  // See EncodeBlock.
};

// The records are those that have a window in [first, end), each query's in order.
Segment MakeSegment(Window first, Window end, uint64_t lineage, Nanos window_length,
                    std::span<const delivery::SharedRecord> results,
                    std::span<const delivery::SharedRecord> events,
                    const SegmentExtras& extras = {});

// kDataLoss unless the bytes are a whole segment.
absl::StatusOr<Segment> CheckSegment(std::string bytes);

// The wanted records that are stored under windows before `end`. The batch ends sooner if they take
// over `max_bytes`, but has at least one window. kDataLoss if what it reads is damaged.
absl::StatusOr<delivery::Batch> ReadSegment(Disk& disk, const SegmentId& id, const Wanted& wanted,
                                            Window end, size_t max_bytes,
                                            const Ending& ending = {});
absl::StatusOr<delivery::Batch> ReadSegment(const Segment& segment, const Wanted& wanted,
                                            Window end, size_t max_bytes, const Ending& ending);

// Its alert events in [first, end).
absl::StatusOr<delivery::Batch> EventsOf(const Segment& segment, Window first, Window end);

}  // namespace needlepoint::archive
