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

std::optional<Offer> SwitchNode::DescribeOpenWindow() const {
  const Nanos hundredth = cluster_.config.window_length / 100;
  if (!open_ || open_->read_until < StartOf(window_) + kOfferFrom * hundredth) return std::nullopt;
  const bool dropped = dropped_through_.lower_bound(window_) != dropped_through_.end();
  return Offer{window_, running_.plan_from, open_->carried_over,
               window_ > gap_through_ && !dropped};
}

// A preview compares with the window before, so that must have been counted from its start too.
std::optional<Offer> SwitchNode::MakeOffer() const {
  return open_ && started_ <= StartOf(window_ - 1) ? DescribeOpenWindow() : std::nullopt;
}

// The packets that this node has carried over are just those that its last window lacks.
bool SwitchNode::Accepts(const Offer& offer) const {
  const std::optional<Offer> own = DescribeOpenWindow();
  if (!own || offer.window != own->window || offer.carried_over != own->carried_over ||
      offer.plan_from < own->plan_from || (own->whole && !offer.whole))
    return false;
  const Nanos hundredth = cluster_.config.window_length / 100;
  const Nanos now = environment_.Now();
  const bool lull = now - last_asked_ >= kLull * hundredth;
  const int64_t at = (now - StartOf(window_)) / hundredth;
  return at >= (lull ? kYieldFrom : kYieldThoughAsked) && at < kYieldUntil;
}

}  // namespace needlepoint::switches
