// One query's records in a segment.
#pragma once

#include <span>

#include "delivery/log.h"

namespace needlepoint::archive {

// The records ascend. The bytes are laid out to compress well. Earlier releases cannot read a block
// that has long labels only once.
std::string EncodeBlock(std::span<const delivery::SharedRecord> records, Nanos window_length,
                        bool labels_once);

// Those that are stored under the windows in [first, end). kDataLoss if the bytes are no block.
absl::StatusOr<std::vector<delivery::Record>> DecodeBlock(std::string_view bytes,
                                                          const std::string& name,
                                                          Nanos window_length, Window first,
                                                          Window end);

}  // namespace needlepoint::archive
