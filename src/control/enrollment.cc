#include "control/enrollment.h"

#include <spdlog/spdlog.h>

#include "control/membership.h"

namespace needlepoint::control {

void Enrollment::Receive(const protocol::Enroll& enroll) {
  NodeChange change{enroll.role, enroll.id,       enroll.address, enroll.site,
                    false,       !enroll.returns, enroll.replaces};
  if (change.role == protocol::Role::kStream) change.zone = enroll.zone;
  if (!Validate(change).ok()) return;
  if (change.role != protocol::Role::kSwitch) return Queue(change);
  change.vacated.emplace();
  CheckName(std::move(change));
}

void Enrollment::CheckName(NodeChange change) {
  const SharedSnapshot latest = latest_.Cached();
  if (!latest) return;
  const plan::Members& members = latest->plan->members;
  const Window now = context_.WindowAt(context_.environment.Now());
  if (const auto holder = HeldElsewhere(members, change, latest->plan->from)) {
    if (change.only_if_new) return;
    return addresses_.Ask(*holder, latest->StreamNodes(now),
                          std::bind_front(&Enrollment::JudgeHolder, this, change));
  }
  if (!members.FindSwitchAt(change.replaces, change.address, "")) {
    change.replaces.clear();
    return Queue(change);
  }
  // Any switch can claim another's address, so it has to be found there.
  addresses_.Ask(change.address, latest->StreamNodes(now),
                 [this, change](const protocol::Sighting& sighting) mutable {
                   if (sighting.name != change.id) change.replaces.clear();
                   Queue(change);
                 });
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
