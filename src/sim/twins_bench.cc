// One twin of `python3 -m faults twins` on virtual time, where the machine's load plays no part.
// Prints each result, and what it took, as JSON Lines, and each window's plan on stderr.
#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "base/file.h"
#include "query/compile.h"
#include "sim/world.h"
#include "traffic/scenario.h"

namespace needlepoint::sim {
namespace {

constexpr size_t kNewcomersPerWindow = 20;
constexpr size_t kMaxQueryBytes = 1 << 20;

void PrintUsage(const History&, Nanos, protocol::Message& message) {
  const auto* report = std::get_if<protocol::UsageReport>(&message);
  if (report == nullptr) return;
  for (const protocol::UsageReport::Entry& entry : report->entries) {
    fmt::print("{{\"query\":\"{}\",\"window\":{},\"tuples\":{}}}\n", entry.query, report->window,
               entry.usage.tuples);
  }
}

// The room that each query has in the switches.
void PrintRoom(const allocate::Allocation& plan, Window now) {
  const program::Program& program = plan.program;
  fmt::print(
      stderr, "{} plan from {}: {} tables, a pool of {}, {} x {} blocks and {} single hosts\n",
      now - kFirstWindow, plan.from - kFirstWindow, program.tables.size(), program.spill_pool,
      program.zoom.hosts.seats.size(), program.zoom.hosts.blocks, program.zoom.hosts.single_hosts);
  for (const allocate::AllocatedQuery& query : plan.queries) {
    for (const allocate::Tap& tap : query.taps) {
      const program::View& view = *std::ranges::find(program.views, tap.id, &program::View::tap);
      const program::Table& table = program.tables[view.table];
      const auto sum = [&](uint32_t program::Region::*field) {
        int64_t all = 0;
        for (const uint32_t region : view.regions) all += table.regions[region].*field;
        return all;
      };
      const auto row =
          std::ranges::find(program.zoom.prefixes, view.table, &program::PrefixRow::table);
      fmt::print(stderr,
                 "{} {}{}: reserved {} expected {} cut {} cells {} cache {} pins {} slots {} "
                 "prefixes {} quota {} draw {}\n",
                 now - kFirstWindow, query.name, query.IsLate() ? " late" : "", query.reservation,
                 query.expected_tuples, tap.cut, sum(&program::Region::cells),
                 sum(&program::Region::cache_slots), view.pin_quota, table.shared_slots,
                 row == program.zoom.prefixes.end() ? 0 : row->counters,
                 sum(&program::Region::spill_quota), sum(&program::Region::pool_draw));
    }
  }
}

absl::Status Run(const std::vector<std::string>& args) {
  uint64_t seed = 0;
  if (args.size() < 2 || !absl::SimpleAtoi(args[1], &seed))
    return BadInput("usage: twins_bench SCENARIO SEED [NEWCOMERS.npq]");
  NP_ASSIGN_OR_RETURN(const auto scenario,
                      traffic::Scenario::Load(args[0], {.first_window = kFirstWindow}));
  const Traffic traffic = scenario->traffic();
  Workload workload{.cluster = {scenario->config(), traffic.topology, traffic.timeline},
                    .traffic = traffic,
                    .sample = [&] { return scenario->SampleTraining(kMaxTrainingPackets); }};
  NP_ASSIGN_OR_RETURN(workload.first_queries, query::Compile({scenario->Queries()}));
  std::vector<query::Query> newcomers;
  if (args.size() > 2) {
    NP_ASSIGN_OR_RETURN(const std::string text, ReadFile(args[2], kMaxQueryBytes));
    NP_ASSIGN_OR_RETURN(newcomers, query::Compile({{args[2], text}}));
  }

  World world(workload, Dice(seed), PrintUsage);
  world.conditions().one_way = 2 * kMillisecond;
  size_t added = 0;
  for (Window window = kFirstWindow; window <= traffic.timeline.stretches.back().last; ++window) {
    world.time().RunUntil(CloseOf(window));
    if (const auto latest = world.Find({Role::kPlanner, 0})->AsPlanner().latest().Cached())
      PrintRoom(*latest->plan, window);
    control::Request request{.id = std::to_string(window)};
    for (; added < newcomers.size() && request.changes.size() < kNewcomersPerWindow; ++added)
      request.changes.push_back({newcomers[added].name, newcomers[added]});
    if (!request.changes.empty())
      world.Find({Role::kPlanner, 0})->AsPlanner().Submit(std::move(request), [](const auto&) {});
  }
  world.time().RunFor(2 * kWindowLength);
  for (const History::Commit& commit : world.history().commits)
    fmt::print("{}\n", commit.result.line);
  return absl::OkStatus();
}

}  // namespace
}  // namespace needlepoint::sim

int main(int argc, char** argv) {
  spdlog::set_level(spdlog::level::off);
  const absl::Status status = needlepoint::sim::Run({argv + 1, argv + argc});
  if (!status.ok()) fmt::print(stderr, "{}\n", status.ToString());
  return status.ok() ? 0 : 1;
}
