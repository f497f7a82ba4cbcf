// The CPU's side of admission. Running queries are charged what the stream nodes have measured. A
// newcomer is priced by its results and tuples, at the rate that those measurements show.
// journal/cpu-prices.md has the figures.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <string>
#include <vector>

#include "allocate/sizing.h"

namespace needlepoint::allocate {

struct Work {
  double results = 0;
  double tuples = 0;
};

// Of the average stream node, lately. It is all 0 before any has reported.
struct CpuUse {
  double speed = 1;  // Trace time for each unit of real time.
  Work done;         // In a second of real time.
  double thread_cores = 0;
  double process_cores = 0;
  // Its equal part of what its host has.
  double host_cores = 0;
  double store_nodes = 0;
};

// Two versions never run at once, so a name holds the larger's work.
class CpuLedger {
 public:
  CpuLedger(const CpuUse& use, const std::vector<AllocatedQuery>& queries, const Network& network);

  // Holds the query's work, unless that adds to what some part of the cluster has no CPU time for.
  absl::Status Take(const AllocatedQuery& query);

 private:
  struct Part {
    const char* name;
    double needed;  // In cores.
    double cores;
  };

  Work WorkOf(const AllocatedQuery& query) const;
  double ListPrice(Work work) const;
  std::array<Part, 3> PartsFor(Work work) const;

  const CpuUse use_;
  const Network& network_;
  absl::flat_hash_map<std::string, Work> held_;
  Work all_;
};

}  // namespace needlepoint::allocate
