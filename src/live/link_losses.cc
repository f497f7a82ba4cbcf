#include "live/link_losses.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace needlepoint {

LinkLosses::LinkLosses(LinkState state) : state_(std::move(state)) {
  if (!state_.has_carrier) LogCarrier();
}

bool LinkLosses::Update(const LinkState& now, uint64_t unhandled) {
  const LinkState before = std::exchange(state_, now);
  if (now.has_carrier != before.has_carrier) LogCarrier();
  return DroppedUnseen(now.dropped - before.dropped, unhandled) || !before.has_carrier ||
         !now.has_carrier || now.carrier_changes != before.carrier_changes ||
         now.missed != before.missed;
}

uint64_t LinkLosses::TakeDropped() { return std::exchange(dropped_, 0); }

// Whether the kernel has dropped frames while its backlog was full, or more than those that it
// showed a capture first. It may count one of those only by the next look.
bool LinkLosses::DroppedUnseen(uint64_t dropped, uint64_t unhandled) {
  const uint64_t seen = uncounted_ + unhandled;
  uncounted_ = std::min(unhandled, seen - std::min(seen, dropped));
  if (dropped == 0) return false;
  const uint64_t before = std::exchange(backlog_drops_, BacklogDrops());
  const bool unseen = dropped > seen || backlog_drops_ != before;
  dropped_ += unseen ? dropped : 0;
  return unseen;
}

void LinkLosses::LogCarrier() const {
  spdlog::warn("{} {}", state_.name,
               state_.has_carrier ? "is up again" : "is down or has no carrier");
}

bool LowerLosses::Update(const std::vector<LinkState>& links) {
  std::map<int, Lower> before = std::exchange(links_, {});
  bool lost = false;
  for (const LinkState& link : links) {
    if (auto known = before.extract(link.index)) {
      lost |= known.mapped().losses.Update(link, known.mapped().unhandled.Take());
      links_.insert(std::move(known));
    } else {
      links_.emplace(link.index, Lower{LinkLosses(link), UnhandledCounter(link.index)});
      lost = true;
    }
  }
  return lost || !before.empty();
}

uint64_t LowerLosses::TakeDropped() {
  uint64_t dropped = 0;
  for (auto& [index, link] : links_) dropped += link.losses.TakeDropped();
  return dropped;
}

}  // namespace needlepoint
