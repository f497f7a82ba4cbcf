#include "control/pricer.h"

#include <algorithm>

#include "allocate/chooser.h"
#include "base/wire.h"

namespace needlepoint::control {
namespace {

constexpr int kMaxThreads = 3;

}  // namespace

void Pricer::Price(Request request, std::function<void(Request)> done) {
  const SharedSnapshot& base = latest_.Cached();
  if (!base) return done(std::move(request));
  Waiter& waiter = waiters_.emplace_back(Waiter{std::move(request), std::move(done)});
  for (size_t i = 0; i < waiter.request.changes.size(); ++i) {
    const allocate::Change& change = waiter.request.changes[i];
    if (!change.query) continue;
    const allocate::AllocatedQuery* running = FindQuery(*base->plan, change.name);
    if (running != nullptr && running->text == change.query->text) continue;
    // A second query of that name would inherit from the first, which may never run.
    if (std::ranges::count(changes_, change.name, &allocate::Change::name) == 0)
      waiter.priced.emplace_back(i, changes_.size());
    changes_.push_back(change);
  }
  ++waiting_;
  if (waiters_.size() == 1) context_.environment.After(0, [this] { Begin(); });
}

void Pricer::WarmUp() {
  if (warming_ || !latest_.Cached() || context_.cluster.unpaced) return;
  const std::shared_ptr<const allocate::Allocation> plan = latest_.Cached()->plan;
  uint64_t hash = 0;
  for (const auto& table : plan->program.tables) hash = wire::Fingerprint(hash, table.match);
  if (std::exchange(warm_for_, hash) == hash) return;
  warming_ = true;
  context_.Compute(
      [planner = context_.planner, plan] { return planner->Admit(*plan, {}, plan->from).verdicts; },
      [this](const auto&) { warming_ = false; });
}

void Pricer::Begin() {
  if (waiters_.empty() || threads_ == kMaxThreads) return;
  ++threads_;
  // Admitting them to a plan without other queries leaves little but the pricing.
  auto work = [planner = context_.planner, base = latest_.Cached()->plan,
               changes = std::exchange(changes_, {})] {
    auto drafts = planner->Admit({.members = base->members}, changes, base->from).drafts;
    drafts.resize(changes.size());
    // The form that fitted there says nothing of the real plan.
    for (auto& draft : drafts) {
      if (draft) draft = std::make_shared<const allocate::Draft>(allocate::Draft{draft->best});
    }
    return drafts;
  };
  auto hand_back = [this, waiters = std::exchange(waiters_, {}),
                    members = wire::Fingerprint(latest_.Cached()->plan->members)](
                       const std::vector<std::shared_ptr<const allocate::Draft>>& drafts) {
    --threads_;
    waiting_ -= waiters.size();
    Begin();
    for (Waiter waiter : waiters) {
      for (const auto& [own, place] : waiter.priced)
        waiter.request.changes[own].draft = drafts[place];
      waiter.request.drafted_for = members;
      waiter.done(std::move(waiter.request));
    }
  };
  context_.Compute(std::move(work), std::move(hand_back));
}

}  // namespace needlepoint::control
