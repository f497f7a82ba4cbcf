// Plans a scenario's queries, and prints how long that took and what the plan takes of a switch.
// Usage: planner_bench SCENARIO [CONFIG_TEXT [QUERY_TO_EXPLAIN]]
#include <chrono>

#include "allocate/planner.h"
#include "base/compress.h"
#include "base/wire.h"
#include "program/limits.h"
#include "protocol/level.h"
#include "traffic/scenario.h"

namespace needlepoint::allocate {
namespace {

constexpr Window kChangedWindows = 100;

template <typename Work>
auto Timed(std::string_view what, Work work) {
  const auto start = std::chrono::steady_clock::now();
  auto result = work();
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
  fmt::print("{}: {:.3f} s\n", what, took.count());
  return result;
}

void PrintTables(const Allocation& plan, const SwitchLimits& limits) {
  fmt::print(
      "views regions arrays   cells    pins   cache     own  shared  spills    pool    kbit  "
      "table\n");
  for (uint32_t t = 0; t < plan.program.tables.size(); ++t) {
    const program::Table& table = plan.program.tables[t];
    program::Region sum{.cells = 0};
    for (const program::Region& region : table.regions) {
      sum.cells += region.cells;
      sum.pins += region.pins;
      sum.cache_slots += region.cache_slots;
      sum.own_slots += region.own_slots;
      sum.spill_quota += region.spill_quota;
    }
    const auto view = std::ranges::find(plan.program.views, t, &program::View::table);
    const auto reader = std::ranges::find_if(plan.queries, [&](const AllocatedQuery& query) {
      return std::ranges::count(query.taps, view->tap, &Tap::id) > 0;
    });
    fmt::print("{:5} {:7} {:6} {:7} {:7} {:7} {:7} {:7} {:7} {:7} {:7}  {}\n",
               std::ranges::count(plan.program.views, t, &program::View::table),
               table.regions.size(), program::ArraysOf(table, limits).size(), sum.cells, sum.pins,
               sum.cache_slots, sum.own_slots, table.shared_slots, sum.spill_quota,
               table.spill_pool, program::PricesOf(table, limits).Of(sum) / 1000, reader->name);
  }
}

void PrintTotals(const Decision& decision, const SwitchLimits& limits) {
  const Allocation& plan = decision.plan;
  std::map<Verdict::Kind, int> verdicts;
  for (const Verdict& verdict : decision.verdicts) {
    if (++verdicts[verdict.kind] <= 5 && !verdict.why.empty()) {
      fmt::print("{}: {}\n", verdict.name, verdict.why);
    }
  }
  std::map<std::string, int64_t> by_kind;
  int64_t reserved = 0;
  int64_t expected = 0;
  for (const AllocatedQuery& query : plan.queries) {
    if (query.labels.contains("kind")) by_kind[query.labels.at("kind")] += query.reservation;
    reserved += query.reservation;
    expected += query.expected_tuples;
  }
  for (const auto& [kind, tuples] : by_kind)
    fmt::print("{:9} tuples reserved for {}\n", tuples, kind);
  const program::ProgramUsage usage = program::UsageOf(plan.program, limits);
  int64_t units = 0;
  for (const program::StageUsage& stage : usage.stages) {
    units += stage.units;
    fmt::print("a stage of {} units, {} kbit, {} tables\n", stage.units, stage.register_bits / 1000,
               stage.tables);
  }
  fmt::print("{} whole, {} coarse, {} refused; {} tuples reserved, {} expected\n",
             verdicts[Verdict::Kind::kAdmitted], verdicts[Verdict::Kind::kCoarse],
             verdicts[Verdict::Kind::kRefused], reserved, expected);
  const program::HostRows& hosts = plan.program.zoom.hosts;
  fmt::print(
      "{} prefix rows; {} host rows of {} blocks for {} tables; {} tables claim in {} rows\n",
      plan.program.zoom.prefixes.size(), hosts.seats.size(), hosts.blocks, hosts.tables.size(),
      hosts.claimers.size(), hosts.claim_seats.size());
  fmt::print("the switch's pool has {} spills\n", plan.program.spill_pool);
  fmt::print("cut {}, {} units, {} bank bytes, {} spills, {} metadata bits, {} plan bytes\n",
             plan.queries.empty() ? 0 : plan.queries[0].taps.at(0).cut, units, usage.bank_bytes,
             usage.spills, usage.metadata_bits, Compress(wire::Encode(plan)).size());
}

using Requests = std::vector<std::vector<Change>>;

Requests ScenarioChanges(const traffic::Scenario& scenario) {
  const Window first = scenario.traffic().timeline.stretches[0].first;
  Requests requests(kChangedWindows);
  for (Window window = 0; window < kChangedWindows; ++window) {
    for (const traffic::QueryChange& change : scenario.ChangesAt(first + window)) {
      requests[window].push_back({change.name});
      if (change.text.empty()) continue;
      requests[window].back().query = query::CompileStored({change.name, change.text})->at(0);
    }
  }
  return requests;
}

// Makes one request a window, and prints the verdicts.
Allocation Play(Planner& planner, Allocation plan, const Requests& requests) {
  std::map<Verdict::Kind, int> verdicts;
  for (const std::vector<Change>& changes : requests) {
    if (changes.empty()) continue;
    Decision decision = planner.Admit(plan, changes, plan.from + 1);
    for (const Verdict& verdict : decision.verdicts) {
      if (++verdicts[verdict.kind] == 1 && !verdict.why.empty())
        fmt::print("{}: {}\n", verdict.name, verdict.why);
    }
    plan = std::move(decision.plan);
  }
  fmt::print("{} whole, {} coarse, {} refused; ", verdicts[Verdict::Kind::kAdmitted],
             verdicts[Verdict::Kind::kCoarse], verdicts[Verdict::Kind::kRefused]);
  return plan;
}

// Appends a 0 to the first row of each table, and adds all the queries again.
absl::Status EditOneRow(query::SourceFile file, const Allocation& plan, Planner& planner) {
  if (!file.tables || file.tables->empty()) return absl::OkStatus();
  query::TableTexts tables = *file.tables;
  for (auto& [path, text] : tables) {
    const size_t end = text->find('\n', text->find('\n') + 1);
    text =
        std::make_shared<std::string>(std::string(*text).insert(std::min(end, text->size()), "0"));
  }
  file.tables = std::make_shared<query::TableTexts>(std::move(tables));
  NP_ASSIGN_OR_RETURN(const auto queries,
                      Timed("read an edited table", [&] { return query::Compile({file}); }));
  std::vector<Change> changes;
  changes.reserve(queries.size());
  for (const query::Query& query : queries) changes.push_back({query.name, query});
  const Decision edited = Timed("admit it", [&] { return planner.Admit(plan, changes, 2); });
  for (const Verdict& verdict : edited.verdicts) {
    if (!verdict.why.empty()) fmt::print("{}: {}\n", verdict.name, verdict.why);
  }
  const auto is_new = [&](const program::View& view) {
    return std::ranges::count(plan.program.views, view.tap, &program::View::tap) == 0;
  };
  fmt::print("{} of {} views start without their pins\n",
             std::ranges::count_if(edited.plan.program.views, is_new),
             edited.plan.program.views.size());
  return absl::OkStatus();
}

absl::Status Run(const std::vector<std::string>& args) {
  if (args.empty()) return BadInput("usage: planner_bench SCENARIO [CONFIG_TEXT [QUERY]]");
  NP_ASSIGN_OR_RETURN(const auto scenario,
                      traffic::Scenario::Load(args[0], {.windows = kChangedWindows}));
  NP_ASSIGN_OR_RETURN(const Config config,
                      ParseConfig(args.size() > 1 ? args[1] : "", "config", scenario->config()));
  NP_ASSIGN_OR_RETURN(const auto queries, query::Compile({scenario->Queries()}));
  TrafficSample sample = scenario->SampleTraining(kMaxTrainingPackets);
  const auto planner = Timed("create", [&] {
    return Planner::Create(config, scenario->traffic().topology, std::move(sample));
  });
  plan::Members members = plan::FirstMembers(scenario->traffic().topology, config.stream_nodes);
  members.level = protocol::BuildLevel();
  const Decision decision =
      Timed("start", [&] { return planner->StartWith(members, queries, 0, 1); });
  query::Query another = queries.back();
  another.name += "_again";
  Timed("admit", [&] { return planner->Admit(decision.plan, {{another.name, another}}, 2); });
  NP_RETURN_IF_ERROR(EditOneRow(scenario->Queries(), decision.plan, *planner));
  PrintTables(decision.plan, config.limits);
  PrintTotals(decision, config.limits);
  const Requests changes = ScenarioChanges(*scenario);
  Timed("the scenario's changes", [&] { return Play(*planner, decision.plan, changes); });
  for (const AllocatedQuery& query : decision.plan.queries) {
    if (args.size() > 2 && query.name.starts_with(args[2])) {
      fmt::print("{}", planner->Explain(decision.plan, query));
    }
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
