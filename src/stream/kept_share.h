// How the queries that use `earlier` share the store's room for their rows.
#pragma once

#include "plan/plan.h"

namespace needlepoint::stream {

inline constexpr size_t kMaxKeptBytes = 100'000;  // Of a window, as stored.

// The bytes that the query may store of each window. The rows within the reach of all the plan's
// queries then fit in a quarter of the quota. Each gets an equal part of that, and what one with a
// short reach cannot use goes to the others.
size_t KeptAllowance(const plan::Plan& plan, const plan::PlannedQuery& query, int64_t quota_bytes);

}  // namespace needlepoint::stream
