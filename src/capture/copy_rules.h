// Decides which records show a packet for the second time.
//
// A record is a copy only if the capture says so: the packet came in and went out, entered or left
// a tunnel, or one frame of one sender passed interfaces that lie on top of each other. Any other
// record that may be a copy is in doubt. Those that are left count on every reading of the capture.
#pragma once

#include <span>

#include "capture/sighting.h"

namespace needlepoint {

inline constexpr Nanos kLongestForwarding = kSecond;
inline constexpr Nanos kLongestQueueing = 60 * kSecond;

// Sets the fate of the sightings from `from` to before `until`. Needs all those within
// kLongestForwarding of them, in the order of time and record, and the earlier ones decided.
void DecideFates(std::span<Sighting* const> sightings, Nanos from, Nanos until);

// For two sightings of an equal packet that are more than kLongestForwarding apart. So far apart a
// sender may repeat itself, so only a step through the host or through one router is a sign.
bool MayBeLateCopy(const Sighting& original, const Sighting& copy);

}  // namespace needlepoint
