#include "switch/digest_agent.h"

#include <algorithm>

#include "base/wire.h"

namespace needlepoint::switches {
namespace {

constexpr Nanos kLongestWatch = 3'600 * kSecond;
constexpr uint32_t kMostDigestsAtOnce = 1'024;
constexpr size_t kMostKeysRemembered = 1 << 16;

// Ordinary heavy keys are far more than victims, so a key is news only if it runs so many times
// ahead of its pace in the last window, or has this part of the threshold at one switch.
constexpr double kLeapOfPace = 2;
constexpr uint64_t kLargePartDivisor = 4;
constexpr uint64_t kFollowedStepsInStep = 8;
// Ordinary traffic hardly ever brings this part of a threshold as news.
constexpr uint64_t kUrgentPartDivisor = 32;

}  // namespace

void DigestAgent::Take(uint32_t node, protocol::WatchCounts request, Nanos now, Nanos steady) {
  size_t followed = 0;
  for (const auto& item : request.items) followed += item.ask.followed.size();
  if (request.expires <= now || request.expires - kLongestWatch > now || request.gap <= 0 ||
      request.gap > kLongestWatch || request.items.size() > kMostItems || followed > kMostFollowed)
    return;
  Watcher& watcher = by_node_[node];
  // The sender's time may have been set back, so an older request is refused only for a while.
  if (request.sent < watcher.request.sent && watcher.request.sent <= now + kSecond) return;
  request.credit = std::min(request.credit, kMostDigestsAtOnce);
  // Any of a later time are from before the clock was set back.
  std::erase_if(watcher.sent, [&](Nanos sent) { return sent <= request.heard || sent > now; });
  watcher.until = steady + (request.expires - std::clamp(request.sent, now, request.expires));
  changed_ |= wire::Encode(request.items) != wire::Encode(watcher.request.items);
  watcher.request = std::move(request);
}

DigestAgent::Asks DigestAgent::NextAsks(Nanos steady) {
  changed_ |= std::erase_if(by_node_, [&](const auto& one) { return one.second.until < steady; });
  if (!std::exchange(changed_, false)) return asks_;
  std::vector<program::DigestAsk> asks;
  sources_.clear();
  for (const auto& [node, watcher] : by_node_) {
    for (const auto& [ask, threshold] : watcher.request.items) {
      asks.push_back(ask);
      sources_.push_back({node, std::max<uint64_t>(threshold, 1)});
    }
  }
  return asks_ = asks.empty() ? nullptr : std::make_shared<const decltype(asks)>(std::move(asks));
}

std::optional<DigestAgent::Offer> DigestAgent::OfferOf(size_t index, program::Digest& digest,
                                                       double progress) {
  const program::DigestAsk& ask = (*asks_)[index];
  const auto [node, threshold] = sources_[index];
  const ByKey::key_type name(node, ask.tap, digest.key);
  const bool followed = std::ranges::count(ask.followed, digest.key) > 0;
  if (open_.size() >= kMostKeysRemembered && !followed && !open_.contains(name)) return {};
  const uint64_t count = digest.counted[ask.measure];
  auto& [seen, sent] = open_[name];
  seen = std::max(seen, count);
  if (count <= sent) return {};
  const auto has_leapt = [&] {
    const auto last = last_.find(name);
    return last == last_.end() ||
           static_cast<double>(count) >
               kLeapOfPace * progress * static_cast<double>(last->second.seen) +
                   static_cast<double>(ask.step);
  };
  const bool is_news =
      (sent <= threshold && count > threshold) ||
      (followed ? count - sent >= ask.step / kFollowedStepsInStep
                : count - sent >= sent && (count >= threshold / kLargePartDivisor || has_leapt()));
  if (!is_news) return {};
  const uint64_t news = std::min(count, threshold + 1) - std::min(sent, threshold + 1);
  if (news == 0 && !followed) return {};
  return Offer{followed || news > threshold / kUrgentPartDivisor,
               static_cast<double>(news) / static_cast<double>(threshold), count, &digest};
}

std::map<uint32_t, std::vector<program::Digest>> DigestAgent::Choose(
    std::vector<std::vector<program::Digest>> by_ask, Moment moment) {
  if (const Window before = std::exchange(window_, moment.window); before != window_) {
    last_ = std::exchange(open_, {});
    if (before + 1 != window_) last_.clear();
  }
  std::map<uint32_t, std::vector<Offer>> offers;
  for (size_t ask = 0; ask < by_ask.size(); ++ask) {
    for (program::Digest& digest : by_ask[ask]) {
      if (const auto offer = OfferOf(ask, digest, moment.progress))
        offers[sources_[ask].node].push_back(*offer);
    }
  }
  std::map<uint32_t, std::vector<program::Digest>> chosen;
  for (auto& [node, own] : offers) {
    Watcher& watcher = by_node_.at(node);
    const Nanos gap = watcher.request.gap;
    const int64_t credit = watcher.request.credit;
    watcher.paid_off = std::max(watcher.paid_off, moment.steady);
    std::ranges::stable_sort(own, std::greater(),
                             [](const Offer& one) { return std::pair(one.urgent, one.news); });
    for (const Offer& offer : own) {
      // Half of the credit is kept for urgent ones.
      const int64_t room = offer.urgent ? credit : credit - credit / 2;
      if (std::ssize(watcher.sent) >= room || watcher.paid_off + gap > moment.steady + room * gap)
        break;
      watcher.paid_off += gap;
      watcher.sent.push_back(moment.clock);
      open_[{node, offer.digest->tap, offer.digest->key}].sent = offer.count;
      chosen[node].push_back(std::move(*offer.digest));
    }
  }
  return chosen;
}

}  // namespace needlepoint::switches
