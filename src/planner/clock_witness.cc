#include "planner/clock_witness.h"

namespace needlepoint::planner {
namespace {

constexpr size_t kWitnesses = 5;
constexpr Nanos kLongestWait = 300 * kMillisecond;
constexpr Nanos kTolerance = 250 * kMillisecond;

}  // namespace

void ClockWitness::Ask(std::vector<uint32_t> switches, std::function<void(Finding)> done) {
  net::Environment& environment = context_.environment;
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
    environment.Send({messages::Role::kSwitch, index},
                     messages::Pull{.id = id_, .sent = sent_, .expires = kNever});
  }
  environment.After(kLongestWait, [this, id = id_] {
    if (done_ && id == id_) Conclude();
  });
}

void ClockWitness::Receive(uint32_t switch_index, const messages::Report& report) {
  if (!done_ || report.id != id_) return;
  const Nanos now = context_.environment.Now();
  const bool agrees = sent_ - kTolerance <= report.clock && report.clock <= now + kTolerance;
  (agrees ? agreeing_ : dissenting_).insert(switch_index);
  if (2 * std::max(agreeing_.size(), dissenting_.size()) > asked_) Conclude();
}

void ClockWitness::Conclude() {
  // After a pause or a step in mid-question, the answers say nothing about the present.
  const Nanos took = context_.environment.Now() - sent_;
  if (took < 0 || took > 2 * kLongestWait) return Ask(switches_, std::exchange(done_, nullptr));
  // Those that agree may be on this host, and share its error.
  const Finding finding = dissenting_.size() > agreeing_.size() ? Finding::kWrong
                          : 2 * agreeing_.size() > asked_       ? Finding::kRight
                                                                : Finding::kUndecided;
  std::exchange(done_, nullptr)(finding);
}

}  // namespace needlepoint::planner
