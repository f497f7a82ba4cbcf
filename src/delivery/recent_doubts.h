// What one query's latest results left in doubt, as far as its next alerts depend on it.
#pragma once

#include "delivery/outages.h"
#include "delivery/unseen.h"

namespace needlepoint::delivery {

// It is not stored, as a switch that fails would then cost a write for every query. So a new leader
// lacks it until it has judged a result.
class RecentDoubts {
 public:
  void Note(const ResultView& result, Window window);

  // `next` is a result or a notice.
  Outages OutagesBefore(const ResultView& next) const;
  LastDoubts DoubtsBefore(const ResultView& next) const;

 private:
  Outages outages_;
  LastDoubts last_;
  std::optional<int64_t> version_;  // Another may follow a time in which the query did not run.
};

}  // namespace needlepoint::delivery
