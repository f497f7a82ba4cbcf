#include <spdlog/spdlog.h>

#include <future>
#include <shared_mutex>

#include "base/parallel.h"
#include "node/participant.h"
#include "node/roles.h"
#include "rig/wall_clock.h"

namespace needlepoint::rig {
namespace {

// Restores windows for all the switches of a process. Thread-safe.
class CachedWindows {
 public:
  CachedWindows(const Network& network, const Cache& cache) : cache_(cache), restorer_(network) {}

  // If it cannot, the switch will say that it does not know the window.
  Counted Restore(Window window, uint32_t index) {
    absl::StatusOr<Counted> counted = TryToRestore(window, index);
    if (counted.ok()) return *std::move(counted);
    spdlog::error("window {}: {}", window, std::string(counted.status().message()));
    return {};
  }

 private:
  absl::StatusOr<Counted> TryToRestore(Window window, uint32_t index) {
    NP_ASSIGN_OR_RETURN(const std::string bytes, cache_.ReadSwitch(window, index));
    if (window > begun_) {
      const std::scoped_lock alone(mutex_);
      if (window > begun_) {
        const std::optional<Tables> tables = cache_.ReadTables(window);
        if (!tables) return BadInput("its tables are not cached");
        restorer_.Begin(*tables);
        begun_ = window;
      }
    }
    const std::shared_lock together(mutex_);
    if (window != begun_) return absl::AbortedError("the other switches have moved on");
    return restorer_.Restore(index, bytes);
  }

  const Cache& cache_;
  std::shared_mutex mutex_;
  std::atomic<Window> begun_ = std::numeric_limits<Window>::min();
  Restorer restorer_;
};

class ServedPlane final : public emulator::DataPlane {
 public:
  // `wait` is real time, from a window's start to when it is restored.
  ServedPlane(CachedWindows& windows, uint32_t index, std::chrono::nanoseconds wait)
      : windows_(windows), index_(index), wait_(wait) {}

  absl::Status Install(std::shared_ptr<const program::Program> /*program*/) override {
    return absl::OkStatus();
  }
  void Apply(const program::Focus& /*focus*/) override {}
  void Prepare() override {}
  void Process(const PacketBatch& /*batch*/, int /*worker*/) override { NP_CHECK(false); }

  void Begin(Window window) override {
    restoring_ = std::async(std::launch::async, [this, window] {
      std::this_thread::sleep_for(wait_);
      return windows_.Restore(window, index_);
    });
  }
  std::unique_ptr<emulator::Preview> Peek() override { return std::move(Restored().preview); }
  std::unique_ptr<emulator::Snapshot> Seal() override { return SnapshotOf(std::move(Restored())); }

 private:
  Counted& Restored() {
    if (restoring_.valid()) counted_ = restoring_.get();
    return counted_;
  }

  CachedWindows& windows_;
  const uint32_t index_;
  const std::chrono::nanoseconds wait_;
  Counted counted_;
  std::future<Counted> restoring_;
};

absl::StatusOr<std::vector<uint32_t>> SwitchesOn(const std::string& host,
                                                 const deploy::ClusterFile& cluster,
                                                 const Network& network) {
  std::vector<uint32_t> own;
  for (uint32_t index = 0; index < cluster.switches.size(); ++index) {
    if (plan::FindSwitch(network.traffic.topology, cluster.switches[index].name) != index) {
      return BadInput("the cluster file must list the scenario's switches, in order");
    }
    if (cluster.switches[index].address.host == host) own.push_back(index);
  }
  if (own.empty()) return BadInput("the cluster file puts no switch on {}", host);
  return own;
}

// Until the switches are there, planner 0 holds back a first plan of its own.
absl::Status AwaitFirstPlan(const deploy::ClusterFile& cluster) {
  NP_ASSIGN_OR_RETURN(const auto self, node::Participant::Observe(cluster));
  return node::AwaitStart(self->loop(), self->store()).status();
}

}  // namespace

absl::Status CountSwitches(const deploy::ClusterFile& cluster, const std::string& scenario,
                           const Cache& cache, const std::string& host) {
  NP_ASSIGN_OR_RETURN(const deploy::Inputs inputs, deploy::LoadInputs({.scenario = scenario}));
  const Network network = Network::Of(inputs);
  NP_ASSIGN_OR_RETURN(const std::vector<uint32_t> own, SwitchesOn(host, cluster, network));
  const std::vector<Window> windows = cache.Windows();
  if (windows.empty()) return BadInput("the cache has no window's tables");
  for (const Window window : windows) {
    const std::optional<Tables> tables = cache.ReadTables(window);
    if (!tables) return BadInput("the tables of window {} are not of this build", window);
    const auto count = [&](size_t i, size_t /*thread*/) -> absl::Status {
      NP_ASSIGN_OR_RETURN(const std::string counted, Count(network, *tables, own[i]));
      return cache.WriteSwitch(window, own[i], counted);
    };
    NP_RETURN_IF_ERROR(ParallelFor(own.size(), CoreCount(), count));
  }
  return absl::OkStatus();
}

absl::Status ServeSwitches(const deploy::ClusterFile& cluster, const Cache& cache,
                           const std::string& host) {
  if (cluster.inputs.scenario.empty() || cluster.speed == 0) {
    return BadInput("the cluster file needs a speed, and the recording's scenario");
  }
  NP_ASSIGN_OR_RETURN(const deploy::Inputs inputs, deploy::LoadInputs(cluster.inputs));
  const Network network = Network::Of(inputs);
  CachedWindows windows(network, cache);
  NP_ASSIGN_OR_RETURN(const std::vector<uint32_t> own, SwitchesOn(host, cluster, network));
  NP_RETURN_IF_ERROR(AwaitFirstPlan(cluster));
  // The first answers about the last window then have the CPU to themselves.
  const std::chrono::nanoseconds wait(
      static_cast<Nanos>(static_cast<double>(cluster.config.window_length) / cluster.speed / 5));
  return ParallelFor(own.size(), own.size(), [&](size_t i, size_t /*thread*/) {
    absl::Status ended =
        node::RunSwitch(cluster, own[i], std::make_unique<ServedPlane>(windows, own[i], wait));
    spdlog::error("{}: {}", cluster.switches[own[i]].name, std::string(ended.message()));
    return ended;
  });
}

}  // namespace needlepoint::rig
