#include "planning/budget.h"

#include <algorithm>
#include <map>

#include "base/wire.h"

namespace needlepoint::planning {
namespace {

// Of a window: how long one query may keep its node busy, and all of them the cluster.
constexpr double kNodeBusyShare = 2.0 / 3;
constexpr double kClusterBusyShare = 0.85;
constexpr double kReserveShare = 0.02;
constexpr double kLastResortShare = 0.08;
constexpr double kRelievedNodeShare = 0.5;  // Of its capacity; a node with less is never relieved.
constexpr double kImbalance = 1.25;

std::vector<int64_t> WorkOfNodes(const std::vector<PlannedQuery>& queries, const Config& config) {
  std::vector<int64_t> work(config.stream_nodes);
  for (const PlannedQuery& query : queries) {
    if (query.owner < work.size()) work[query.owner] += query.expected_tuples;
  }
  return work;
}

uint64_t PacketsReadBy(const PlannedQuery& query) {
  uint64_t hash = 0;
  for (const Tap& tap : query.taps) hash = Mix(hash, wire::Fingerprint(tap.source));
  return hash;
}

}  // namespace

Capacity CapacityOf(const Config& config) {
  const double seconds = static_cast<double>(config.window_length) / kSecond;
  const auto nodes = static_cast<double>(config.stream_nodes);
  const double node = static_cast<double>(config.budget) / nodes * seconds;
  const double cluster = kClusterBusyShare * node * std::max(1.0, nodes - 1);
  const double kept = config.strategy == Strategy::kNeedlepoint ? kLastResortShare : 0;
  return {static_cast<int64_t>(kNodeBusyShare * node), static_cast<int64_t>(cluster),
          static_cast<int64_t>(cluster * (1 - kReserveShare)),
          static_cast<int64_t>(cluster * (1 - kReserveShare - kept))};
}

int64_t ChargeOf(const PlannedQuery& query) {
  return query.live_tuples ? query.reservation : std::max(query.reservation, query.expected_tuples);
}

absl::Status CheckBudget(const std::vector<PlannedQuery>& queries, const Config& config,
                         bool last_resort, int64_t promised) {
  const Capacity capacity = CapacityOf(config);
  std::map<std::string_view, const PlannedQuery*> largest;  // Two versions never run at once.
  for (const PlannedQuery& query : queries) {
    if (query.reservation > capacity.node) {
      return OverLimit("it needs {} tuples a window, and one stream node's share of budget is {}",
                       query.reservation, capacity.node);
    }
    const PlannedQuery*& entry = largest[query.name];
    if (entry == nullptr || ChargeOf(*entry) < ChargeOf(query)) entry = &query;
  }
  int64_t all = 0;
  int64_t standing = 0;
  for (const auto& [name, query] : largest) {
    all += ChargeOf(*query);
    if (!query->expires) standing += ChargeOf(*query);
  }
  const int64_t limit =
      std::min(last_resort ? capacity.standing : capacity.choice, capacity.standing - promised);
  const int64_t excess = std::max(all - capacity.cluster, standing - limit);
  if (excess <= 0) return absl::OkStatus();
  const int64_t wanted = ChargeOf(queries.back());
  return OverLimit("it needs {} tuples a window, and {} are left of the stream budget", wanted,
                   std::max<int64_t>(0, wanted - excess));
}

void AssignOwners(std::vector<PlannedQuery>& queries, const Config& config) {
  std::vector<int64_t> work = WorkOfNodes(queries, config);
  std::map<std::string_view, uint32_t> owners;
  // Queries that read the same packets are hit by the same attack, so they are kept apart.
  std::map<uint64_t, std::vector<int>> twins;  // By node.
  const auto twins_of = [&](const PlannedQuery& query) -> std::vector<int>& {
    return twins.try_emplace(PacketsReadBy(query), work.size()).first->second;
  };
  std::vector<PlannedQuery*> waiting;
  for (PlannedQuery& query : queries) {
    if (query.owner < work.size()) {
      owners[query.name] = query.owner;
      ++twins_of(query)[query.owner];
    } else {
      waiting.push_back(&query);
    }
  }
  std::ranges::stable_sort(waiting, std::greater(), &PlannedQuery::expected_tuples);
  for (PlannedQuery* query : waiting) {
    std::vector<int>& alike = twins_of(*query);
    uint32_t best = 0;
    for (uint32_t node = 1; node < work.size(); ++node) {
      if (std::pair(alike[node], work[node]) < std::pair(alike[best], work[best])) best = node;
    }
    query->owner = owners.try_emplace(query->name, best).first->second;
    work[query->owner] += query->expected_tuples;
    ++alike[query->owner];
  }
}

bool Rebalance(std::vector<PlannedQuery>& queries, const Config& config) {
  std::vector<int64_t> work = WorkOfNodes(queries, config);
  std::map<std::string_view, int> versions;
  double mean = 0;
  for (const PlannedQuery& query : queries) {
    ++versions[query.name];
    mean += static_cast<double>(query.expected_tuples) / static_cast<double>(work.size());
  }
  const double busy = std::max(kImbalance * mean,
                               kRelievedNodeShare * static_cast<double>(CapacityOf(config).node));
  bool moved = false;
  for (PlannedQuery& query : queries) {
    const auto idlest = std::ranges::min_element(work);
    const bool helps = *idlest + query.expected_tuples <= static_cast<int64_t>(busy);
    if (work[query.owner] <= static_cast<int64_t>(busy) || !helps || versions[query.name] > 1)
      continue;
    work[query.owner] -= query.expected_tuples;
    *idlest += query.expected_tuples;
    query.owner = idlest - work.begin();
    moved = true;
  }
  return moved;
}

}  // namespace needlepoint::planning
