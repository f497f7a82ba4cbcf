#include "stream/round.h"

#include <algorithm>
#include <cmath>

namespace needlepoint::stream {

void SwitchRequest::CutDown(int64_t cost) {
  if (Cost() > cost) spare = 0;
  if (Cost() <= cost) return;
  ask_count = std::min<int64_t>(ask_count, cost);
  asks.resize(ask_count);
  limits = 0;
  for (program::Ask& ask : asks) {
    ask.limit = std::min<int64_t>(ask.limit, cost / ask_count - 1);
    limits += ask.limit;
  }
  expected = std::min(expected, static_cast<double>(Cost()));
}

double SwitchRequest::AtLeastALook(double tuples) const {
  constexpr double kLeastForAnAsk = 8;
  return std::max(tuples, kLeastForAnAsk * ask_count);
}

void SwitchRequest::Recount() {
  const bool is_open = state != State::kClosed;
  const int64_t tuples = is_open && !given_up ? std::llround(expected / OpenSums::kUnit) : 0;
  const OpenSums now = {is_open && first_sent != kNever ? 1 : 0, tuples, ticket != 0 ? tuples : 0,
                        state == State::kWaiting ? tuples : 0};
  Account& account = *round->account;
  for (const auto sum : {&OpenSums::sent, &OpenSums::tuples, &OpenSums::queued, &OpenSums::unsent})
    account.open.*sum += now.*sum - counted.*sum;
  counted = now;
  account.changed = true;
}

std::shared_ptr<SwitchRequest> SwitchRequest::Share() { return {round->shared_from_this(), this}; }

Round::Round(Window asked_about, std::vector<std::vector<program::Ask>> asks)
    : window(asked_about) {
  requests.reserve(std::ranges::count_if(asks, [](const auto& some) { return !some.empty(); }));
  for (uint32_t index = 0; index < asks.size(); ++index) {
    if (asks[index].empty()) continue;
    SwitchRequest& request = requests.emplace_back(SwitchRequest{this, index});
    request.asks = std::move(asks[index]);
    request.ask_count = request.asks.size();
    for (const program::Ask& ask : request.asks) request.limits += ask.limit;
  }
}

}  // namespace needlepoint::stream
