#include "node/seat.h"

#include <spdlog/spdlog.h>

#include "net/credentials.h"
#include "node/fixed_settings.h"
#include "node/own_packets.h"
#include "node/sampled_input.h"
#include "node/stream_seat.h"
#include "packet/timeline.h"
#include "program/periods.h"

namespace needlepoint::node {
namespace {

using protocol::Role;

constexpr Nanos kSeatNoticeGap = 15 * kSecond;
constexpr Nanos kSeatCheckPeriod = 500 * kMillisecond;
constexpr uint32_t kServedSignLevel = 2;
constexpr Nanos kDialTimeout = 2 * kSecond;
constexpr Window kWindowsToReseat = 3;  // A change that is not scheduled starts within so many.
constexpr Nanos kTimeToReseat =
    2 * kSecond;  // To notice that it is due, start again and load a plan.
constexpr char kRetired[] = "this node was removed from the cluster, and no result needs it now";
constexpr char kAwaitsPlan[] =
    "waiting for a plan that lists this switch; the planners' logs may say why";
constexpr char kReseated[] = "the plans have given this node a new id";

// Runs the loop until `obstacle` gives nothing. Logs what it gives when that changes, and now and
// then.
absl::Status AwaitClear(runtime::EventLoop& loop, const std::function<std::string()>& obstacle) {
  for (std::string last = obstacle(); !last.empty();) {
    absl::Status waited = loop.RunUntil([&] { return obstacle() != last; }, kSeatNoticeGap);
    if (!waited.ok() && !absl::IsDeadlineExceeded(waited)) return waited;
    last = obstacle();
    if (!last.empty()) spdlog::warn("{}", last);
  }
  return absl::OkStatus();
}

void SendToAnyPlanner(Participant& self, const protocol::Enroll& enroll) {
  const auto index = static_cast<uint32_t>(self.loop().Random() % self.cluster().planners.size());
  self.loop().Send({Role::kPlanner, index}, enroll);
}

std::optional<uint32_t> LastSeat(Participant& self, const deploy::SwitchEntry& entry,
                                 const plan::Plan& plan) {
  const deploy::ClusterFile& file = self.cluster();
  const Window now = file.speed == 0 ? 0 : WindowOf(self.loop().Now(), file.config.window_length);
  return plan.members.FindSeat(entry.name, entry.address.ToString(), file.SiteOf(entry),
                               std::max(plan.from, now));
}

// None until the latest plan is loaded, as an earlier one may give an id that is about to end.
std::optional<uint32_t> FindSeat(Participant& self, const deploy::SwitchEntry& entry,
                                 const switches::PlanSubscriber& plans) {
  const auto plan = plans.At(kNever);
  if (!plan) return std::nullopt;
  const deploy::ClusterFile& file = self.cluster();
  const std::optional<uint32_t> id = LastSeat(self, entry, *plan);
  if (!id || file.speed == 0) return id;
  const Window now = WindowOf(self.loop().Now(), file.config.window_length);
  return SeatIn(plan->members, *id, now + kWindowsToReseat);
}

// A process has one id, and its old self is missing from when it gives that up. So it waits until
// the new one is nearly due.
bool IsDueToReseat(Participant& self, const deploy::SwitchEntry& entry, uint32_t id,
                   const switches::PlanSubscriber& plans) {
  const std::optional<uint32_t> next = FindSeat(self, entry, plans);
  const deploy::ClusterFile& file = self.cluster();
  if (!next || *next == id || file.speed == 0) return next != id;
  const auto lead = static_cast<Nanos>(kTimeToReseat * file.speed);
  const Window soon = WindowOf(self.loop().Now() + lead, file.config.window_length);
  return SeatIn(plans.At(kNever)->members, *next, soon) != id;
}

std::string WhyUnseated(const deploy::SwitchEntry& entry, const plan::Plan& plan) {
  const plan::Members& members = plan.members;
  const std::string own = entry.address.ToString();
  const std::string add = fmt::format("needlepoint node add switch {} {}", entry.name, own);
  const std::vector<uint32_t> named = members.SwitchesNamed(entry.name, plan.from);
  if (!named.empty() && members.switches[named.back()].address != own) {
    return fmt::format(
        "switch {} is at {}, so this one stays out. Give it a name of its own, or if it replaces "
        "that one, run `{}`",
        entry.name, members.switches[named.back()].address, add);
  }
  for (const uint32_t id : members.SwitchesIn(kNever)) {
    if (!named.empty() || members.switches[id].address != own) continue;
    return fmt::format(
        "switch {0} has this address, so this one stays out. Give it an address of its own, or if "
        "it is that switch under a new name, run `{1} --replaces {0}`",
        members.topology.switches[id].name, add);
  }
  if (named.empty() && plan::FindSwitch(members.topology, entry.name)) {
    return fmt::format("switch {} was removed, so it stays out until `{}`", entry.name, add);
  }
  return kAwaitsPlan;
}

// The first in which a switch of that name served.
Window FirstWindowOf(const plan::Members& members, const std::string& name) {
  const std::vector<uint32_t> ids = members.SwitchesNamed(name, 0);
  return ids.empty() ? kNever : members.switches[ids[0]].terms[0].first;
}

absl::Status Remember(Participant& self, const deploy::SwitchEntry& entry,
                      const switches::PlanSubscriber& plans, SeatMemory& memory) {
  const auto plan = plans.At(kNever);
  const deploy::ClusterFile& file = self.cluster();
  if (!plan || file.speed == 0) return absl::OkStatus();
  return memory.Note(IdentityOf(file, entry), plan->members, plan->from,
                     WindowOf(self.loop().Now(), file.config.window_length),
                     plans.origin().value_or(protocol::Origin{}).epoch);
}

// It asks for a seat, or tells the planners that its file names the site that a request gave it.
void EnrollIfDue(Participant& self, const deploy::SwitchEntry& entry,
                 const switches::PlanSubscriber& plans, SeatMemory& memory) {
  const auto plan = plans.At(kNever);
  if (!plan || !Remember(self, entry, plans, memory).ok()) return;
  const std::string site = self.cluster().SiteOf(entry);
  if (const auto id = FindSeat(self, entry, plans); id && !memory.Returns()) {
    const plan::Member& member = plan->members.switches[*id];
    if (site != plan->members.SiteOf(*id) || member.IsRemoved() || !member.site_by_request) return;
  }
  SendToAnyPlanner(
      self, {Role::kSwitch, entry.name, entry.address.ToString(), site, "", memory.Returns()});
}

// A node that starts after its removal stays, or its supervisor would start it for ever.
class Retirement {
 public:
  // The planners publish a plan after the last of them, and delete the earlier ones once their
  // results are committed.
  bool AwaitsLongWindows(const plan::Member& member, const plan::Plan& latest, Window oldest_plan) {
    if (!member.IsRemoved() || member.terms.empty()) return false;
    needed_until_ = std::max(std::min(needed_until_, latest.from - 1),
                             program::LastToRead(latest.program, member.terms.back().last));
    was_needed_ |= oldest_plan <= needed_until_;
    return oldest_plan <= needed_until_;
  }

  // Planners delete a plan only when no result can need its windows, but for a long one.
  void Check(runtime::EventLoop& loop, const plan::Member& member, Window oldest_plan) {
    if (!member.IsRemoved() || member.ServesFrom(oldest_plan)) {
      was_needed_ = true;
    } else if (was_needed_) {
      loop.Stop(absl::NotFoundError(kRetired));
    } else if (!std::exchange(warned_, true)) {
      spdlog::warn("this node was removed from the cluster; `needlepoint node add` brings it back");
    }
  }

 private:
  Window needed_until_ = 0;
  bool was_needed_ = false;
  bool warned_ = false;
};

class StreamSeat : public std::enable_shared_from_this<StreamSeat> {
 public:
  StreamSeat(Participant& self, uint32_t& id)
      : self_(self),
        id_(id),
        address_(self.cluster().streams[id].ToString()),
        zone_(self.cluster().ZoneOf(self.cluster().streams[id].host)) {}

  void Check() {
    const store::PlanRelay& relay = self_.relay();
    if (!relay.latest()) return;
    const std::vector<plan::Member>& streams = relay.latest()->members.streams;
    bool may_move = false;
    if (!seated_ && IsTakenByAnother(streams, id_, address_)) {
      const std::optional<bool> gone = IsGone(streams[id_].address);
      if (!gone) return;
      may_move = *gone;
    }
    if (const uint32_t id = ChooseStreamId(streams, id_, address_, may_move); id != id_) {
      id_ = id;
      return self_.loop().Stop(absl::AbortedError(kReseated));
    }
    if (id_ < streams.size() && streams[id_].address == address_) {
      seated_ = true;
      retirement_.Check(self_.loop(), streams[id_], relay.FirstFrom());
      if (streams[id_].zone == zone_ || streams[id_].IsRemoved()) return;
    }
    SendToAnyPlanner(self_, {.role = Role::kStream,
                             .id = std::to_string(id_),
                             .address = address_,
                             .replaces = may_move ? streams[id_].address : "",
                             .zone = zone_});
  }

 private:
  // Whether this node's file does not list that address, and nothing answers there. None while it
  // is being dialed.
  std::optional<bool> IsGone(const std::string& holder) {
    const net::Address address = net::Address::Parse(holder).value_or(net::Address{});
    if (std::ranges::count(self_.cluster().streams, address) > 0) return false;
    const auto [known, is_new] = gone_.try_emplace(holder);
    if (!is_new) return known->second;
    const auto tls = net::LoadTls(self_.cluster().credentials, net::TlsUse::kMutual);
    net::Dial(self_.loop().io(), address, tls.value_or(nullptr), kDialTimeout,
              [holder, seat = shared_from_this()](const auto& socket) {
                seat->gone_[holder] = !socket.ok();
              });
    return std::nullopt;
  }

  Participant& self_;
  uint32_t& id_;
  const std::string address_;
  const std::string zone_;
  bool seated_ = false;  // A plan has listed it under this id.
  std::map<std::string, std::optional<bool>> gone_;
  Retirement retirement_;
};

}  // namespace

SeatMemory::Self IdentityOf(const deploy::ClusterFile& file, const deploy::SwitchEntry& entry) {
  return {file.id, entry.name, entry.address.ToString()};
}

absl::Status CheckOwnSettings(const deploy::ClusterFile& file, const deploy::SwitchEntry& entry,
                              const plan::Members& members, bool has_served) {
  const std::string address = entry.address.ToString();
  const Window joins = FirstWindowOf(members, entry.name);
  // Switches of an earlier release have left no sign that they served.
  const bool is_new = !has_served && (joins == kNever || members.level >= kServedSignLevel);
  const auto is_stray = [&](const std::string& name) {
    if (std::ranges::count(file.switches, name, &deploy::SwitchEntry::name) > 0) return false;
    const std::optional<uint32_t> id = plan::FindSwitch(members.topology, name);
    if (id) {
      return members.switches[*id].address == address ||
             (is_new && FirstWindowOf(members, name) < joins);
    }
    // In a local cluster, a switch's settings come before `node add` gives it an entry.
    return !file.credentials.empty() || !plan::FindSwitch(members.topology, entry.name);
  };
  std::vector<std::pair<std::string_view, std::string>> others;
  for (const auto& [name, ports] : file.config.core_ports) {
    if (!file.config.core_ports.contains(entry.name)) others.emplace_back("core_ports", name);
  }
  for (const auto& [name, settings] : file.config.captures) {
    if (!file.config.captures.contains(entry.name) && name != kEveryCapture)
      others.emplace_back("captures", name);
  }
  for (const auto& [name, one_in] : file.config.sampled_one_in) {
    if (!file.IsSampled(entry)) others.emplace_back("sampling.one_in", name);
  }
  const bool has_site = !file.SiteOf(entry).empty();
  for (const auto& [site, names] : file.config.sites) {
    for (const std::string& name : names) {
      if (!has_site) others.emplace_back("sites", name);
    }
  }
  for (const auto& [table, name] : others) {
    if (!is_stray(name)) continue;
    return BadInput(
        "[{0}] names `{1}`, which is not one of the switches in {2}: if it means this one, change "
        "it to `{3}`, or else remove it",
        table, name, file.read_from.string(), entry.name);
  }
  return absl::OkStatus();
}

uint32_t SeatIn(const plan::Members& members, uint32_t seat, Window window) {
  const plan::Member& later = members.switches[seat];
  if (!later.ServesFrom(window)) return seat;
  for (const uint32_t id : members.SwitchesNamed(members.topology.switches[seat].name, window)) {
    const plan::Member& member = members.switches[id];
    if (member.Serves(window) && member.address == later.address) return id;
  }
  return seat;
}

absl::StatusOr<runtime::Cluster> AwaitOrigin(Participant& self, switches::PlanSubscriber& plans) {
  self.OnMessage([&plans](protocol::NodeId from, protocol::Message message, size_t /*bytes*/) {
    plans.Receive(from, message);
  });
  plans.OnMembers(std::bind_front(&Participant::Learn, &self));
  plans.Start();
  self.MarkReady();
  NP_RETURN_IF_ERROR(AwaitClear(self.loop(), [&]() -> std::string {
    return plans.origin() ? ""
                          : "waiting for a planner or a stream node to start the cluster; if it "
                            "runs, their logs say why they refuse this switch";
  }));
  const protocol::Origin origin = plans.origin().value_or(protocol::Origin{});
  NP_RETURN_IF_ERROR(CheckFixedSettings(self.cluster(), origin.settings));
  runtime::Cluster cluster = self.TakeStart({origin.first_window, origin.wall});
  plans.NeedFrom(cluster.unpaced ? 0 : WindowOf(self.loop().Now(), cluster.config.window_length));
  return cluster;
}

absl::StatusOr<Seat> AwaitSeat(Participant& self, const deploy::SwitchEntry& entry,
                               const switches::PlanSubscriber& plans, SeatMemory& memory) {
  const deploy::ClusterFile& file = self.cluster();
  NP_RETURN_IF_ERROR(AwaitClear(self.loop(), [&] { return plans.At(kNever) ? "" : kAwaitsPlan; }));
  NP_RETURN_IF_ERROR(CheckOwnSettings(file, entry, plans.At(kNever)->members,
                                      memory.HasServed(IdentityOf(file, entry))));
  NP_RETURN_IF_ERROR(CheckStartsWithOwnPackets(file, entry, *plans.At(kNever)));
  const auto lacks_level = [&](bool answers_probes) -> std::string {
    if (!plans.At(kNever)) return kAwaitsPlan;
    if (!AwaitsUpgrade(file, entry, plans.At(kNever)->members, answers_probes)) return "";
    return "waiting for the upgrade to finish, as older nodes cannot read a sampled switch";
  };
  NP_RETURN_IF_ERROR(AwaitClear(self.loop(), std::bind_front(lacks_level, false)));
  Seat seat;
  self.loop().Every(kSeatCheckPeriod, [&] { EnrollIfDue(self, entry, plans, memory); });
  NP_RETURN_IF_ERROR(AwaitClear(self.loop(), [&]() -> std::string {
    if (!plans.At(kNever)) return kAwaitsPlan;
    const std::optional<uint32_t> id = FindSeat(self, entry, plans);
    if (!id) return WhyUnseated(entry, *plans.At(kNever));
    seat.id = *id;
    seat.topology = plans.At(kNever)->members.topology;
    return "";
  }));
  NP_RETURN_IF_ERROR(Remember(self, entry, plans, memory));
  const auto ports = file.config.core_ports.find(entry.name);
  seat.topology.switches[seat.id].core_ports =
      ports == file.config.core_ports.end() ? std::vector<uint32_t>{} : ports->second;
  self.Identify({Role::kSwitch, seat.id});
  NP_RETURN_IF_ERROR(AwaitClear(self.loop(), std::bind_front(lacks_level, true)));
  return seat;
}

absl::StatusOr<net::Address> FindStreamAddress(const deploy::ClusterFile& file, uint32_t id) {
  const bool listed = id < file.streams.size();
  if (listed && file.streams[id].IsOfThisHost()) return file.streams[id];
  deploy::ClusterFile without = file;
  without.streams.clear();
  NP_ASSIGN_OR_RETURN(const auto observer, Participant::Observe(std::move(without)));
  while (true) {
    absl::Status followed = observer->FollowPlans(kSeatNoticeGap);
    if (followed.ok()) break;
    if (!absl::IsDeadlineExceeded(followed)) return followed;
    spdlog::warn("waiting for the store to give this node's address");
  }
  const std::vector<net::Address>& planned = observer->cluster().streams;
  const bool known = id < planned.size() && planned[id].port != 0;
  if (listed && !(known && planned[id].IsOfThisHost())) {
    std::vector<net::Address> own;
    std::ranges::copy_if(file.streams, std::back_inserter(own), &net::Address::IsOfThisHost);
    if (own.size() > 1) {
      return BadInput(
          "stream {} is at {}, which is another host: give the id of one of this host's", id,
          file.streams[id].ToString());
    }
    return own.empty() ? file.streams[id] : own[0];  // Behind NAT, none is this host's.
  }
  if (!known) return BadInput("the cluster has no stream {}: see `needlepoint node add`", id);
  if (file.credentials.empty() && !planned[id].IsLoopback()) {
    return BadInput("stream {} is not on loopback, so the cluster file needs credentials", id);
  }
  return planned[id];
}

void WatchSeat(Participant& self, const deploy::SwitchEntry& entry, uint32_t id,
               const switches::PlanSubscriber& plans, SeatMemory& memory) {
  const auto retirement = std::make_shared<Retirement>();
  self.loop().Every(kSeatCheckPeriod, [=, &self, &entry, &plans, &memory] {
    const auto plan = plans.At(kNever);
    if (!plan) return;
    if (absl::Status fit = Remember(self, entry, plans, memory); !fit.ok())
      return self.loop().Stop(std::move(fit));
    // It goes on counting while it asks for an id that the plans know.
    if (memory.Returns() && LastSeat(self, entry, *plan)) return;
    const protocol::Origin origin = plans.origin().value_or(protocol::Origin{});
    // `set-time` moves the start of a cluster that began in the future.
    const bool start_moved = origin.first_window != self.start().first_window;
    if (start_moved || IsDueToReseat(self, entry, id, plans))
      return self.loop().Stop(absl::AbortedError(kReseated));
    const plan::Member& member = plan->members.switches[id];
    if (!retirement->AwaitsLongWindows(member, *plan, plans.FirstFrom()))
      retirement->Check(self.loop(), member, plans.FirstFrom());
  });
}

void WatchStreamSeat(Participant& self, uint32_t& id) {
  self.loop().Every(kSeatCheckPeriod,
                    [seat = std::make_shared<StreamSeat>(self, id)] { seat->Check(); });
}

bool IsRetired(const absl::Status& stopped) { return stopped.message() == kRetired; }
bool IsReseated(const absl::Status& stopped) { return stopped.message() == kReseated; }

}  // namespace needlepoint::node
