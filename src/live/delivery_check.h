// Compares the frames that came for a link with those that it got. Whatever drops them in between,
// such as a firewall, need not be known. See journal/bugs/filters-below-an-interface.md.
#pragma once

#include "live/frame_pattern.h"

namespace needlepoint {

// Counts frames where a capture would see them.
class FrameCounter {
 public:
  // The incoming frames that match, on some links.
  static absl::StatusOr<FrameCounter> Open(const FramePattern& pattern, const std::set<int>& links);
  // The outgoing frames of an Ethernet link whose source address is not its own.
  static absl::StatusOr<FrameCounter> OpenForForwarded(const LinkState& link);

  // Since it was opened.
  absl::StatusOr<int64_t> Read();

 private:
  explicit FrameCounter(Descriptor socket) : socket_(std::move(socket)) {}

  Descriptor socket_;
  int64_t count_ = 0;
};

// How frames come to a link.
struct Delivery {
  int link = 0;
  std::set<int> sources;
  FramePattern sent;  // On the sources.
  FramePattern received;

  bool operator==(const Delivery&) const = default;
};

class DeliveryCheck {
 public:
  static absl::StatusOr<DeliveryCheck> Open(Delivery delivery);

  const Delivery& delivery() const { return delivery_; }

  // Whether the link has got exactly the frames that came for it since the last call. The first
  // call gives false. One that gives false takes some milliseconds.
  absl::StatusOr<bool> IsWhole();

 private:
  DeliveryCheck(Delivery delivery, FrameCounter sent, FrameCounter received)
      : delivery_(std::move(delivery)), sent_(std::move(sent)), received_(std::move(received)) {}

  Delivery delivery_;
  FrameCounter sent_;
  FrameCounter received_;
  std::optional<int64_t> missing_;  // As of the last call.
};

}  // namespace needlepoint
