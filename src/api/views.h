// The JSON that the API's read routes give.
#pragma once

#include "api/health.h"
#include "api/result_board.h"
#include "planner/planner_node.h"

namespace needlepoint::api {

// The latest version of each of the caller's queries that still has results to come, by name.
std::map<std::string, const allocate::AllocatedQuery*> LiveQueries(const allocate::Allocation& plan,
                                                                   Window now,
                                                                   const control::Caller& caller);

Json FailedJson(const std::string& name, const store::Catalog::Failed& query);

Json HealthJson(const Health& health);

// A letter for each recent window of each query, so that thousands of queries stay cheap to poll.
Json TimelineJson(const ResultBoard& results);

class Views {
 public:
  Views(const planner::PlannerNode& node, const ResultBoard& results,
        const control::Snapshot& snapshot, const control::Caller& caller)
      : node_(node),
        results_(results),
        snapshot_(snapshot),
        plan_(*snapshot.plan),
        caller_(caller) {}

  Json Status() const;
  Json Switches() const;
  Json Queries() const;

  // All but the explanation, which is slow.
  Json Query(const allocate::AllocatedQuery& query) const;

 private:
  Window Present() const { return snapshot_.Present(node_.calendar().Current()); }
  Json Summary(const allocate::AllocatedQuery& query) const;
  Json StreamNodes() const;
  Json Leaf(const allocate::AllocatedQuery& query, const bounds::Leaf& leaf) const;
  const planner::UsageBoard::Query* UsageOf(const allocate::AllocatedQuery& query) const;
  const Config& config() const { return node_.context().cluster.config; }

  const planner::PlannerNode& node_;
  const ResultBoard& results_;
  const control::Snapshot& snapshot_;
  const allocate::Allocation& plan_;
  const control::Caller& caller_;
};

}  // namespace needlepoint::api
