#include "stream/stream_node.h"

#include "packet/timeline.h"
#include "plan/witnesses.h"

namespace needlepoint::stream {
namespace {

constexpr int kRelayPeriods = 3;    // Without a word, after which switches have planners again.
constexpr Nanos kRestFraction = 4;  // Of a step's time.

// Until a plan names them.
Roster FirstRoster(const runtime::Cluster& cluster) {
  const plan::Members members = plan::FirstMembers(cluster.topology, cluster.config.stream_nodes);
  return {members.SwitchesIn(0), members.StreamsIn(0)};
}

}  // namespace

StreamNode::StreamNode(runtime::Cluster cluster, uint32_t index, runtime::Environment& environment,
                       store::Store& store, RunFactory make_run)
    : cluster_(std::move(cluster)),
      timing_(cluster_.config.window_length, cluster_.config.switch_wait),
      time_(cluster_, environment, store),
      clock_(time_, timing_),
      budget_(clock_, timing_, cluster_.config.budget / cluster_.config.stream_nodes),
      roster_(FirstRoster(cluster_)),
      context_{cluster_,
               index,
               time_,
               timing_,
               clock_,
               budget_,
               roster_,
               [this] { Wake(); },
               std::bind_front(&StreamNode::Tell, this)},
      results_(context_, store),
      puller_(context_, time_),
      peers_(context_, puller_.links()),
      log_(context_, puller_.links(), results_),
      committer_(context_, results_, log_),
      look_ahead_(context_, results_, puller_, committer_),
      runner_(context_, std::move(make_run), results_, puller_, peers_, committer_, log_) {}

void StreamNode::Start() {
  time_.Start();
  results_.Start();
  FollowMembers(Closing());
  HoldForEarlierProcess();
  context_.environment.After(timing_.tick, [this] { Tick(); });
}

// A process that this one replaces may have used the last second's share, and answers to its pulls
// may still arrive. Before the first window's close, it can only have sent probes.
void StreamNode::HoldForEarlierProcess() {
  const bool early = cluster_.timeline.AtOrAfter(0) > Closing();
  const int64_t probes = (timing_.grant_life / timing_.probe_interval + 1) * context_.switches();
  held_for_earlier_process_ = early ? std::min(probes, budget_.share()) : budget_.share();
  budget_.Grant(held_for_earlier_process_);
  if (!early) digests_.HoldForEarlierProcess();
  held_for_slow_links_ = early ? 0 : puller_.MostSlowCredit();
  held_for_earlier_process_ -= held_for_slow_links_;
}

void StreamNode::Tick() {
  context_.environment.After(timing_.tick, [this] { Tick(); });
  if (clock_.Tick()) {
    log_.NotePause();
    runner_.parts().MakeUpForPause();
    peers_.Reset();
    results_.Doubt();
  }
  if (clock_.Awake() > timing_.grant_life) {
    budget_.Release(std::exchange(held_for_earlier_process_, 0));
  }
  if (held_for_slow_links_ > 0 && held_for_earlier_process_ == 0 &&
      (clock_.Awake() > timing_.grant_life + timing_.slow_link_grace ||
       puller_.links().HasHeardAll())) {
    budget_.Release(std::exchange(held_for_slow_links_, 0));
  }
  puller_.Tick();
  if (time_.NotAhead()) {
    peers_.AskAround();
    results_.PassOver(peers_.FailedPredecessors(IsAble()));
  }
  AnswerPings();
  Step();
}

void StreamNode::Wake() {
  if (std::exchange(waking_, true)) return;
  context_.environment.After(0, [this] {
    waking_ = false;
    Step();
  });
}

void StreamNode::Receive(protocol::NodeId from, protocol::Message message, size_t bytes) {
  if (auto* report = std::get_if<protocol::Report>(&message)) {
    if (from.role == protocol::Role::kSwitch)
      puller_.Receive(from.index, std::move(*report), bytes);
  } else if (const auto* digests = std::get_if<protocol::Digests>(&message)) {
    if (from.role == protocol::Role::kSwitch) digests_.Receive(from.index, *digests, bytes);
  } else if (auto* peer = std::get_if<protocol::PeerMessage>(&message)) {
    if (from.role != protocol::Role::kStream) return;
    const auto* part = std::get_if<protocol::PartReport>(peer);
    budget_.Receive(part != nullptr ? part->Tuples() : 1, bytes);
    ReceiveFromPeer(from.index, std::move(*peer));
  } else if (const auto* order = std::get_if<protocol::SetTime>(&message)) {
    budget_.Receive(1, bytes);
    if (from.role == protocol::Role::kConductor) time_.Hear(*order);
  } else if (std::holds_alternative<protocol::WatchPlans>(message) ||
             std::holds_alternative<protocol::FetchPlan>(message)) {
    budget_.Receive(1, bytes);  // The process's plan relay answers it.
    relays_until_ = clock_.Awake() + kRelayPeriods * protocol::kWatchPeriod;
  }
}

void StreamNode::Tell(uint32_t node, protocol::PeerMessage message) {
  if (node == context_.index) return ReceiveFromPeer(node, std::move(message));
  context_.environment.Send({protocol::Role::kStream, node}, std::move(message));
}

void StreamNode::ReceiveFromPeer(uint32_t peer, protocol::PeerMessage message) {
  if (const auto* ping = std::get_if<protocol::Ping>(&message)) {
    pings_[peer] = *ping;
    peers_.NotePing(peer);
    AnswerPings();
  } else if (const auto* pong = std::get_if<protocol::Pong>(&message)) {
    peers_.Receive(peer, *pong);
  } else if (auto* assign = std::get_if<protocol::Assign>(&message)) {
    runner_.parts().Receive(peer, std::move(*assign));
  } else if (const auto* collect = std::get_if<protocol::Collect>(&message)) {
    runner_.parts().Receive(peer, *collect);
  } else {
    runner_.Receive(peer, std::get<protocol::PartReport>(std::move(message)));
  }
}

void StreamNode::AnswerPings() {
  if (pings_.empty() || !time_.NotAhead()) return;
  const bool reaches = puller_.links().ReachesSwitches();
  for (const auto& [peer, ping] : std::exchange(pings_, {})) {
    protocol::Pong pong{ping.sent, context_.environment.Now(), reaches, reaches && IsAble()};
    puller_.links().Testify(ping.unheard, pong);
    Tell(peer, std::move(pong));
  }
}

bool StreamNode::IsAble() const {
  return puller_.links().ReachesSwitches() && results_.StoreWorks();
}

// To a node that is cut off from everything, all its peers seem to have failed. It would take their
// queries, and its throttled results could beat their exact ones.
void StreamNode::NoteReturn() {
  const bool isolated = !puller_.links().ReachesSwitches() && !results_.StoreWorks();
  if (!std::exchange(isolated_, isolated) || isolated) return;
  peers_.Reset();
  runner_.ForgivePeers();
}

// The latest window that has closed, or is about to.
Window StreamNode::Closing() const {
  return WindowOf(clock_.Trace() + timing_.place_lead, timing_.window) - 1;
}

std::vector<std::string> StreamNode::Problems() {
  constexpr Window kWindowsToComplain = 5;
  const auto plan = results_.plans().LatestLoaded(kNever);
  if (!plan) return {};
  return puller_.recounts().Problems(Closing() - kWindowsToComplain, plan->members.topology);
}

void StreamNode::FollowMembers(Window closing) {
  const auto latest = cluster_.unpaced ? nullptr : results_.plans().LatestLoaded(kNever);
  if (const RosterSource source(closing, latest.get());
      latest && std::exchange(witnesses_of_, source) != source) {
    time_.Follow(latest->members, latest->drains, latest->from);
  }
  const auto plan = results_.plans().LatestLoaded(closing);
  const RosterSource source(closing, plan.get());
  if (plan && std::exchange(roster_of_, source) != source) {
    const bool was_cut_off = !puller_.links().ReachesSwitches();
    const Roster before = std::exchange(
        roster_, {plan->members.SwitchesIn(closing), plan->members.StreamsIn(closing),
                  plan::WitnessesIn(plan->members, plan->drains, closing), plan->members.level});
    if (plan->members.share) budget_.SetLimit(*plan->members.share);
    peers_.SetOwnedQueries(
        std::ranges::count(plan->queries, context_.index, &plan::PlannedQuery::owner));
    // While a switch was out it may have been off, and no peer was asked whether it hears it.
    // If it makes this node seem to reach most, that must not put the blame on the others.
    for (const uint32_t index : roster_.witnesses) {
      if (before.IsWitness(index)) continue;
      was_cut_off ? puller_.links().ForgiveSilence() : puller_.links().ForgiveSilence(index);
    }
  }
  const int64_t nodes = context_.nodes();
  // Without planners, each switch watches and fetches plans at one of the nodes.
  const int64_t relayed =
      clock_.Awake() < relays_until_ ? 2 * (context_.switches() / nodes + 1) : 0;
  const int64_t needed = relayed + peers_.MessagesPerSecond() +
                         Placer::OffersPerSecond(budget_.limit(), nodes) + results_.NearCount();
  budget_.SetHeadroom(needed, digests_.Headroom());
}

void StreamNode::Step() {
  // Between ticks, a pause or a step of the clock has not been allowed for yet.
  if (resting_ || clock_.Leaping()) return;
  const Window closing = Closing();
  results_.Advance(time_.NotAhead() ? closing : std::min(closing, results_.settled()));
  const Nanos began = context_.environment.Now();
  time_.NotAhead() ? digests_.Advance() : digests_.Forget();
  log_.NoteReach();
  NoteReturn();
  FollowMembers(closing);  // The headroom then allows for all their credits.
  if (time_.NotAhead()) {
    look_ahead_.Advance();
    const bool reaches = puller_.links().ReachesSwitches();
    runner_.Begin(closing, IsAble());
    runner_.Advance(closing, reaches && held_for_earlier_process_ == 0);
  } else {
    runner_.AbandonAll();
  }
  puller_.Flush();
  std::ranges::for_each(runner_.parts().Jobs(), &Job::NoteWait);
  committer_.Flush();
  committer_.Announce(runner_.Windows());
  if (time_.NotAhead()) ReportUsageIfDue(closing);
  RestAfter(context_.environment.Now() - began);
}

// A call to the store takes dozens of turns of the event loop. With a long step between each two, a
// backlog would be committed more slowly than it grows.
void StreamNode::RestAfter(Nanos work) {
  if (work < timing_.tick / 2) return;
  resting_ = true;
  context_.environment.After(std::min(work / kRestFraction, 2 * timing_.tick), [this] {
    resting_ = false;
    Step();
  });
}

// A node that commits nothing has still taken in tuples.
void StreamNode::ReportUsageIfDue(Window closing) {
  if (cluster_.timeline.Contains(closing - 1)) last_closed_ = closing - 1;
  if (!runner_.parts().Empty() || !committer_.Idle()) return;
  std::optional<Window> window = runner_.parts().TakeHelped();
  if (!window && clock_.Awake() - committer_.last_report() > timing_.window * 3 / 2) {
    window = last_closed_;
  }
  if (window) committer_.ReportUsage(*window);
}

Nanos StreamNode::QuietUntil() const {
  const Nanos now = clock_.Trace();
  const Window closing = Closing();
  const bool unlisted = !results_.Listed(closing) && cluster_.timeline.AtOrAfter(0) <= closing;
  if (runner_.InvolvesPeers() || !committer_.Idle() || unlisted) return now;
  if (const std::set<Window> windows = runner_.Windows(); !windows.empty()) {
    return std::max(now, timing_.Close(*windows.begin()));
  }
  const Window next = cluster_.timeline.AtOrAfter(closing + 1);
  return next == kNever ? kNever : timing_.Close(next) - timing_.place_lead;
}

}  // namespace needlepoint::stream
