// For tests: a first plan, and results committed as stream nodes would.
#pragma once

#include <deque>

#include "control/allocation_log.h"
#include "control/request.h"
#include "query/result.h"
#include "query/test_queries.h"
#include "store/memory_store.h"
#include "store/plan_log.h"
#include "store/result_log.h"

namespace needlepoint::control {

inline runtime::Cluster TestCluster(Window first_window) {
  runtime::Cluster cluster{.timeline = {{{first_window}}}};
  cluster.topology = MakeTopology(cluster.config, {"ams-1", "fra-1"});
  return cluster;
}

inline std::shared_ptr<allocate::Planner> TestPlanner(const runtime::Cluster& cluster) {
  return allocate::Planner::Create(cluster.config, cluster.topology, {});
}

// What a switch answers a planner.
inline protocol::Report TellTime(const protocol::Message& pull, Nanos clock,
                                 std::optional<Nanos> carried = std::nullopt) {
  return {.id = std::get<protocol::Pull>(pull).id, .clock = clock, .carried_time = carried};
}

inline std::string TestSource(const std::string& name, int threshold = 100) {
  return fmt::format("query {} {{ packets | reduce n = count() by ip.dst | filter n > {} }}", name,
                     threshold);
}

inline allocate::Change TestChange(const std::string& source) {
  const query::Query query = query::CompileText(source).at(0);
  return {query.name, query};
}

inline void PutFirstPlan(store::MemoryDatabase& database, const runtime::Cluster& cluster) {
  const allocate::Allocation plan =
      TestPlanner(cluster)->Start({}, cluster.timeline.AtOrAfter(0), 1).plan;
  store::Publication first = PrepareAllocation(plan, {}, nullptr, 1);
  first.body.push_back(first.commit);
  for (const store::Txn& txn : first.body) NP_CHECK(database.Apply(txn).ok());
}

// A result of TestSource's query. Each of `doubts` is a prefix that it is degraded in.
inline query::Result TestResult(const std::string& name, Window window,
                                const std::map<std::string, int64_t>& rows = {},
                                const std::vector<std::string>& doubts = {}) {
  query::Result result{.query = name,
                       .window = window,
                       .columns = {{"ip.dst", Type::kAddress}, {"n", Type::kNumber, true}}};
  for (const auto& [address, count] : rows) result.rows.push_back({*ParsePrefix(address), count});
  for (const std::string& prefix : doubts) {
    result.affected.push_back({.keys = {{"ip.dst", Value(*ParsePrefix(prefix))}},
                               .bounds = {{"n", {0, ParsePrefix(prefix)->length}}}});
  }
  return result;
}

inline store::Cursors TestCursors(store::MemoryDatabase& database) {
  return store::DecodeCursors(database.Apply({.then = store::CursorReads()}).value()).value();
}

// The result of its own window, and of all from `first` on.
inline void PutRepeated(store::MemoryDatabase& database, Window first, query::Result result,
                        Nanos window_length, int64_t period = 1) {
  store::Txn txn;
  result.start = (result.window + 1 - period) * window_length;
  const store::PackedLine line = store::PackLine(query::FormatResult(result)).value();
  store::AddCommit(
      txn, TestCursors(database), result.query,
      {{{result.window, &line, {(result.window - first) / period, window_length, {}, period}}}}, 0);
  NP_CHECK(database.Apply(txn).value().succeeded);
}

// One query's results, of consecutive windows.
inline void PutBundle(store::MemoryDatabase& database, const std::vector<query::Result>& results) {
  std::deque<store::PackedLine> lines;
  std::vector<store::NewResult> turn;
  for (const query::Result& result : results) {
    lines.push_back(store::PackLine(query::FormatResult(result)).value());
    turn.push_back({result.window, &lines.back()});
  }
  store::Txn txn;
  store::AddCommit(txn, TestCursors(database), results.front().query, turn, 0);
  NP_CHECK(database.Apply(txn).value().succeeded);
}

// In one transaction.
inline void PutResults(store::MemoryDatabase& database, const std::vector<query::Result>& results,
                       std::optional<Window> settled = std::nullopt) {
  store::Txn txn;
  const store::Cursors known = TestCursors(database);
  for (const query::Result& result : results) {
    const store::PackedLine line = store::PackLine(query::FormatResult(result)).value();
    store::AddCommit(txn, known, result.query, {{{result.window, &line}}}, 0);
  }
  if (settled) txn.then.push_back(store::kSettled.Put(*settled));
  NP_CHECK(database.Apply(txn).value().succeeded);
}

}  // namespace needlepoint::control
