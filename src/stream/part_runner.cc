#include "stream/part_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace needlepoint::stream {
namespace {

constexpr int64_t kFreshFraction = 4;  // Of the share.
constexpr int64_t kComfortableParts = 2;

}  // namespace

void PartRunner::Receive(uint32_t owner, messages::Delegate request) {
  const auto held = parts_.find(owner);
  if (held != parts_.end() && held->second.request.id == request.id) return;
  if (held != parts_.end()) parts_.erase(held);
  // Owners that ask at the same moment all see this node idle.
  if (!request.has_others || Unfinished() < kComfortableParts) {
    parts_[owner] = {std::move(request), context_.clock.Awake()};
  }
  context_.wake();
}

void PartRunner::Receive(uint32_t owner, const messages::Collect& collect) {
  const auto part = parts_.find(owner);
  if (part == parts_.end() || part->second.request.id != collect.id) return;
  part->second.collect = collect;
  context_.wake();
}

const Debt* PartRunner::Find(const messages::Delegate& request) const {
  const auto account = book_.accounts().find(request.query);
  if (account == book_.accounts().end()) return nullptr;
  const auto debt = std::ranges::find(account->second.debts, request.window, &Debt::window);
  return debt != account->second.debts.end() && debt->guard == request.plans ? &*debt : nullptr;
}

void PartRunner::Begin(Window closed) {
  for (auto& [owner, part] : parts_) {
    if (part.job || part.request.window > closed) continue;
    if (const Debt* debt = Find(part.request)) {
      context_.clock.SkipTo(part.request.from);
      part.job = maker_.Make(*debt, &part.request);
    }
  }
}

// It cannot be run here, or its owner has gone.
bool PartRunner::IsForlorn(const Part& part) const {
  const Timing& timing = context_.timing;
  if (context_.clock.Trace() > part.request.deadline + timing.window) return true;
  if (!part.job) {
    return context_.clock.Awake() - part.received >
           (context_.cluster.unpaced ? context_.GrantLife() : timing.round_trip);
  }
  return !book_.Stands(part.job->debt()) || (!part.ready && part.job->CheckCutOff());
}

void PartRunner::DeclineFresh() {
  std::erase_if(parts_, [&](const auto& entry) {
    const Part& part = entry.second;
    return part.job && !part.ready && part.job->spent() < context_.budget.share() / kFreshFraction;
  });
}

void PartRunner::Conclude() {
  std::erase_if(parts_, [&](const auto& entry) { return IsForlorn(entry.second); });
  const Nanos now = context_.clock.Trace();
  for (auto& [owner, part] : parts_) {
    if (!part.job || part.job->Occupied() || part.answered) continue;
    const Job& job = *part.job;
    const bool over =
        part.collect || now >= job.deadline() || (job.WantsNothing() && !job.ExpectsAnswers());
    if (over && !part.ready) {
      part.ready = now;
      context_.wake();
    }
    if (part.collect) Answer(owner, part);
  }
  std::erase_if(parts_, [](const auto& entry) { return entry.second.answered; });
}

void PartRunner::Answer(uint32_t owner, Part& part) {
  part.job->FinishPart(part.collect->max_tuples, [this, owner, &part](messages::Part answer) {
    part.answered = true;
    answer.id = part.request.id;
    spdlog::debug("a part of {} in window {}: {} tuples in, {} out", part.request.query,
                  part.request.window, part.job->spent(), answer.Tuples());
    if (context_.environment.Now() > part.collect->expires) return;
    context_.environment.Send({messages::Role::kStream, owner}, std::move(answer));
  });
}

void PartRunner::List(std::vector<Job*>& jobs) const {
  for (const auto& [owner, part] : parts_) {
    if (part.job && !part.ready) jobs.push_back(part.job.get());
  }
}

int64_t PartRunner::Unfinished() const {
  return std::ranges::count_if(parts_, [](const auto& entry) { return !entry.second.ready; });
}

void PartRunner::Describe(uint32_t owner, messages::Pong& pong) const {
  const auto part = parts_.find(owner);
  if (part == parts_.end()) return;
  pong.part = part->second.request.id;
  pong.part_ready = part->second.ready;
}

}  // namespace needlepoint::stream
