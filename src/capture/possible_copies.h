// Thins a doubled window to frames that cannot be copies of each other, which give lower bounds.
#pragma once

#include "capture/capture_index.h"

namespace needlepoint {

// Reads the capture again if it has doubled windows, and adds their other frames to `doubtful`.
absl::Status MarkPossibleCopies(CaptureIndex& index);

}  // namespace needlepoint
