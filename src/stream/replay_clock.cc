#include "stream/replay_clock.h"

#include <algorithm>
#include <numeric>

namespace needlepoint::stream {

ReplayClock::ReplayClock(Nanos window_length, Window first_window, size_t nodes, Sender send)
    : timing_(window_length),
      send_(std::move(send)),
      now_(timing_.FirstMoment(first_window)),
      quiet_until_(now_),
      steps_(nodes),
      mail_(nodes),
      events_(nodes) {}

Nanos ReplayClock::SwitchesBegin(Window window) const {
  return timing_.Close(window - 1) - timing_.one_way;
}

void ReplayClock::RunUntil(Nanos time) {
  target_ = time;
  if (Resting()) BeginStep();
}

void ReplayClock::BeginStep() {
  if (now_ >= target_ || (target_ == kNever && quiet_until_ == kNever)) return;
  const Nanos shortest = std::max(timing_.one_way, timing_.tick);
  now_ = std::min(std::max(now_, quiet_until_), target_ - shortest) + shortest;
  quiet_until_ = kNever;
  for (uint32_t node = 0; node < steps_.size(); ++node) {
    steps_[node] = {now_, std::exchange(mail_[node], {})};
    waits_[node];
  }
  Remind();
}

void ReplayClock::Remind() const {
  for (const auto& [node, what] : waits_) send_(node, steps_[node]);
}

void ReplayClock::Receive(uint32_t node, protocol::Stepped stepped) {
  if (stepped.until != now_ || !waits_.contains(node)) return;
  events_[node] = stepped.events;
  if (!stepped.waits_for.empty()) {
    waits_[node] = std::move(stepped.waits_for);
    return;
  }
  quiet_until_ = std::min(quiet_until_, stepped.mail.empty() ? stepped.quiet_until : now_);
  for (protocol::Letter& letter : stepped.mail) {
    if (letter.node < mail_.size()) mail_[letter.node].push_back({node, std::move(letter.message)});
  }
  waits_.erase(node);
  if (!Resting()) return;
  // Whichever node was quicker, the mail arrives in one order.
  for (auto& mail : mail_) std::ranges::stable_sort(mail, {}, &protocol::Letter::node);
  BeginStep();
}

int64_t ReplayClock::Progress() const {
  return std::accumulate(events_.begin(), events_.end(), int64_t{0});
}

}  // namespace needlepoint::stream
