// A few of a live switch's packets in a window, by which to tell whether they have been counted
// before, there or at another switch. A secret hash chooses them, so all switches choose alike, and
// no sender can. It reads only the IP header and the next 20 bytes, which a cut mirror keeps.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/hash.h"
#include "packet/copy_filter.h"
#include "packet/frame.h"
#include "packet/packet_marks.h"

namespace needlepoint {

class TransitSample {
 public:
  TransitSample(uint64_t seed, std::vector<uint32_t> core_ports,
                std::shared_ptr<CopyFilter> filter = nullptr)
      : seed_(Mix(seed)), core_ports_(std::move(core_ports)), filter_(std::move(filter)) {}

  // False if the filter leaves the frame out, which must then not be counted.
  bool Add(Nanos time, const Frame& frame);
  // That of another lane with the same seed, or of another window.
  void Add(const TransitSample& other);

  // Of all that came.
  PacketMarks Marks() const { return MarksOf(/*with_copies=*/true); }
  // Of what was counted.
  PacketMarks CountedMarks() const { return MarksOf(left_out_ == 0); }

  uint64_t left_out() const { return left_out_; }
  // How often most of those packets came that may have copies.
  uint32_t UsualCopies() const;

 private:
  struct Sighting {
    Nanos time = 0;
    uint32_t port = 0;
    uint8_t hops_left = 0;
  };
  using Sightings = absl::InlinedVector<Sighting, 2>;  // In order, up to one over kMostCopies.
  struct Seen {
    Sightings sightings;
    bool is_unique = false;
  };

  static PacketMark::Again HowAgain(const Sightings& at_port, bool is_often);
  void Add(uint64_t hash, const Seen& seen);
  void AddPort(uint32_t port);
  PacketMarks MarksOf(bool with_copies) const;

  uint64_t seed_;
  std::vector<uint32_t> core_ports_;
  std::shared_ptr<CopyFilter> filter_;
  std::map<uint64_t, Seen> lowest_;  // By hash.
  uint64_t highest_ = UINT64_MAX;    // That may be among them.
  std::set<uint32_t> ports_;
  uint32_t last_port_ = UINT32_MAX;
  uint64_t left_out_ = 0;
};

}  // namespace needlepoint
