// Whether results still come, and which nodes to repair. The page, `status` and the metrics all say
// what this says.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "runtime/environment.h"
#include "store/catalog.h"

namespace needlepoint::api {

struct NodeHealth {
  std::string role;  // "etcd", "planner", "stream" or "switch".
  std::string id;
  std::string address;
  // "up", "starting", "no quorum", "unresponsive" or "down"; or "missing" from results.
  std::string state;
  bool reaches_store = false;  // For another planner.
};

using NodeSource = std::function<std::vector<NodeHealth>()>;

struct ZoneHealth {
  std::string name;
  std::vector<std::string> harms;  // Of its loss. None if the cluster would survive that.
  std::string sentence;
};

using ZoneSource = std::function<std::vector<ZoneHealth>()>;

struct Health {
  std::vector<NodeHealth> nodes;
  std::vector<ZoneHealth> zones;
  bool results_stopped = false;
  int64_t overdue_queries = 0;
  int64_t failing_outputs = 0;
  std::vector<std::string> problems;  // Sentences, the gravest first. None if all is well.
};

// The latest window whose results are past their deadline, while `current` is being counted.
std::optional<Window> DueWindow(const runtime::Cluster& cluster, Window current);

// How far alerts are behind the results, given the settled marks of both logs.
Nanos AlertLag(const runtime::Cluster& cluster, const store::Catalog& catalog,
               Window results_settled, Window events_settled);

// Whether it is known that no member of the store answers this planner.
bool LacksStore(const std::vector<NodeHealth>& nodes);

// Results have stopped once none has come by its deadline, or as soon as none can.
Health JudgeHealth(const std::vector<NodeHealth>& nodes, const store::Catalog& catalog,
                   const std::map<std::string, Window>& latest_results, std::optional<Window> due,
                   Nanos alert_lag = 0, Window known_from = 0);

}  // namespace needlepoint::api
