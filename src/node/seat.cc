#include "node/seat.h"

#include <spdlog/spdlog.h>

#include "net/credentials.h"
#include "node/fixed_settings.h"
#include "node/stream_seat.h"
#include "packet/timeline.h"

namespace needlepoint::node {
namespace {

using protocol::Role;

constexpr Nanos kSeatNoticeGap = 15 * kSecond;
constexpr Nanos kSeatCheckPeriod = 500 * kMillisecond;
constexpr Nanos kDialTimeout = 2 * kSecond;
constexpr Window kWindowsToReseat = 3;  // A change that is not scheduled starts within so many.
constexpr Nanos kTimeToReseat =
    2 * kSecond;  // To notice that it is due, start again and load a plan.
constexpr char kRetired[] = "this node was removed from the cluster, and no result needs it now";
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

// The planners check that this process is the one at that address.
std::string FormerName(const Participant& self, const deploy::SwitchEntry& entry,
                       const plan::Members& members) {
  for (const uint32_t id : members.SwitchesIn(kNever)) {
    const std::string& name = members.topology.switches[id].name;
    if (members.switches[id].address == entry.address.ToString() &&
        std::ranges::count(self.cluster().switches, name, &deploy::SwitchEntry::name) == 0) {
      return name;
    }
  }
  return "";
}

std::string WhyUnseated(const deploy::SwitchEntry& entry, const switches::PlanSubscriber& plans) {
  const std::string own = entry.address.ToString();
  if (const auto plan = plans.At(kNever)) {
    const std::vector<uint32_t> named = plan->members.SwitchesNamed(entry.name, plan->from);
    if (!named.empty() && plan->members.switches[named.back()].address != own) {
      return fmt::format(
          "switch {0} is at {1}, so this one stays out. Give it a name of its own, or if it "
          "replaces that one, run `needlepoint node add switch {0} {2}`",
          entry.name, plan->members.switches[named.back()].address, own);
    }
  }
  return "waiting for a plan that lists this switch; the planners' logs may say why";
}

// It asks for a seat, or tells the planners that its file names the site that a request gave it.
void EnrollIfDue(Participant& self, const deploy::SwitchEntry& entry,
                 const switches::PlanSubscriber& plans) {
  const auto plan = plans.At(kNever);
  if (!plan) return;
  const std::string site = self.cluster().SiteOf(entry);
  if (const auto id = FindSeat(self, entry, plans)) {
    const plan::Member& member = plan->members.switches[*id];
    if (site != plan->members.SiteOf(*id) || member.IsRemoved() || !member.site_by_request) return;
  }
  SendToAnyPlanner(self, {Role::kSwitch, entry.name, entry.address.ToString(), site,
                          FormerName(self, entry, plan->members)});
}

// A node that starts after its removal stays, or its supervisor would start it for ever.
class Retirement {
 public:
  // Planners delete a plan only when no result can need its windows.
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
  bool was_needed_ = false;
  bool warned_ = false;
};

// A backup may be from a time when the switch was out, or somewhere else.
class Homecoming {
 public:
  // True while it asks for its place back.
  bool Asks(Participant& self, const deploy::SwitchEntry& entry, const plan::Plan& plan,
            uint32_t seat, const std::string& epoch) {
    const plan::Members& members = plan.members;
    const Window now = WindowOf(self.loop().Now(), self.cluster().config.window_length);
    if (members.switches[seat].ServesFrom(std::max(plan.from, now))) {
      seen_ = {epoch, plan.from};
      return false;
    }
    if (seen_ && (seen_->epoch == epoch || !KnowsNothingSince(members, entry.name, seen_->from)))
      seen_.reset();
    if (!seen_) return false;
    SendToAnyPlanner(self, {Role::kSwitch, entry.name, entry.address.ToString(),
                            self.cluster().SiteOf(entry), "", /*returns=*/true});
    return true;
  }

 private:
  struct Seen {
    std::string epoch;  // The store's.
    Window from = 0;
  };
  std::optional<Seen> seen_;  // The latest plan in which it was a member.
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

bool KnowsNothingSince(const plan::Members& members, std::string_view name, Window since) {
  for (uint32_t id = 0; id < members.switches.size(); ++id) {
    if (members.topology.switches[id].name != name) continue;
    for (const plan::Member::Term& term : members.switches[id].terms) {
      if ((term.last == kNever ? term.first : term.last) >= since) return false;
    }
  }
  return true;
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
                               const switches::PlanSubscriber& plans) {
  const deploy::ClusterFile& file = self.cluster();
  Seat seat;
  self.loop().Every(kSeatCheckPeriod, [&self, &entry, &plans] { EnrollIfDue(self, entry, plans); });
  NP_RETURN_IF_ERROR(AwaitClear(self.loop(), [&]() -> std::string {
    const std::optional<uint32_t> id = FindSeat(self, entry, plans);
    if (!id) return WhyUnseated(entry, plans);
    seat.id = *id;
    seat.topology = plans.At(kNever)->members.topology;
    return "";
  }));
  const auto ports = file.config.core_ports.find(entry.name);
  seat.topology.switches[seat.id].core_ports =
      ports == file.config.core_ports.end() ? std::vector<uint32_t>{} : ports->second;
  self.Identify({Role::kSwitch, seat.id});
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
               const switches::PlanSubscriber& plans) {
  const auto retirement = std::make_shared<Retirement>();
  const auto homecoming = std::make_shared<Homecoming>();
  self.loop().Every(kSeatCheckPeriod, [=, &self, &entry, &plans] {
    const auto plan = plans.At(kNever);
    if (!plan) return;
    const std::optional<uint32_t> last = LastSeat(self, entry, *plan);
    const protocol::Origin origin = plans.origin().value_or(protocol::Origin{});
    if (last && homecoming->Asks(self, entry, *plan, *last, origin.epoch)) return;
    // `set-time` moves the start of a cluster that began in the future.
    const bool start_moved = origin.first_window != self.start().first_window;
    if (start_moved || IsDueToReseat(self, entry, id, plans))
      return self.loop().Stop(absl::AbortedError(kReseated));
    retirement->Check(self.loop(), plan->members.switches[id], plans.FirstFrom());
  });
}

void WatchStreamSeat(Participant& self, uint32_t& id) {
  self.loop().Every(kSeatCheckPeriod,
                    [seat = std::make_shared<StreamSeat>(self, id)] { seat->Check(); });
}

bool IsRetired(const absl::Status& stopped) { return stopped.message() == kRetired; }
bool IsReseated(const absl::Status& stopped) { return stopped.message() == kReseated; }

}  // namespace needlepoint::node
