// The part of a serving guard that watches the other members, and acts as etcd_absences.h and
// etcd_distances.h decide.
#pragma once

#include <set>

#include "etcd/etcd_absences.h"
#include "etcd/etcd_admin.h"
#include "etcd/etcd_distances.h"

namespace needlepoint::etcd {

// It must outlive the running of its loop.
class Lookout {
 public:
  // `state` is what the guard tells the others.
  Lookout(runtime::EventLoop& loop, const EtcdOptions& options, EtcdAdmin& admin,
          GuardState& state);

  std::vector<Verdict> Verdicts() const;

  // For each round in which the member has a quorum.
  void Tend(const GuardStates& states);

  // Whether this member leads, and should not. After that it says no for a minute, as the others
  // may fail to elect one of themselves.
  bool FindsLeaderFar(const GuardStates& states);

 private:
  void Look();
  void Measure(size_t member);
  void Remove(const Absences::Step& step);

  const EtcdOptions& options_;
  EtcdAdmin& admin_;
  GuardState& state_;
  Absences absences_;
  Distances distances_;
  std::set<size_t> measuring_;
  std::optional<Nanos> found_far_;
  GuardStates states_;
  bool leads_ = false;
  bool looking_ = false;
};

}  // namespace needlepoint::etcd
