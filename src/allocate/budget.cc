#include "allocate/budget.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "allocate/sizing.h"
#include "base/wire.h"
#include "fetch/parts.h"
#include "plan/intake.h"

namespace needlepoint::allocate {
namespace {

constexpr double kNodeBusyShare = 2.0 / 3;  // Of a window, for one query.
// Of the budget.
constexpr double kReservedShare = 0.3;
constexpr double kMarginShare = 0.05;
// Prices are only estimates, so stream nodes get more queries to choose from than they can serve.
constexpr double kAdmittedShare = 2;
constexpr double kRelievedNodeShare = 0.5;  // Of its capacity; a node with less is never relieved.
constexpr double kImbalance = 1.25;

// What is more than a part goes to other nodes.
int64_t WorkOf(const AllocatedQuery& query, const Config& config) {
  return std::min(query.expected_tuples, config.budget / config.stream_nodes / 2 + 1);
}

std::vector<int64_t> WorkOfNodes(const std::vector<AllocatedQuery>& queries, const Config& config) {
  std::vector<int64_t> work(config.stream_nodes);
  for (const AllocatedQuery& query : queries) {
    if (query.owner < work.size()) work[query.owner] += WorkOf(query, config);
  }
  return work;
}

uint64_t PacketsReadBy(const AllocatedQuery& query) {
  uint64_t hash = 0;
  for (const Tap& tap : query.taps) hash = Mix(hash, wire::Fingerprint(tap.source));
  return hash;
}

// In a window.
double BudgetOfNode(const Config& config) {
  const double seconds = static_cast<double>(config.window_length) / kSecond;
  return static_cast<double>(config.budget) / static_cast<double>(config.stream_nodes) * seconds;
}

double BudgetWithoutSpares(const Config& config) {
  const int64_t nodes = std::max<int64_t>(1, config.stream_nodes - config.spare_stream_nodes);
  return BudgetOfNode(config) * static_cast<double>(nodes);
}

}  // namespace

Capacity CapacityOf(const Config& config) {
  const auto share = [&](double own, double baseline) {
    return static_cast<int64_t>((config.strategy == Strategy::kNeedlepoint ? own : baseline) *
                                BudgetWithoutSpares(config));
  };
  return {static_cast<int64_t>(kNodeBusyShare * BudgetOfNode(config)),
          share(kReservedShare, plan::kSureIntake), share(kAdmittedShare, plan::kSureIntake),
          share(kMarginShare, 0)};
}

int64_t ServedTuples(const Config& config, int64_t switches) {
  // A baseline asks in one round, so it gets few reports.
  return plan::SureIntake(BudgetWithoutSpares(config), config.budget / config.stream_nodes,
                          config.strategy == Strategy::kNeedlepoint ? switches : 0);
}

int64_t ServedTuples(const Network& network) {
  return ServedTuples(network.config, std::llround(network.Switches()));
}

int64_t MostTuplesOf(const AllocatedQuery& query, const Config& config) {
  const int64_t node = CapacityOf(config).node;
  if (config.strategy != Strategy::kNeedlepoint) return node;
  const auto divides = [&](const Tap& tap) {
    return tap.role != Role::kFollower && !tap.source.shape.keys.empty() &&
           fetch::DivideSteps(query.split, MainLeafOf(tap, query));
  };
  // Half of a query's slices may well hold all its cost.
  const int64_t nodes = std::ranges::any_of(query.taps, divides)
                            ? std::min<int64_t>(program::kSlices / 2, config.stream_nodes)
                            : 1;
  return nodes * std::llround(static_cast<double>(node) / kNodeBusyShare);
}

absl::Status CheckDivisible(const AllocatedQuery& query, const Config& config) {
  if (query.reservation <= CapacityOf(config).node) return absl::OkStatus();
  const int64_t most = MostTuplesOf(query, config);
  if (query.reservation <= most) return absl::OkStatus();
  return OverLimit(
      "it needs {} tuples a window, and the stream nodes that can divide it have {} of budget",
      query.reservation, most);
}

Ledger Ledger::OfReservations(const std::vector<AllocatedQuery>& queries, const Network& network,
                              int64_t last) {
  const Capacity capacity = CapacityOf(network.config);
  Ledger ledger(0, capacity.margin);
  // The first queries may hold more than that limit, and small newcomers still have the margin.
  for (const AllocatedQuery& query : queries) {
    if (query.Rank() == Seniority{}) ledger.Hold(query.name, query.reservation);
  }
  ledger.left_ +=
      std::clamp(capacity.margin - ledger.left_, capacity.reserved, ServedTuples(network));
  for (const AllocatedQuery& query : queries) {
    if (!query.IsLate() && query.admission <= last) ledger.Hold(query.name, query.reservation);
  }
  return ledger;
}

Ledger Ledger::OfGuarantees(const std::vector<AllocatedQuery>& queries, const Network& network) {
  Ledger ledger(ServedTuples(network), CapacityOf(network.config).margin);
  for (const AllocatedQuery& query : queries) {
    if (!query.IsLate()) ledger.Hold(query.name, query.reservation);
  }
  return ledger;
}

Ledger Ledger::OfUsage(const std::vector<AllocatedQuery>& queries, const Network& network) {
  Ledger ledger = OfReservations(queries, network);
  for (const AllocatedQuery& query : queries) {
    if (!query.fallback && !query.on_trial) ledger.Hold(query.name, query.expected_tuples);
  }
  return ledger;
}

Ledger Ledger::OfDemands(const std::vector<AllocatedQuery>& queries, bool expiring,
                         const Config& config) {
  Ledger ledger(CapacityOf(config).admitted, CapacityOf(config).margin);
  for (const AllocatedQuery& query : queries) {
    if (query.expires == expiring) ledger.Hold(query.name, query.Demand());
  }
  return ledger;
}

absl::Status Ledger::Check(const std::string& name, int64_t tuples, bool coarse) const {
  const auto held = held_.find(name);
  const int64_t more = tuples - (held == held_.end() ? 0 : held->second);
  const int64_t left = left_ - (coarse ? 0 : LeftByNewcomer(more, margin_));
  if (more <= 0 || more <= left) return absl::OkStatus();
  return OverLimit("it needs {} tuples a window, and {} are left of the stream budget", tuples,
                   std::max<int64_t>(left, 0));
}

void Ledger::Hold(const std::string& name, int64_t tuples) {
  int64_t& held = held_[name];
  if (tuples > held) left_ -= tuples - std::exchange(held, tuples);
}

absl::Status Ledger::Take(const std::string& name, int64_t tuples) {
  NP_RETURN_IF_ERROR(Check(name, tuples));
  Hold(name, tuples);
  return absl::OkStatus();
}

void AssignOwners(std::vector<AllocatedQuery>& queries, const Config& config) {
  std::vector<int64_t> work = WorkOfNodes(queries, config);
  std::map<std::string_view, uint32_t> owners;
  // Queries that read the same packets are hit by the same attack, so they are kept apart.
  std::map<uint64_t, std::vector<int>> twins;  // By node.
  const auto twins_of = [&](const AllocatedQuery& query) -> std::vector<int>& {
    return twins.try_emplace(PacketsReadBy(query), work.size()).first->second;
  };
  std::vector<AllocatedQuery*> waiting;
  for (AllocatedQuery& query : queries) {
    if (query.owner < work.size()) {
      owners[query.name] = query.owner;
      ++twins_of(query)[query.owner];
    } else {
      waiting.push_back(&query);
    }
  }
  std::ranges::stable_sort(waiting, std::greater(), &AllocatedQuery::expected_tuples);
  for (AllocatedQuery* query : waiting) {
    std::vector<int>& alike = twins_of(*query);
    uint32_t best = 0;
    for (uint32_t node = 1; node < work.size(); ++node) {
      if (std::pair(alike[node], work[node]) < std::pair(alike[best], work[best])) best = node;
    }
    query->owner = owners.try_emplace(query->name, best).first->second;
    work[query->owner] += WorkOf(*query, config);
    ++alike[query->owner];
  }
}

bool Rebalance(std::vector<AllocatedQuery>& queries, const Config& config) {
  std::vector<int64_t> work = WorkOfNodes(queries, config);
  std::map<std::string_view, int> versions;
  double mean = 0;
  for (const AllocatedQuery& query : queries) {
    ++versions[query.name];
    mean += static_cast<double>(WorkOf(query, config)) / static_cast<double>(work.size());
  }
  const double busy = std::max(kImbalance * mean,
                               kRelievedNodeShare * static_cast<double>(CapacityOf(config).node));
  bool moved = false;
  for (AllocatedQuery& query : queries) {
    const auto idlest = std::ranges::min_element(work);
    const bool helps = *idlest + WorkOf(query, config) <= static_cast<int64_t>(busy);
    if (work[query.owner] <= static_cast<int64_t>(busy) || !helps || versions[query.name] > 1)
      continue;
    work[query.owner] -= WorkOf(query, config);
    *idlest += WorkOf(query, config);
    query.owner = idlest - work.begin();
    moved = true;
  }
  return moved;
}

}  // namespace needlepoint::allocate
