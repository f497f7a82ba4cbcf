// Marks the records that are too many to give each of their fields a tag: see proto_packed.h.
#pragma once

namespace needlepoint::proto {

template <typename T>
inline constexpr bool kIsBulk = false;

}  // namespace needlepoint::proto
