#include "node/roles.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "api/server.h"
#include "base/allocator.h"
#include "base/hash.h"
#include "capture/captures.h"
#include "deploy/history_folder.h"
#include "deploy/state_folder.h"
#include "etcd/etcd_store.h"
#include "live/live_source.h"
#include "net/credentials.h"
#include "node/change_player.h"
#include "node/failing_switch.h"
#include "node/first_plan.h"
#include "node/level_raiser.h"
#include "node/logged_commands.h"
#include "node/node_watch.h"
#include "node/own_packets.h"
#include "node/participant.h"
#include "node/recorder.h"
#include "node/sampled_input.h"
#include "node/seat.h"
#include "packet/timeline.h"
#include "stream/replay_host.h"
#include "switch/switch_node.h"

namespace needlepoint::node {
namespace {

using protocol::Role;

constexpr size_t kPlannerThreads = 12;   // Planning can hold eight at once.
constexpr size_t kSpareThreads = 1;      // Plans are decoded off the role's thread.
constexpr size_t kPreparingThreads = 1;  // A switch builds the next window's tables beside packets.
// A store at its quota refuses any transaction with a put, and deleting results takes one.
constexpr int64_t kQuotaPerRetainedByte = 4;
// In an ordinary start the store comes sooner, and the API's port opens only once all of it works.
constexpr Nanos kStorePatience = 5 * kSecond;
// With fewer, a stream node's page faults cost less than the memory would.
constexpr size_t kSwitchesForHugePages = 100;
constexpr Nanos kHealthPeriod = 100 * kMillisecond;

// The scenario, moved to where the cluster's windows are.
absl::StatusOr<std::shared_ptr<const traffic::Scenario>> LoadPlacedScenario(
    deploy::InputOptions inputs, const Timeline& timeline) {
  inputs.first_window = timeline.AtOrAfter(0);
  inputs.windows = CountWindows(timeline);
  return deploy::LoadScenario(inputs);
}

// The batches' switch and site do not matter: the data plane knows its own.
// Where a live switch remembers its busy tunnels.
std::filesystem::path TunnelFolder(const deploy::ClusterFile& file, const deploy::SwitchEntry& node,
                                   const std::filesystem::path& dir) {
  if (dir.empty()) return dir;
  return absolute(dir) / "tunnels" /
         fmt::format("{:016x}", HashBytes(node.name, HashBytes(file.id)));
}

// A missing interface may be a typing error, unless the switch `resumes` its work after a stop.
absl::StatusOr<Lanes> OpenLive(const deploy::ClusterFile& file, const deploy::SwitchEntry& node,
                               const std::filesystem::path& dir, bool resumes) {
  NP_RETURN_IF_ERROR(CheckNeedsNoCapture(file.config, node.name, node.Interfaces()));
  const std::filesystem::path tunnels = TunnelFolder(file, node, dir);
  const Nanos length = file.config.window_length;
  return resumes ? ReopenInterfaces(node.Interfaces(), node.threads, length, tunnels)
                 : OpenInterfaces(node.Interfaces(), node.threads, length, SystemNow, tunnels);
}

absl::StatusOr<Lanes> OpenSource(const deploy::ClusterFile& file, const deploy::SwitchEntry& node,
                                 const Timeline& timeline, CaptureExtent& known) {
  if (const deploy::FromCapture* capture = node.Capture()) {
    return OpenCapture(capture->path, file.config, node.name, known, file.IndexFileOf(node));
  }
  NP_RETURN_IF_ERROR(CheckNeedsNoCapture(file.config, node.name, node.Interfaces()));
  NP_ASSIGN_OR_RETURN(const auto scenario, LoadPlacedScenario(file.inputs, timeline));
  const Traffic traffic = scenario->traffic();
  const std::optional<uint32_t> index = plan::FindSwitch(traffic.topology, node.name);
  if (!index) return BadInput("{} has no switch named {}", file.inputs.scenario, node.name);
  return traffic.open(*index);
}

absl::Status Serve(Participant& self, runtime::Node& node,
                   std::function<void(protocol::Vitals&)> fill = nullptr) {
  const absl::Cleanup drain = [&] { self.loop().Drain(); };
  self.OnMessage(std::bind_front(&runtime::Node::Receive, &node));
  node.Start();
  self.MarkRunning(std::move(fill));
  return self.loop().Run();
}

// In an unpaced replay, a planner hears that a window is finished only after the changes that must
// precede its next plan.
class ReplayedPlanner : public runtime::Node {
 public:
  ReplayedPlanner(planner::PlannerNode& node, ChangePlayer& player)
      : node_(node), player_(player) {}

  void Start() override {}
  void Receive(protocol::NodeId from, protocol::Message message, size_t bytes) override {
    const auto* proceed = std::get_if<protocol::Proceed>(&message);
    if (proceed == nullptr) return node_.Receive(from, std::move(message), bytes);
    if (std::exchange(playing_, true)) return;
    player_.PlayThrough(proceed->window + control::kReplayLead, [=, this] {
      playing_ = false;
      node_.Receive(from, message, bytes);
    });
  }

 private:
  planner::PlannerNode& node_;
  ChangePlayer& player_;
  bool playing_ = false;
};

// A disk that fails stops no planner, and the archiver reports it.
void MarkOnceOwn(runtime::EventLoop& loop, const deploy::HistoryFolder& folder,
                 const archive::Archive& archive) {
  if ((!folder.in_doubt || archive.HasOnlyOwnFiles()) && folder.Mark().ok()) return;
  loop.AfterWall(kStorePatience, [&] { MarkOnceOwn(loop, folder, archive); });
}

// Changes `seat` if the plans give the node another id.
absl::Status RunStreamAs(deploy::ClusterFile file, uint32_t& seat,
                         const std::filesystem::path& dir) {
  const uint32_t index = seat;
  NP_ASSIGN_OR_RETURN(const auto self,
                      Participant::Join(std::move(file), {Role::kStream, index}, kSpareThreads));
  self->FollowRevocations(dir);
  self->FollowMoves(dir);
  SweepRecordings(self->cluster(), nullptr, self->loop(), dir);
  WatchStreamSeat(*self, seat);
  self->ConnectToAll(Role::kSwitch);
  NP_ASSIGN_OR_RETURN(const runtime::Cluster cluster, self->AwaitCluster());
  self->ConnectToAll(Role::kSwitch);  // Those that were not up then are due another try now.
  self->ConnectToAll(Role::kPlanner);
  self->ConnectToAll(Role::kStream);  // A surge or a takeover leaves no time for a handshake.
  if (cluster.unpaced) {
    stream::ReplayHost host(cluster, index, self->loop(), self->store());
    NP_ASSIGN_OR_RETURN(const auto scenario,
                        LoadPlacedScenario(self->cluster().inputs, cluster.timeline));
    if (scenario) {
      for (uint32_t at = 0; at < cluster.topology.switches.size(); ++at)
        host.SlowDown(at, scenario->DelaysOf(cluster.topology.switches[at].name));
    }
    if (scenario && scenario->HasOutages()) {
      host.SetUnreachable([&](uint32_t at, Nanos from, Nanos to) {
        return IsUnreachable(*scenario, cluster.topology.switches.at(at).name, from, to);
      });
    }
    return Serve(*self, host);
  }
  stream::StreamNode node(cluster, index, self->loop(), self->store());
  return Serve(*self, node, [&](protocol::Vitals& vitals) {
    vitals.time_problem = node.TimeProblem();
    vitals.problems = node.Problems();
  });
}

}  // namespace

absl::Status RunSwitch(deploy::ClusterFile file, uint32_t index,
                       std::unique_ptr<emulator::DataPlane> plane, Restarts* restarts,
                       const std::filesystem::path& dir) {
  const bool follows = restarts != nullptr && restarts->as_new.waits();
  if (follows) NP_RETURN_IF_ERROR(restarts->as_new.CheckPlace(file, index));
  const auto threads = static_cast<size_t>(file.switches[index].threads);
  NP_ASSIGN_OR_RETURN(const auto self,
                      Participant::Join(std::move(file), {Role::kSwitch, index},
                                        kSpareThreads + kPreparingThreads, /*listens=*/!follows));
  const deploy::SwitchEntry& entry = self->cluster().switches[index];
  SweepRecordings(self->cluster(), &entry, self->loop(), dir);
  switches::PlanSubscriber plans(self->loop(), self->cluster().config, index);
  Timeline timeline;
  CaptureExtent known;
  NP_ASSIGN_OR_RETURN(const SampledInput samples,
                      SampledInput::Open(self->cluster(), entry, follows));
  SeatMemory brief;
  SeatMemory& memory = restarts != nullptr ? restarts->seat : brief;
  const bool is_live = entry.Reads<deploy::FromInterfaces>();
  bool resumes = !follows && memory.HasServed(IdentityOf(self->cluster(), entry));
  const auto open = [&, reads = plane == nullptr]() -> absl::StatusOr<Lanes> {
    if (!reads) return Lanes();
    return samples.OpenLanes([&] {
      return is_live ? OpenLive(self->cluster(), entry, dir, resumes)
                     : OpenSource(self->cluster(), entry, timeline, known);
    });
  };
  // This can be slow, or fail, so a new switch does it before it asks to join. A capture needs no
  // timeline, and is read before the switch is ready, so that the clock does not start without it.
  Lanes lanes;
  if (const deploy::FromCapture* capture = entry.Capture()) {
    known = capture->extent.value_or(CaptureExtent{});
    NP_ASSIGN_OR_RETURN(lanes, open());
  }
  if (follows) restarts->as_new.LimitWait(*self);
  NP_ASSIGN_OR_RETURN(runtime::Cluster cluster, AwaitOrigin(*self, plans));
  timeline = cluster.timeline;
  if (lanes.empty()) {
    NP_ASSIGN_OR_RETURN(lanes, open());
  }
  NP_ASSIGN_OR_RETURN(const Seat seat, AwaitSeat(*self, entry, plans, memory));
  NP_RETURN_IF_ERROR(
      CheckKeepsOwnPackets(self->cluster(), entry, plans.At(kNever)->members, known));
  if (follows) NP_RETURN_IF_ERROR(CheckKeysStay(plans.At(kNever)->members, seat.id));
  cluster.topology = seat.topology;
  WatchSeat(*self, entry, seat.id, plans, memory);
  const std::shared_ptr<past::Agent> recorder = MakeRecorder(
      self->cluster(), entry, cluster, plans.At(kNever)->members, seat.id, self->loop(), dir);
  NP_RETURN_IF_ERROR(samples.Admit(plans.At(kNever)->members, cluster, seat.id, plane, recorder));
  self->loop().Every(kHealthPeriod, [&] {
    if (const auto plan = plans.At(kNever)) samples.NoteLevel(plan->members.level);
  });
  switches::DelayByWindow delay = samples.Delay();
  if (entry.Reads<deploy::FromScenario>()) {
    NP_ASSIGN_OR_RETURN(const auto scenario, LoadPlacedScenario(self->cluster().inputs, timeline));
    if (scenario) delay = scenario->DelaysOf(entry.name);
    if (scenario && scenario->HasOutages()) {
      if (plane)
        return BadInput("a scenario's outages need switches that count all their own packets");
      if (follows) return BadInput("its scenario has outages");
      FailingSwitch node(cluster, seat.id, self->loop(), plans, *scenario,
                         static_cast<int>(threads), recorder);
      return Serve(*self, node, [&](protocol::Vitals& vitals) { vitals.packets = node.packets(); });
    }
  }
  resumes = true;
  switches::SwitchNode node(cluster, seat.id, self->loop(), plans, std::move(lanes),
                            static_cast<int>(threads), open, std::move(plane));
  node.SlowDown(std::move(delay));
  node.RecordWith(recorder);
  if (is_live || entry.Sflow() != nullptr) node.WatchClock(switches::RawNow);
  // On a clock the switch recovers by itself, and results name the windows that it missed.
  if (cluster.unpaced) {
    self->loop().Every(kHealthPeriod, [&] {
      if (!node.status().ok()) self->loop().Stop(node.status());
    });
  } else if (restarts != nullptr) {
    restarts->as_old.Serve(*self, index, seat.id, node, recorder);
  }
  if (follows) NP_RETURN_IF_ERROR(restarts->as_new.Follow(*self, seat.id, node));
  return Serve(*self, node, [&](protocol::Vitals& vitals) {
    vitals.packets = node.packets();
    vitals.problems = samples.Problems();
    std::ranges::move(node.Problems(), std::back_inserter(vitals.problems));
  });
}

absl::Status RunStream(const deploy::ClusterFile& file, uint32_t index,
                       const std::filesystem::path& dir) {
  if (file.switches.size() >= kSwitchesForHugePages) KeepHeapInHugePages();
  NP_ASSIGN_OR_RETURN(const net::Address address, FindStreamAddress(file, index));
  if (!file.credentials.empty())
    NP_RETURN_IF_ERROR(net::CheckNamesHost(file.credentials, address.host));
  while (true) {
    deploy::ClusterFile own = file;
    std::ranges::replace(own.streams, address, net::Address{});
    own.streams.resize(std::max<size_t>(own.streams.size(), index + 1));
    own.streams[index] = address;
    absl::Status ended = RunStreamAs(std::move(own), index, dir);
    // After a restore, the plans may lack an address that only they gave. It then joins again.
    if (etcd::IsRestoredStore(ended) && std::ranges::count(file.streams, address) == 0) continue;
    if (!IsReseated(ended)) return ended;
    spdlog::info("this node is stream {}, whatever its place in the cluster file", index);
  }
}

absl::Status RunPlanner(deploy::ClusterFile file, uint32_t index,
                        const std::filesystem::path& dir) {
  NP_ASSIGN_OR_RETURN(const auto self,
                      Participant::Join(std::move(file), {Role::kPlanner, index}, kPlannerThreads));
  self->FollowRevocations(dir);
  const store::VacatedSeats& vacated = self->FollowMoves(dir);
  const deploy::ClusterFile& own = self->cluster();
  SweepRecordings(own, nullptr, self->loop(), dir);
  NP_ASSIGN_OR_RETURN(const auto history, deploy::HistoryFolder::Find(own, index, dir));
  NP_ASSIGN_OR_RETURN(const net::Tls store_tls,
                      net::LoadTls(own.StoreCredentials(), net::TlsUse::kMutual));
  NodeWatch watch(*self, index, store_tls);
  NP_ASSIGN_OR_RETURN(
      auto server, api::Server::Create(self->loop().io(), own.planners[index].api, own.credentials,
                                       own.store_credentials, [&watch] { return watch.Nodes(); }));
  self->loop().Every(kStorePatience, [&] {
    // If the port is taken, that shows when the planner starts.
    if (api::LacksStore(watch.Nodes())) server->ServeEarly(index).IgnoreError();
  });
  NP_ASSIGN_OR_RETURN(const auto trained, TrainAndStart(*self, /*may_start=*/index == 0));
  NP_ASSIGN_OR_RETURN(const runtime::Cluster cluster, self->AwaitCluster());
  NP_ASSIGN_OR_RETURN(const auto scenario, LoadPlacedScenario(own.inputs, cluster.timeline));
  planner::PlannerNode node(
      cluster, index, self->loop(), self->store(), trained,
      std::min<size_t>(delivery::kMaxRetainedBytes, own.store_quota_bytes / kQuotaPerRetainedByte),
      own.scratch || cluster.unpaced ? nullptr
                                     : archive::OpenFolder(history.path, own.store_quota_bytes));
  if (node.archive().has_disk()) MarkOnceOwn(self->loop(), history, node.archive());
  node.enrollment().Follow(vacated);
  watch.Follow(node.latest());
  LogRestore(*self);
  RaiseLevelWhenAllHaveIt(*self, node);
  const absl::Cleanup close = [&] { server.reset(); };  // Before the node goes.
  NP_RETURN_IF_ERROR(server->Serve(node, dir / fmt::format("revoked-tokens-{}-{}", own.id, index),
                                   [&watch] { return watch.Zones(); }));
  const Window first = self->start().first_window;
  ChangePlayer player(node, own.inputs, scenario, first);
  const auto fill = [&](protocol::Vitals& vitals) {
    vitals.refusals = player.refusals();
    vitals.problems = node.StorageProblems();
    std::ranges::move(node.enrollment().Problems(), std::back_inserter(vitals.problems));
    std::ranges::move(api::ProblemsOf(server->outputs()), std::back_inserter(vitals.problems));
    vitals.time_problem = node.TimeProblem();
  };
  if (scenario && cluster.unpaced && index == 0) {
    node.Start();
    const absl::Cleanup drain = [&] { self->loop().Drain(); };
    NP_RETURN_IF_ERROR(self->loop().Await<absl::Status>([&](auto done) {
      player.PlayThrough(first + control::kReplayLead - 1, [done] { done(absl::OkStatus()); });
    }));
    ReplayedPlanner replayed(node, player);
    return Serve(*self, replayed, fill);
  }
  if (scenario && !cluster.unpaced) player.PlayOnClock();
  return Serve(*self, node, fill);
}

absl::Status RunEtcd(const deploy::ClusterFile& cluster, uint32_t index,
                     const std::filesystem::path& dir, etcd::Override override) {
  NP_RETURN_IF_ERROR(cluster.RaiseOpenFileLimitForStore());
  // The files of one that is started by hand must be readable to the usual service afterwards.
  if (override != etcd::Override::kNone || geteuid() == 0) {
    NP_RETURN_IF_ERROR(deploy::StateFolder{dir}.CheckRunsEtcd(index));
  }
  runtime::EventLoop loop;
  return etcd::GuardEtcd(loop, cluster.EtcdOptionsOf(index, deploy::EtcdFolder(dir, index)),
                         override);
}

}  // namespace needlepoint::node
