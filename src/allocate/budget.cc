#include "allocate/budget.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <span>

#include "allocate/sizing.h"
#include "base/wire.h"
#include "fetch/parts.h"

namespace needlepoint::allocate {
namespace {

constexpr double kNodeBusyShare = 2.0 / 3;  // Of a window, for one query.
// Of the budget. Round trips and the one-second spans leave a fifth out of reach, and the replies'
// own headers take some more.
constexpr double kServedShare = 0.7;
constexpr double kReservedShare = 0.25;
constexpr double kSmallShare = 0.3;
// Prices are only estimates, so stream nodes get more queries to choose from than they can serve.
constexpr double kAdmittedShare = 2;
constexpr double kExpiringShare = 0.01;  // Of what is admitted, like the next.
constexpr double kCoarseShare = 0.02;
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

}  // namespace

Capacity CapacityOf(const Config& config) {
  const double seconds = static_cast<double>(config.window_length) / kSecond;
  const auto nodes = static_cast<double>(config.stream_nodes);
  const double node = static_cast<double>(config.budget) / nodes * seconds;
  const double all = node * std::max(1.0, nodes - 1);
  const bool falls_back = config.strategy == Strategy::kNeedlepoint;
  const double cluster = (falls_back ? kAdmittedShare : kServedShare) * all;
  const double kept = falls_back ? kCoarseShare : 0;
  return {static_cast<int64_t>(kNodeBusyShare * node),
          static_cast<int64_t>(kServedShare * all),
          static_cast<int64_t>((falls_back ? kReservedShare : kServedShare) * all),
          static_cast<int64_t>((falls_back ? kSmallShare : kServedShare) * all),
          static_cast<int64_t>(cluster),
          static_cast<int64_t>(cluster * (1 - kExpiringShare)),
          static_cast<int64_t>(cluster * (1 - kExpiringShare - kept))};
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

int64_t TuplesLeft(const std::vector<AllocatedQuery>& queries, const AllocatedQuery& newcomer,
                   const Config& config) {
  std::map<std::string_view, const AllocatedQuery*> largest;  // Two versions never run at once.
  for (const AllocatedQuery& query : queries) {
    const AllocatedQuery*& entry = largest[query.name];
    if (entry == nullptr || entry->Demand() < query.Demand()) entry = &query;
  }
  Capacity left = CapacityOf(config);
  for (const auto& [name, query] : largest) {
    left.cluster -= query->Demand();
    if (query->expires) continue;
    left.standing -= query->Demand();
    if (!query->coarse) left.whole -= query->Demand();
  }
  if (newcomer.expires) return left.cluster;
  return std::min({left.cluster, left.standing, newcomer.coarse ? left.standing : left.whole});
}

absl::Status CheckBudget(const std::vector<AllocatedQuery>& queries, size_t first_new,
                         const Config& config) {
  if (first_new == queries.size()) return absl::OkStatus();
  for (const AllocatedQuery& query : std::span(queries).subspan(first_new)) {
    if (query.reservation <= CapacityOf(config).node) continue;
    if (const int64_t most = MostTuplesOf(query, config); query.reservation > most) {
      return OverLimit(
          "it needs {} tuples a window, and the stream nodes that can divide it have {} of budget",
          query.reservation, most);
    }
  }
  const AllocatedQuery& last = queries.back();
  const int64_t left = TuplesLeft(queries, last, config);
  if (left >= 0) return absl::OkStatus();
  return OverLimit("it needs {} tuples a window, and {} are left of the stream budget",
                   last.reservation, std::max<int64_t>(0, last.reservation + left));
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
