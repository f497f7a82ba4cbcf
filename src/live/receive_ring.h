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
  // Whether the interface was taken down since the last call, however briefly.
  bool TakeOutage();
  // False for good once the interface has left the network namespace, even if it is back.
  bool IsBound() const;
  // The frames that have arrived since the last call, read or not, with anything but IP or ARP
  // under their outer tag. The kernel may count them as dropped, after the ring has had them.
  uint64_t TakeUnhandled();

 private:
  ReceiveRing(Descriptor socket, char* slots, Link link)
      : socket_(std::move(socket)), slots_(slots), link_(link) {}

  bool NoteArrival();

  const Descriptor socket_;
  char* const slots_;
  const Link link_;
  uint64_t read_ = 0;  // Frames.
  uint64_t arrived_ = 0;
  uint64_t unhandled_ = 0;
  std::optional<Received> shown_;
};

// Counts as ReceiveRing::TakeUnhandled does, on an interface whose frames are not read.
class UnhandledCounter {
 public:
  explicit UnhandledCounter(int interface_index);

  // Since the last call. If they cannot be counted this is 0, and so no drop is excused.
  uint64_t Take();

 private:
  Descriptor socket_;
};

}  // namespace needlepoint
