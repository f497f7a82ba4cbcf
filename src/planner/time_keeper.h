// A planner's part in keeping the cluster's time: it asks the switches, and tells the store.
#pragma once

#include "control/context.h"
#include "timekeeping/cluster_clock.h"

namespace needlepoint::planner {

class TimeKeeper {
 public:
  TimeKeeper(const control::Context& context, timekeeping::ClusterClock& clock)
      : context_(context), clock_(clock), first_id_(clock.Random() / 4) {}

  void Start();
  void Ask(uint32_t switch_index);
  void Receive(uint32_t switch_index, const protocol::Report& report);

 private:
  void AskWitnesses();
  void Store();

  const control::Context& context_;
  timekeeping::ClusterClock& clock_;
  const uint64_t first_id_;  // A pull's id adds the steady clock to this.
  // What the time was ahead of the steady clock when it was last stored.
  std::optional<Nanos> stored_offset_;
};

}  // namespace needlepoint::planner
