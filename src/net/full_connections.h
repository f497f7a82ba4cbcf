// What the kernel knows of other processes' connections.
#pragma once

#include <cstdint>

namespace needlepoint::net {

// Whether one that was accepted at this port has so much unsent that a write would soon block.
// False on a kernel without socket diagnostics.
bool HasFullConnection(uint16_t port);

}  // namespace needlepoint::net
