#include "stream/crew.h"

namespace needlepoint::stream {

bool Crew::IsFree(uint32_t node) const {
  const Member& member = members_[node];
  return node != context_.index && member.engagement.expired() &&
         (!member.engaged || context_.clock.Metered() - *member.engaged >= kSecond);
}

std::shared_ptr<Engagement> Crew::Engage(uint32_t node, messages::Delegate request) {
  request.id = context_.environment.Random() | 1;
  auto engagement = std::make_shared<Engagement>(
      Engagement{node, request.id, request.slices, context_.environment.Now()});
  members_[node] = {engagement, context_.clock.Metered()};
  context_.environment.Send({messages::Role::kStream, node}, std::move(request));
  return engagement;
}

void Crew::Collect(const std::shared_ptr<Engagement>& engagement, int64_t grant) {
  engagement->collected = context_.clock.Awake();
  context_.budget.Grant(grant);
  grants_[engagement->id] = {grant, *engagement->collected};
  context_.environment.Send({messages::Role::kStream, engagement->node},
                            messages::Collect{engagement->id, grant - 1,
                                              context_.environment.Now() + context_.PullLife()});
}

void Crew::Receive(uint32_t node, messages::Part part, size_t bytes) {
  context_.budget.Receive(part.Tuples(), bytes);
  if (const auto grant = grants_.extract(part.id)) context_.budget.Release(grant.mapped().tuples);
  const auto engagement = members_[node].engagement.lock();
  if (engagement && engagement->id == part.id) engagement->answer = std::move(part);
  context_.wake();
}

void Crew::Tick() {
  std::erase_if(grants_, [&](const auto& entry) {
    const bool lapsed = context_.clock.Awake() - entry.second.awake > context_.GrantLife();
    if (lapsed) context_.budget.Release(entry.second.tuples);
    return lapsed;
  });
}

}  // namespace needlepoint::stream
