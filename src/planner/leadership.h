// Picks the planner that does the background work. The leader rewrites one key every beat, and
// another takes the key when it has stood still for a few. Two may lead for a moment, so all that a
// leader does must be safe when done twice.
#pragma once

#include "control/context.h"

namespace needlepoint::planner {

class Leadership {
 public:
  explicit Leadership(const control::Context& context) : context_(context) {}

  void Start() { Beat(); }

  bool Leading() const { return leading_; }
  bool StoreReachable() const { return store_reachable_; }

 private:
  void Beat();

  const control::Context& context_;
  bool leading_ = false;
  bool store_reachable_ = false;
  store::Revision seen_ = 0;  // Of the key.
  int still_beats_ = 0;
  uint64_t beats_answered_ = 0;
};

}  // namespace needlepoint::planner
