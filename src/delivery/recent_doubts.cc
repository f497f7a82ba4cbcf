#include "delivery/recent_doubts.h"

namespace needlepoint::delivery {

void RecentDoubts::Note(const ResultView& result, Window window) {
  if (std::exchange(version_, result.Version()) != result.Version()) outages_ = {};
  outages_.Note(result, window);
  last_ = DoubtsOf(result);
}

Outages RecentDoubts::OutagesBefore(const ResultView& next) const {
  return version_ == next.Version() ? outages_ : Outages();
}

LastDoubts RecentDoubts::DoubtsBefore(const ResultView& next) const {
  return version_ == next.Version() ? last_ : LastDoubts();
}

}  // namespace needlepoint::delivery
