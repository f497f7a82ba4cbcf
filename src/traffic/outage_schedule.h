// When switches are down or cut off.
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

 private:
  void AddListed(const ListedOutage& listed, Random& random);
  Window EndOf(int64_t number) const;

  const Network& network_;
  std::vector<uint32_t> order_;  // In which the drawn outages take the switches.
  std::vector<Outage> listed_;
  absl::Status names_;
};

}  // namespace needlepoint::traffic
