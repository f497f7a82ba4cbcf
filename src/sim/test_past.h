// A small whole cluster, for the tests of queries that span windows.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "packet/make_packet.h"
#include "query/test_queries.h"
#include "sim/world.h"

namespace needlepoint::sim {

class PastTest : public testing::Test {
 protected:
  static constexpr const char* kNewcomers =
      "query q { let busy = packets | reduce n = count() by ip.dst | filter n > 2;"
      " busy | anti join earlier(busy, 1h, 3s) on ip.dst | map ip.dst }";

  PastTest() {
    spdlog::set_level(spdlog::level::off);
    runtime::Cluster& cluster = workload_.cluster;
    cluster.config = {.stream_nodes = 2};
    cluster.config.levers.solver = false;
    cluster.topology = MakeTopology(cluster.config, {"s0", "s1", "s2"});
    cluster.timeline.stretches = {{kFirstWindow, kNever}};
  }

  // So many packets at each of the three switches, in each of the windows.
  void Send(uint32_t host, Window first, Window last, int packets = 1) {
    for (Window w = first; w <= last; ++w) {
      for (int i = 0; i < 3 * packets; ++i) {
        workload_.packets.push_back({i % 3U, StartOf(kFirstWindow + w) + kSecond,
                                     MakeTcp({Prefix::V4(1), Prefix::V4(host), 1, 2}, 0)});
      }
    }
  }
  void Start(std::vector<query::Query> queries) {
    std::ranges::stable_sort(workload_.packets, {}, &MemoryPacket::time);
    workload_.first_queries = std::move(queries);
    world_.emplace(workload_, Dice(1), nullptr);
    RunInto(1);
  }
  void Start(const std::string& queries) { Start(query::CompileText(queries)); }
  void RunInto(Window w) { world_->time().RunUntil(StartOf(kFirstWindow + w) + 2 * kSecond); }

  planner::PlannerNode& Planner() { return world_->Find({Role::kPlanner, 0})->AsPlanner(); }
  NodeId Owner() { return {Role::kStream, Planner().latest().Cached()->plan->queries.at(0).owner}; }
  void Submit(control::Request request) {
    request.id = std::to_string(++requests_);
    Planner().Submit(std::move(request), [](const auto& answer) { EXPECT_TRUE(answer.ok()); });
  }
  void Replace(const std::string& text) {
    Submit({.changes = {{"q", query::CompileText(text).front()}}});
  }

  std::map<Window, nlohmann::json> Results(const std::string& name = "q") {
    std::map<Window, nlohmann::json> results;
    for (const History::Commit& commit : world_->history().commits) {
      if (commit.result.query == name)
        results[commit.result.window - kFirstWindow] = nlohmann::json::parse(commit.result.line);
    }
    return results;
  }
  static nlohmann::json Only(const char* host) {
    return nlohmann::json::array({{{"ip.dst", host}}});
  }

  Workload workload_;
  std::optional<World> world_;
  int requests_ = 0;
};

}  // namespace needlepoint::sim
