#include "stream/replay_host.h"

#include "protocol/codec.h"

namespace needlepoint::stream {
namespace {

constexpr Nanos kStoreDelay = kMillisecond;
// Of a longer step, the node runs only the first and the last windows.
constexpr int64_t kWindowsAroundSkip = 2;

// In real time.
constexpr Nanos kStoreRetry = 100 * kMillisecond;
constexpr Nanos kProbeAfter = kSecond;
constexpr Nanos kPullLife = 3'600 * kSecond;
// After so many, the report may be too large to send, which the node has to find out.
constexpr int kMostLosses = 2;

}  // namespace

ReplayHost::ReplayHost(const runtime::Cluster& cluster, uint32_t index, runtime::Environment& real,
                       store::Store& store, RunFactory make_run)
    : timing_(cluster.config.window_length),
      topology_(cluster.topology),
      real_(real),
      store_(store),
      skipped_(timing_.FirstMoment(cluster.timeline.AtOrAfter(0))),
      stepped_{.until = skipped_},
      node_(cluster, index, *this, *this, std::move(make_run)) {}

void ReplayHost::Start() {
  node_.Start();
  ProbeLateSwitches();
}

ReplayHost::SharedEvent ReplayHost::Schedule(Nanos delay, std::string waits_for) {
  auto event = std::make_shared<Event>(Event{.waits_for = std::move(waits_for)});
  events_.emplace(elapsed_ + std::max<Nanos>(delay, 0), event);
  return event;
}

void ReplayHost::Allow(const SharedEvent& event, std::function<void()> run) {
  *event = {std::move(run)};
  Proceed();
}

void ReplayHost::After(Nanos delay, std::function<void()> callback) {
  Schedule(delay, "")->run = std::move(callback);
}

void ReplayHost::Offload(std::function<void()> work, std::function<void()> done) {
  real_.Offload(std::move(work), [this, event = Schedule(0, "its own computing"),
                                  done = std::move(done)] { Allow(event, done); });
}

// Time stands still for each piece of work, so none can delay another.
void ReplayHost::OffloadApart(size_t, std::function<void()> work, std::function<void()> done) {
  Offload(std::move(work), std::move(done));
}

void ReplayHost::Run(store::Txn txn, std::function<void(absl::StatusOr<store::TxnResult>)> done) {
  Transact(std::move(txn), false, Schedule(kStoreDelay, "the store"), std::move(done));
}

void ReplayHost::Transact(store::Txn txn, bool repeated, const SharedEvent& event,
                          std::function<void(absl::StatusOr<store::TxnResult>)> done) {
  store_.Run(txn, [=, this](absl::StatusOr<store::TxnResult> result) {
    if (result.ok()) {
      result->repeated |= repeated;
      return Allow(event,
                   [done, result = std::move(result)]() mutable { done(std::move(result)); });
    }
    event->waits_for = fmt::format("the store ({})", std::string(result.status().message()));
    real_.After(kStoreRetry, [=, this] { Transact(txn, true, event, done); });
  });
}

void ReplayHost::Wait(store::KeyRange range, store::Revision after,
                      std::function<void(absl::StatusOr<store::Changes>)> done) {
  store_.Wait(std::move(range), after, [this, done = std::move(done)](const auto& changes) {
    Allow(Schedule(0, ""), [done, changes] { done(changes); });
  });
}

void ReplayHost::Compact(store::Revision revision) { store_.Compact(revision); }

void ReplayHost::Send(protocol::NodeId to, protocol::Message message) {
  if (auto* peer = std::get_if<protocol::PeerMessage>(&message)) {
    stepped_.mail.push_back({to.index, std::move(*peer)});
  } else if (auto* pull = std::get_if<protocol::Pull>(&message)) {
    const Nanos delay = DelayOf(to.index, pull->window);
    const Nanos answered = std::max(Now() + timing_.one_way, timing_.Close(pull->window) + delay);
    const bool lapses = delay > 0 && answered > pull->expires;
    // A switch begins a window, and so may go down, `one_way` early: see ReplayClock.
    if (unreachable_(to.index, Now() + timing_.one_way, answered + 2 * timing_.one_way)) return;
    if (lapses && pull->wants_excuse) Excuse(to, *pull);
    const SharedEvent arrival = Schedule(answered + timing_.one_way - Now(), "a switch");
    Launch({to, std::move(*pull), answered, arrival, lapses});
  } else if (const Nanos arrives = Now() + timing_.one_way;
             to.role != protocol::Role::kSwitch || !unreachable_(to.index, arrives, arrives)) {
    real_.Send(to, std::move(message));
  }
}

// The switch's process does not wait for its late seal, so this says what it would have.
void ReplayHost::Excuse(protocol::NodeId from, const protocol::Pull& pull) {
  const protocol::Report excuse{
      .id = pull.id, .clock = pull.expires, .only_clock = true, .unsealed = true};
  After(pull.expires + timing_.one_way - Now(), [=, this] { node_.Receive(from, excuse, 0); });
}

Nanos ReplayHost::DelayOf(uint32_t switch_index, Window window) const {
  const auto delay = delays_.find(switch_index);
  return delay == delays_.end() ? 0 : delay->second(window);
}

void ReplayHost::Launch(Flight flight) {
  const uint64_t id = flight.pull.id = flight.losses == 0 ? flight.id : real_.Random();
  flight.sent = flight.pull.sent = real_.Now();
  flight.pull.earliest = protocol::Pull{}.earliest;
  flight.pull.expires = flight.sent + kPullLife;
  real_.Send(flight.to, flight.pull);
  flights_.emplace(id, std::move(flight));
}

// A pull that a later probe overtakes was lost.
void ReplayHost::ProbeLateSwitches() {
  real_.After(kProbeAfter, [this] { ProbeLateSwitches(); });
  const Nanos now = real_.Now();
  std::map<uint32_t, Window> late;
  for (const auto& [id, flight] : flights_) {
    if (now - flight.sent < kProbeAfter) continue;
    late[flight.to.index] = std::max(late[flight.to.index], flight.pull.window);
    flight.arrival->waits_for = "switch " + topology_.switches.at(flight.to.index).name;
  }
  for (const auto& [index, window] : late) {
    const auto probe = probes_.try_emplace(index, real_.Random(), now).first;
    real_.Send({protocol::Role::kSwitch, index},
               protocol::Pull{probe->second.first, window, now, now + kPullLife});
  }
}

void ReplayHost::Land(protocol::NodeId from, protocol::Report report, size_t bytes) {
  if (auto landed = flights_.extract(report.id)) {
    if (landed.mapped().lapses) return Allow(landed.mapped().arrival, [] {});
    report.id = landed.mapped().id;
    report.clock = landed.mapped().answered;
    return Allow(landed.mapped().arrival,
                 [this, from, bytes, report = std::move(report)]() mutable {
                   node_.Receive(from, std::move(report), bytes);
                 });
  }
  const auto probe = probes_.find(from.index);
  if (probe == probes_.end() || probe->second.first != report.id) return;
  const Nanos probed = probes_.extract(probe).mapped().second;
  std::vector<Flight> lost;
  for (auto next = flights_.begin(); next != flights_.end();) {
    const auto at = next++;
    const Flight& flight = at->second;
    if (flight.to == from && flight.sent < probed && flight.pull.window <= report.window)
      lost.push_back(std::move(flights_.extract(at).mapped()));
  }
  for (Flight& flight : lost) {
    if (++flight.losses <= kMostLosses) {
      Launch(std::move(flight));
    } else {
      *flight.arrival = {[] {}};
    }
  }
  Proceed();
}

void ReplayHost::Receive(protocol::NodeId from, protocol::Message message, size_t bytes) {
  if (auto* report = std::get_if<protocol::Report>(&message)) {
    Land(from, std::move(*report), bytes);
  } else if (auto* step = std::get_if<protocol::Step>(&message)) {
    Take(from, std::move(*step));
  }
}

void ReplayHost::Take(protocol::NodeId conductor, protocol::Step step) {
  conductor_ = conductor;
  if (step.until < stepped_.until) return;
  if (step.until == stepped_.until) {
    if (!stepping_) return real_.Send(conductor, stepped_);
    return real_.Send(conductor, protocol::Stepped{step.until, events_.begin()->second->waits_for,
                                                   stepped_.events});
  }
  stepped_ = {.until = step.until, .events = stepped_.events};
  stepping_ = true;
  const Nanos margin = kWindowsAroundSkip * std::max(timing_.window, kSecond);
  idle_until_ = step.until - Now() > 3 * margin ? elapsed_ + margin : 0;
  for (protocol::Letter& letter : step.mail) {
    const size_t bytes = protocol::EncodeMessage(letter.message).size();
    After(0, [this, bytes, letter = std::move(letter)]() mutable {
      node_.Receive({protocol::Role::kStream, letter.node}, std::move(letter.message), bytes);
    });
  }
  Proceed();
}

// The node always has a timer, so there is always an event.
void ReplayHost::Proceed() {
  while (stepping_) {
    const auto next = events_.begin();
    if (idle_until_ > 0 && next->first > idle_until_) {
      const Nanos margin = kWindowsAroundSkip * std::max(timing_.window, kSecond);
      skipped_ = stepped_.until - margin - std::exchange(idle_until_, 0);
    }
    if (next->first + skipped_ > stepped_.until) {
      elapsed_ = stepped_.until - skipped_;
      stepping_ = false;
      stepped_.quiet_until = node_.QuietUntil();
      return real_.Send(conductor_, stepped_);
    }
    if (!next->second->waits_for.empty()) return;
    elapsed_ = next->first;
    ++stepped_.events;
    events_.extract(next).mapped()->run();
  }
}

}  // namespace needlepoint::stream
