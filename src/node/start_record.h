// When a cluster's first window is. It is committed with the first plan, once for good.
#pragma once

#include <string>
#include <vector>

#include "deploy/cluster_file.h"
#include "runtime/event_loop.h"
#include "store/plan_log.h"

namespace needlepoint::node {

struct StartRecord {
  Window first_window = 0;
  Nanos wall = 0;                     // When that window begins.
  std::vector<std::string> refusals;  // Of the first queries, for a person.
  std::vector<std::string> coarse;

  Timeline TimelineOf(const deploy::ClusterFile& cluster) const;
  net::TraceClock ClockOf(const deploy::ClusterFile& cluster) const;
  // By this host's clock. Without a clock, or before the start, the first.
  Window CurrentWindow(const deploy::ClusterFile& cluster) const;
};

// The earliest start that leaves every node time to load the plan.
StartRecord ChooseStart(const deploy::ClusterFile& cluster, Nanos wall_now);
StartRecord StartAt(const deploy::ClusterFile& cluster, Nanos earliest);

store::Operation PutStart(const StartRecord& start);
// As it is, in the form in which this node stores its values.
void RewriteStart(store::Store& store, std::function<void(absl::Status)> done);

// The window that tells who the members are: the current one, or the latest plan's first if that
// is later. Only a scheduled change of nodes comes after it.
store::Txn PresentWindowReads();
absl::StatusOr<Window> PresentWindow(const deploy::ClusterFile& cluster,
                                     const store::TxnResult& read);

// These run the loop. The first gives none if the cluster has not started; the second waits for it.
absl::StatusOr<std::optional<StartRecord>> ReadStart(runtime::EventLoop& loop, store::Store& store);
absl::StatusOr<StartRecord> AwaitStart(runtime::EventLoop& loop, store::Store& store);

// These run the loop until the store answers. The first gives the first entry that `get` finds.
absl::StatusOr<std::optional<store::Entry>> AwaitEntry(runtime::EventLoop& loop,
                                                       store::Store& store,
                                                       const store::Operation& get);
absl::StatusOr<store::PlanHead> AwaitLatestHead(runtime::EventLoop& loop, store::Store& store);

}  // namespace needlepoint::node
