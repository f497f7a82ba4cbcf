// Compares the samples of one window, for packets that were seen twice. Its votes go to a
// CopyEvidence. A node is a switch, or one of a switch's ports where that judges its own mirror.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "packet/packet_marks.h"

namespace needlepoint {

// A flood that is spread over nodes has equal packets at several by chance. Most of those are
// further apart than this.
constexpr Nanos LatestCopyIn(Nanos window_length) {
  return std::min(kLatestCopy, window_length / 8);
}

// Packets that came to a node's port after they had come to `entry`, which may be that node.
struct CopyWay {
  uint32_t node = 0;
  uint32_t port = 0;
  uint32_t entry = 0;
  auto operator<=>(const CopyWay&) const = default;
};

// In sampled packets.
struct CopyVotes {
  int compared = 0;    // Those of the port that the entry's sample would have.
  int copies = 0;      // Those of them that came twice, as a mirror's or a router's copies do.
  int seen_twice = 0;  // The same, and those that their sender may have repeated.
  int seen_once = 0;   // Those of them that have no copy anywhere.
  // Equal packets that are no copies, of kinds that chance makes at least as often as `copies`.
  int unlike = 0;  // They came too far apart, or in the wrong order.
  int twins = 0;   // Both came to the same one of the two nodes.
};

class CopyPoll {
 public:
  struct Rules {
    Nanos latest_copy = kLatestCopy;  // Between two nodes.
    bool is_long = false;             // The samples are of several windows.
    bool within_ports = false;        // It looks for copies at one port too.
  };

  CopyPoll(const std::map<uint32_t, PacketMarks>& by_node, Rules rules);

  // Those on which any packet was seen twice.
  std::vector<CopyWay> Ways() const;
  // Nothing if the port or the entry had no packets.
  std::optional<CopyVotes> VotesOn(const CopyWay& way) const;

 private:
  using Place = std::pair<uint32_t, uint32_t>;  // A node and a port.

  struct Passage {
    Place place;
    PacketMark mark;
  };
  struct Port {
    std::vector<uint64_t> ids;
    std::vector<uint64_t> ids_seen_once;
    int twins = 0;
  };
  struct Node {
    uint64_t last_id = 0;
    int twins = 0;
  };
  struct Matches {
    CopyVotes votes;
    std::vector<int> delays;  // Of its `copies`, in milliseconds, like the next.
    std::vector<uint16_t> arrivals;
  };

  void CompareWithin(Place place, const std::vector<PacketMark>& marks);
  void Compare(std::span<const Passage> of_packet);
  void Match(const Passage& first, const Passage& later);
  bool IsSteady(const Matches& matches) const;
  bool IsNear(int milliseconds) const;

  Rules rules_;
  std::map<uint32_t, Node> nodes_;
  std::map<Place, Port> ports_;
  std::map<CopyWay, Matches> matches_;
};

}  // namespace needlepoint
