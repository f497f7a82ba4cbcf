// Packets from network interfaces, as they arrive.
#pragma once

#include <functional>
#include <vector>

#include "base/file.h"
#include "packet/live_interface.h"
#include "packet/source.h"

namespace needlepoint {

Nanos SystemNow();

// Captures what the interfaces receive, for any address, with a lane for each thread. It needs
// CAP_NET_RAW. Packets carry the kernel's stamp, which `clock` must agree with. One that reaches
// the capture after its window was read is given the next window's start as its time.
//
// Dropped() counts the frames that found a queue full, or that their tunnel lost. Lost() rises
// whenever LinkLosses or MirrorWatch has a doubt, on frames that offload has merged or that are
// dated in the future, and on a skip to a time before the lanes were opened. In the folder
// `tunnels`, if there is one, they remember which tunnels were busy.
absl::StatusOr<Lanes> OpenInterfaces(const std::vector<LiveInterface>& interfaces,
                                     size_t threads = 1, Nanos window_length = kNever,
                                     const std::function<Nanos()>& clock = SystemNow,
                                     const std::filesystem::path& tunnels = {});

// The same for a switch that has been running, which must not go blind for one interface. One that
// is gone or unfit is left out, and Lost() keeps rising. Reading fails once it is back.
absl::StatusOr<Lanes> ReopenInterfaces(const std::vector<LiveInterface>& interfaces, size_t threads,
                                       Nanos window_length,
                                       const std::filesystem::path& tunnels = {});

// Whether they are one link, or one is known to lie below the other. Not if either is absent.
bool HaveFramesInCommon(const LiveInterface& one, const LiveInterface& other);

// While this is open, the kernel stamps a frame once, so all captures agree on its window.
// Otherwise it reads the clock for each of them.
absl::StatusOr<Descriptor> ShareStamps();

}  // namespace needlepoint
