#include "stream/digest_credits.h"

namespace needlepoint::stream {
namespace {

constexpr int64_t kDigestBudgetDivisor = 20;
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

void DigestCredits::Hold() {
  held_until_ = context_.clock.Awake() + Life() + context_.timing.grant_life;
}

bool DigestCredits::TryToHold() {
  if (Credit() == 0 || (Headroom() == 0 && context_.budget.Available() < Part())) return false;
  Hold();
  return true;
}

bool DigestCredits::CanRenew(const Account& account) {
  const int64_t more = Credit() - account.left;
  return more <= 0 || recent_.At(context_.clock.Steady()) + left_ + more <= Part();
}

void DigestCredits::Grant(uint32_t switch_index, protocol::WatchCounts& request) {
  request.sent = context_.environment.Now();
  request.expires = request.sent + Life();
  request.gap = context_.budget.span() * context_.switches() / std::max<int64_t>(Part(), 1) + 1;
  Account& account = accounts_[switch_index];
  if (CanRenew(account)) {
    left_ += std::max<int64_t>(Credit() - account.left, 0);
    account.left = std::max(account.left, Credit());
    // What has not arrived after so long is lost. The time may also have been set back.
    account.renewed = std::clamp(account.heard, request.sent - context_.timing.grant_life,
                                 request.sent + context_.timing.clock_tolerance);
    used_.erase(switch_index);
  }
  request.credit = account.renewed > 0 ? Credit() : 0;
  request.heard = account.renewed;
}

void DigestCredits::Use(uint32_t switch_index, int64_t tuples, Nanos switch_clock) {
  const auto found = accounts_.find(switch_index);
  Account unknown;
  Account& account = found == accounts_.end() ? unknown : found->second;
  // What a faulty switch sends beyond its credit must not cost the others theirs.
  recent_.Add(std::min(tuples, Credit()), context_.clock.Steady() + context_.budget.span());
  if (switch_clock <= account.renewed || found == accounts_.end()) return;
  const int64_t used = std::min(tuples, account.left);
  account.left -= used;
  left_ -= used;
  account.heard = std::max(account.heard, switch_clock);
  if (4 * account.left <= 3 * Credit()) used_.insert(switch_index);
}

std::optional<uint32_t> DigestCredits::NextToRenew() {
  if (used_.empty() || !CanRenew(accounts_.at(*used_.begin()))) return std::nullopt;
  return *used_.begin();
}

}  // namespace needlepoint::stream
