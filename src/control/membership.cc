#include "control/membership.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <set>

#include "net/address.h"

namespace needlepoint::control {
namespace {

using allocate::Verdict;
using plan::Member;
using plan::Members;
using protocol::Role;
using Kind = Verdict::Kind;

constexpr size_t kMaxIds = 16'384;  // For each role, with those of removed nodes.
constexpr size_t kMaxTextBytes = 255;

// These two also cancel what was scheduled from that window on.
void Close(Member& member, Window from) {
  std::erase_if(member.terms, [from](const Member::Term& term) { return term.first >= from; });
  if (member.ServesFrom(from)) member.terms.back().last = from - 1;
}

void Open(Member& member, Window from) {
  Close(member, from);
  if (member.ServesFrom(from - 1)) {
    member.terms.back().last = kNever;
  } else {
    member.terms.push_back({from});
  }
}

bool IsOpen(const Member& member, Window from) {
  return !member.IsRemoved() && member.terms.back().first <= from;
}

// The windows from `from` on in which any of these members serves.
std::vector<Member::Term> TermsFrom(const std::vector<Member>& all,
                                    const std::vector<uint32_t>& ids, Window from) {
  std::vector<Member::Term> terms;
  for (const uint32_t id : ids) {
    for (const Member::Term& term : all[id].terms) {
      if (term.last >= from) terms.push_back({std::max(term.first, from), term.last});
    }
  }
  std::ranges::sort(terms, {}, &Member::Term::first);
  return terms;
}

// Whether every window from `from` on has a member that is not one of `leaving`.
bool CanSpare(const std::vector<Member>& all, const std::vector<uint32_t>& leaving, Window from) {
  std::vector<uint32_t> staying;
  for (uint32_t id = 0; id < all.size(); ++id) {
    if (std::ranges::count(leaving, id) == 0) staying.push_back(id);
  }
  for (const Member::Term& term : TermsFrom(all, staying, from)) {
    if (term.first > from) return false;
    if (term.last == kNever) return true;
    from = std::max(from, term.last + 1);
  }
  return false;
}

std::optional<uint32_t> ParseId(const std::string& text) {
  uint32_t id = 0;
  return absl::SimpleAtoi(text, &id) && id < kMaxIds ? std::optional(id) : std::nullopt;
}

bool IsLoopback(const std::string& address) {
  return net::Address::Parse(address).value_or(net::Address{}).IsLoopback();
}

// Changes members one at a time, all from the same window.
class Editor {
 public:
  // The plan that holds the changes begins at `plan_from`, which is earlier if they are scheduled.
  // The `moving` switches are about to give up the addresses that they had before.
  Editor(Members& members, Window from, Window plan_from, const std::set<std::string>& moving)
      : members_(members), from_(from), plan_from_(plan_from), moving_(moving) {}

  Verdict Apply(const NodeChange& change) {
    if (change.remove) return Remove(change);
    const std::string& founder = members_.streams.front().address;
    if (IsLoopback(founder) && !IsLoopback(change.address)) {
      return Refuse(change,
                    fmt::format("the cluster is on loopback, and {} is not", change.address));
    }
    return change.role == Role::kSwitch ? AddSwitch(change) : AddStream(change);
  }

 private:
  Verdict Decide(std::string id, Kind kind) const {
    return {.name = std::move(id), .kind = kind, .first_window = from_};
  }
  const std::string& NameOf(uint32_t id) const { return members_.topology.switches[id].name; }
  static Verdict Refuse(const NodeChange& change, std::string why) {
    return {.name = change.id, .kind = Kind::kRefused, .why = std::move(why)};
  }
  static Verdict OutOfIds(const NodeChange& change) {
    return Refuse(change, fmt::format("a cluster can give out {} ids", kMaxIds));
  }
  Verdict Keep(std::string id, const Member& member) const {
    Verdict verdict = Decide(std::move(id), Kind::kUnchanged);
    if (!member.terms.empty()) verdict.first_window = member.terms.back().first;
    return verdict;
  }

  Verdict Remove(const NodeChange& change) {
    const bool is_switch = change.role == Role::kSwitch;
    std::vector<Member>& all = is_switch ? members_.switches : members_.streams;
    std::vector<uint32_t> ids;
    if (is_switch) {
      ids = members_.SwitchesNamed(change.id, from_);
    } else if (const auto id = ParseId(change.id); id && *id < all.size()) {
      if (all[*id].ServesFrom(from_)) ids = {*id};
    }
    if (ids.empty()) return Decide(change.id, Kind::kNotFound);
    if (!CanSpare(all, ids, from_)) return Refuse(change, "it is the last of its role");
    for (const uint32_t id : ids) Close(all[id], from_);
    return Decide(change.id, Kind::kRemoved);
  }

  // Why no node but those of its role with these ids can have the address, or nothing.
  std::string Obstacle(const NodeChange& change, const std::vector<uint32_t>& selves) const {
    for (const Role role : {Role::kSwitch, Role::kStream}) {
      const auto& all = role == Role::kSwitch ? members_.switches : members_.streams;
      for (uint32_t id = 0; id < all.size(); ++id) {
        if (!all[id].ServesFrom(from_) || all[id].address != change.address) continue;
        if (role == change.role && std::ranges::count(selves, id) > 0) continue;
        if (role == Role::kSwitch && moving_.contains(members_.topology.switches[id].name))
          continue;
        return fmt::format(
            "another node has the address {}; pick another, or remove {} {} first", change.address,
            RoleName(role),
            role == Role::kSwitch ? members_.topology.switches[id].name : std::to_string(id));
      }
    }
    return "";
  }

  // For a switch that asks to join, and has a seat. Its file's site is the file's to take away.
  Verdict Confirm(const NodeChange& change, uint32_t id) const {
    Member& member = members_.switches[id];
    if (change.site == members_.SiteOf(id) && !member.IsRemoved()) member.site_by_request = false;
    return Keep(change.id, member);
  }

  // The ids that the switch gives up. Only one that has no place yet can take a former name's.
  std::vector<uint32_t> OldSelves(const NodeChange& change) const {
    std::vector<uint32_t> ids = members_.SwitchesNamed(change.id, from_);
    if (!ids.empty()) return ids;
    ids = members_.SwitchesNamed(change.replaces, from_);
    std::erase_if(ids,
                  [&](uint32_t id) { return members_.switches[id].address != change.address; });
    return ids;
  }

  // One that moves gets a new id, so that each window counts either its old self or its new one.
  Verdict AddSwitch(const NodeChange& change) {
    std::vector<Member>& all = members_.switches;
    const std::optional<uint32_t> last = plan::FindSwitch(members_.topology, change.id);
    const std::optional<uint32_t> same =
        change.only_if_new ? members_.FindSeat(change.id, change.address, change.site, from_)
                           : members_.FindSwitchAt(change.id, change.address, change.site);
    if (same && change.only_if_new) return Confirm(change, *same);
    const bool returns = same && same == last && !change.renews;
    if (returns && IsOpen(all[*same], from_)) return Keep(change.id, all[*same]);
    if (const auto holder = HeldElsewhere(members_, change, from_)) {
      return Refuse(change, fmt::format("a switch of that name may still run at {}", *holder));
    }
    const std::vector<uint32_t> selves = OldSelves(change);
    if (change.only_if_new && last && selves.empty()) return Keep(change.id, all[*last]);
    if (!change.replaces.empty() && (selves.empty() || NameOf(selves[0]) != change.replaces)) {
      return Refuse(change, fmt::format("it can replace {} only at that switch's address, and "
                                        "under a name that no member has",
                                        change.replaces));
    }
    if (std::string why = Obstacle(change, selves); !why.empty()) {
      return Refuse(change, std::move(why));
    }
    if (!returns && all.size() >= kMaxIds) return OutOfIds(change);
    // A switch that moves by itself still joins and leaves as scheduled.
    const std::vector<Member::Term> terms = change.only_if_new && !selves.empty()
                                                ? TermsFrom(all, selves, from_)
                                                : std::vector<Member::Term>{{from_}};
    for (const uint32_t id : selves) Close(all[id], from_);
    if (returns) {
      Open(all[*same], from_);
      all[*same].site_by_request |= !change.site.empty();
    } else {
      Append(change, selves.empty() ? last : selves.back());
      all.back().terms = terms;
    }
    Member& admitted = returns ? all[*same] : all.back();
    if (!change.vacated && members_.level >= plan::kRequestedTermLevel &&
        admitted.terms.back().first == from_)
      admitted.requested_from = from_;
    return Decide(change.id, Kind::kAdmitted);
  }

  // With no site it keeps that of its old self, unless that came from its file and it asks itself.
  // A site that a request gave it also holds against any that it had before.
  void Append(const NodeChange& change, std::optional<uint32_t> old) {
    Topology& topology = members_.topology;
    Member member{change.address, {{from_}}, !change.only_if_new && !change.site.empty()};
    std::string site = change.site.empty() ? change.id : change.site;
    const bool says_nothing_new =
        change.site.empty() || (change.only_if_new && old && members_.WasSitedByRequest(*old) &&
                                plan::HasBeenIn(topology, change.id, change.site));
    // A switch that is its own site has been given none.
    if (says_nothing_new && old &&
        (members_.switches[*old].site_by_request ||
         (!change.only_if_new && members_.SiteOf(*old) != NameOf(*old)))) {
      site = members_.SiteOf(*old);
      member.site_by_request = true;
    }
    const auto site_id =
        static_cast<uint32_t>(std::ranges::find(topology.sites, site) - topology.sites.begin());
    if (site_id == topology.sites.size()) topology.sites.push_back(site);
    topology.switches.push_back({change.id, site_id});
    members_.switches.push_back(std::move(member));
  }

  // Files on different hosts give the same id to different newcomers. So one that asks to join
  // takes a used id only from the node that it has seen gone.
  size_t StreamIdFor(const NodeChange& change) const {
    const std::vector<Member>& all = members_.streams;
    const auto place = [&](const auto& is_it) -> size_t {
      return std::ranges::find_if(all, is_it) - all.begin();
    };
    const auto is_here = [&](const Member& one) { return one.address == change.address; };
    const size_t serving =
        place([&](const Member& one) { return is_here(one) && one.ServesFrom(from_); });
    const std::optional<uint32_t> asked = ParseId(change.id);
    if (asked && !change.only_if_new) return *asked;
    if (serving < all.size()) return serving;
    if (asked && (*asked >= all.size() || all[*asked].address.empty() || is_here(all[*asked]) ||
                  all[*asked].address == change.replaces)) {
      return *asked;
    }
    const size_t id = place(is_here);
    return id < kMaxIds
               ? id
               : place([](const Member& one) { return one.terms.empty() && one.address.empty(); });
  }

  // A stream node holds no data, so it keeps its id when it moves.
  Verdict AddStream(const NodeChange& change) {
    std::vector<Member>& all = members_.streams;
    const size_t id = StreamIdFor(change);
    if (id >= kMaxIds) return OutOfIds(change);
    const Member* current = id < all.size() ? &all[id] : nullptr;
    const bool known = current != nullptr && !current->address.empty();
    const bool here = known && current->address == change.address;
    if (here && change.zone) all[id].zone = *change.zone;
    if (change.only_if_new ? here || (known && current->IsRemoved())
                           : here && IsOpen(*current, from_)) {
      return Keep(std::to_string(id), *current);
    }
    if (std::string why = Obstacle(change, {static_cast<uint32_t>(id)}); !why.empty()) {
      return Refuse(change, std::move(why));
    }
    if (known && !here && from_ > plan_from_ && current->ServesFrom(plan_from_)) {
      return Refuse(change,
                    "an id has one address, so its move cannot be scheduled: add a new id, and "
                    "remove this one");
    }
    all.resize(std::max(all.size(), id + 1), {.terms = {}});
    all[id].address = change.address;
    if (!here) all[id].zone = change.zone.value_or("");
    Open(all[id], from_);
    return Decide(std::to_string(id), Kind::kAdmitted);
  }

  Members& members_;
  const Window from_;
  const Window plan_from_;
  const std::set<std::string>& moving_;
};

bool Changes(const Verdict& verdict) {
  return verdict.kind == Kind::kAdmitted || verdict.kind == Kind::kRemoved;
}

void InheritDrains(const allocate::Allocation& before, const NodeChange& change,
                   allocate::Allocation& plan) {
  for (const plan::Drain& drain : DrainsFrom(before.drains, before.members, plan.from, 0)) {
    if (drain.name != change.replaces) continue;
    plan.drains.push_back({change.id, std::max(drain.first, plan.from), drain.last});
  }
  std::ranges::sort(plan.drains);
  plan.drains = DrainsFrom(std::move(plan.drains), plan.members, plan.from, plan.Lookback());
}

}  // namespace

absl::Status Validate(const NodeChange& change) {
  if (change.role != Role::kSwitch && change.role != Role::kStream) {
    return BadInput("only a switch or a stream node can be added or removed");
  }
  if (std::max({change.id.size(), change.address.size(), change.site.size(),
                change.zone.value_or("").size()}) > kMaxTextBytes) {
    return BadInput("a node's name, address, site and zone have at most {} bytes each",
                    kMaxTextBytes);
  }
  if (change.role == Role::kSwitch && change.id.empty()) return BadInput("a switch needs a name");
  if (change.role == Role::kStream) {
    if (!change.site.empty()) return BadInput("only a switch has a site");
    if ((change.remove || !change.id.empty()) && !ParseId(change.id)) {
      return BadInput("a stream node's id is a number below {}, not '{}'", kMaxIds, change.id);
    }
  }
  return change.remove ? absl::OkStatus() : net::Address::Parse(change.address).status();
}

Revision ReviseMembers(allocate::Planner& planner, const Snapshot& base, const Request& request,
                       Window from, Window start) {
  const std::vector<NodeChange>& changes = request.nodes;
  Members members = base.plan->members;
  members.level = std::max(members.level, request.level);
  Revision revision{.answers = {{start}}};
  std::vector<Verdict>& verdicts = revision.answers[0].verdicts;
  std::set<std::string> moving;
  const auto apply = [&](NodeChange change) {
    if (const auto address = net::Address::Parse(change.address); address.ok()) {
      change.address = address->ToString();
    }
    return Editor(members, start, from, moving).Apply(change);
  };
  std::ranges::transform(changes, std::back_inserter(verdicts), apply);
  // They take effect together, so a later one may free the address that an earlier one needs.
  std::vector<size_t> refused;
  for (size_t i = 0; i < changes.size(); ++i) {
    if (verdicts[i].kind == Kind::kRefused) verdicts[i] = apply(changes[i]);
    if (verdicts[i].kind == Kind::kRefused) refused.push_back(i);
  }
  // And switches may trade addresses, if all of them can go.
  const Members untraded = members;
  std::vector<Verdict> traded = verdicts;
  for (const size_t i : refused) {
    if (changes[i].role == Role::kSwitch && !changes[i].remove) moving.insert(changes[i].id);
  }
  for (const size_t i : refused) {
    moving.erase(changes[i].id);  // Its new address is an obstacle to the rest.
    traded[i] = apply(changes[i]);
  }
  if (std::ranges::count(traded, Kind::kRefused, &Verdict::kind) == 0) {
    verdicts = std::move(traded);
  } else {
    members = untraded;
  }
  if (std::ranges::none_of(verdicts, Changes) && members.switches == base.plan->members.switches &&
      members.streams == base.plan->members.streams && members.level == base.plan->members.level) {
    return revision;
  }
  absl::StatusOr<allocate::Allocation> plan =
      planner.ChangeMembers(*base.plan, std::move(members), from);
  if (!plan.ok()) {
    for (Verdict& verdict : verdicts) {
      if (!Changes(verdict)) continue;
      verdict = {.name = verdict.name,
                 .kind = Kind::kRefused,
                 .why = std::string(plan.status().message())};
    }
    return revision;
  }
  for (size_t i = 0; i < changes.size(); ++i) {
    if (Changes(verdicts[i])) InheritDrains(*base.plan, changes[i], *plan);
  }
  revision.catalog = NextCatalog(*plan, base, {});
  for (size_t i = 0; i < changes.size(); ++i) {
    if (Changes(verdicts[i]) && base.catalog.drained_by_policy.contains(changes[i].replaces))
      revision.catalog.drained_by_policy.insert(changes[i].id);
  }
  revision.plan = *std::move(plan);
  return revision;
}

std::optional<std::string> HeldElsewhere(const Members& members, const NodeChange& change,
                                         Window from) {
  if (!change.vacated) return std::nullopt;
  std::optional<std::string> holder;
  for (const uint32_t id : members.SwitchesNamed(change.id, from)) {
    const std::string& address = members.switches[id].address;
    if (address == change.address) return std::nullopt;
    if (!change.vacated->contains(address)) holder = address;
  }
  return holder;
}

}  // namespace needlepoint::control
