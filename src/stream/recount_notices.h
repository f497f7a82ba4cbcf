// The windows of results that name a switch for counting another's packets. The switch is told of
// them until it has answered, so that its recording doubts all that the live results did.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>

#include "protocol/messages.h"

namespace needlepoint::stream {

class RecountNotices {
 public:
  using Span = protocol::WindowSpan;

  // False if that is no news.
  bool Add(uint32_t switch_index, Span windows) {
    Notice& notice = by_switch_[switch_index];
    if (Covers(notice.told, windows) || Covers(notice.untold, windows)) return false;
    const Span before = notice.untold.value_or(windows);
    notice.untold = {std::min(before.first, windows.first), std::max(before.last, windows.last)};
    return true;
  }

  std::optional<Span> Untold(uint32_t switch_index) const {
    const auto notice = by_switch_.find(switch_index);
    return notice == by_switch_.end() ? std::nullopt : notice->second.untold;
  }

  // Given what a pull had that the switch has answered.
  void NoteTold(uint32_t switch_index, std::optional<Span> windows) {
    if (windows && windows == Untold(switch_index)) by_switch_[switch_index] = {.told = windows};
  }

 private:
  struct Notice {
    std::optional<Span> untold;
    std::optional<Span> told;  // The last.
  };

  static bool Covers(const std::optional<Span>& outer, Span inner) {
    return outer && outer->first <= inner.first && inner.last <= outer->last;
  }

  std::map<uint32_t, Notice> by_switch_;
};

}  // namespace needlepoint::stream
