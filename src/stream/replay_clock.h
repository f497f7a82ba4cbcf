// The conductor's side of an unpaced replay's virtual time: see replay_host.h.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "protocol/messages.h"
#include "stream/timing.h"

namespace needlepoint::stream {

// Steps are short while nodes have to do with each other, and otherwise as long as they can be.
class ReplayClock {
 public:
  using Sender = std::function<void(uint32_t node, const protocol::Step&)>;

  ReplayClock(Nanos window_length, Window first_window, size_t nodes, Sender send);

  Nanos now() const { return now_; }

  // When switches must begin on the window, as nothing that is sent later would reach them in time.
  Nanos SwitchesBegin(Window window) const;

  // Until then, stream nodes do not need the window's snapshots.
  Nanos FirstPulls(Window window) const {
    return timing_.Close(window) - timing_.look_lead - timing_.tick;
  }

  // Takes steps up to this time. With kNever, until no node has anything left to do.
  void RunUntil(Nanos time);
  bool Resting() const { return waits_.empty(); }

  void Receive(uint32_t node, protocol::Stepped stepped);

  // Sends the step again to the nodes that have not taken it.
  void Remind() const;

  // By node that has not taken the step: what it last said that it waits for, if anything.
  const std::map<uint32_t, std::string>& waits() const { return waits_; }
  // Grows as long as any node gets anywhere.
  int64_t Progress() const;

 private:
  void BeginStep();

  const Timing timing_;
  const Sender send_;
  Nanos now_;
  Nanos target_ = 0;
  Nanos quiet_until_;
  std::vector<protocol::Step> steps_;                // By node, like the next two.
  std::vector<std::vector<protocol::Letter>> mail_;  // For the next step.
  std::vector<int64_t> events_;
  std::map<uint32_t, std::string> waits_;
};

}  // namespace needlepoint::stream
