#include "switch/digest_agent.h"

#include <algorithm>

#include "base/wire.h"

namespace needlepoint::switches {
namespace {

constexpr Nanos kLongestWatch = 3'600 * kSecond;
constexpr uint32_t kMostDigestsAtOnce = 1'024;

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
  if (!std::exchange(changed_, false)) return watched_->asks;
  std::vector<program::DigestAsk> asks;
  watched_->sources.clear();
  for (const auto& [node, watcher] : by_node_) {
    for (const auto& [ask, threshold] : watcher.request.items) {
      asks.push_back(ask);
      watched_->sources.push_back({node, std::max<uint64_t>(threshold, 1)});
    }
  }
  return watched_->asks =
             asks.empty() ? nullptr : std::make_shared<const decltype(asks)>(std::move(asks));
}

emulator::DigestFilter DigestAgent::FilterAt(Window window, double progress) {
  watched_->news.MoveTo(window, progress);
  return [watched = watched_](size_t ask, std::span<const uint32_t> key, uint64_t count) {
    return watched->news.Judge(watched->SubjectOf(ask, key), count).has_value();
  };
}

std::map<uint32_t, std::vector<program::Digest>> DigestAgent::Choose(
    std::vector<std::vector<program::Digest>> by_ask, Moment moment) {
  auto& [asks, sources, news] = *watched_;
  news.MoveTo(moment.window, moment.progress);
  std::map<uint32_t, std::vector<Offer>> offers;
  for (size_t ask = 0; ask < by_ask.size(); ++ask) {
    for (program::Digest& digest : by_ask[ask]) {
      const uint64_t count = digest.counted[(*asks)[ask].measure];
      if (const auto judged = news.Judge(watched_->SubjectOf(ask, digest.key), count))
        offers[sources[ask].node].push_back({*judged, ask, &digest});
    }
  }
  std::map<uint32_t, std::vector<program::Digest>> chosen;
  for (auto& [node, own] : offers) {
    Watcher& watcher = by_node_.at(node);
    const Nanos gap = watcher.request.gap;
    const int64_t credit = watcher.request.credit;
    watcher.paid_off = std::max(watcher.paid_off, moment.steady);
    std::ranges::stable_sort(own, std::greater(), [](const Offer& one) {
      return std::pair(one.news.urgent, one.news.size);
    });
    for (const Offer& offer : own) {
      // Half of the credit is kept for urgent ones.
      const int64_t room = offer.news.urgent ? credit : credit - credit / 2;
      if (std::ssize(watcher.sent) >= room || watcher.paid_off + gap > moment.steady + room * gap)
        break;
      watcher.paid_off += gap;
      watcher.sent.push_back(moment.clock);
      news.NoteSent(watched_->SubjectOf(offer.ask, offer.digest->key),
                    offer.digest->counted[(*asks)[offer.ask].measure]);
      chosen[node].push_back(std::move(*offer.digest));
    }
  }
  return chosen;
}

}  // namespace needlepoint::switches
