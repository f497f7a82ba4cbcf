// What a serving guard concludes about a member that does not serve.
//
// Removing one leaves two voters, of which neither may fail. So the leader removes a member only
// if the third guard has given it up too. If that one has not, it gets the leadership, as the
// member may well be able to follow it.
#pragma once

#include "etcd/etcd_health.h"

namespace needlepoint::etcd {

class Absences {
 public:
  struct Sighting {
    MemberHealth health = MemberHealth::kUp;
    bool ended = false;    // Its guard has.
    bool waiting = false;  // Its guard has stopped etcd, and nobody has called it.
    bool copying = false;  // Its etcd has yet to serve.
  };

  struct Step {
    enum class Kind : uint8_t { kNone, kHandOver, kRemove };
    Kind kind = Kind::kNone;
    size_t absent = 0;
    size_t third = 0;
    bool overdue = false;  // The removal may wait no longer.
  };

  explicit Absences(const EtcdOptions& options)
      : self_(options.self),
        election_(options.election_timeout),
        members_(options.members.size()) {}

  // With a sighting of each member, and whether this one is the leader.
  void Observe(const std::vector<Sighting>& sightings, bool leads, Nanos now);
  std::vector<Verdict> Verdicts() const;

  // For the leader's guard, given what each guard has last said.
  Step Decide(const std::function<std::vector<Verdict>(size_t guard)>& verdicts_of);

 private:
  // Time counts only while the other two serve.
  struct Absence {
    Sighting last;
    Nanos length = 0;
    Nanos waited = 0;
    Nanos led_in_vain = 0;                // By this member, while that one's guard answered.
    std::optional<Nanos> disputed_since;  // The `length` when the third guard began to disagree.
  };

  Verdict VerdictOn(const Absence& absence) const;

  size_t self_;
  Nanos election_;
  std::vector<Absence> members_;
  std::optional<size_t> absent_;  // If it is the only one.
  std::optional<Nanos> observed_;
};

}  // namespace needlepoint::etcd
