#pragma once

namespace needlepoint::store {

// The commit of every change of a query, a drain, a node or a token puts a new value here.
inline constexpr char kChangeKey[] = "change-log/extent";

}  // namespace needlepoint::store
