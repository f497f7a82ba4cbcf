// Drains a switch that stays silent, and takes it back when it answers. See
// journal/drain-policy.md.
#pragma once

#include <map>

#include "control/scheduler.h"
#include "delivery/log.h"
#include "planner/time_keeper.h"

namespace needlepoint::planner {

// What its events give as their query. No query can have this name.
inline constexpr char kDrainEventsName[] = "switch-drained";

// Every planner listens, so that a new leader need not wait out the silence again.
class DrainPolicy {
 public:
  DrainPolicy(const control::Context& context, control::Scheduler& scheduler,
              TimeKeeper& time_keeper)
      : context_(context), scheduler_(scheduler), time_keeper_(time_keeper) {}

  void Hear(uint32_t switch_index, const protocol::Report& report);
  void NoteResult(const delivery::SharedRecord& result);

  void Beat(const control::Snapshot& latest, bool leading);

 private:
  using Names = std::set<std::string>;
  struct Contact {  // In steady time.
    std::optional<Nanos> silent_since;
    std::optional<Nanos> answers_since;  // Without a gap, and with the right time.
    Nanos answered = 0;
    bool never_lost = false;  // It still answered this planner when it was drained.
  };

  struct Unheard {
    Names names;
    std::optional<Window> window;  // The last with a result, if that is recent.
  };

  Names FindSilent(const allocate::Allocation& plan);
  Names FindReturned(const control::Snapshot& latest, bool leading);
  Unheard UnheardInResults() const;
  void Change(const control::Snapshot& latest, const Names& silent, const Names& returned);
  void Announce(const Names& drained, const store::PlanHead& head);

  const control::Context& context_;
  control::Scheduler& scheduler_;
  TimeKeeper& time_keeper_;
  std::map<uint32_t, Contact> contacts_;
  std::map<std::string, delivery::SharedRecord>
      results_;                     // The latest to name just those switches.
  std::optional<Names> announced_;  // Known only while this planner leads.
  Names spared_;                    // As last logged.
  bool busy_ = false;
};

}  // namespace needlepoint::planner
