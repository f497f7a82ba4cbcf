// What some results of one query do to its alerts, and what of that must be stored. It needs no
// planner, so it can run on any thread.
#pragma once

#include "delivery/alerts.h"
#include "delivery/log.h"

namespace needlepoint::delivery {

// When the alerts are stored, apart from any change to more than their courses.
enum class Saving : uint8_t {
  kAlways,
  kIfChanged,
  kLater,
};

struct Judging {
  struct Result {
    SharedRecord record;
    Circumstances circumstances;
  };

  QueryAlerts alerts;
  std::vector<Result> results;  // With no gap between them.
  Saving saving = Saving::kIfChanged;
  // They were judged before, and changed only courses, which were not stored.
  bool recalls = false;
  uint32_t level = 1;  // Of the protocol.
  RecentDoubts doubts;
};

struct Effect {
  // Fills in `logged` and `packed`. `name` is the events' Record::Name.
  void Pack(Window window, const std::string& name, uint32_t level);

  QueryAlerts next;
  std::vector<std::string> events;  // That are not yet in `logged`.
  LongLabels long_labels;
  std::vector<store::Operation> logged;
  bool saves = true;
  std::string packed;  // `next` as it is stored, if it is saved and has alerts.
  bool moves_courses = false;
  Window last = 0;  // Of the last result that was judged.
  std::optional<Window> damaged;
  bool relabels = false;
  std::optional<RecentDoubts> doubts;  // If results were judged.
};

// It may stop early, so that one transaction holds the effect. A damaged result has none.
Effect Judge(const Config& config, Judging judging);

}  // namespace needlepoint::delivery
