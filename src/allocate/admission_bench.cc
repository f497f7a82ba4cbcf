// Prints the verdicts on a scenario's queries as they arrive in several ways, and times refusals.
// Usage: admission_bench SCENARIO SEED WAY...
//   N        the queries in so many requests, in the scenario's order
//   Ns       the same, shuffled
//   refuse   all of them, and then queries that need tables of their own until ten are refused
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <chrono>
#include <random>

#include "allocate/planner.h"
#include "base/hash.h"
#include "protocol/level.h"
#include "traffic/scenario.h"

namespace needlepoint::allocate {
namespace {

constexpr int kRefusals = 10;
constexpr int kMostNewFilters = 1'000;

class Requester {
 public:
  Requester(Planner& planner, const plan::Members& members)
      : planner_(planner), plan_(planner.StartWith(members, {}, 0, 1).plan) {}

  void Add(std::span<const query::Query> queries) {
    std::vector<Change> changes;
    for (const query::Query& query : queries)
      changes.push_back({.name = query.name, .query = query, .cpu = CpuUse{}});
    const auto start = std::chrono::steady_clock::now();
    Decision decision = planner_.Admit(plan_, changes, plan_.from + 1);
    const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
    for (const Verdict& verdict : decision.verdicts) {
      std::vector<double>& times = seconds_[verdict.kind];
      if (times.empty() && !verdict.why.empty()) fmt::print("{}: {}\n", verdict.name, verdict.why);
      times.push_back(took.count());
    }
    plan_ = std::move(decision.plan);
  }

  int64_t Refusals() { return std::ssize(seconds_[Verdict::Kind::kRefused]); }
  void Forget() { seconds_.clear(); }

  void Print(std::string_view way) {
    fmt::print("{}: ", way);
    for (const auto& [kind, name] :
         {std::pair(Verdict::Kind::kAdmitted, "whole"), std::pair(Verdict::Kind::kCoarse, "coarse"),
          std::pair(Verdict::Kind::kRefused, "refused")}) {
      std::vector<double>& times = seconds_[kind];
      std::ranges::sort(times);
      fmt::print("{} {}", times.size(), name);
      if (!times.empty())
        fmt::print(" in {:.2f} s, at worst {:.2f}", times[times.size() / 2], times.back());
      fmt::print("; ");
    }
    int64_t expected = 0;
    for (const AllocatedQuery& query : plan_.queries) expected += query.expected_tuples;
    fmt::print("{} tables, {} tuples expected\n", plan_.program.tables.size(), expected);
  }

 private:
  Planner& planner_;
  Allocation plan_;
  std::map<Verdict::Kind, std::vector<double>> seconds_;  // That each verdict's request took.
};

absl::Status AddUntilRefused(Requester& requester) {
  for (int i = 0; i < kMostNewFilters && requester.Refusals() < kRefusals; ++i) {
    const std::string text = fmt::format(
        "query new_{} {{ packets | filter tcp.dstport == {} | reduce n = count() by ip.dst | "
        "filter n > 1000 }}",
        i, 1'000 + i);
    NP_ASSIGN_OR_RETURN(const auto queries, query::Compile({{"new.npq", text}}));
    requester.Add(queries);
  }
  return absl::OkStatus();
}

absl::Status Arrive(std::string_view way, std::vector<query::Query> queries, uint64_t seed,
                    Requester& requester) {
  if (way == "refuse") {
    requester.Add(queries);
    requester.Forget();
    return AddUntilRefused(requester);
  }
  absl::string_view number(way.data(), way.size());
  if (absl::ConsumeSuffix(&number, "s")) std::ranges::shuffle(queries, std::mt19937_64(Mix(seed)));
  size_t requests = 0;
  if (!absl::SimpleAtoi(number, &requests)) return BadInput("`{}` is no way to arrive", way);
  for (size_t r = 0; r < requests; ++r) {
    const size_t first = r * queries.size() / requests;
    const size_t end = (r + 1) * queries.size() / requests;
    if (first < end) requester.Add(std::span(queries).subspan(first, end - first));
  }
  return absl::OkStatus();
}

absl::Status Run(const std::vector<std::string>& args) {
  int64_t seed = 0;
  if (args.size() < 3 || !absl::SimpleAtoi(args[1], &seed))
    return BadInput("usage: admission_bench SCENARIO SEED WAY...");
  NP_ASSIGN_OR_RETURN(const auto scenario, traffic::Scenario::Load(args[0], {.seed = seed}));
  NP_ASSIGN_OR_RETURN(const auto queries, query::Compile({scenario->Queries()}));
  const Topology topology = scenario->traffic().topology;
  const auto planner =
      Planner::Create(scenario->config(), topology, scenario->SampleTraining(kMaxTrainingPackets));
  plan::Members members = plan::FirstMembers(topology, scenario->config().stream_nodes);
  members.level = protocol::BuildLevel();
  for (const std::string& way : std::span(args).subspan(2)) {
    Requester requester(*planner, members);
    NP_RETURN_IF_ERROR(Arrive(way, queries, seed, requester));
    requester.Print(way);
  }
  return absl::OkStatus();
}

}  // namespace
}  // namespace needlepoint::allocate

int main(int argc, char** argv) {
  const absl::Status status = needlepoint::allocate::Run({argv + 1, argv + argc});
  if (!status.ok()) fmt::print(stderr, "{}\n", status.ToString());
  return status.ok() ? 0 : 1;
}
