// Prices the rounds of all a node's jobs, and grants them from its share of the budget.
#pragma once

#include <span>
#include <vector>

#include "stream/job.h"

namespace needlepoint::stream {

// Sees the jobs as they were when it was made.
class Rationer {
 public:
  // `looming` are runs that the node may be about to take over. Room is kept for them.
  Rationer(const Context& context, std::vector<Job*> jobs, std::span<const Claim> looming,
           Window closed);
  Rationer(const Rationer&) = delete;

  void Price() const;

  // `unsent` is granted already, and `upcoming` is what the next windows' runs will need at once.
  void Grant(int64_t unsent, int64_t upcoming) const;

  // What is set aside for the jobs, and not yet spent.
  int64_t Assured() const;

 private:
  int64_t CapacityUntil(Nanos deadline) const;
  int64_t CapacityFor(size_t index) const;
  int64_t AllowanceOf(size_t index) const;
  Nanos Horizon() const;

  const Context& context_;
  const std::vector<Job*> jobs_;
  const std::vector<Claim> claims_;  // The jobs', and then the looming ones.
  const Nanos horizon_;
  const Allowances allowances_;
};

}  // namespace needlepoint::stream
