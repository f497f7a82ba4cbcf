// Hosts whose sampled distinct count hovers near its threshold. The usual sample cannot decide
// them, so each gets a region of its own, which is sampled as densely as a stream node can read.
#pragma once

#include <span>
#include <vector>

#include "allocate/sizing.h"

namespace needlepoint::allocate {

// Those of the tap's crowded routes that are such hosts.
std::vector<Prefix> CloseHostsOf(const Tap& tap);

// Adds the hosts that a run found close, and pushes out the oldest. Returns whether any is new.
bool NoteCloseHosts(std::span<const Prefix> hosts, const Network& network, Tap& tap);

// The tap as it would be with one such host as its only key. If not `dense`, it is sampled as
// usual.
Tap ForCloseHost(const Tap& tap, bool dense, const Network& network);

}  // namespace needlepoint::allocate
