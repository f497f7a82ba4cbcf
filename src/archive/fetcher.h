// Copies segments from planners' archives, for another planner or for a backup.
#pragma once

#include "archive/inventory.h"
#include "archive/segment.h"

namespace needlepoint::archive {

class Fetcher {
 public:
  // `speed` is the environment's time for each unit of real time.
  Fetcher(runtime::Environment& environment, double speed)
      : environment_(environment), speed_(std::max(speed, 1.0)) {}

  // Gives a whole segment that counts for the window. It tries each planner but `self` that the
  // inventory says has one. One call at a time.
  void Fetch(const Inventory& inventory, Layer layer, Window window, std::optional<uint32_t> self,
             control::Callback<Segment> done);

  void Receive(protocol::SegmentPart part);

 private:
  struct Copy {
    Layer layer = Layer::kCurrent;
    Window window = 0;
    Lineage lineage;
    std::vector<uint32_t> planners;  // The last is being asked.
    control::Callback<Segment> done;
    std::string bytes;
    uint64_t request = 0;
  };

  void Ask(int tries_left);
  void TryNextPlanner();
  void Finish(absl::StatusOr<Segment> segment);

  runtime::Environment& environment_;
  const double speed_;
  std::optional<Copy> copy_;
  uint32_t last_source_ = 0;  // It is asked first, so a planner that is down costs time only once.
};

}  // namespace needlepoint::archive
