// What the store says about the planners' archives.
//
//   archive/lineage          which segments belong to this store, and where history starts
//   archive/held/<planner>   the windows that are on that planner's disk, and its `[history] keep`
//
// A restore or `set-time --discard` begins a new epoch, in which windows can get other records, but
// only those from the floor on. So each epoch has its own lineage, and the segments of an earlier
// one count only up to where the floor then was. The rest is archived again from the store.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <map>

#include "archive/segment.h"

namespace needlepoint::archive {

using Span = boost::icl::right_open_interval<Window>;
using Windows = boost::icl::interval_set<Window, std::less, Span>;

struct Lineage {
  Ending EndingOf(uint64_t lineage) const;
  // The windows for which that lineage's segments count.
  Span ValidFor(uint64_t lineage) const;
  Span ValidIn(const SegmentId& segment) const {
    return Span(segment.first, segment.end) & ValidFor(segment.lineage);
  }

  uint64_t id = 0;  // 0 until a planner has given this epoch one.
  std::string epoch;
  Window start = 0;  // Earlier windows have expired, or left the store before it had an archive.
  std::map<uint64_t, Ending> earlier;
};

struct Inventory {
  // See store::Txn. Only a lineage that has no id yet needs the store's stretches and bundles.
  static store::Txn Reads(bool for_client, bool with_repeats);
  // `zones` are by planner, or empty.
  static absl::StatusOr<Inventory> Decode(const store::TxnResult& read, size_t planners,
                                          const std::vector<std::string>& zones = {});

  // Each fails if what it replaces has changed since this was read.
  store::Txn PutLineage(Lineage next) const;
  store::Txn PutHeld(uint32_t planner, const Windows& windows, Nanos keep) const;

  // The shortest that two planners accept, so that one host's cluster file deletes nothing.
  Nanos AgreedKeep() const;

  Span LeftStore() const { return {lineage.start, floor}; }
  Windows Lost() const { return Windows(LeftStore()) - anywhere; }

  store::Revision revision = 0;
  Window floor = 0;
  Window closed = 0;  // Earlier windows have all their results and events.
  Lineage lineage;
  std::vector<Windows> held;  // By planner.
  std::vector<Nanos> keeps;   // Likewise.
  Windows anywhere;
  Windows safe;  // On two disks, in two zones if planners are; or on the only planner's.
};

}  // namespace needlepoint::archive
