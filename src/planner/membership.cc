#include "planner/membership.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "net/address.h"

namespace needlepoint::planner {
namespace {

using messages::Role;
using planning::Member;
using planning::Members;
using planning::Verdict;
using Kind = Verdict::Kind;

constexpr size_t kMaxIds = 16'384;  // For each role, with those of removed nodes.
constexpr size_t kMaxTextBytes = 255;

void Open(Member& member, Window from) {
  if (!member.terms.empty() && member.terms.back().last >= from - 1) {
    member.terms.back().last = kNever;
  } else {
    member.terms.push_back({from});
  }
}

void Close(Member& member, Window from) {
  member.terms.back().last = from - 1;
  if (member.terms.back().first >= from) member.terms.pop_back();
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
  Editor(Members& members, Window from) : members_(members), from_(from) {}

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
    const std::optional<uint32_t> id =
        is_switch ? planning::FindSwitch(members_.topology, change.id) : ParseId(change.id);
    if (!id || *id >= all.size() || all[*id].IsRemoved()) return Decide(change.id, Kind::kNotFound);
    if (std::ranges::count(all, false, &Member::IsRemoved) == 1) {
      return Refuse(change, "it is the last of its role");
    }
    Close(all[*id], from_);
    return Decide(change.id, Kind::kRemoved);
  }

  // Why no node but `self` can have the address, or nothing.
  std::string Obstacle(const std::string& address, const Member* self) const {
    for (const auto* all : {&members_.switches, &members_.streams}) {
      for (const Member& other : *all) {
        if (&other == self || other.IsRemoved() || other.address != address) continue;
        return fmt::format("another node has the address {}", address);
      }
    }
    return "";
  }

  // One that moves gets a new id, so that each window counts either its old self or its new one.
  Verdict AddSwitch(const NodeChange& change) {
    Topology& topology = members_.topology;
    const std::optional<uint32_t> last = planning::FindSwitch(topology, change.id);
    const std::optional<uint32_t> same =
        members_.FindSwitchAt(change.id, change.address, change.site);
    Member* current = last ? &members_.switches[*last] : nullptr;
    if (same && (change.only_if_new || (same == last && !members_.switches[*same].IsRemoved()))) {
      return Keep(change.id, members_.switches[*same]);
    }
    if (std::string why = Obstacle(change.address, current); !why.empty()) {
      return Refuse(change, std::move(why));
    }
    if (same && same == last) {
      Open(members_.switches[*same], from_);
      return Decide(change.id, Kind::kAdmitted);
    }
    if (members_.switches.size() >= kMaxIds) return OutOfIds(change);
    if (current != nullptr && !current->IsRemoved()) Close(*current, from_);
    std::string site = change.site;
    if (site.empty()) site = last ? topology.sites[topology.switches[*last].site] : change.id;
    const auto site_id =
        static_cast<uint32_t>(std::ranges::find(topology.sites, site) - topology.sites.begin());
    if (site_id == topology.sites.size()) topology.sites.push_back(site);
    topology.switches.push_back({change.id, site_id});
    members_.switches.push_back({change.address, {{from_}}});
    return Decide(change.id, Kind::kAdmitted);
  }

  // A stream node holds no data, so it keeps its id when it moves.
  Verdict AddStream(const NodeChange& change) {
    std::vector<Member>& all = members_.streams;
    size_t id = ParseId(change.id).value_or(
        std::ranges::find(all, change.address, &Member::address) - all.begin());
    if (id >= kMaxIds) {
      const auto unused = [](const Member& one) {
        return one.terms.empty() && one.address.empty();
      };
      id = std::ranges::find_if(all, unused) - all.begin();
    }
    if (id >= kMaxIds) return OutOfIds(change);
    const Member* current = id < all.size() ? &all[id] : nullptr;
    const bool stays_out = current != nullptr && change.only_if_new && current->IsRemoved() &&
                           !current->address.empty();
    if (stays_out ||
        (current != nullptr && !current->IsRemoved() && current->address == change.address)) {
      return Keep(std::to_string(id), *current);
    }
    if (std::string why = Obstacle(change.address, current); !why.empty()) {
      return Refuse(change, std::move(why));
    }
    all.resize(std::max(all.size(), id + 1), {.terms = {}});
    all[id].address = change.address;
    if (all[id].IsRemoved()) Open(all[id], from_);
    return Decide(std::to_string(id), Kind::kAdmitted);
  }

  Members& members_;
  const Window from_;
};

bool Changes(const Verdict& verdict) {
  return verdict.kind == Kind::kAdmitted || verdict.kind == Kind::kRemoved;
}

}  // namespace

absl::Status Validate(const NodeChange& change) {
  if (change.role != Role::kSwitch && change.role != Role::kStream) {
    return BadInput("only a switch or a stream node can be added or removed");
  }
  if (std::max({change.id.size(), change.address.size(), change.site.size()}) > kMaxTextBytes) {
    return BadInput("a node's name, address and site have at most {} bytes each", kMaxTextBytes);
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

Revision ReviseMembers(planning::Planner& planner, const Snapshot& base,
                       const std::vector<NodeChange>& changes, Window from) {
  Members members = base.plan->members;
  Revision revision{.answers = {{from}}};
  std::vector<Verdict>& verdicts = revision.answers[0].verdicts;
  const auto apply = [&](NodeChange change) {
    if (const auto address = net::Address::Parse(change.address); address.ok()) {
      change.address = address->ToString();
    }
    return Editor(members, from).Apply(change);
  };
  std::ranges::transform(changes, std::back_inserter(verdicts), apply);
  // They take effect together, so a later one may free the address that an earlier one needs.
  for (size_t i = 0; i < changes.size(); ++i) {
    if (verdicts[i].kind == Kind::kRefused) verdicts[i] = apply(changes[i]);
  }
  if (std::ranges::none_of(verdicts, Changes)) return revision;
  absl::StatusOr<planning::Plan> plan = planner.ChangeMembers(*base.plan, std::move(members), from);
  if (!plan.ok()) {
    for (Verdict& verdict : verdicts) {
      if (!Changes(verdict)) continue;
      verdict = {.name = verdict.name,
                 .kind = Kind::kRefused,
                 .why = std::string(plan.status().message())};
    }
    return revision;
  }
  revision.catalog = NextCatalog(*plan, base, {});
  revision.plan = *std::move(plan);
  return revision;
}

void Enrollment::Receive(const messages::Enroll& enroll) {
  const NodeChange change{enroll.role, enroll.id, enroll.address, enroll.site, false, true};
  if (!Validate(change).ok() || waiting_.size() >= kMaxChangesPerRequest) return;
  waiting_[change.address] = change;
  if (!busy_) Submit();
}

// A node asks until it is in the plan, so a request that fails is not repeated here.
void Enrollment::Submit() {
  busy_ = !waiting_.empty();
  if (!busy_) return;
  Request request{.id = fmt::format("enroll-{:016x}", context_.environment.Random())};
  for (auto& [address, change] : std::exchange(waiting_, {})) request.nodes.push_back(change);
  scheduler_.Submit(std::move(request), [this](const absl::StatusOr<Answer>& answer) {
    for (const Verdict& verdict : answer.value_or(Answer{}).verdicts) {
      if (Changes(verdict))
        spdlog::info("node {} joins from window {}", verdict.name, verdict.first_window);
      if (verdict.kind == Kind::kRefused)
        spdlog::warn("node {} cannot join: {}", verdict.name, verdict.why);
    }
    Submit();
  });
}

}  // namespace needlepoint::planner
