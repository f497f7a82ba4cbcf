#include "stream/digest_credits.h"

namespace needlepoint::stream {
namespace {

constexpr int64_t kDigestBudgetDivisor = 20;
constexpr int64_t kFreeToRenewDivisor = 3;
constexpr int64_t kMostDigestCredit = 512;
constexpr Window kDigestRequestWindows = 3;

}  // namespace

int64_t DigestCredits::Part() const { return context_.budget.limit() / kDigestBudgetDivisor; }

Nanos DigestCredits::Life() const { return kDigestRequestWindows * context_.timing.window; }

// With many switches, one tuple each is more than half.
int64_t DigestCredits::Credit() const {
  const int64_t each = Part() / std::max<int64_t>(context_.switches(), 1);
  return std::min({each, std::max<int64_t>(each / 2, 1), kMostDigestCredit});
}

void DigestCredits::HoldForEarlierProcess() {
  earlier_until_ = context_.clock.Awake() + Life() + context_.timing.grant_life;
}

int64_t DigestCredits::Headroom() {
  const Nanos awake = context_.clock.Awake();
  if (awake - swept_ >= context_.timing.window) {
    swept_ = awake;
    std::erase_if(accounts_, [&](const auto& one) {
      if (one.second.until >= awake) return false;
      left_ -= one.second.left;
      std::erase(lacking_, one.first);
      return true;
    });
  }
  return std::max(left_, awake < earlier_until_ ? Credit() * context_.switches() : 0);
}

void DigestCredits::NoteLack(uint32_t switch_index, Account& account) {
  if (!std::exchange(account.lacks, true)) lacking_.push_back(switch_index);
}

bool DigestCredits::CanRenew(const Account& account) {
  const int64_t more = Credit() - account.left;
  return more <= 0 || (recent_.At(context_.clock.Steady()) + left_ + more <= Part() &&
                       context_.budget.Available() > context_.budget.limit() / kFreeToRenewDivisor);
}

void DigestCredits::Grant(uint32_t switch_index, protocol::WatchCounts& request) {
  const Timing& timing = context_.timing;
  request.sent = context_.environment.Now();
  request.expires = request.sent + Life();
  request.gap = kSecond * context_.switches() / std::max<int64_t>(Part(), 1) + 1;
  Account& account = accounts_[switch_index];
  account.until = context_.clock.Awake() + Life() + timing.grant_life;
  if (CanRenew(account)) {
    left_ += std::max<int64_t>(Credit() - account.left, 0);
    account.left = std::max(account.left, Credit());
    // What has not arrived after so long is lost. The time may also have been set back.
    account.renewed = std::clamp(account.heard, request.sent - timing.grant_life,
                                 request.sent + timing.clock_tolerance);
    account.lacks = false;
  } else {
    NoteLack(switch_index, account);
  }
  request.credit = account.renewed > 0 ? Credit() : 0;
  request.heard = account.renewed;
}

// What a faulty switch sends beyond its credit must not cost the others theirs.
int64_t DigestCredits::Use(uint32_t switch_index, int64_t tuples, Nanos switch_clock) {
  tuples = std::min(tuples, Credit());
  recent_.Add(tuples, context_.clock.Steady() + kSecond);
  const auto found = accounts_.find(switch_index);
  if (found == accounts_.end() || switch_clock <= found->second.renewed) return tuples;
  Account& account = found->second;
  left_ -= std::min(tuples, account.left);
  account.left -= std::min(tuples, account.left);
  account.heard = std::max(account.heard, switch_clock);
  if (4 * account.left <= 3 * Credit()) NoteLack(switch_index, account);
  return tuples;
}

std::optional<uint32_t> DigestCredits::NextToRenew() {
  while (!lacking_.empty() && !accounts_.at(lacking_.front()).lacks) lacking_.pop_front();
  if (lacking_.empty() || !CanRenew(accounts_.at(lacking_.front()))) return std::nullopt;
  return lacking_.front();
}

}  // namespace needlepoint::stream
