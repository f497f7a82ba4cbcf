// Some of the frames that an interface receives, in memory that is shared with the kernel.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/time.h"
#include "packet/frame.h"

namespace needlepoint {

// Not thread-safe.
class FrameQueue {
 public:
  struct Received {
    Nanos time = 0;
    Nanos time_error = 0;  // It may have come so much later.
    Frame frame;           // Valid until Advance.
    bool merged = false;   // By offload, from several packets.
  };

  FrameQueue() = default;
  FrameQueue(const FrameQueue&) = delete;
  FrameQueue& operator=(const FrameQueue&) = delete;
  virtual ~FrameQueue() = default;

  // Shows the next frame, and stays before it. Null if there is none yet.
  virtual const Received* Peek() = 0;
  virtual void Advance() = 0;

  // Whether the kernel may hold frames from before `time` that it will soon hand over. Ask it when
  // Peek has shown none.
  virtual bool HoldsBack(Nanos time) const = 0;

  // It polls as readable when Peek would show a frame. Without one, look again soon.
  static constexpr int kNoSocket = -1;
  virtual int socket() const = 0;

  // Whether so much has come since the last call that it is worth reading frames as they come.
  virtual bool FillsFast() = 0;

  // The frames that found the queue full since the last call, if the kernel can tell.
  virtual std::optional<uint64_t> TakeDrops() = 0;

  // False for good once the interface has left the network namespace, even if it is back.
  virtual bool IsBound() const = 0;
};

// Each of an interface's frames goes to just one of them.
using FrameQueues = std::vector<std::unique_ptr<FrameQueue>>;

}  // namespace needlepoint
