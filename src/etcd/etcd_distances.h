// How long the other members take to answer a guard, as a measure of their links.
//
// Raft keeps a leader whose heartbeats all arrive late, and every call to the store then waits for
// its links. So a leader gives way if each of the other two guards finds it far, and the third
// near.
#pragma once

#include <deque>

#include "etcd/etcd_server.h"

namespace needlepoint::etcd {

class Distances {
 public:
  explicit Distances(const EtcdOptions& options)
      : self_(options.self), election_(options.election_timeout), trips_(options.members.size()) {}

  // The time of a request that the member answers by itself. None if it did not.
  void Note(size_t member, std::optional<Nanos> round_trip);

  // Whether it has been slow for a while, and every other far quicker.
  bool IsFar(size_t member) const;

 private:
  size_t self_;
  Nanos election_;
  std::vector<std::deque<Nanos>> trips_;  // The latest, with no failure between.
};

}  // namespace needlepoint::etcd
