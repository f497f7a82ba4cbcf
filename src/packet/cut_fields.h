// Which fields a capture's snap length has cut off a packet.
#pragma once

#include "packet/packet.h"

namespace needlepoint {

// In a packet's kPresentWord: the frame came cut, and does not tell how long it was.
inline constexpr uint32_t kCutFrameLength = uint32_t{kHasFrame} << kCutShift;

// Whether the packet on the wire may have had another value for the field than was parsed, or may
// have had one though none was. So it may in a frame that cannot be read.
bool IsCut(Field field, const Packet& packet, std::string_view payload);

// The bits of a packet's kPresentWord without which IsCut is false.
uint32_t CutBitsOf(Field field);

}  // namespace needlepoint
