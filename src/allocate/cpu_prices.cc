#include "allocate/cpu_prices.h"

#include <algorithm>
#include <cmath>

namespace needlepoint::allocate {
namespace {

// List prices at a stream node, in seconds. Measurements scale them all alike.
constexpr double kResultCpu = 300e-6;
constexpr double kQuestionCpu = 5e-6;  // For each switch that a result asks.
constexpr double kTupleCpu = 3e-6;
// They weigh as much as a measurement of so many cores, or an idle node's ticks would set the rate.
constexpr double kListPriceCores = 0.05;

constexpr double kStoreCores = 2;     // That a member of etcd can keep busy with results.
constexpr double kBusiestCpu = 0.75;  // The rest is for surges, takeovers and backlogs.

Work Larger(Work one, Work other) {
  return {std::max(one.results, other.results), std::max(one.tuples, other.tuples)};
}

Work Replaced(Work all, Work before, Work after) {
  return {all.results + after.results - before.results, all.tuples + after.tuples - before.tuples};
}

}  // namespace

CpuLedger::CpuLedger(const CpuUse& use, const std::vector<AllocatedQuery>& queries,
                     const Network& network)
    : use_(use), network_(network) {
  for (const AllocatedQuery& query : queries) {
    Work& held = held_[query.name];
    const Work before = std::exchange(held, Larger(held, WorkOf(query)));
    all_ = Replaced(all_, before, held);
  }
}

Work CpuLedger::WorkOf(const AllocatedQuery& query) const {
  const double windows = use_.speed * kSecond / static_cast<double>(network_.config.window_length);
  const double results = windows / static_cast<double>(query.split.period.windows);
  return {results, results * static_cast<double>(query.expected_tuples)};
}

double CpuLedger::ListPrice(Work work) const {
  return work.results * (kResultCpu + network_.Switches() * kQuestionCpu) + work.tuples * kTupleCpu;
}

std::array<CpuLedger::Part, 3> CpuLedger::PartsFor(Work work) const {
  const Config& config = network_.config;
  const auto nodes = static_cast<double>(config.stream_nodes);
  work.tuples = std::min(work.tuples, use_.speed * static_cast<double>(config.budget));
  const double done = ListPrice(use_.done);
  const double more = ListPrice(work) / nodes - done;
  const auto at_rate_of = [&](double measured) {
    return nodes * (measured + more * (measured + kListPriceCores) / (done + kListPriceCores));
  };
  const double store = work.results * static_cast<double>(config.result_microseconds) / 1e6;
  const double hosts = at_rate_of(use_.process_cores) + nodes * use_.store_nodes * store;
  return {{{"the stream nodes", at_rate_of(use_.thread_cores), nodes},
           {"the stream nodes' hosts", use_.host_cores > 0 ? hosts : 0, nodes * use_.host_cores},
           {"each member of the store", store, kStoreCores}}};
}

absl::Status CpuLedger::Take(const AllocatedQuery& query) {
  Work& held = held_[query.name];
  const Work larger = Larger(held, WorkOf(query));
  const Work all = Replaced(all_, held, larger);
  // An edit that keeps its period is the way to mend a query, so it is never refused for this.
  if (larger.results > held.results) {
    for (const auto& [name, needed, cores] : PartsFor(all)) {
      if (needed <= kBusiestCpu * cores) continue;
      return OverLimit(
          "with it, {} would be {:.0f}% busy on {:.0f} core{}, and the limit is {:.0f}%", name,
          std::ceil(100 * needed / cores), cores, std::round(cores) == 1 ? "" : "s",
          100 * kBusiestCpu);
    }
  }
  held = larger;
  all_ = all;
  return absl::OkStatus();
}

}  // namespace needlepoint::allocate
