// The frames that an interface receives, from memory shared with the kernel. Unlike libpcap, it
// tells which frames offload has merged from several packets.
#pragma once

#include <memory>
#include <optional>

#include "base/file.h"
#include "base/time.h"
#include "packet/frame.h"

namespace needlepoint {

class ReceiveRing {
 public:
  struct Received {
    Nanos time = 0;
    Frame frame;  // Valid until Advance.
    bool merged = false;
  };

  // Makes the interface promiscuous for as long as the ring lives. It need not be up.
  static absl::StatusOr<std::unique_ptr<ReceiveRing>> Open(int interface_index, Link link);
  ReceiveRing(const ReceiveRing&) = delete;
  ReceiveRing& operator=(const ReceiveRing&) = delete;
  ~ReceiveRing();

  // Shows the next frame, and stays before it. Null if there is none yet.
  const Received* Peek();
  void Advance();

  // The frames that found the ring full since the last call.
  uint64_t TakeDrops();
  // False for good once the interface has left the network namespace, even if it is back.
  bool IsBound() const;

 private:
  ReceiveRing(Descriptor socket, char* slots, Link link)
      : socket_(std::move(socket)), slots_(slots), link_(link) {}

  const Descriptor socket_;
  char* const slots_;
  const Link link_;
  uint64_t read_ = 0;  // Frames.
  std::optional<Received> shown_;
};

}  // namespace needlepoint
