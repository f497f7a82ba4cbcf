// Which releases can run in one cluster. See docs/operations/upgrading.md.
#pragma once

#include <cstdint>

namespace needlepoint::protocol {

// A release has the next level if it adds a field, a message or an enum's value, or changes a
// meaning. It must use none of those in a window whose plan has a lower plan::Members::level.
uint32_t BuildLevel();

// Releases without levels sent a hash in their place.
inline bool TalksWith(uint32_t level) {
  return level + 1 >= BuildLevel() && level <= BuildLevel() + 1;
}

}  // namespace needlepoint::protocol
