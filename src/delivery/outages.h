// Since when each switch has been missing from one query's results. It tells whether a key has gone
// because its traffic stopped, or may have gone with a switch.
#pragma once

#include "base/time.h"
#include "delivery/result_view.h"

namespace needlepoint::delivery {

// Leaves `since` with the names of this window, each with the first of its unbroken run.
void FollowNames(const std::set<std::string>& names, Window window,
                 std::map<std::string, Window>& since);

struct Outages {
  void Note(const ResultView& result, Window window);

  // Whether one that still lasts began in these windows.
  bool BeganIn(Window first, Window last) const;

  // The first window in which one that begins is not known to be older than an alert.
  Window FirstDuring(Window since) const { return since >= dated_from ? since : since + 1; }

  bool operator==(const Outages&) const = default;

  std::map<std::string, Window> missing_since;  // By switch.
  std::map<std::string, Window> silent_since;   // Those of them that report no packets at all.
  bool losses_are_counted = false;  // The latest result had upper bounds, though it lacked packets.
  Window dated_from = kNever;       // Before it, a date may only be that of the first result noted.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Outages, missing_since, silent_since,
                                                losses_are_counted, dated_from)

}  // namespace needlepoint::delivery
