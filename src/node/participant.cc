#include "node/participant.h"
#include "deploy/history_folder.h"

#include <unistd.h>

#include <ctime>

#include "base/parallel.h"
#include "base/process.h"
#include "net/credentials.h"
#include "net/local_peer.h"
#include "node/fixed_settings.h"
#include "protocol/level.h"
#include "store/served_store.h"

namespace needlepoint::node {
namespace {

using protocol::NodeId;
using protocol::Role;
using runtime::Transport;

constexpr Nanos kFirstProbeGap = 10 * kMillisecond;
constexpr Nanos kMaxProbeGap = 250 * kMillisecond;
constexpr Nanos kOwnAddressPatience = 500 * kMillisecond;
constexpr Nanos kOwnAddressPeriod = 5 * kSecond;
// With fewer, a sweep's sockets take a stream node only a few milliseconds.
constexpr size_t kSwitchesForLinkThread = 500;

std::string SwitchNameOf(const deploy::ClusterFile& cluster, NodeId node) {
  return node.role == Role::kSwitch ? cluster.switches.at(node.index).name : "";
}

bool FollowsRevocations(const deploy::ClusterFile& cluster, NodeId node) {
  return !cluster.credentials.empty() &&
         (node.role == Role::kStream || node.role == Role::kPlanner);
}

bool KeepsLinksApart(const deploy::ClusterFile& cluster, NodeId node) {
  return node.role == Role::kStream && cluster.switches.size() >= kSwitchesForLinkThread;
}

protocol::Host HostOf(const deploy::ClusterFile& cluster, NodeId self) {
  protocol::Host host{.cores = static_cast<int64_t>(CoreCount())};
  if (self.role != Role::kStream) return host;
  const net::Address& own = cluster.streams.at(self.index);
  const auto is_here = [&](const net::Address& other) { return other.host == own.host; };
  for (uint32_t i = 0; i < cluster.streams.size(); ++i)
    host.stream_nodes += is_here(cluster.streams[i]) && !cluster.removed.contains({self.role, i});
  host.store_nodes =
      std::ranges::count_if(cluster.planners, is_here, &deploy::PlannerEntry::address) +
      std::ranges::count_if(cluster.etcd, is_here, &etcd::EtcdMember::address);
  return host;
}

}  // namespace

std::map<NodeId, net::Address> NodeAddresses(const deploy::ClusterFile& cluster) {
  std::map<NodeId, net::Address> addresses;
  for (uint32_t i = 0; i < cluster.switches.size(); ++i) {
    addresses[{Role::kSwitch, i}] = cluster.switches[i].address;
  }
  for (uint32_t i = 0; i < cluster.streams.size(); ++i) {
    addresses[{Role::kStream, i}] = cluster.streams[i];
  }
  for (uint32_t i = 0; i < cluster.planners.size(); ++i) {
    addresses[{Role::kPlanner, i}] = cluster.planners[i].address;
  }
  std::erase_if(addresses, [](const auto& node) { return node.second.port == 0; });
  return addresses;
}

absl::StatusOr<std::unique_ptr<Participant>> Participant::Join(deploy::ClusterFile cluster,
                                                               NodeId self, size_t pool_threads,
                                                               bool listens) {
  RaiseOpenFileLimit();
  if (cluster.credentials.empty() && !net::CanTellUsersApart()) {
    return BadInput(
        "this kernel lacks CONFIG_INET_DIAG, so only credentials can keep other users out: in the "
        "cluster file, rename `store_credentials` to `credentials`");
  }
  net::Tls store_tls;  // A switch never calls the store.
  if (self.role != Role::kSwitch && !cluster.memory_store) {
    NP_ASSIGN_OR_RETURN(store_tls, net::LoadTls(cluster.StoreCredentials(), net::TlsUse::kMutual));
  }
  NP_ASSIGN_OR_RETURN(net::Tls node_tls, net::LoadTls(cluster.credentials, net::TlsUse::kNodes,
                                                      SwitchNameOf(cluster, self)));
  std::unique_ptr<Participant> joined(
      new Participant(std::move(cluster), self, pool_threads, std::move(node_tls), store_tls));
  if (listens && self.role != Role::kConductor) NP_RETURN_IF_ERROR(joined->Listen());
  return joined;
}

absl::Status Participant::Listen() {
  NP_RETURN_IF_ERROR(transport_.Call(&Transport::Listen, Descriptor()));
  if (nodes_.at(self_).IsLoopback()) return absl::OkStatus();
  CheckOwnAddress();
  const absl::Status waited = loop_.RunUntil([&] { return checked_address_; }, kOwnAddressPatience);
  return absl::IsDeadlineExceeded(waited) ? absl::OkStatus() : waited;
}

absl::Status Participant::TakeOver(Descriptor listening) {
  NP_ASSIGN_OR_RETURN(const net::Address own, net::Address::Parse(vitals_.address));
  transport_.Order(&Transport::SetAddress, self_, own);
  NP_RETURN_IF_ERROR(transport_.Call(&Transport::Listen, std::move(listening)));
  vitals_.took_over = true;
  if (!own.IsLoopback()) CheckOwnAddress();
  return absl::OkStatus();
}

// Off loopback a node listens on every interface, so a copy of it can start on any host, and would
// call the others under its id. The real one may be down just then, so the check is repeated.
void Participant::CheckOwnAddress() {
  const auto judge = [this](absl::Status status) {
    checked_address_ = true;
    if (!status.ok()) loop_.Stop(std::move(status));
  };
  transport_.Order(&Transport::CheckOwnAddress, transport_.OnRole<absl::Status>(judge));
  loop_.AfterWall(kOwnAddressPeriod, [this] { CheckOwnAddress(); });
}

absl::StatusOr<std::unique_ptr<Participant>> Participant::Observe(deploy::ClusterFile cluster) {
  return Join(std::move(cluster), runtime::NewObserver());
}

Participant::Participant(deploy::ClusterFile cluster, NodeId self, size_t pool_threads,
                         net::Tls node_tls, const net::Tls& store_tls)
    : cluster_(std::move(cluster)),
      self_(self),
      nodes_(NodeAddresses(cluster_)),
      node_tls_(node_tls),
      loop_(pool_threads),
      transport_(loop_,
                 {cluster_.id, self, nodes_, node_tls,
                  self.role == Role::kSwitch ? std::optional(runtime::NewObserver()) : std::nullopt,
                  FollowsRevocations(cluster_, self)},
                 std::bind_front(&Participant::Receive, this), KeepsLinksApart(cluster_, self)),
      store_(loop_, {cluster_.StoreAddresses(), store_tls, cluster_.election_timeout}),
      store_admin_(loop_, cluster_.EtcdOptionsOf(0, {}), store_tls),
      vitals_{
          .incarnation = loop_.Random(), .pid = getpid(), .name = SwitchNameOf(cluster_, self)} {
  NameSwitchesAsInFile();
  if (cluster_.memory_store) {
    served_store_ = std::make_unique<store::ServedStore>(loop_, self, cluster_.etcd[0].address,
                                                         std::move(node_tls));
  }
  if (self.role == Role::kSwitch)
    vitals_.address = cluster_.switches[self.index].address.ToString();
  if (self.role != Role::kStream && self.role != Role::kPlanner) return;
  relay_ = std::make_unique<store::PlanRelay>(store(), loop_,
                                              std::bind_front(&Participant::Learn, this));
  relay_->Start();
}

void Participant::FollowRevocations(const std::filesystem::path& dir) {
  if (!FollowsRevocations(cluster_, self_)) return;
  revocations_ = std::make_unique<store::RevocationFollower>(
      store(), loop_, dir / fmt::format("revoked-{}.json", cluster_.id),
      [this](auto all) { transport_.Order(&Transport::SetRevocations, std::move(all)); });
}

const store::VacatedSeats& Participant::FollowMoves(const std::filesystem::path& dir) {
  vacated_ = std::make_unique<store::VacatedSeats>(
      store(), loop_, dir / fmt::format("vacated-{}.json", cluster_.id));
  if (const auto plan = relay_->latest()) vacated_->Note(plan->members);
  return *vacated_;
}

void Participant::NameSwitchesAsInFile() {
  for (uint32_t id = 0; id < cluster_.switches.size(); ++id) {
    transport_.Order(&Transport::SetSwitchName, id, cluster_.switches[id].name);
  }
}

void Participant::Identify(NodeId self) {
  self_ = self;
  transport_.Order(&Transport::Identify, self);
}

absl::Status CheckLevel(const plan::Members& members) {
  if (members.level <= protocol::BuildLevel()) return absl::OkStatus();
  return BadInput(
      "the cluster is at protocol level {}, and this release has level {}: use the later release",
      members.level, protocol::BuildLevel());
}

void Participant::Learn(const plan::Members& members) {
  if (absl::Status known = CheckLevel(members); !known.ok()) return loop_.Stop(std::move(known));
  NoteLevel(members);
  if (vacated_) vacated_->Note(members);
  const auto before = nodes_;
  for (uint32_t id = 0; id < members.switches.size(); ++id) {
    transport_.Order(&Transport::SetSwitchName, id, members.topology.switches[id].name);
  }
  std::erase_if(nodes_, [](const auto& node) { return node.first.role != Role::kPlanner; });
  for (const Role role : {Role::kSwitch, Role::kStream}) {
    const auto& listed = role == Role::kSwitch ? members.switches : members.streams;
    for (uint32_t index = 0; index < listed.size(); ++index) {
      const NodeId node{role, index};
      const absl::StatusOr<net::Address> address = net::Address::Parse(listed[index].address);
      if (!address.ok()) continue;
      transport_.Order(&Transport::SetAddress, node, *address);
      if (listed[index].IsRemoved()) {
        transport_.Order(&Transport::Release, node);
        continue;
      }
      nodes_[node] = *address;
      if (connected_roles_.contains(role) && !before.contains(node))
        transport_.Order(&Transport::Connect, node);
    }
  }
}

absl::Status Participant::FollowPlans(Nanos timeout, deploy::ClusterFile::Moves moves) {
  const Nanos began = net::SteadyNow();
  while (true) {
    struct Read {
      std::optional<absl::StatusOr<store::Catalog>> catalog;
      absl::StatusOr<store::TxnResult> present;
    };
    const auto read = std::make_shared<Read>();
    store::LoadLatestCatalog(store(), [this, read](auto catalog) {
      store().Run(PresentWindowReads(), [read, catalog = std::move(catalog)](auto present) {
        *read = {catalog, std::move(present)};
      });
    });
    const Nanos left = std::max<Nanos>(0, timeout - (net::SteadyNow() - began));
    NP_RETURN_IF_ERROR(loop_.RunUntil([&] { return read->catalog.has_value(); }, left));
    const absl::StatusOr<store::Catalog> catalog = read->catalog.value_or(absl::UnknownError(""));
    if (absl::IsUnavailable(catalog.status()) || absl::IsNotFound(catalog.status()) ||
        !read->present.ok()) {
      NP_RETURN_IF_ERROR(loop_.Sleep(kFirstProbeGap));
      continue;
    }
    NP_RETURN_IF_ERROR(catalog.status());
    NP_ASSIGN_OR_RETURN(const Window present, PresentWindow(cluster_, *read->present));
    if (const auto& members = catalog->members) {
      followed_members_ = *members;
      NoteLevel(*members);
      cluster_.Follow(*members, present, moves);
    }
    nodes_ = NodeAddresses(cluster_);
    NameSwitchesAsInFile();
    for (const NodeId node : cluster_.removed) nodes_.erase(node);
    for (const auto& [node, address] : nodes_)
      transport_.Order(&Transport::SetAddress, node, address);
    return catalog->members ? CheckLevel(*catalog->members) : absl::OkStatus();
  }
}

void Participant::ConnectToAll(Role role) {
  connected_roles_.insert(role);
  for (const auto& [node, address] : nodes_) {
    if (node.role == role) transport_.Order(&Transport::Connect, node);
  }
}

// The files may have been renewed since it loaded them, so only the node can tell.
protocol::Vitals Participant::WithExpiry(protocol::Vitals vitals) const {
  const auto days = node_tls_ ? net::DaysToRenew(node_tls_->native_handle()) : std::nullopt;
  if (!days) return vitals;
  vitals.problems.push_back(fmt::format(
      "{}the certificate of {} {} has {} days left: renew it, and restart the node with it",
      kWarningMark, RoleName(self_.role),
      vitals.name.empty() ? std::to_string(self_.index) : vitals.name, *days));
  return vitals;
}

void Participant::Receive(NodeId from, protocol::Message message, size_t bytes) {
  if (relay_) relay_->Receive(from, message);
  if (std::holds_alternative<protocol::Probe>(message)) {
    const ResourceUse use = ResourceUseOf(getpid());
    vitals_.clock = loop_.Now();
    vitals_.level = protocol::BuildLevel();
    vitals_.cpu = use.cpu;
    vitals_.peak_memory_bytes = use.peak_memory_bytes;
    if (before_answering_) before_answering_(vitals_);
    transport_.Send(from, WithExpiry(vitals_));
  } else if (const auto* vitals = std::get_if<protocol::Vitals>(&message)) {
    // A conductor counts the work of every life. A node needs only the latest.
    if (self_.role != Role::kConductor) {
      std::erase_if(answers_, [&](const auto& answer) { return answer.second.node == from; });
    }
    answers_[vitals->incarnation] = {from, *vitals, net::SteadyNow()};
    if (on_stage_) on_stage_(from, vitals->stage);
  } else if (const auto* restart = std::get_if<protocol::Restart>(&message)) {
    if (from.role != Role::kConductor || restart->incarnation != vitals_.incarnation ||
        std::exchange(vitals_.restart, restart->id) == restart->id)
      return;
    vitals_.restart_problem = std::string(begin_restart_(restart->hurried).message());
  } else if (const auto* seek = std::get_if<protocol::Seek>(&message)) {
    const absl::StatusOr<net::Address> address = net::Address::Parse(seek->address);
    if (from.role != Role::kPlanner || !address.ok()) return;
    const auto tell = std::bind_front(&runtime::TransportHost::Send, &transport_, from);
    transport_.Order(&Transport::Seek, *address, transport_.OnRole<protocol::Sighting>(tell));
  } else if (receiver_) {
    auto* report = std::get_if<protocol::Report>(&message);
    if (report != nullptr && self_.role == Role::kStream && vacated_)
      report->only_clock |= vacated_->HadLeft(from.index, report->window);
    receiver_(from, std::move(message), bytes);
  }
}

void Participant::SendToAll(const protocol::Message& message) {
  for (const auto& [node, address] : nodes_) transport_.Send(node, message);
}

uint32_t Participant::LowestLevelSince(Nanos asked) const {
  auto silent = nodes_;
  uint32_t lowest = protocol::BuildLevel();
  for (const auto& [incarnation, answer] : answers_) {
    if (answer.received < asked) continue;
    silent.erase(answer.node);
    lowest = std::min(lowest, answer.vitals.level);
  }
  return silent.empty() ? lowest : 0;
}

Nanos Participant::LeadOf(const Answer& answer) {
  const Nanos age = loop_.clock().TraceDuration(net::SteadyNow() - answer.received);
  return std::clamp<Nanos>(answer.vitals.clock, -kNever / 2, kNever / 2) + age - loop_.Now();
}

std::optional<Nanos> Participant::OthersLead() {
  std::map<bool, std::vector<Nanos>> leads;  // By whether they are of other roles.
  for (const auto& [incarnation, answer] : answers_) {
    leads[answer.node.role != Role::kSwitch].push_back(LeadOf(answer));
  }
  if (leads.empty()) return std::nullopt;
  std::vector<Nanos>& first = leads.begin()->second;
  std::ranges::sort(first);
  return first[(first.size() - 1) / 2];
}

absl::StatusOr<std::vector<NodeId>> Participant::AwaitStage(Stage stage, Nanos timeout) {
  std::set<NodeId> behind;
  for (const auto& [node, address] : nodes_) {
    if (node != self_) behind.insert(node);
  }
  on_stage_ = [&](NodeId node, Stage reached) {
    if (reached >= stage) behind.erase(node);
  };
  absl::Status waited = absl::DeadlineExceededError("");
  const Nanos began = net::SteadyNow();
  while (absl::IsDeadlineExceeded(waited) && net::SteadyNow() - began < timeout) {
    for (const NodeId node : behind) transport_.Send(node, protocol::Probe{});
    const Nanos gap = std::clamp((net::SteadyNow() - began) / 8, kFirstProbeGap, kMaxProbeGap);
    waited = loop_.RunUntil([&] { return behind.empty(); }, gap);
  }
  on_stage_ = nullptr;
  if (!absl::IsDeadlineExceeded(waited)) NP_RETURN_IF_ERROR(waited);
  return std::vector(behind.begin(), behind.end());
}

absl::StatusOr<runtime::Cluster> Participant::AwaitCluster() {
  MarkReady();
  NP_ASSIGN_OR_RETURN(StartRecord start, AwaitStart(loop_, store()));
  NP_RETURN_IF_ERROR(CheckFixedSettings(loop_, store(), cluster_, start));
  NP_RETURN_IF_ERROR(loop_.RunUntil([&] { return !vacated_ || vacated_->has_read_store(); }));
  if (self_.role == Role::kPlanner) AdoptFixedSettings(store(), cluster_);
  if (relay_)
    relay_->SetOrigin(
        {start.first_window, start.wall, store_.epoch(), DescribeFixedSettings(cluster_)});
  return TakeStart(std::move(start));
}

runtime::Cluster Participant::TakeStart(StartRecord start) {
  start_ = std::move(start);
  loop_.SetClock(start_.ClockOf(cluster_));
  runtime::Cluster cluster{
      cluster_.config,     cluster_.MakeTopology(), start_.TimelineOf(cluster_),
      cluster_.speed == 0, cluster_.MakeMembers(),  cluster_.speed};
  cluster.planner_zones = deploy::ArchivePlaces(cluster_);
  cluster.store_quota_bytes = cluster_.store_quota_bytes;
  cluster.process_cpu = [] { return Nanos{std::clock()} * (kSecond / CLOCKS_PER_SEC); };
  cluster.thread_cpu = runtime::BusierThreadCpu;
  if (!cluster.unpaced) cluster.host = HostOf(cluster_, self_);
  return cluster;
}

}  // namespace needlepoint::node
