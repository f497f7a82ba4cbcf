// Passes a capture's index from the process that starts a cluster to the switch that replays it.
#pragma once

#include <optional>
#include <string>

#include "capture/capture_index.h"

namespace needlepoint {

// Needs an index that is `countable`.
std::string EncodeIndex(const CaptureIndex& index);

// Nothing if the bytes are damaged, or if the index was made from anything else than these.
std::optional<CaptureIndex> DecodeIndex(std::string_view bytes,
                                        const std::vector<CapturePiece>& pieces,
                                        Nanos window_length, const CaptureRules& rules);

}  // namespace needlepoint
