#include "control/enrollment.h"

#include <spdlog/spdlog.h>

#include "control/membership.h"
#include "net/address.h"

namespace needlepoint::control {
namespace {

constexpr Nanos kRivalMemory = 10 * kSecond;  // It asks one of the planners twice a second.

}  // namespace

void Enrollment::Receive(const protocol::Enroll& enroll) {
  NodeChange change{enroll.role, enroll.id,       enroll.address, enroll.site,
                    false,       !enroll.returns, enroll.replaces};
  if (change.role == protocol::Role::kStream) change.zone = enroll.zone;
  if (!Validate(change).ok()) return;
  if (change.role != protocol::Role::kSwitch) return Queue(change);
  change.replaces.clear();
  change.vacated.emplace();
  CheckName(std::move(change));
}

void Enrollment::CheckName(NodeChange change) {
  const SharedSnapshot latest = latest_.Cached();
  if (!latest) return;
  const plan::Members& members = latest->plan->members;
  const Window now = context_.WindowAt(context_.environment.Now());
  if (const auto holder = HeldElsewhere(members, change, latest->plan->from)) {
    rivals_[change.id] = {change.address, context_.environment.Steady()};
    if (change.only_if_new) return;
    if (before_restore_(change.id, change.address)) {
      change.vacated.value().insert(*holder);
      return CheckName(std::move(change));
    }
    return addresses_.Ask(*holder, latest->StreamNodes(now),
                          std::bind_front(&Enrollment::JudgeHolder, this, change));
  }
  Queue(change);
}

std::map<std::string, std::string> Enrollment::VacatedAddresses() const {
  std::map<std::string, std::string> addresses;
  const SharedSnapshot latest = latest_.Cached();
  if (vacated_ == nullptr || !latest) return addresses;
  const plan::Members& members = latest->plan->members;
  for (const uint32_t id : vacated_->StillRefilled()) {
    if (id < members.switches.size() && !members.switches[id].IsRemoved())
      addresses[members.topology.switches[id].name] = members.switches[id].address;
  }
  return addresses;
}

void Enrollment::RenewVacated(Request& request) const {
  for (const auto& [name, address] : VacatedAddresses()) {
    for (NodeChange& change : request.nodes) {
      if (change.role != protocol::Role::kSwitch || change.id != name) continue;
      const absl::StatusOr<net::Address> asked = net::Address::Parse(change.address);
      change.renews = asked.ok() && asked->ToString() == address;
    }
  }
}

std::vector<std::string> Enrollment::Problems() const {
  std::vector<std::string> problems;
  for (const auto& [name, address] : VacatedAddresses()) {
    problems.push_back(fmt::format(
        "Switch {0} moved away from {1} after the backup that was restored, so it is not counted "
        "there. Say where it is now with `needlepoint node add switch {0} ADDRESS`.",
        name, address));
  }
  const SharedSnapshot latest = latest_.Cached();
  const auto memory = static_cast<Nanos>(kRivalMemory * context_.cluster.speed);
  for (const auto& [name, rival] : rivals_) {
    if (!latest || context_.environment.Steady() - rival.heard > memory) continue;
    const NodeChange claim{
        .id = name, .address = rival.address, .vacated = std::set<std::string>()};
    const auto holder = HeldElsewhere(latest->plan->members, claim, latest->plan->from);
    if (!holder) continue;
    problems.push_back(fmt::format(
        "Switch {} is at {}, so the process at {} that has its name is not counted. Stop that one, "
        "or move the switch with `needlepoint node add`.",
        name, *holder, rival.address));
  }
  return problems;
}

void Enrollment::JudgeHolder(NodeChange change, const protocol::Sighting& sighting) {
  using enum protocol::Sighting::Kind;
  if (sighting.kind == kHangs || sighting.kind == kUnreachable || sighting.name == change.id) {
    return spdlog::warn("switch {} cannot return to {} without `node add`, as it may run at {}",
                        change.id, change.address, sighting.address);
  }
  change.vacated.value().insert(sighting.address);
  CheckName(std::move(change));
}

void Enrollment::Queue(const NodeChange& change) {
  if (waiting_.size() >= kMaxChangesPerRequest) return;
  waiting_[change.address] = change;
  if (!busy_) Submit();
}

// A node asks until it is in the plan, so a request that fails is not repeated here.
void Enrollment::Submit() {
  busy_ = !waiting_.empty();
  if (!busy_) return;
  Request request{.id = fmt::format("enroll-{:016x}", context_.environment.Random())};
  for (const auto& [address, change] : std::exchange(waiting_, {})) request.nodes.push_back(change);
  scheduler_.Submit(std::move(request), [this](const absl::StatusOr<Answer>& answer) {
    for (const allocate::Verdict& verdict : answer.value_or(Answer{}).verdicts) {
      if (verdict.kind == allocate::Verdict::Kind::kAdmitted)
        spdlog::info("node {} joins from window {}", verdict.name, verdict.first_window);
      if (verdict.kind == allocate::Verdict::Kind::kRefused)
        spdlog::warn("node {} cannot join: {}", verdict.name, verdict.why);
    }
    Submit();
  });
}

}  // namespace needlepoint::control
