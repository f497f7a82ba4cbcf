#include "allocate/baseline_problem.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "allocate/layout.h"
#include "program/limits.h"

namespace needlepoint::allocate {
namespace {

constexpr double kSolverSeconds = 2;
constexpr int kSolverRounds = 5;
constexpr double kFirstUnitsPerUnit = 2;  // Arrays that no packet touches together share a unit.
constexpr double kShrink = 0.75;

Problem ProblemOf(const std::vector<Candidates>& queries, const Network& network) {
  const Config& config = network.config;
  const Capacity capacity = CapacityOf(config);
  Problem problem;
  std::map<std::string, size_t> tables;
  const auto price = [&](const AllocatedQuery& candidate) {
    const auto tuples = static_cast<double>(candidate.reservation);
    const double share = tuples / static_cast<double>(std::max<int64_t>(capacity.admitted, 1));
    // Fewer tuples break ties.
    Option option{.worth = WorthOf(candidate) * (1 - 0.5 * std::min(share, 1.0))};
    option.uses[kTuples] = tuples;
    option.uses[kRegisterBits] = CandidateRegisterBits(candidate, config);
    if (candidate.reservation > MostTuplesOf(candidate, config)) option.worth = -1;
    for (const Tap& tap : candidate.taps) {
      const auto arrays = program::ArraysOf(AloneInTable(tap), config.limits);
      const auto [table, added] = tables.try_emplace(SharingKey(tap, network), tables.size());
      if (added) problem.table_units.push_back(static_cast<double>(arrays.size()));
      option.tables.push_back(table->second);
      option.uses[kSpills] += static_cast<double>(tap.need.spills + tap.parts * tap.need.burst);
    }
    return option;
  };

  problem.capacity[kRegisterBits] = static_cast<double>(UsableRegisterBits(config.limits));
  problem.capacity[kUnits] =
      kFirstUnitsPerUnit *
      static_cast<double>(config.limits.stages * config.limits.stateful_per_stage);
  problem.capacity[kSpills] = network.SpillsPerWindow();
  problem.capacity[kTuples] = static_cast<double>(capacity.admitted);
  for (double& left : problem.capacity) left = std::max(left, 1.0);

  for (const Candidates& candidates : queries) {
    std::ranges::transform(candidates, std::back_inserter(problem.queries.emplace_back()), price);
  }
  return problem;
}

}  // namespace

void SolveBaseline(const std::vector<Candidates>& queries, const Network& network,
                   const std::function<bool(const Picks&)>& accept) {
  Problem problem = ProblemOf(queries, network);
  for (int round = 0; round < kSolverRounds; ++round) {
    const std::optional<Picks> picks = Solve(problem, kSolverSeconds);
    if (!picks || accept(*picks)) return;
    problem.capacity[kUnits] *= kShrink;
    problem.capacity[kRegisterBits] *= std::sqrt(kShrink);
  }
}

}  // namespace needlepoint::allocate
