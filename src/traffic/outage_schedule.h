// When switches are down, cut off or slow.
#pragma once

#include <vector>

#include "traffic/network.h"
#include "traffic/scenario.h"

namespace needlepoint::traffic {

class OutageSchedule {
 public:
  explicit OutageSchedule(const Network& network);

  // Bad input if a listed outage names a switch or a site that the network lacks.
  absl::Status CheckNames() const { return names_; }

  // Windows are numbered as in results.
  std::vector<Outage> In(Window window) const;
  bool IsSlow(uint32_t switch_index, Window window) const;

 private:
  struct Turn {
    size_t place = 0;  // In the order.
    Timeline::Stretch windows;
  };

  void AddListed(const ListedOutage& listed, Random& random);
  std::vector<Turn> TurnsIn(const RotationSettings& rotation, Window window) const;

  const Network& network_;
  // The drawn outages take the switches from its front, and slowness takes them from its back.
  std::vector<uint32_t> order_;
  std::vector<Outage> listed_;
  absl::Status names_;
};

}  // namespace needlepoint::traffic
