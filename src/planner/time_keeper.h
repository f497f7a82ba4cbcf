// A planner's part in keeping the cluster's time: it asks the switches, and tells the store. It
// also tells switches what it finds of their clocks, for their recordings.
#pragma once

#include "control/context.h"
#include "timekeeping/cluster_clock.h"

namespace needlepoint::planner {

class TimeKeeper {
 public:
  TimeKeeper(const control::Context& context, timekeeping::ClusterClock& clock)
      : context_(context), clock_(clock), first_id_(clock.Random() / 4) {}

  void Start();
  void Follow(const plan::Members& members);  // The latest plan's.
  void Ask(uint32_t switch_index);
  void Receive(uint32_t switch_index, const protocol::Report& report);

 private:
  void AskWitnesses();
  void TellVerdict(uint32_t switch_index, Nanos asked, Nanos reading);
  void Store();

  const control::Context& context_;
  timekeeping::ClusterClock& clock_;
  const uint64_t first_id_;  // A pull's id adds the steady clock to this.
  // What the time was ahead of the steady clock when it was last stored.
  std::optional<Nanos> stored_offset_;
  std::vector<uint32_t> recording_;  // The switches that may be, drained or not.
  bool may_tell_ = false;
};

}  // namespace needlepoint::planner
