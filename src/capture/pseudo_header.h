// Link types whose frames start with a header from the capturing device, which was not on the wire.
#pragma once

#include "capture/capture_reader.h"

namespace needlepoint {

// Moves what that header says into the record, and leaves the frame that follows it.
// False if the link type is not one of these.
bool TakePseudoHeader(uint32_t link_type, CaptureReader::Record& record);

}  // namespace needlepoint
