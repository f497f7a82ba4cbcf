// A data plane that is given samples. It is the only way from a sample to a stream node, and every
// answer of its snapshots says that it is sampled. It has no previews, and tells of nothing before
// the close.
#pragma once

#include <functional>
#include <memory>

#include "emulator/data_plane.h"
#include "sampled/window_samples.h"

namespace needlepoint::sampled {

// Called as each window is sealed.
using DescribeWindow = std::function<WindowSamples(Window)>;

// Called after that, with whether a long table goes on into the next window. It then needs the same
// unit there.
using HoldUnit = std::function<void(bool)>;

// For a source whose samples all have that rate, and their own times.
DescribeWindow AtFixedRate(uint32_t one_in);

// `plane` counts the samples as it would packets.
std::unique_ptr<emulator::DataPlane> CountSamples(std::unique_ptr<emulator::DataPlane> plane,
                                                  const Topology& topology, uint32_t switch_index,
                                                  DescribeWindow describe,
                                                  HoldUnit hold_unit = nullptr);

}  // namespace needlepoint::sampled
