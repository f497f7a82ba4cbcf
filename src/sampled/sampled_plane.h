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

// For a source whose samples all have that rate, and their own times.
DescribeWindow AtFixedRate(uint32_t one_in);

// `plane` counts the samples as it would packets.
std::unique_ptr<emulator::DataPlane> CountSamples(std::unique_ptr<emulator::DataPlane> plane,
                                                  const Topology& topology, uint32_t switch_index,
                                                  DescribeWindow describe);

}  // namespace needlepoint::sampled
