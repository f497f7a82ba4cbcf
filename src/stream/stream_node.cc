#include "stream/stream_node.h"

#include "packet/timeline.h"

namespace needlepoint::stream {
namespace {

constexpr messages::NodeId kConductor{messages::Role::kConductor, 0};
constexpr int64_t kMostHeadroomFraction = 4;  // A quarter of the share.

TupleBudget MakeBudget(const net::Cluster& cluster, const NodeClock& clock, const Timing& timing) {
  const int64_t nodes = cluster.config.stream_nodes;
  const int64_t share = cluster.config.budget / nodes;
  return {clock, timing, share,
          std::min(Standby::MessagesPerSecond(timing, nodes), share / kMostHeadroomFraction)};
}

}  // namespace

StreamNode::StreamNode(net::Cluster cluster, uint32_t index, net::Environment& environment,
                       store::Store& store, RunFactory make_run)
    : cluster_(std::move(cluster)),
      timing_(cluster_.config.window_length),
      clock_(environment, timing_, cluster_.unpaced),
      budget_(MakeBudget(cluster_, clock_, timing_)),
      context_{cluster_, index, environment, timing_, clock_, budget_, [this] { Wake(); }},
      ledger_(context_, store),
      puller_(context_),
      standby_(context_, ledger_),
      committer_(context_, ledger_),
      runner_(context_, std::move(make_run), ledger_, puller_, standby_, committer_) {}

void StreamNode::Start() {
  ledger_.Start();
  if (!cluster_.unpaced) HoldForEarlierProcess();
  context_.environment.After(timing_.tick, [this] { Tick(); });
}

// A process that this one replaces may have used the last second's share, and answers to its pulls
// may still arrive. Before the first window's close, it can only have sent probes.
void StreamNode::HoldForEarlierProcess() {
  const Window first = cluster_.timeline.AtOrAfter(0);
  const bool early = first > WindowOf(clock_.Trace() + timing_.tick, timing_.window) - 1;
  const int64_t probes = (timing_.grant_life / timing_.probe_interval + 1) * context_.switches();
  held_for_earlier_process_ = early ? std::min(probes, budget_.share()) : budget_.share();
  budget_.Grant(held_for_earlier_process_);
}

void StreamNode::Tick() {
  context_.environment.After(timing_.tick, [this] { Tick(); });
  if (clock_.Tick()) {
    runner_.MakeUpForPause();
    standby_.Reset();
    ledger_.Doubt();
  }
  if (clock_.Awake() > timing_.grant_life) {
    budget_.Release(std::exchange(held_for_earlier_process_, 0));
  }
  puller_.Tick();
  AnswerPings();
  cluster_.unpaced ? StepUnpaced() : StepPaced();
}

void StreamNode::Wake() {
  if (std::exchange(waking_, true)) return;
  context_.environment.After(0, [this] {
    waking_ = false;
    cluster_.unpaced ? StepUnpaced() : StepPaced();
  });
}

void StreamNode::Receive(messages::NodeId from, messages::Message message, size_t bytes) {
  const bool from_switch = from.role == messages::Role::kSwitch && from.index < context_.switches();
  const bool from_peer = from.role == messages::Role::kStream && from.index < context_.nodes();
  if (auto* report = std::get_if<messages::Report>(&message); report && from_switch) {
    puller_.Receive(from.index, std::move(*report), bytes);
  } else if (const auto* ping = std::get_if<messages::Ping>(&message); ping && from_peer) {
    budget_.Receive(1, bytes);
    pings_[from] = *ping;
    AnswerPings();
  } else if (const auto* pong = std::get_if<messages::Pong>(&message); pong && from_peer) {
    budget_.Receive(1, bytes);
    standby_.Receive(from.index, *pong);
  } else if (const auto* proceed = std::get_if<messages::Proceed>(&message)) {
    if (cluster_.unpaced) Proceed(proceed->window);
  }
}

void StreamNode::AnswerPings() {
  if (!clock_.Trusted()) return;
  for (const auto& [peer, ping] : std::exchange(pings_, {})) {
    context_.environment.Send(peer, messages::Pong{ping.sent, context_.environment.Now(), Able()});
  }
}

bool StreamNode::Able() const { return ledger_.StoreWorks() && puller_.ReachesMostSwitches(); }

void StreamNode::StepPaced() {
  // Between ticks, a pause or a step of the clock has not been allowed for yet.
  if (clock_.Leaping()) return;
  // A tick early: switches hold a pull until they have sealed its window.
  const Window closed = WindowOf(clock_.Trace() + timing_.tick, timing_.window) - 1;
  ledger_.Advance(clock_.Trusted() ? closed : std::min(closed, ledger_.settled()));
  if (clock_.Trusted()) {
    runner_.Begin(closed, Able());
  } else {
    runner_.AbandonAll();
  }
  Work(closed);
}

void StreamNode::Work(Window closed) {
  const Nanos began = context_.environment.Now();
  runner_.Advance(closed);
  clock_.NoteWork(began);
  puller_.Flush();
  committer_.Flush();
  committer_.Announce(runner_.Windows());
}

void StreamNode::Proceed(Window window) {
  if (done_ && window <= done_->window) {
    return context_.environment.Send(kConductor,
                                     window == done_->window ? *done_ : messages::Done{window});
  }
  if (allowed_ && window <= *allowed_) return;
  allowed_ = window;
  ledger_.Doubt();
  Wake();
}

void StreamNode::StepUnpaced() {
  if (!allowed_ || (done_ && done_->window == *allowed_)) return;
  ledger_.Advance(*allowed_);
  Window oldest = kNever;
  for (const auto& [name, account] : ledger_.accounts()) {
    const auto own = std::ranges::find(account.debts, 0U, &Debt::rank);
    if (own != account.debts.end()) oldest = std::min(oldest, own->window);
  }
  if (oldest != kNever) {
    running_ = oldest;
    clock_.SkipTo(timing_.Close(running_));
    if (ledger_.Verified(running_)) runner_.Begin(running_, true);
  }
  Work(running_);

  const std::optional<Nanos> deadline = runner_.NextDeadline();
  if (deadline && budget_.outstanding() == 0 && !waking_) {
    clock_.SkipTo(std::min(*deadline, budget_.NextRelease().value_or(kNever)));
    Wake();
  }
  if (oldest != kNever || !committer_.Idle()) return;
  if (!ledger_.Verified(*allowed_) || !ledger_.Listed(*allowed_)) return;
  done_ = {.window = *allowed_, .usage = budget_.TakeUsage()};
  done_->usage.window = *allowed_;
  done_->usage.entries = committer_.TakeEntries();
  context_.environment.Send(kConductor, *done_);
}

}  // namespace needlepoint::stream
