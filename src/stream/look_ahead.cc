#include "stream/look_ahead.h"

#include <algorithm>
#include <deque>

#include "packet/timeline.h"
#include "program/limits.h"

namespace needlepoint::stream {
namespace {

// Each post takes a tuple from every switch in every window, so few nodes have one.
constexpr int64_t kNodesPerPost = 8;
constexpr int64_t kMostPosts = 8;

// Of the share. A round takes what is free, within these.
constexpr int64_t kLeastRoundFraction = 16;
constexpr int64_t kMostRoundFraction = 4;

// A `top` has no threshold, so it is watched at the one that the plan expects it to find.
bounds::SplitQuery AsWatched(const plan::PlannedQuery& query) {
  bounds::SplitQuery split = query.split;
  if (query.leader) split.leaves[query.leader->leaf].threshold = query.leader->threshold;
  return split;
}

}  // namespace

void LookAhead::Advance() {
  const Timing& timing = context_.timing;
  const Window open = WindowOf(context_.clock.Trace(), timing.window);
  const Nanos to_close = -context_.SinceClose(open);
  const bool has_time = to_close > timing.last_look_lead;
  if (open != window_) Conclude();
  if (open != window_ && has_time && to_close <= timing.look_lead) Begin(open);
  if (!lookout_) return;
  const bool answered = !questions_ || questions_->awaited() == 0;
  if (!has_time) {
    if (answered || to_close <= timing.last_look_lead - timing.round_trip / 2) Conclude();
  } else if (answered || context_.clock.Awake() >= round_due_) {
    Ask();
    if (questions_->awaited() == 0) Conclude();
  }
}

void LookAhead::Conclude() {
  if (!lookout_) return;
  const std::vector<program::Focus> focus = lookout_->Focus();
  if (!focus.empty()) committer_.TellSwitches(*window_ + 1, focus);
  questions_.reset();
  lookout_.reset();
}

void LookAhead::Begin(Window window) {
  const Config& config = context_.cluster.config;
  const std::vector<uint32_t>& nodes = context_.roster.nodes;
  const auto self = std::ranges::find(nodes, context_.index);
  if (!config.levers.look_ahead || !config.levers.pins || self == nodes.end() ||
      !context_.cluster.timeline.Contains(window) ||
      !context_.cluster.timeline.Contains(window + 1)) {
    return;
  }
  // Posts move on every window, so that a dead node costs each of them little.
  const int64_t posts = std::clamp<int64_t>(context_.nodes() / kNodesPerPost, 1, kMostPosts);
  const int64_t post = (self - nodes.begin() + window * posts) % context_.nodes();
  const auto plan = post < posts ? results_.plans().LatestLoaded(window) : nullptr;
  if (!plan) return;
  if (std::exchange(plan_, plan) != plan)
    read_time_ = program::ReadTime(plan->program, config.limits);
  if (-context_.SinceClose(window) > context_.timing.look_lead - read_time_) return;
  window_ = window;
  std::deque<bounds::SplitQuery> tops;
  std::vector<const bounds::SplitQuery*> queries;
  for (const plan::PlannedQuery& query : plan_->queries) {
    if (query.split.period.LastOf(window) != window) continue;  // Pins change between periods.
    queries.push_back(bounds::LeafWithThreshold(query.split) != nullptr
                          ? &query.split
                          : &tops.emplace_back(AsWatched(query)));
  }
  std::vector<uint32_t> switches = context_.roster.switches;
  std::erase_if(switches,
                [&](uint32_t s) { return puller_.links().StateOf(s) == Links::State::kSilent; });
  lookout_.emplace(plan_->program, queries, window, std::move(switches),
                   fetch::Post{static_cast<uint32_t>(post), static_cast<uint32_t>(posts)});
}

void LookAhead::Ask() {
  const int64_t share = context_.budget.share();
  const int64_t room = std::clamp(context_.budget.Available(), share / kLeastRoundFraction,
                                  share / kMostRoundFraction);
  std::vector<std::vector<program::Ask>> asks;
  for (auto& [s, ask] : lookout_->Next(room)) {
    asks.resize(std::max<size_t>(asks.size(), s + 1));
    asks[s].push_back(std::move(ask));
  }
  questions_.emplace(context_, puller_.links(), asks.size());
  // The pull must not wait for the open window's seal.
  const auto round = std::make_shared<Round>(*window_ - 1, std::move(asks));
  round->previews = true;
  for (SwitchRequest& request : round->requests)
    request.expected = static_cast<double>(request.Cost());
  questions_->Open(round, [this](const SwitchRequest& request) {
    for (const program::Section& section : request.pieces)
      lookout_->Absorb(request.switch_index, section);
    if (questions_->awaited() == 0) context_.wake();
  });
  puller_.Add(*round);
  round_due_ = context_.clock.Awake() + context_.timing.round_trip * 3 / 4;
}

}  // namespace needlepoint::stream
