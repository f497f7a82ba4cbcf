#include "control/clock_witness.h"

namespace needlepoint::control {
namespace {

constexpr size_t kWitnesses = 5;
constexpr Nanos kLongestWait = 300 * kMillisecond;
constexpr Nanos kTolerance = 250 * kMillisecond;

}  // namespace

void ClockWitness::Ask(std::vector<uint32_t> switches, std::function<void(Finding)> done) {
  runtime::Environment& environment = context_.environment;
  if (context_.cluster.unpaced) return done(Finding::kUndecided);
  done_ = std::move(done);
  id_ = environment.Random();
  sent_ = environment.Now();
  agreeing_.clear();
  dissenting_.clear();
  switches_ = std::move(switches);
  const size_t count = switches_.size();
  asked_ = std::min(count, kWitnesses);
  for (size_t i = 0; i < asked_; ++i) {
    const uint32_t index = switches_[(id_ % count + i * count / asked_) % count];
    environment.Send({protocol::Role::kSwitch, index},
                     protocol::Pull{.id = id_, .sent = sent_, .expires = kNever});
  }
  AskPlanners();
  environment.After(kLongestWait, [this, id = id_] {
    if (done_ && id == id_) Conclude();
  });
}

void ClockWitness::AskPlanners() {
  planners_agreeing_.clear();
  planners_behind_.clear();
  if (calendar_.reports_flowing()) return;  // They are the better check.
  for (uint32_t index = 0; index < context_.cluster.config.planner_nodes; ++index) {
    if (index == context_.index) continue;
    context_.environment.Send({protocol::Role::kPlanner, index}, protocol::Ping{sent_});
  }
}

bool ClockWitness::Agrees(Nanos reading) const {
  return sent_ - kTolerance <= reading && reading <= context_.environment.Now() + kTolerance;
}

void ClockWitness::Receive(uint32_t planner, const protocol::PeerMessage& message) {
  if (const auto* ping = std::get_if<protocol::Ping>(&message)) {
    return context_.environment.Send({protocol::Role::kPlanner, planner},
                                     protocol::Pong{ping->sent, context_.environment.Now()});
  }
  const auto* pong = std::get_if<protocol::Pong>(&message);
  if (pong == nullptr || !done_ || pong->sent != sent_) return;
  if (Agrees(pong->clock)) {
    planners_agreeing_.insert(planner);
  } else if (pong->clock < sent_) {
    planners_behind_.insert(planner);
  }
}

void ClockWitness::Receive(uint32_t switch_index, const protocol::Report& report) {
  if (!done_ || report.id != id_) return;
  (Agrees(report.clock) ? agreeing_ : dissenting_).insert(switch_index);
  if (2 * std::max(agreeing_.size(), dissenting_.size()) > asked_) Conclude();
}

void ClockWitness::Conclude() {
  // After a pause or a step in mid-question, the answers say nothing about the present.
  const Nanos took = context_.environment.Now() - sent_;
  if (took < 0 || took > 2 * kLongestWait) return Ask(switches_, std::exchange(done_, nullptr));
  std::exchange(done_, nullptr)(Judge());
}

ClockWitness::Finding ClockWitness::Judge() const {
  if (dissenting_.size() > agreeing_.size()) return Finding::kWrong;
  // Those that agree may be on this host, and share its error.
  if (2 * agreeing_.size() > asked_) return Finding::kRight;
  // Only a fast clock does lasting harm, and so the slowest planner always takes changes.
  return planners_behind_.size() > planners_agreeing_.size() ? Finding::kAheadOfPlanners
                                                             : Finding::kUndecided;
}

}  // namespace needlepoint::control
