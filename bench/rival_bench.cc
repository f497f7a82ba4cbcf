// Needlepoint's half of peers.py. Holds two windows of a one-switch scenario in memory, and times
// the second: under each listed query alone, and under all the drawn ones together.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <ctime>

#include "allocate/planner.h"
#include "base/hash.h"
#include "fetch/testing/local_run.h"
#include "packet/timeline.h"
#include "rival_input.h"
#include "traffic/scenario.h"

namespace needlepoint {
namespace {

using nlohmann::json;
using Batches = std::vector<PacketBatch>;

constexpr uint64_t kSamplePackets = 2'000'000;

double CpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

class Bench {
 public:
  explicit Bench(const traffic::Scenario& scenario)
      : config_(scenario.config()),
        traffic_(scenario.traffic()),
        first_(traffic_.timeline.stretches[0].first),
        planner_(allocate::Planner::Create(config_, traffic_.topology,
                                           scenario.SampleTraining(kSamplePackets))) {}

  // Also writes the packets, as 0.csv and 1.csv.
  absl::Status Load(const std::vector<query::Query>& queries, const std::filesystem::path& folder) {
    if (traffic_.topology.switches.size() != 1) return BadInput("the scenario needs one switch");
    NP_ASSIGN_OR_RETURN(const Lanes lanes, traffic_.open(0));
    for (int i = 0; i < 2; ++i) {
      for (const auto& lane : lanes) {
        NP_RETURN_IF_ERROR(ReadWindows(*lane, {first_ + i, first_ + i}, config_.window_length,
                                       [&](const auto& batch) { windows_[i].push_back(batch); }));
      }
      NP_RETURN_IF_ERROR(WritePacketsAsCsv(windows_[i], traffic_.topology, queries,
                                           folder / fmt::format("{}.csv", i)));
    }
    return absl::OkStatus();
  }

  absl::StatusOr<json> Measure(const std::vector<query::Query>& queries, int repeats) {
    const auto plan =
        std::make_shared<const allocate::Allocation>(planner_->Start(queries, first_, Mix(1)).plan);
    json group = {{"queries", json::object()}, {"runs", json::array()}};
    for (const query::Query& query : queries) group["queries"][query.name] = QueryAsJson(query);
    for (int i = 0; i < repeats; ++i) {
      NP_ASSIGN_OR_RETURN(group["runs"].emplace_back(), RunOnce(plan));
    }
    return group;
  }

 private:
  absl::StatusOr<json> RunOnce(const std::shared_ptr<const allocate::Allocation>& plan) {
    const std::shared_ptr<const program::Program> program(plan, &plan->program);
    const auto plane =
        emulator::DataPlane::Create(config_.limits, config_.window_length, traffic_.topology, 0);
    NP_RETURN_IF_ERROR(plane->Install(program));
    const auto count = [&](int i) {
      plane->Begin(first_ + i);
      for (const PacketBatch& batch : windows_[i]) plane->Process(batch);
      return plane->Seal();
    };
    const auto before = count(0);
    const double start = CpuSeconds();
    const auto now = count(1);
    const double counted = CpuSeconds();

    std::map<std::string, std::string> results;
    for (const allocate::AllocatedQuery& query : plan->queries) {
      const fetch::Layout layout{program, {plan, &query.split}};
      const fetch::LocalOutcome run = fetch::RunLocally(
          {.topology = &traffic_.topology, .window = first_ + 1, .layouts = {layout, layout}},
          [&](uint32_t, Window window) { return window == first_ ? before.get() : now.get(); },
          config_.budget, config_.budget);
      results[query.name] = query::FormatResult(run.outcome.result);
    }
    const double answered = CpuSeconds();
    return json{{"switch_seconds", counted - start},
                {"answer_seconds", answered - counted},
                {"cached_seconds", SecondsFromCache(*plane)},
                {"results", results}};
  }

  // A source hands a switch each batch as it writes it, so that it is in the CPU's cache. This is
  // wall time, as reading the CPU clock takes about as long as a batch.
  double SecondsFromCache(emulator::DataPlane& plane) const {
    std::chrono::duration<double> spent{};
    const auto timed = [&](auto work) {
      const auto start = std::chrono::steady_clock::now();
      work();
      spent += std::chrono::steady_clock::now() - start;
    };
    const auto written = std::make_unique<PacketBatch>();
    timed([&] { plane.Begin(first_ + 1); });
    for (const PacketBatch& batch : windows_[1]) {
      *written = batch;
      timed([&] { plane.Process(*written); });
    }
    timed([&] { plane.Seal(); });
    return spent.count();
  }

  const Config config_;
  const Traffic traffic_;
  const Window first_;
  const std::unique_ptr<allocate::Planner> planner_;
  std::array<Batches, 2> windows_;
};

absl::Status Run(const std::string& file, const std::string& folder, int repeats) {
  NP_ASSIGN_OR_RETURN(const auto scenario, traffic::Scenario::Load(file));
  NP_ASSIGN_OR_RETURN(const auto queries, query::Compile({scenario->Queries()}));
  Bench bench(*scenario);
  NP_RETURN_IF_ERROR(bench.Load(queries, folder));
  std::map<std::string, std::vector<query::Query>> groups;
  for (const query::Query& query : queries) {
    const auto kind = query.labels.find("kind");
    const bool listed = kind != query.labels.end() && kind->second == query.name;
    groups[listed ? query.name : "all"].push_back(query);
  }
  json measured;
  for (const auto& [name, group] : groups) {
    NP_ASSIGN_OR_RETURN(measured[name], bench.Measure(group, repeats));
  }
  fmt::print("{}\n", measured.dump());
  return absl::OkStatus();
}

}  // namespace
}  // namespace needlepoint

int main(int argc, char** argv) {
  CLI::App app("Times one switch on packets in memory, and writes them out for a rival");
  std::string scenario;
  std::string folder;
  int repeats = 1;
  app.add_option("scenario", scenario)->required();
  app.add_option("folder", folder)->required()->check(CLI::ExistingDirectory);
  app.add_option("--repeats", repeats)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const absl::Status status = needlepoint::Run(scenario, folder, repeats);
  if (!status.ok()) fmt::print(stderr, "{}\n", status.ToString());
  return status.ok() ? 0 : 1;
}
