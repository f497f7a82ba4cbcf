#include "switch/plan_subscriber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "base/compress.h"
#include "base/hash.h"
#include "store/shared_plans.h"

namespace needlepoint::switches {
namespace {

using protocol::kPlannersHeard;
using protocol::kWatchPeriod;
using protocol::Role;

constexpr Nanos kFirstRetry = 20 * kMillisecond;  // Nodes that start together find each other soon.
constexpr Nanos kLongestSilence = 2 * kWatchPeriod;
// Over a round trip to a far relay, and well under the lead that planners give a plan.
constexpr Nanos kFetchPatience = 300 * kMillisecond;
constexpr Nanos kFirstFetchPatience = 1'500 * kMillisecond;  // Every switch may want it whole.
constexpr int kMostFetchDoublings = 3;

std::vector<uint32_t> Indexes(int64_t count) {
  std::vector<uint32_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

// The entry in force in `window`, or the end.
auto InForce(auto& plans, Window window) {
  const auto after = plans.upper_bound(window);
  return after == plans.begin() ? plans.end() : std::prev(after);
}

absl::StatusOr<store::StoredPlan> Decode(const protocol::PlanProgram& program, Window from,
                                         const store::PlanBytes* base) {
  NP_ASSIGN_OR_RETURN(std::string bytes,
                      program.base == 0 ? Decompress(program.packed, program.size)
                                        : ApplyPatch(base->program, program.packed, program.size));
  return store::DecodeShared(from, {std::move(bytes)});
}

}  // namespace

PlanSubscriber::PlanSubscriber(runtime::Environment& environment, const Config& config,
                               uint32_t seat)
    : environment_(environment) {
  for (uint32_t i = 0; i < std::min(kPlannersHeard, config.planner_nodes); ++i) {
    sources_.push_back({Role::kPlanner, Indexes(config.planner_nodes), seat + i});
  }
  sources_.push_back({Role::kStream, Indexes(config.stream_nodes), seat});
}

void PlanSubscriber::Start() {
  for (Source& source : sources_) Watch(source);
}

bool PlanSubscriber::HasPlanner() const {
  return std::ranges::any_of(sources_, [](const Source& source) {
    return source.role == Role::kPlanner && source.silence < kWatchPeriod / 2;
  });
}

void PlanSubscriber::Watch(Source& source) {
  const bool is_planner = source.role == Role::kPlanner;
  if (!is_planner && HasPlanner()) {
    source.revision = 0;
    return environment_.After(kWatchPeriod, [this, &source] { Watch(source); });
  }
  if (source.silence >= kLongestSilence) {
    source.turn += is_planner ? sources_.size() - 1 : 1;
    source.silence = kWatchPeriod / 2;
  }
  const auto seals = is_planner ? seals_.TakeNews(source.seals_told) : std::nullopt;
  environment_.Send(source.id(), protocol::WatchPlans{revision_, dropped_, seals});
  const Nanos gap = is_planner && listed_.empty() && !source.in_touch
                        ? std::clamp(source.silence, kFirstRetry, kWatchPeriod)
                        : kWatchPeriod;
  source.in_touch = false;
  environment_.After(gap, [this, &source, gap] {
    source.silence = source.in_touch ? 0 : source.silence + gap;
    Watch(source);
  });
}

bool PlanSubscriber::Receive(protocol::NodeId from, protocol::Message& message) {
  if (const auto* list = std::get_if<protocol::PlanList>(&message)) {
    Note(from, *list);
  } else if (auto* program = std::get_if<protocol::PlanProgram>(&message)) {
    Unpack(std::move(*program));
  } else {
    return false;
  }
  return true;
}

void PlanSubscriber::Note(protocol::NodeId from, const protocol::PlanList& list) {
  for (Source& source : sources_) {
    if (source.id() != from) continue;
    source.in_touch |= list.fresh;
    source.revision = list.revision;
  }
  if (origin_ && (!list.origin || (list.origin != origin_ && !list.fresh))) return;
  // Revisions count only within one origin: a restored store goes back to lower ones.
  const bool moved = std::exchange(origin_, list.origin) != list.origin;
  if (moved) revision_ = 0;
  if (list.revision == revision_ && listed_.contains(list.oldest)) {
    listed_.erase(listed_.begin(), listed_.find(list.oldest));
    FetchNext();
  }
  if (list.revision > revision_ && !list.plans.empty()) {
    revision_ = list.revision;
    listed_ = {list.plans.begin(), list.plans.end()};
    // A restore can undo plans. Those before the first listed one have only grown old.
    std::erase_if(loaded_, [this](const auto& entry) {
      return entry.first > FirstFrom() && !listed_.contains(entry.first);
    });
    FetchNext();
  } else if (!moved) {
    return;
  }
  on_change_();
}

void PlanSubscriber::NeedFrom(Window window) {
  needed_from_ = window;
  // The fallback of LatestLoaded stays until its successor is loaded.
  if (const auto kept = InForce(loaded_, window); kept != loaded_.end()) {
    loaded_.erase(loaded_.begin(), kept);
  }
  FetchNext();
}

std::shared_ptr<const plan::Plan> PlanSubscriber::At(Window window) const {
  const auto listed = InForce(listed_, window);
  if (listed == listed_.end()) return nullptr;
  const auto loaded = loaded_.find(listed->first);
  return loaded != loaded_.end() && loaded->second.body == listed->second ? loaded->second.plan
                                                                          : nullptr;
}

std::shared_ptr<const plan::Plan> PlanSubscriber::LatestLoaded(Window window) const {
  if (auto plan = At(window)) return plan;
  const auto loaded = InForce(loaded_, window);
  return loaded == loaded_.end() ? nullptr : loaded->second.plan;
}

std::map<Window, std::string>::const_iterator PlanSubscriber::NextWanted() const {
  if (!needed_from_) return listed_.end();
  auto next = InForce(listed_, std::max(*needed_from_, FirstFrom()));
  while (next != listed_.end() && At(next->first)) ++next;
  return next;
}

// One at a time, so that each is a patch for the last.
void PlanSubscriber::FetchNext() {
  const auto wanted = NextWanted();
  const std::string body = wanted == listed_.end() ? "" : wanted->second;
  if (unpacking_ || std::exchange(fetching_, body) == body) return;
  ++fetches_;
  if (!body.empty()) Fetch(0);
}

// A switch's first planner is asked first even if another was quicker to list the plan, which
// spreads the load.
void PlanSubscriber::Fetch(int attempt) {
  std::vector<protocol::NodeId> holders;
  for (const Source& source : sources_) {
    const bool is_first = &source == sources_.data() && source.silence == 0;
    if (is_first || source.revision == revision_) holders.push_back(source.id());
  }
  if (!holders.empty()) {
    environment_.Send(holders[attempt % holders.size()],
                      protocol::FetchPlan{fetching_, base_hash_});
  }
  const Nanos patience = base_ ? kFetchPatience : kFirstFetchPatience;
  environment_.After(patience << std::min(attempt, kMostFetchDoublings),
                     [this, attempt, fetch = fetches_] {
                       if (fetch == fetches_) Fetch(attempt + 1);
                     });
}

void PlanSubscriber::Unpack(protocol::PlanProgram program) {
  const bool applies = program.base == 0 || program.base == base_hash_;
  if (unpacking_ || fetching_.empty() || program.body != fetching_ || !applies) return;
  spdlog::debug("got the plan for window {}: {} bytes, {}", NextWanted()->first,
                program.packed.size(), program.base == 0 ? "whole" : "as a patch");
  unpacking_ = true;
  ++fetches_;
  const auto stored = std::make_shared<absl::StatusOr<store::StoredPlan>>();
  environment_.Offload([stored, program = std::move(program), from = NextWanted()->first,
                        base = base_] { *stored = Decode(program, from, base.get()); },
                       [this, stored] {
                         const auto resume = [this] {
                           unpacking_ = false;
                           fetching_.clear();
                           FetchNext();
                         };
                         if (!stored->ok()) {
                           spdlog::error("cannot load a plan: {}",
                                         std::string(stored->status().message()));
                           base_hash_ = 0;
                           return environment_.After(kWatchPeriod, resume);
                         }
                         Keep(fetching_, std::move(**stored));
                         resume();
                         on_change_();
                       });
}

void PlanSubscriber::Keep(const std::string& body, store::StoredPlan stored) {
  base_ = std::move(stored.bytes);
  base_hash_ = HashBytes(base_->program);
  loaded_[stored.plan->from] = {body, stored.plan};
  if (At(kNever) != stored.plan) return;
  std::vector<uint32_t> streams;
  for (uint32_t id = 0; id < stored.plan->members.streams.size(); ++id) {
    if (stored.plan->members.streams[id].ServesFrom(stored.plan->from)) streams.push_back(id);
  }
  if (!streams.empty()) sources_.back().choices = std::move(streams);
  on_members_(stored.plan->members);
}

}  // namespace needlepoint::switches
