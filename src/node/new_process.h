// A switch's process that an OldProcess has started. It counts beside that one and takes no call,
// until that consents.
#pragma once

#include "node/participant.h"
#include "node/relaunch.h"
#include "node/restart_link.h"

namespace needlepoint::node {

// Whether the new process is sure to write the same value for `switch` into its keys as the old
// one, whose windows `previous` still reads. Earlier releases wrote a moved switch's last id.
absl::Status CheckKeysStay(const plan::Members& members, uint32_t seat);

class NewProcess {
 public:
  explicit NewProcess(Relaunch& relaunch);

  // Whether an old process still is the switch. The other functions need that.
  bool waits() const { return listener_.is_open(); }

  // Before the switch joins, as it would ask the planners for the place that its file gives it.
  absl::Status CheckPlace(const deploy::ClusterFile& file, uint32_t index);

  // Stops the loop if it has not taken over in time.
  void LimitWait(Participant& self);

  // Call it just before the node starts.
  absl::Status Follow(Participant& self, uint32_t seat, switches::SwitchNode& node);

  // The old process would end with this one, so this stays, and starts anew at the next restart.
  // It returns if the old one ends.
  void GiveUp(const absl::Status& why);

 private:
  void Tick(Participant& self, switches::SwitchNode& node);
  void TakeOver(Participant& self, switches::SwitchNode& node, restart::Consent consent);

  const Relaunch& relaunch_;
  RestartLink link_;
  Descriptor listener_;
  Descriptor shared_stamps_;
  uint32_t seat_ = 0;
  std::optional<switches::Offer> offered_;
};

}  // namespace needlepoint::node
