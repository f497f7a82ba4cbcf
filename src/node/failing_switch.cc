#include "node/failing_switch.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/must.h"
#include "packet/timeline.h"

namespace needlepoint::node {

bool IsUnreachable(const traffic::Scenario& scenario, const std::string& switch_name, Nanos from,
                   Nanos to) {
  const Nanos length = scenario.config().window_length;
  for (Window window = WindowOf(from, length); window <= WindowOf(to, length); ++window) {
    if (std::ranges::count(scenario.OutagesIn(window), switch_name, &traffic::Outage::switch_name) >
        0)
      return true;
  }
  return false;
}

// One SwitchNode, and an environment whose callbacks end with it.
class FailingSwitch::Life : public runtime::Environment, public std::enable_shared_from_this<Life> {
 public:
  explicit Life(FailingSwitch& owner) : owner_(owner), real_(owner.environment_) {}

  Nanos Now() override { return real_.Now(); }
  Nanos Steady() override { return real_.Steady(); }
  void After(Nanos delay, std::function<void()> callback) override {
    real_.After(delay, WhileAlive(std::move(callback)));
  }
  void Send(protocol::NodeId to, protocol::Message message) override {
    if (!owner_.IsSilent()) real_.Send(to, std::move(message));
  }
  void Offload(std::function<void()> work, std::function<void()> done) override {
    real_.Offload(std::move(work), WhileAlive(std::move(done)));
  }
  void OffloadApart(size_t lane, std::function<void()> work, std::function<void()> done) override {
    real_.OffloadApart(lane, std::move(work), WhileAlive(std::move(done)));
  }
  uint64_t Random() override { return real_.Random(); }

  std::unique_ptr<switches::SwitchNode> node;

 private:
  std::function<void()> WhileAlive(std::function<void()> callback) {
    return [life = weak_from_this(), callback = std::move(callback)] {
      if (!life.expired()) callback();
    };
  }

  FailingSwitch& owner_;
  runtime::Environment& real_;
};

FailingSwitch::FailingSwitch(const runtime::Cluster& cluster, uint32_t index,
                             runtime::Environment& environment, switches::PlanSubscriber& plans,
                             const traffic::Scenario& scenario, int workers,
                             std::shared_ptr<switches::Recorder> recorder)
    : cluster_(cluster),
      index_(index),
      name_(cluster.topology.switches[index].name),
      environment_(environment),
      plans_(plans),
      scenario_(scenario),
      workers_(workers),
      recorder_(std::move(recorder)) {}

FailingSwitch::~FailingSwitch() = default;

void FailingSwitch::Start() {
  BeginLife(cluster_.timeline.AtOrAfter(0));
  if (!cluster_.unpaced) WatchWindows();
}

void FailingSwitch::Receive(protocol::NodeId from, protocol::Message message, size_t bytes) {
  if (IsSilent()) return;
  const auto* proceed = std::get_if<protocol::Proceed>(&message);
  if (proceed != nullptr && cluster_.unpaced) EnterWindow(proceed->window);
  life_->node->Receive(from, std::move(message), bytes);
}

int64_t FailingSwitch::packets() const { return earlier_packets_ + life_->node->packets(); }

bool FailingSwitch::IsSilent() const {
  const Nanos now = environment_.Now();
  return !cluster_.unpaced && IsUnreachable(scenario_, name_, now, now);
}

void FailingSwitch::WatchWindows() {
  const Nanos length = cluster_.config.window_length;
  const Window window = WindowOf(environment_.Now(), length);
  EnterWindow(window);
  environment_.After(std::max<Nanos>(0, (window + 1) * length - environment_.Now()),
                     [this] { WatchWindows(); });
}

void FailingSwitch::EnterWindow(Window window) {
  for (const traffic::Outage& outage : scenario_.OutagesIn(window)) {
    if (outage.switch_name != name_ || outage.keeps_counting || outage.windows.last < life_from_)
      continue;
    spdlog::info("the scenario takes this switch down until window {} ends", outage.windows.last);
    earlier_packets_ = packets();
    BeginLife(outage.windows.last + 1);
  }
}

void FailingSwitch::BeginLife(Window first) {
  life_from_ = first;
  const Traffic traffic = scenario_.traffic();
  const switches::OpenLanes open =
      std::bind_front(traffic.open, plan::FindSwitch(traffic.topology, name_).value());
  life_ = std::make_shared<Life>(*this);
  life_->node = std::make_unique<switches::SwitchNode>(cluster_, index_, *life_, plans_,
                                                       Must(open()), workers_, open);
  life_->node->StayDownUntil(first);
  life_->node->SlowDown(scenario_.DelaysOf(name_));
  life_->node->RecordWith(recorder_);
  life_->node->Start();
}

}  // namespace needlepoint::node
