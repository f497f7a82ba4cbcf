// What a run of a pending result needs to know.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "fetch/query_run.h"
#include "stream/pending_results.h"

namespace needlepoint::stream {

using RunFactory = std::function<std::unique_ptr<fetch::QueryRun>(fetch::RunSetup)>;

// For the whole query, without hints. None while a plan is being loaded.
std::optional<fetch::RunSetup> SetUpRun(const Context& context, store::PlanFollower& plans,
                                        const Pending& pending, bool fallback);

// The last window up to which runs differ from this one's only in their window: no plan, member or
// drain changes. It is the pending window itself if that looks back to a change, or begins with
// one.
Window LastSetUpAlike(const Context& context, const store::PlanFollower& plans,
                      const Pending& pending);

// A run of more tuples than this is worth dividing. Each part costs some at every switch.
int64_t PartSize(const Context& context);

// The most that the node's runs can take in within that time.
int64_t CapacityForRuns(const Context& context, Nanos duration);

// Whether a result of that price stays near its owner, and goes before dear ones.
bool IsLight(const Context& context, const protocol::Priority& priority, int64_t price);

// Whether a run takes so much more than expected that an attack has probably given it rows.
bool HasGrown(const Context& context, int64_t expected, int64_t tuples);

}  // namespace needlepoint::stream
