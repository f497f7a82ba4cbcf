// Says at which window a new plan can start.
#pragma once

#include <optional>

#include "control/context.h"

namespace needlepoint::control {

// In an unpaced replay, switches begin window W + kReplayLead only once every planner is done
// with W.
inline constexpr int kReplayLead = 4;

class Calendar {
 public:
  explicit Calendar(const Context& context) : context_(context) {}

  // The window that switches are counting; in a replay, the first that is not finished.
  Window Current() const;

  // The first window that no switch will have begun `lead` from now.
  Window FirstOpen(Nanos lead) const;

  // A replay's conductor has been told that this planner is done with the window.
  void Release(Window window) { released_ = std::max(released_.value_or(window), window); }
  bool Released(Window window) const { return released_ && window <= *released_; }

 private:
  Window Next(Window window) const;

  const Context& context_;
  std::optional<Window> released_;
};

}  // namespace needlepoint::control
