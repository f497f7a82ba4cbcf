// What the store says about the planners' archives.
//
//   archive/lineage          which segments belong to this store, and where history starts
//   archive/whole-lineage    a copy, as level 1 rewrites the first without the later fields
//   archive/keep             what a lower `keep` spares, apart from what level 1 rewrites
//   archive/held/<planner>   the windows that are on that planner's disk, and its `[history] keep`
//
// A restore or `set-time --discard` begins a new epoch, in which windows can get other records, but
// only those from the floor on. So each epoch has its own lineage, and the segments of an earlier
// one count only up to where the floor then was. The rest is archived again from the store.
//
// What a restore undoes had been delivered, though, and the new epoch can only say that the
// switches no longer hold those windows. So the segments that have them are kept as a second layer.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <map>

#include "archive/segment.h"

namespace needlepoint::archive {

using Span = boost::icl::right_open_interval<Window>;
using Windows = boost::icl::interval_set<Window, std::less, Span>;

enum class Layer : uint8_t { kCurrent, kUndone };

struct Lineage {
  bool operator==(const Lineage&) const = default;

  Ending EndingOf(uint64_t lineage) const;
  // The windows for which that lineage's segments count.
  Span ValidFor(uint64_t lineage) const;
  Span ValidIn(const SegmentId& segment) const {
    return Span(segment.first, segment.end) & ValidFor(segment.lineage);
  }
  Windows ValidIn(const SegmentId& segment, Layer layer) const;
  // Whether the segment is known to be of this store, or of a time that it has undone.
  bool Knows(const SegmentId& segment) const;

  Windows Undone() const;
  void SetUndone(const Windows& windows);

  // Notes the `[history] keep` that the planners agree on in window `now`. The files that a lower
  // one expires are spared for so many windows, and a higher one brings them back meanwhile.
  void SetKeep(Nanos agreed, Window now, Window grace);
  Window SparedFrom(Window now) const {
    return now < spared_until ? std::min(spared_from, start) : start;
  }

  uint64_t id = 0;  // 0 until a planner has given this epoch one.
  std::string epoch;
  Window start = 0;  // Earlier windows have expired, or left the store before it had an archive.
  std::map<uint64_t, Ending> earlier;
  // From each restored floor to the time of the restore, or to kNever until a planner knows the
  // time.
  std::vector<std::pair<Window, Window>> undone;
  // Of those, the windows that a planner has had, and those that the backup had itself.
  std::vector<std::pair<Window, Window>> undone_archived;
  std::vector<std::pair<Window, Window>> backed_up;
  Nanos keep = 0;
  Window spared_from = 0;
  Window spared_until = 0;
};

struct Inventory {
  // See store::Txn. Only a lineage that is new needs the store's repeats and discards.
  static store::Txn Reads(bool for_client, bool with_repeats);
  // `zones` are by planner, or empty. A restored backup had results up to `backup_end`.
  static absl::StatusOr<Inventory> Decode(const store::TxnResult& read, size_t planners,
                                          const std::vector<std::string>& zones = {},
                                          Window backup_end = 0);

  // Each fails if what it replaces has changed since this was read.
  store::Txn PutLineage(Lineage next) const;
  store::Txn PutHeld(uint32_t planner, const Windows& windows, const Windows& unwritten,
                     const Windows& undone, Nanos keep) const;

  // The shortest that two planners accept, so that one host's cluster file deletes nothing.
  Nanos AgreedKeep() const;

  Span LeftStore() const { return {lineage.start, floor}; }
  Windows Lost() const { return Windows(LeftStore()) - anywhere; }
  // The windows that have lost what was first delivered, and have only what followed a restore.
  Windows LostUndone() const;
  Lineage WithUndoneNoted() const;  // So that their loss will show.
  const std::vector<Windows>& HeldOf(Layer layer) const {
    return layer == Layer::kCurrent ? held : held_undone;
  }
  // What some planner has, and the store has not.
  Windows OnlyArchived(Layer layer) const {
    return layer == Layer::kCurrent ? anywhere & LeftStore() : undone_anywhere;
  }

  store::Revision revision = 0;
  store::Revision epoch_revision = 0;
  Window floor = 0;
  Window closed = 0;  // Earlier windows have all their results and events.
  Lineage lineage;
  bool lineage_is_new = false;       // It has no id yet, or a planner of level 1 gave it one.
  std::vector<Windows> held;         // By planner.
  std::vector<Nanos> keeps;          // Likewise.
  std::vector<Windows> held_undone;  // Likewise.
  std::vector<Windows> in_memory;    // Likewise. Of `held`, what its disk has yet to take.
  Windows anywhere;
  Windows on_some_disk;
  Windows undone_anywhere;
  Windows undone_claimed;  // Also by planners that have yet to see the latest restore.
  Windows safe;            // On two disks, in two zones if planners are; or on the only planner's.
};

}  // namespace needlepoint::archive
