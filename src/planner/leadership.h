// Picks the planner that does the background work. The leader rewrites one key every beat, and
// another takes the key when it has stood still for a few, or the alerts have while results went
// on. Two may lead for a moment, so all that a leader does must be safe when done twice.
#pragma once

#include "control/context.h"

namespace needlepoint::planner {

class Leadership {
 public:
  explicit Leadership(const control::Context& context) : context_(context) {}

  void Start() { Beat(); }

  bool Leading() const { return leading_; }
  // No other planner can have taken its key for lack of beats, as after a pause of this one.
  bool SurelyLeading() const;
  bool StoreReachable() const { return store_reachable_; }

 private:
  // What a follower has seen of the leader's work. The revisions are those of keys.
  struct Work {
    std::string leader;
    store::Revision alerts = 0;
    store::Revision settled = 0;
    int settlings = 0;  // Of results, since the alerts moved or the leader changed,
    int beats = 0;      // and since the first of those.
    int failed_leaders = 0;
  };

  void Beat();
  std::vector<store::Condition> MayWrite(const std::string& name) const;
  void NoteWork(const store::TxnResult& read);

  const control::Context& context_;
  bool leading_ = false;
  bool store_reachable_ = false;
  store::Revision seen_ = 0;  // Of the key.
  int still_beats_ = 0;
  Work work_;
  Nanos beat_began_ = 0;  // The last that was answered.
  uint64_t beats_answered_ = 0;
};

}  // namespace needlepoint::planner
