// The simulation's faults and query changes, while switches and stream nodes come and go.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "sim/checkers.h"
#include "sim/clients.h"

namespace needlepoint::sim {
namespace {

constexpr size_t kMembershipSeeds = 100 / kSanitizerSlowdown;
constexpr size_t kSeedsThatSpanTime = 60 / kSanitizerSlowdown;
constexpr uint32_t kSpares = 2;       // Of each role.
constexpr size_t kFewestServing = 3;  // Two may fail at once.
constexpr Nanos kRequestTimeout = 1'500 * kMillisecond;

// Adds hosts that the first plan and the cluster file lack. Some of the traffic enters there.
Workload WithSpares(Workload workload, Dice dice) {
  runtime::Cluster& cluster = workload.cluster;
  workload.founders = cluster;
  cluster.config.budget += cluster.config.budget / cluster.config.stream_nodes * kSpares;
  cluster.config.stream_nodes += kSpares;
  std::vector<std::string> names(cluster.topology.switches.size() + kSpares);
  for (size_t i = 0; i < names.size(); ++i) names[i] = fmt::format("s{}", i);
  cluster.topology = MakeTopology(cluster.config, names);
  for (MemoryPacket& packet : workload.packets) {
    if (dice.Percent(25)) packet.switch_index = names.size() - 1 - dice.Below(kSpares);
  }
  return workload;
}

// Changes one node at a time, and retries at any planner until it has the answer.
class NodeOperator {
 public:
  NodeOperator(World& world, const runtime::Cluster& founders, Dice dice)
      : world_(world), dice_(dice) {
    serving_[Role::kSwitch].assign(founders.topology.switches.size(), {{kFirstWindow, true}});
    serving_[Role::kStream].assign(founders.config.stream_nodes, {{kFirstWindow, true}});
    world_.time().After(dice_.Between(kSecond, 3 * kSecond), [this] { Compose(); });
  }

  // By the answers that it got.
  bool Serves(NodeId node, Window window) const {
    const auto& all = serving_.at(node.role);
    return node.index < all.size() && std::prev(all[node.index].upper_bound(window))->second;
  }
  bool IsAnswered() const { return !request_; }

 private:
  void Compose() {
    if (world_.time().Now() >= StartOf(kHealWindow)) return;
    const Role role = dice_.Percent(50) ? Role::kSwitch : Role::kStream;
    const std::vector<NodeId> hosts = world_.Nodes(role);
    const size_t known = serving_[role].size();
    node_ = known < hosts.size() && dice_.Percent(60) ? hosts[known] : hosts[dice_.Below(known)];
    const auto serves = [this](NodeId node) { return Serves(node, kNever); };
    if (serves(node_) &&
        std::cmp_less_equal(std::ranges::count_if(hosts, serves), kFewestServing)) {
      return Compose();
    }
    const std::string id = fmt::format("{}{}", role == Role::kSwitch ? "s" : "", node_.index);
    request_ = {.id = fmt::format("node-{}", ++requests_),
                .nodes = {{role, id, AddressOf(node_), "", serves(node_)}}};
    Attempt(request_->id);
  }

  void Attempt(const std::string& id) {
    if (!request_ || request_->id != id) return;
    if (World::Process* process = world_.Find(dice_.Pick(world_.Nodes(Role::kPlanner)))) {
      process->environment->After(0, [this, process, request = *request_] {
        process->AsPlanner().Submit(request, [this, id = request.id](const auto& answer) {
          if (answer.ok() && request_ && request_->id == id) Acknowledge(answer->verdicts.at(0));
        });
      });
    }
    world_.time().After(kRequestTimeout, [this, id] { Attempt(id); });
  }

  void Acknowledge(const allocate::Verdict& verdict) {
    const bool adds = verdict.kind == allocate::Verdict::Kind::kAdmitted;
    EXPECT_TRUE(adds || verdict.kind == allocate::Verdict::Kind::kRemoved) << verdict.why;
    auto& all = serving_[node_.role];
    if (node_.index == all.size()) all.push_back({{kFirstWindow, false}});
    all[node_.index][verdict.first_window] = adds;
    if (node_.role == Role::kSwitch)
      world_.history().switch_changes.emplace(verdict.name, verdict.first_window);
    ++world_.history()
          .counters[fmt::format("{} {}", RoleName(node_.role), adds ? "added" : "removed")];
    request_.reset();
    world_.time().After(dice_.Percent(35) ? 0 : dice_.Between(0, 6 * kSecond),
                        [this] { Compose(); });
  }

  World& world_;
  Dice dice_;
  std::map<Role, std::vector<std::map<Window, bool>>> serving_;  // By id, from each window on.
  NodeId node_;
  std::optional<control::Request> request_;
  int requests_ = 0;
};

Counters ExpectPromisesKept(uint64_t seed) {
  Dice dice(seed);
  Workload workload = MakeWorkload(dice.Fork(), /*spans_time=*/seed >= kMembershipSeeds);
  workload = WithSpares(std::move(workload), dice.Fork());
  World world(workload, dice.Fork(), nullptr);
  const Schedule schedule = ScheduleFaults(world, dice.Fork());
  Operator queries(world, "north", dice.Fork());
  NodeOperator nodes(world, workload.founders.value(), dice.Fork());
  Watcher watcher(world, dice.Fork());
  world.time().RunUntil(CloseOf(kLastWindow + 2));

  EXPECT_TRUE(nodes.IsAnswered()) << "seed " << seed;
  Workload counted = workload;
  std::erase_if(counted.packets, [&](const MemoryPacket& packet) {
    return !nodes.Serves({Role::kSwitch, packet.switch_index}, packet.time / kWindowLength);
  });
  Counters counters = world.history().counters;
  for (const Violation& violation : Check(counted, schedule.severity, world.history(), counters)) {
    ADD_FAILURE() << "seed " << seed << ": " << violation.what;
  }
  return counters;
}

TEST(Membership, EveryPromiseHoldsWhileNodesComeAndGo) {
  spdlog::set_level(spdlog::level::off);
  std::vector<Counters> runs(kMembershipSeeds + kSeedsThatSpanTime);
  const auto simulate = [&](size_t seed, size_t /*thread*/) {
    runs[seed] = ExpectPromisesKept(seed);
    return absl::OkStatus();
  };
  ASSERT_TRUE(ParallelFor(runs.size(), CoreCount(), simulate).ok());
  for (const char* change : {"switch added", "switch removed", "stream added", "stream removed"}) {
    EXPECT_TRUE(std::ranges::any_of(runs, [&](auto& run) { return run.contains(change); }))
        << change;
  }
}

}  // namespace
}  // namespace needlepoint::sim
