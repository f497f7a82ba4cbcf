// The settings that the store's windows and plans depend on, and that so last a cluster's life.
#pragma once

#include "node/start_record.h"

namespace needlepoint::node {

// Such as `window 3s, speed 1, no timeline, no sampling`. Equal only for files that agree on them.
std::string DescribeFixedSettings(const deploy::ClusterFile& cluster);

// Bad input, unless the file has the settings that are described.
absl::Status CheckFixedSettings(const deploy::ClusterFile& cluster, const std::string& described);

// It is committed with the first plan.
store::Operation PutFixedSettings(const deploy::ClusterFile& cluster);

// Bad input, unless the file has the settings that the store was begun with. Earlier releases did
// not record them, so there the file must agree with what is stored. Runs the loop.
absl::Status CheckFixedSettings(runtime::EventLoop& loop, store::Store& store,
                                const deploy::ClusterFile& cluster, const StartRecord& start);

// Records the settings of a checked file in a store that has none, if it takes writes.
void AdoptFixedSettings(store::Store& store, const deploy::ClusterFile& cluster);

}  // namespace needlepoint::node
