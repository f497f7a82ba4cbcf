#include "control/pricer.h"

#include "base/wire.h"

namespace needlepoint::control {
namespace {

constexpr int kMaxThreads = 3;

}  // namespace

void Pricer::Price(const Request& request, std::function<void()> done) {
  const SharedSnapshot& base = latest_.Cached();
  if (!base) return done();
  for (const allocate::Change& change : request.changes) {
    if (!change.query) continue;
    const allocate::AllocatedQuery* running = FindQuery(*base->plan, change.name);
    if (running == nullptr || running->text != change.query->text) changes_.push_back(change);
  }
  ++waiting_;
  callbacks_.push_back(std::move(done));
  if (callbacks_.size() == 1) context_.environment.After(0, [this] { Begin(); });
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
  if (callbacks_.empty() || threads_ == kMaxThreads) return;
  ++threads_;
  // Admitting them to a plan without other queries leaves little but the pricing.
  auto work = [planner = context_.planner, base = latest_.Cached()->plan,
               changes = std::exchange(changes_, {})] {
    return planner->Admit({.members = base->members}, changes, base->from).verdicts;
  };
  context_.Compute(std::move(work), [this, callbacks = std::exchange(callbacks_, {})](const auto&) {
    --threads_;
    waiting_ -= callbacks.size();
    Begin();
    for (const auto& done : callbacks) done();
  });
}

}  // namespace needlepoint::control
