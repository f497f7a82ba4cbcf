#include "control/calendar.h"

namespace needlepoint::control {

Window Calendar::Next(Window window) const {
  const Window next = context_.cluster.timeline.AtOrAfter(window + 1);
  return next == kNever ? window + 1 : next;
}

Window Calendar::Current() const {
  if (!context_.cluster.unpaced) return context_.WindowAt(context_.environment.Now());
  return Next(released_.value_or(-1));
}

Window Calendar::FirstOpen(Nanos lead) const {
  if (!context_.cluster.unpaced) return context_.WindowAt(context_.environment.Now() + lead) + 1;
  Window window = Current();
  for (int i = 0; i < kReplayLead; ++i) window = Next(window);
  return window;
}

}  // namespace needlepoint::control
