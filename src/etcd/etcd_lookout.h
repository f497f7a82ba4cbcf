// The part of a serving guard that watches the other members, and acts as etcd_absences.h decides.
#pragma once

#include "etcd/etcd_absences.h"
#include "etcd/etcd_admin.h"

namespace needlepoint::etcd {

// It must outlive the running of its loop.
class Lookout {
 public:
  // `state` is what the guard tells the others.
  Lookout(runtime::EventLoop& loop, const EtcdOptions& options, EtcdAdmin& admin,
          GuardState& state);

  std::vector<Verdict> Verdicts() const { return absences_.Verdicts(); }

  // For each round in which the member has a quorum.
  void Tend(const GuardStates& states);

 private:
  void Look();
  void Remove(const Absences::Step& step);

  const EtcdOptions& options_;
  EtcdAdmin& admin_;
  GuardState& state_;
  Absences absences_;
  GuardStates states_;
  bool leads_ = false;
  bool looking_ = false;
};

}  // namespace needlepoint::etcd
