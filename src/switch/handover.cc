// How one SwitchNode takes another's place. Both count the same packets for a while. In the middle
// of a window they agree that this window is the new one's, so until then either may fail.
#include "switch/switch_node.h"

namespace needlepoint::switches {
namespace {

// In hundredths of a window. The stream nodes have least to ask between their first rounds and the
// preview, so that is when they are made to dial again.
constexpr int64_t kOfferFrom = 25;
constexpr int64_t kYieldFrom = 40;
constexpr int64_t kYieldThoughAsked = 55;
constexpr int64_t kYieldUntil = 62;
constexpr int64_t kLull = 4;

}  // namespace

void SwitchNode::ShareFocus(std::function<void(const protocol::Committed&)> share) {
  share_focus_ = std::move(share);
  if (!share_focus_) return;
  share_focus_({.focus_from = kBeforeAll, .focus = pump_.Wanted()});
  for (const protocol::Committed& waiting : focus_) share_focus_(waiting);
}

Window SwitchNode::FirstCounted(Period period) const {
  Window first = cluster_.timeline.AtOrAfter(period.FirstOf(window_));
  while (first < window_ && !running_.in_service.Serves(first)) ++first;
  return first;
}

std::optional<Offer> SwitchNode::DescribeOpenWindow() const {
  const Nanos hundredth = cluster_.config.window_length / 100;
  if (!open_ || open_->read_until < StartOf(window_) + kOfferFrom * hundredth) return std::nullopt;
  Offer offer{window_, running_.plan_from};
  for (const Window windows : running_.periods) {
    const Window first = FirstCounted({windows});
    const auto carried = carried_over_.find(windows);
    offer.spans.push_back(
        {windows, carried == carried_over_.end() ? 0 : carried->second,
         started_ <= StartOf(first) && first > gap_through_ && MostDropped(first) == 0});
  }
  return offer;
}

// A preview compares with the window before, so that must have been counted from its start too.
std::optional<Offer> SwitchNode::MakeOffer() const {
  return open_ && started_ <= StartOf(window_ - 1) ? DescribeOpenWindow() : std::nullopt;
}

// The packets that this node has carried over are just those that its last window lacks.
bool SwitchNode::Accepts(const Offer& offer, bool hurried) const {
  const auto is_as_good = [hurried](const Offer::Span& offered, const Offer::Span& own) {
    if (own.windows > 1 && (hurried || !(own.whole || offered.whole))) return true;
    return offered.windows == own.windows && offered.carried_over == own.carried_over &&
           (offered.whole || !own.whole);
  };
  const std::optional<Offer> own = DescribeOpenWindow();
  if (!own || offer.window != own->window || offer.plan_from < own->plan_from ||
      !std::ranges::equal(offer.spans, own->spans, is_as_good))
    return false;
  const Nanos hundredth = cluster_.config.window_length / 100;
  const Nanos now = environment_.Now();
  const bool lull = now - last_asked_ >= kLull * hundredth;
  const int64_t at = (now - StartOf(window_)) / hundredth;
  return at >= (lull ? kYieldFrom : kYieldThoughAsked) && at < kYieldUntil;
}

}  // namespace needlepoint::switches
