#pragma once

namespace needlepoint::store {

// The commit of every change of a query, a drain, a node or a token puts a new value here.
inline constexpr char kChangeKey[] = "change-log/extent";

// The times of a restore and of its backup, until a planner has logged it.
inline constexpr char kRestoredKey[] = "change-log/restored";

}  // namespace needlepoint::store
