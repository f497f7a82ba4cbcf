// Notices switches whose captures may be copies or pieces of one, in a naming that is not known.
#pragma once

#include <string>
#include <vector>

#include "capture/capture_files.h"

namespace needlepoint {

// Takes an extent for each capture. Gives a sentence for each set of captures whose names begin
// alike, and of which one ends before another begins: switches are captured side by side, and
// pieces in turn. Gives one more if two have the same first time, last time and number of packets.
std::vector<std::string> FindLookalikes(const std::vector<Capture>& captures,
                                        const std::vector<CaptureExtent>& extents);

}  // namespace needlepoint
