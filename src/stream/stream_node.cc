#include "stream/stream_node.h"

#include "packet/timeline.h"

namespace needlepoint::stream {
namespace {

constexpr messages::NodeId kConductor{messages::Role::kConductor, 0};
constexpr int64_t kMostHeadroomFraction = 4;  // A quarter of the share.
// In a brisk replay.
constexpr size_t kWindowsBetweenCommits = 16;
constexpr int kWindowsBetweenReads = 16;
static_assert(2 * (kWindowsBetweenCommits + kWindowsBetweenReads) < kMaxOpenWindows);

TupleBudget MakeBudget(const net::Cluster& cluster, NodeClock& clock, const Timing& timing) {
  const int64_t nodes = cluster.config.stream_nodes;
  const int64_t share = cluster.config.budget / nodes;
  return {clock, timing, share,
          std::min(Peers::MessagesPerSecond(timing, nodes), share / kMostHeadroomFraction)};
}

}  // namespace

StreamNode::StreamNode(net::Cluster cluster, uint32_t index, net::Environment& environment,
                       store::Store& store, RunFactory make_run)
    : cluster_(std::move(cluster)),
      timing_(cluster_.config.window_length),
      clock_(environment, timing_, cluster_.unpaced),
      budget_(MakeBudget(cluster_, clock_, timing_)),
      context_{cluster_, index, environment, timing_, clock_, budget_, [this] { Wake(); }},
      book_(context_, store),
      puller_(context_),
      peers_(context_),
      crew_(context_),
      committer_(context_, book_),
      runner_(context_, std::move(make_run), book_, {puller_, peers_, crew_}, committer_) {}

void StreamNode::Start() {
  book_.Start();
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
    peers_.Reset();
    book_.Doubt();
  }
  if (clock_.Awake() > timing_.grant_life) {
    budget_.Release(std::exchange(held_for_earlier_process_, 0));
  }
  puller_.Tick();
  crew_.Tick();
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
  } else if (from_peer) {
    ReceiveFromPeer(from.index, std::move(message), bytes);
  } else if (const auto* proceed = std::get_if<messages::Proceed>(&message)) {
    if (cluster_.unpaced) Proceed(*proceed);
  }
}

void StreamNode::ReceiveFromPeer(uint32_t peer, messages::Message message, size_t bytes) {
  if (auto* part = std::get_if<messages::Part>(&message)) {
    return crew_.Receive(peer, std::move(*part), bytes);
  }
  budget_.Receive(1, bytes);
  if (const auto* ping = std::get_if<messages::Ping>(&message)) {
    pings_[peer] = *ping;
    AnswerPings();
  } else if (const auto* pong = std::get_if<messages::Pong>(&message)) {
    peers_.Receive(peer, *pong);
  } else if (auto* request = std::get_if<messages::Delegate>(&message)) {
    runner_.parts().Receive(peer, std::move(*request));
  } else if (const auto* collect = std::get_if<messages::Collect>(&message)) {
    runner_.parts().Receive(peer, *collect);
  }
}

void StreamNode::AnswerPings() {
  // Unpaced, a peer may be ahead, and the load is known only once the runs have begun.
  if (pings_.empty() || !clock_.Trusted() || begun_ != allowed_) return;
  const bool can_help = cluster_.unpaced || (Able() && held_for_earlier_process_ == 0);
  const std::optional<int64_t> load = can_help ? runner_.Load() : std::nullopt;
  for (const auto& [peer, ping] : std::exchange(pings_, {})) {
    messages::Pong pong{ping.sent, context_.environment.Now(), Able(), clock_.Trace(), load};
    runner_.Describe(peer, pong);
    context_.environment.Send({messages::Role::kStream, peer}, pong);
  }
}

bool StreamNode::Able() const { return book_.StoreWorks() && puller_.ReachesMostSwitches(); }

void StreamNode::StepPaced() {
  // Between ticks, a pause or a step of the clock has not been allowed for yet.
  if (clock_.Leaping()) return;
  // A tick early: switches hold a pull until they have sealed its window.
  const Window closed = WindowOf(clock_.Trace() + timing_.tick, timing_.window) - 1;
  book_.Advance(clock_.Trusted() ? closed : std::min(closed, book_.settled()));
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
  if (!DefersCommits()) committer_.Flush();
  committer_.Announce(runner_.Windows());
}

void StreamNode::Proceed(const messages::Proceed& proceed) {
  const Window window = proceed.window;
  if (done_ && window <= done_->window) {
    return context_.environment.Send(kConductor,
                                     window == done_->window ? *done_ : messages::Done{window});
  }
  if (allowed_ && window <= *allowed_) return;
  allowed_ = window;
  const Nanos now = context_.environment.Now();
  brisk_ = now - std::exchange(proceeded_, now) < timing_.brisk_replay &&
           cluster_.timeline.AtOrAfter(window + 1) != kNever;
  if (brisk_ && ++unread_windows_ < kWindowsBetweenReads && book_.plans().HasSeen(proceed.plans)) {
    book_.Confirm(window);
  } else {
    unread_windows_ = 0;
    book_.Doubt();
  }
  Wake();
}

// A round trip to the store for each window would take most of a brisk replay's time.
bool StreamNode::DefersCommits() const {
  return brisk_ && context_.environment.Now() - proceeded_ < timing_.brisk_replay &&
         committer_.WindowsHeld() < kWindowsBetweenCommits;
}

void StreamNode::StepUnpaced() {
  const bool done = done_ && done_->window == allowed_;
  if (!allowed_ || (done && runner_.parts().Empty() && committer_.Idle())) return;
  book_.Advance(*allowed_);
  const Window oldest = OldestOwnDebt();
  running_ = std::min(oldest, *allowed_);
  if (book_.Verified(running_) && book_.Listed(running_)) {
    clock_.SkipTo(timing_.Close(running_));
    runner_.Begin(running_, true);
    begun_ = running_;
  }
  Work(running_);

  const std::optional<Nanos> next = runner_.NextEvent();
  if (next && budget_.outstanding() == 0 && !waking_) {
    clock_.SkipTo(std::min(*next, budget_.NextRelease().value_or(kNever)));
    Wake();
  }
  if (done) return ReportHelp();
  if (oldest != kNever || !(committer_.Idle() || DefersCommits())) return;
  if (!book_.Verified(*allowed_) || !book_.Listed(*allowed_)) return;
  done_ = {.window = *allowed_, .usage = budget_.TakeUsage()};
  done_->usage.window = *allowed_;
  done_->usage.entries = committer_.TakeEntries();
  context_.environment.Send(kConductor, *done_);
}

// Of those that are not yet computed.
Window StreamNode::OldestOwnDebt() const {
  Window oldest = kNever;
  for (const Account* account : book_.Watched()) {
    const auto own = std::ranges::find_if(account->debts, [&](const Debt& debt) {
      return debt.rank == 0 && !committer_.Holds(debt);
    });
    if (own != account->debts.end()) oldest = std::min(oldest, own->window);
  }
  return oldest;
}

// What was taken in for peers, after the node's own work was done.
void StreamNode::ReportHelp() {
  if (runner_.parts().Unfinished() > 0) return;
  messages::UsageReport report = budget_.TakeUsage();
  report.window = *allowed_;
  if (report.tuples > 0) context_.environment.Send(kConductor, std::move(report));
}

}  // namespace needlepoint::stream
