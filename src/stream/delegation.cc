#include "stream/delegation.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace needlepoint::stream {
namespace {

constexpr uint32_t kMaxCandidates = 64;
constexpr int64_t kLeastRoomDivisor = 2;  // A peer needs half a node's share.
constexpr int64_t kWorthwhileGain = 2;    // Each part begins afresh, which has to pay.
// Of the share: what the answers may take, and how much of that is kept free for them.
constexpr int64_t kAnswersPercent = 90;
constexpr int64_t kKeptFraction = 3;
constexpr int64_t kLeastAnswerTuples = 4;

}  // namespace

Delegation::Delegation(const Context& context, Peers& peers, Crew& crew, const Debt& debt,
                       std::vector<pipeline::Slices> parts, int64_t allowance, Nanos deadline)
    : context_(context),
      peers_(peers),
      crew_(crew),
      debt_(debt),
      allowance_(allowance),
      deadline_(deadline - context.timing.round_trip),
      unplaced_(std::move(parts)),
      scouting_since_(context.environment.Now()) {}

void Delegation::Advance(const Adopt& adopt) {
  std::erase_if(engagements_, [&](const std::shared_ptr<Engagement>& engagement) {
    std::optional<messages::Part>& answer = engagement->answer;
    if (!answer && !HasFailed(*engagement)) return false;
    if (!answer || !adopt(engagement->slices, *std::move(answer))) Retry(*engagement);
    return true;
  });
  if (!unplaced_.empty()) {
    if (auto candidates = Scout()) Place(*std::move(candidates));
  }
  const Timing& timing = context_.timing;
  // The budget for the answers may take a second to come free.
  const Nanos last = std::min(deadline_ + context_.budget.span() + timing.straggler_wait,
                              timing.Close(debt_.window) + timing.latest_finish);
  if (!context_.cluster.unpaced && context_.clock.Trace() >= last) {
    engagements_.clear();
    unplaced_.clear();
  }
}

// None while answers are awaited. Those with most room come first. It is compared only in whole
// shares, and the query's name breaks ties, so that owners who ask at once pick different peers.
std::optional<std::vector<Delegation::Candidate>> Delegation::Scout() {
  const Timing& timing = context_.timing;
  const int64_t share = std::max<int64_t>(context_.budget.share(), kLeastRoomDivisor);
  std::vector<Candidate> candidates;
  bool all_known = true;
  for (uint32_t i = 1; i <= std::min(context_.nodes(), kMaxCandidates); ++i) {
    const uint32_t node = debt_.succession.NodeAt(context_.nodes() - i);
    if (!crew_.IsFree(node)) continue;
    const bool silent = peers_.Check(node) == Peers::Health::kSilent && !context_.cluster.unpaced;
    const messages::Pong* pong = peers_.PongSince(node, scouting_since_ - timing.ping_interval);
    all_known &= pong != nullptr || silent;
    peer_failed_ |= pong == nullptr && !context_.cluster.unpaced && (silent || peers_.Slow(node));
    if (pong == nullptr || !pong->load) continue;
    const Nanos left =
        deadline_ - timing.round_trip - std::max(context_.clock.Trace(), pong->trace);
    const int64_t room = (left / context_.budget.span() + 1) * share - *pong->load;
    if (left > 0 && room >= share / kLeastRoomDivisor) candidates.push_back({node, room});
  }
  const bool waited = context_.environment.Now() - scouting_since_ > timing.round_trip;
  if (!all_known && (context_.cluster.unpaced || !waited)) return std::nullopt;
  std::ranges::stable_sort(candidates, std::greater(),
                           [share](const Candidate& one) { return (one.room - 1) / share; });
  return candidates;
}

void Delegation::Place(std::vector<Candidate> candidates) {
  const std::vector<pipeline::Slices> parts = std::exchange(unplaced_, {});
  const bool has_others = answer_tuples_ == 0 && candidates.size() >= 2 * parts.size();
  candidates.resize(std::min(candidates.size(), parts.size()));
  int64_t room = 0;
  for (const Candidate& candidate : candidates) room += candidate.room;
  if (answer_tuples_ == 0) {
    // One peer only moves the work, which pays where a failure has left no more. It needs longer.
    const size_t fewest = peer_failed_ ? 1 : 2;
    if (candidates.size() < fewest || room < kWorthwhileGain * allowance_) return;
    if (candidates.size() == 1) {
      const Timing& timing = context_.timing;
      deadline_ =
          std::max(deadline_, timing.Close(debt_.window) + timing.safe_finish - timing.round_trip);
    }
    answer_tuples_ =
        std::max(context_.budget.share() * kAnswersPercent / 100 / std::ssize(candidates),
                 kKeptFraction * kLeastAnswerTuples);
  }
  // Little would be gained by waiting for one peer, and this node can go on with the rest itself.
  if (candidates.empty() && engagements_.size() < 2) return engagements_.clear();
  spdlog::debug("{} in window {}: {} parts go to {} peers, with room for {} tuples",
                debt_.query->name, debt_.window, parts.size(), candidates.size(), room);
  for (size_t i = 0; i < candidates.size(); ++i) {
    messages::Delegate request{.query = debt_.query->name,
                               .window = debt_.window,
                               .plans = debt_.guard,
                               .from = context_.clock.Trace(),
                               .deadline = deadline_,
                               .has_others = has_others};
    for (size_t part = i; part < parts.size(); part += candidates.size()) {
      request.slices |= parts[part];
    }
    engagements_.push_back(crew_.Engage(candidates[i].node, std::move(request)));
  }
}

bool Delegation::HasFailed(const Engagement& engagement) {
  const bool unpaced = context_.cluster.unpaced;
  if (engagement.collected) {
    return context_.clock.Awake() - *engagement.collected >
           (unpaced ? context_.GrantLife() : context_.timing.straggler_wait);
  }
  if (peers_.Check(engagement.node) == Peers::Health::kSilent && !unpaced) return true;
  const messages::Pong* pong = peers_.PongSince(engagement.node, engagement.sent + 1);
  return pong != nullptr && pong->part != engagement.id;
}

// If its peer failed, rather than declined, the part gets time of its own, like a takeover.
void Delegation::Retry(const Engagement& engagement) {
  const Timing& timing = context_.timing;
  const Nanos now = context_.clock.Trace();
  const bool lost = engagement.collected && !engagement.answer;
  if (!context_.cluster.unpaced &&
      (lost || peers_.Check(engagement.node) != Peers::Health::kAble)) {
    const Nanos end =
        std::min(now + timing.finish, timing.Close(debt_.window) + timing.takeover_finish);
    deadline_ = std::max(deadline_, end - timing.round_trip);
  }
  if (deadline_ - now < timing.shortest_run) return;
  scouting_since_ = context_.environment.Now();
  unplaced_.push_back(engagement.slices);
}

Nanos Delegation::DueAt(const Engagement& engagement) const {
  if (engagement.collected) return kNever;
  const messages::Pong* pong = peers_.PongSince(engagement.node, engagement.sent);
  if (pong != nullptr && pong->part == engagement.id && pong->part_ready) return *pong->part_ready;
  return context_.cluster.unpaced ? kNever : deadline_;
}

bool Delegation::IsDue(const Engagement& engagement) const {
  return DueAt(engagement) <= context_.clock.Trace();
}

std::optional<Nanos> Delegation::NextEvent() const {
  if (!unplaced_.empty()) return std::nullopt;
  Nanos next = kNever;
  for (const auto& engagement : engagements_) {
    if (peers_.PongSince(engagement->node, engagement->sent + 1) == nullptr) return std::nullopt;
    next = std::min(next, DueAt(*engagement));
  }
  const bool awaits_budget = next <= context_.clock.Trace();
  return awaits_budget ? context_.clock.Trace() + context_.budget.span() : next;
}

int64_t Delegation::Wanted() const {
  return answer_tuples_ *
         std::ranges::count_if(engagements_, [this](const auto& one) { return IsDue(*one); });
}

// Only what is taken in during the last second can be in the answers' way.
Claim Delegation::ClaimAfter(int64_t spent) const {
  const auto awaited =
      std::ranges::count_if(engagements_, [](const auto& one) { return !one->collected; });
  const int64_t wanted = Wanted();
  return {.spent = spent,
          .reserved = spent + awaited * answer_tuples_ / kKeptFraction,
          .parked = awaited == 0,
          .wanted = wanted,
          .least = wanted / kKeptFraction,
          .wants_more_soon =
              awaited > 0 && context_.clock.Trace() + context_.budget.span() > deadline_};
}

void Delegation::Collect(int64_t grant) {
  const int64_t due = Wanted() / answer_tuples_;
  if (due == 0 || grant == 0) return;
  for (const auto& engagement : engagements_) {
    if (IsDue(*engagement)) crew_.Collect(engagement, grant / due);
  }
}

}  // namespace needlepoint::stream
