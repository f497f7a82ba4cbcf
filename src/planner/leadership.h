// Picks the planner that does the background work. The leader rewrites one key every beat, and
// another takes the key when it has stood still for a few, or the alerts lag behind the results and
// are not catching up. Two may lead for a moment, so all that a leader does must be safe when done
// twice.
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
  // What a follower has seen of one of the leader's marks in the results.
  struct Lag {
    int beats = 0;  // For which it has lagged without catching up.
    // When those began.
    Window mark = 0;
    Window settled = 0;
    int failed_leaders = 0;
    bool is_too_long = false;
  };

  void Beat();
  std::vector<store::Condition> MayWrite(const std::string& name) const;
  void NoteWork(const store::TxnResult& read);
  void NoteLag(Lag& lag, Window mark, Window settled, int patience, bool new_leader) const;

  const control::Context& context_;
  bool leading_ = false;
  bool store_reachable_ = false;
  store::Revision seen_ = 0;  // Of the key.
  int still_beats_ = 0;
  std::string leader_;
  Lag read_;              // Of the alerts' cursor, for which all queries wait.
  Lag judged_;            // Of their backlog, which a surge makes long under any leader.
  Nanos beat_began_ = 0;  // The last that was answered.
  uint64_t beats_answered_ = 0;
};

}  // namespace needlepoint::planner
