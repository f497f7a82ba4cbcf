// A switch that suffers its scenario's outages.
#pragma once

#include <memory>

#include "switch/switch_node.h"
#include "traffic/scenario.h"

namespace needlepoint::node {

// Whether the switch is down or cut off at any moment from `from` to `to`.
bool IsUnreachable(const traffic::Scenario& scenario, const std::string& switch_name, Nanos from,
                   Nanos to);

// When the switch goes down, its role is replaced by a new one that begins after the outage. On a
// clock it also hears and answers nothing while it is out; in an unpaced replay, the stream nodes'
// hosts lose its messages. Its process still answers for the run's statistics.
class FailingSwitch : public runtime::Node {
 public:
  // As for a SwitchNode, but the packets are the scenario's. That outlives this, and has a switch
  // of this one's name. The recorder may be null.
  FailingSwitch(const runtime::Cluster& cluster, uint32_t index, runtime::Environment& environment,
                switches::PlanSubscriber& plans, const traffic::Scenario& scenario, int workers,
                std::shared_ptr<switches::Recorder> recorder);
  ~FailingSwitch() override;

  void Start() override;
  void Receive(protocol::NodeId from, protocol::Message message, size_t bytes) override;

  int64_t packets() const;

 private:
  class Life;

  bool IsSilent() const;
  void WatchWindows();
  void EnterWindow(Window window);
  void BeginLife(Window first);

  const runtime::Cluster cluster_;
  const uint32_t index_;
  const std::string name_;
  runtime::Environment& environment_;
  switches::PlanSubscriber& plans_;
  const traffic::Scenario& scenario_;
  const int workers_;
  const std::shared_ptr<switches::Recorder> recorder_;

  std::shared_ptr<Life> life_;
  Window life_from_ = 0;
  int64_t earlier_packets_ = 0;
};

}  // namespace needlepoint::node
