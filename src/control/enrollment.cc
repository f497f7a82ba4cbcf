#include "control/enrollment.h"

#include <spdlog/spdlog.h>

#include "control/membership.h"
#include "store/keys.h"
#include "store/record.h"

namespace needlepoint::control {
namespace {

constexpr Nanos kRefusalMemory = 3 * kSecond;
constexpr std::string_view kContestedPrefix = "contested/";

}  // namespace

void Enrollment::Receive(protocol::NodeId from, const protocol::Enroll& enroll) {
  NodeChange change{enroll.role, enroll.id,       enroll.address, enroll.site,
                    false,       !enroll.returns, enroll.replaces};
  if (!Validate(change).ok()) return;
  if (change.role != protocol::Role::kSwitch) return Queue(change);
  change.vacated.emplace();
  CheckName(from, std::move(change));
}

void Enrollment::CheckName(protocol::NodeId from, NodeChange change) {
  const SharedSnapshot latest = latest_.Cached();
  if (!latest) return;
  const plan::Members& members = latest->plan->members;
  const Window now = context_.WindowAt(context_.environment.Now());
  if (const auto holder = HeldElsewhere(members, change, latest->plan->from)) {
    return addresses_.Ask(*holder, latest->StreamNodes(now),
                          std::bind_front(&Enrollment::JudgeHolder, this, from, change));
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

void Enrollment::JudgeHolder(protocol::NodeId from, NodeChange change,
                             const protocol::Sighting& sighting) {
  using enum protocol::Sighting::Kind;
  if (sighting.kind == kHangs) {
    return spdlog::warn(
        "switch {} cannot join from {}: a process that may be that switch hangs at {}", change.id,
        change.address, sighting.address);
  }
  const bool may_run = sighting.kind == kUnreachable || sighting.name == change.id;
  const std::string key = std::string(kContestedPrefix) + change.id;
  store::Txn txn{.conditions = {store::NoKeyIn({key})}};
  if (may_run) txn.then = {store::Put(key, store::FormatRecord(nlohmann::json::object()))};
  context_.store.Run(
      std::move(txn), [=, this](const absl::StatusOr<store::TxnResult>& done) mutable {
        if (!done.ok()) return;
        if (done->succeeded && !may_run) {
          change.vacated.value().insert(sighting.address);
          return CheckName(from, std::move(change));
        }
        spdlog::warn("switch {} cannot join from {} without `node add`: {} at {}", change.id,
                     change.address,
                     !may_run ? "its name has been claimed twice, and the member is"
                     : sighting.kind == kFound ? "it still answers"
                                               : "it cannot be reached, but may still run",
                     sighting.address);
        context_.environment.Send(from, protocol::NameInUse{sighting.address});
      });
}

void Enrollment::Queue(const NodeChange& change) {
  if (waiting_.size() >= kMaxChangesPerRequest) return;
  waiting_[change.address] = {change, context_.environment.Now()};
  if (!busy_) Submit();
}

// A node asks until it is in the plan, so a request that fails is not repeated here.
void Enrollment::Submit() {
  busy_ = !waiting_.empty();
  if (!busy_) return;
  Request request{.id = fmt::format("enroll-{:016x}", context_.environment.Random())};
  // Switches that trade addresses get them only in one request.
  std::erase_if(refused_, [this](const auto& entry) {
    return std::abs(context_.environment.Now() - entry.second.received) > kRefusalMemory;
  });
  Wishes wishes = std::exchange(waiting_, {});
  while (!refused_.empty() && wishes.size() < kMaxChangesPerRequest) {
    wishes.insert(refused_.extract(refused_.begin()));
  }
  for (const auto& [address, wish] : wishes) request.nodes.push_back(wish.change);
  scheduler_.Submit(std::move(request), [this, wishes](const absl::StatusOr<Answer>& answer) {
    auto wish = wishes.begin();
    for (const allocate::Verdict& verdict : answer.value_or(Answer{}).verdicts) {
      if (verdict.kind == allocate::Verdict::Kind::kRefused) refused_.insert(*wish);
      ++wish;
      if (verdict.kind == allocate::Verdict::Kind::kAdmitted)
        spdlog::info("node {} joins from window {}", verdict.name, verdict.first_window);
      if (verdict.kind == allocate::Verdict::Kind::kRefused)
        spdlog::warn("node {} cannot join: {}", verdict.name, verdict.why);
    }
    Submit();
  });
}

}  // namespace needlepoint::control
