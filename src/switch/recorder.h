// What a switch tells the recorder of its samples. No answer to a pull rests on it.
#pragma once

#include <cstdint>

#include "packet/packet.h"
#include "protocol/messages.h"

namespace needlepoint::switches {

class Recorder {
 public:
  virtual ~Recorder() = default;

  // These three are called beside the data plane's Begin, Process and Seal, on the same threads.
  virtual void Begin() = 0;
  virtual void Take(const PacketBatch& batch, int worker) = 0;
  // Gives the number of packets that it has had mirrored in the window.
  virtual int64_t End(bool lacks_packets) = 0;

  // On the role's thread, between End and Begin. Without this call, the window has no record.
  virtual void Keep(Window window, bool is_whole) = 0;
  // Sees every message to the switch, and gives whether that was its own.
  virtual bool Receive(protocol::NodeId from, protocol::Message& message) = 0;
};

}  // namespace needlepoint::switches
