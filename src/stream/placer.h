// Chooses the node for a part, from the loads that nodes have mentioned.
#pragma once

#include <deque>
#include <map>
#include <span>

#include "stream/partition.h"

namespace needlepoint::stream {

// Owners choose apart from each other, so a choice is only an offer: a node that is busier than
// most declines it, and says how busy.
class Placer {
 public:
  struct Offer {
    uint32_t node = 0;
    int64_t max_load = 0;
  };

  // The most offers that a node gets in a second.
  static int64_t OffersPerSecond(int64_t share, int64_t nodes);

  explicit Placer(const Context& context) : context_(context) {}

  // `light` is said of its whole result. `tried` are the nodes that have had this part.
  Offer Choose(const Pending& pending, const Piece& piece, bool light,
               std::span<const uint32_t> tried);

  // Whether a part that finds no room on one node is likely to on another.
  bool ClusterHasRoom(Window window, bool light) const;

  void NoteLoad(uint32_t index, Window window, protocol::Load load);
  // It did not answer, or can run no part.
  void NoteFailure(uint32_t node);
  void ForgetFailures();

 private:
  struct Node {
    std::map<Window, protocol::Load> loads;  // In the last two windows, as it said.
    int64_t offered = 0;                     // Since it last did.
    std::deque<Nanos> offers;                // In the last second, in awake time like the next.
    std::optional<Nanos> failed;
    std::optional<Nanos> heard;
  };

  void SuspectZones(const Pending& pending);
  bool MayOffer(uint32_t index);
  int64_t MeanLoad(Window window, bool light) const;
  int64_t LoadOf(uint32_t index, Window window, bool light) const;
  Offer Make(uint32_t node, const Piece& piece, int64_t max_load);

  const Context& context_;
  std::map<uint32_t, Node> nodes_;
};

}  // namespace needlepoint::stream
