// The runs in progress: begins them, has their rounds granted and ends them.
#pragma once

#include <map>
#include <set>
#include <string>

#include "stream/committer.h"
#include "stream/part_runner.h"
#include "stream/standby.h"

namespace needlepoint::stream {

class Runner {
 public:
  Runner(const Context& context, RunFactory make_run, DebtBook& book, Contacts contacts,
         Committer& committer);

  // Begins the runs that this node should make for windows up to `closed`.
  void Begin(Window closed, bool able);

  // Ends the runs that are over, and grants rounds to the rest.
  void Advance(Window closed);

  void MakeUpForPause();
  void AbandonAll();

  PartRunner& parts() { return parts_; }
  void Describe(uint32_t peer, messages::Pong& pong) const;

  // The tuples of the share that are taken, or are about to be. None if there are none to spare.
  std::optional<int64_t> Load() const;

  std::set<Window> Windows() const;

  // Unpaced: how far the clock may skip. None if no run is waiting for that.
  std::optional<Nanos> NextEvent() const;

 private:
  struct Slot {
    std::unique_ptr<Job> job;
    bool ended = false;
  };

  void BeginFor(const Account& account, Window closed, bool able);
  std::vector<Job*> OwnJobs() const;
  std::vector<Job*> AllJobs() const;
  bool AnyHungry() const;
  bool IsNearFailure();
  bool IsOver(Job& job);
  void End(Slot& slot);
  int64_t Upcoming(Window closed);

  const Context& context_;
  DebtBook& book_;
  Puller& puller_;
  Committer& committer_;
  Standby standby_;
  JobMaker maker_;
  PartRunner parts_;
  std::map<std::pair<Window, std::string>, Slot> slots_;
  std::vector<Claim> looming_;
  Window closed_ = 0;
  Nanos last_failure_ = 0;  // In awake time: the latest takeover, or this node's start.
};

}  // namespace needlepoint::stream
