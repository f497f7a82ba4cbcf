// From a captured frame to its fields, with Wireshark's values. Safe on any bytes.
#pragma once

#include <optional>
#include <string_view>

#include "packet/frame.h"
#include "packet/packet.h"

namespace needlepoint {

// Overwrites `packet`, and returns the part of the frame that is its payload.
std::string_view ParseFrame(const Frame& frame, Packet& packet);

// The same, up to the end of the IP headers. Gives what follows, except in a later fragment.
std::optional<FrameRest> ParseIpHeaders(const Frame& frame, Packet& packet);

// Needs !batch.Full().
inline void AddFrame(Nanos time, const Frame& frame, PacketBatch& batch) {
  Packet& packet = batch.packets[batch.size];
  batch.AddInPlace(time, ParseFrame(frame, packet));
  batch.cut |= packet.words[kPresentWord] & kCutAnything;
}

}  // namespace needlepoint
