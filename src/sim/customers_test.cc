// Thresholds from a table and a sum by customer, while the table is edited and nodes fail.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/must.h"
#include "program/direct_routes.h"
#include "protocol/level.h"
#include "query/compile.h"
#include "sim/checkers.h"
#include "sim/clients.h"

namespace needlepoint::sim {
namespace {

constexpr const char* kCustomersQueries = R"(
  table customers from "customers.csv" by prefix;
  query syn {
    packets | filter tcp.flags & 0x12 == 0x02 | reduce syns = count() by net.dst
      | lookup customers on net.dst | filter syns > most | map net.dst, customer, syns
  }
  query sources {
    packets | distinct net.dst, net.src | reduce sources = count() by net.dst
      | lookup customers on net.dst | filter sources > most | map net.dst, customer
  }
  query usage every 6s {
    packets | lookup customers on net.dst | reduce bytes = sum(net.len) by customer
  })";

// Small nets among the usual hosts and the surge's, some inside a customer's wider one.
class CustomersTable {
 public:
  explicit CustomersTable(Dice dice) {
    rows_.push_back({Prefix::V4(0x0a010000).Truncated(16), 0, 5});
    for (uint32_t i = 0; i < 40; ++i) Add(0x0a010000 | (i % 5) << 8 | i / 5 * 8, 29, dice);
    for (uint32_t i = 0; i < 200; ++i) Add(0x0a020000 + 4 * i, 30, dice);
  }

  // Gives one row another limit, or another customer.
  void Edit(Dice& dice) {
    Row& row = rows_[dice.Below(dice.Percent(50) ? 41 : rows_.size())];
    (dice.Percent(70) ? row.most : row.customer) += dice.Between(1, 20);
  }

  std::vector<query::Query> Queries() const {
    std::string text = "prefix,customer,most\n";
    for (const auto& [prefix, customer, most] : rows_)
      text += fmt::format("{},customer_{},{}\n", FormatPrefix(prefix), customer, most);
    return Must(
        query::Compile({query::WithTable({"q", kCustomersQueries}, "customers.csv", text)}));
  }

 private:
  struct Row {
    Prefix prefix;
    int64_t customer = 0;
    int64_t most = 0;
  };

  void Add(uint32_t address, int length, Dice& dice) {
    rows_.push_back({Prefix::V4(address).Truncated(length), dice.Between(1, 60),
                     dice.Between(2, 4) << dice.Below(6)});
  }

  std::vector<Row> rows_;
};

Workload WorkloadOfCustomers(const CustomersTable& table, Dice dice) {
  Workload workload = MakeWorkload(dice, /*spans_time=*/true);
  workload.level = protocol::BuildLevel();
  SwitchLimits& limits = workload.cluster.config.limits;
  limits.ternary_entries_per_stage = 600;  // So that these routes are many.
  limits.register_bits_per_stage *= 5;
  workload.first_queries.resize(1);  // The canary.
  std::ranges::move(table.Queries(), std::back_inserter(workload.first_queries));
  return workload;
}

void CountForms(const allocate::Allocation& plan, Counters& counters) {
  for (const allocate::AllocatedQuery& query : plan.queries) {
    counters["bands with prices"] += query.split.band_prices ? 1 : 0;
    counters["sums by route"] += allocate::CountsByRoute(query.taps[0]) ? 1 : 0;
  }
  counters["direct routes"] += std::ranges::count_if(plan.program.tables, program::HasDirectRoutes);
}

TEST(CustomersUnderFaults, EveryPromiseHoldsWhileTheirTableIsEdited) {
  spdlog::set_level(spdlog::level::off);
  constexpr uint64_t kSeeds = 30 / kSanitizerSlowdown;
  Counters counters;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Dice dice(seed);
    CustomersTable table(dice.Fork());
    const Workload workload = WorkloadOfCustomers(table, dice.Fork());
    const auto count_parts = [&](const History&, Nanos, const protocol::Message& message) {
      const auto* said = std::get_if<protocol::PeerMessage>(&message);
      const auto* part = std::get_if<protocol::Assign>(said);
      if (part != nullptr && part->query != kCanary && part->slices != program::kAllSlices)
        ++counters["parts"];
    };
    World world(workload, dice.Fork(), count_parts);
    const Schedule schedule = ScheduleFaults(world, dice.Fork());
    Operator editor(world, "editor", dice.Fork(), [&](Dice& own) {
      table.Edit(own);
      ++counters["edits"];
      std::vector<allocate::Change> changes;
      for (const query::Query& query : table.Queries()) changes.push_back({query.name, query});
      return changes;
    });
    Watcher watcher(world, dice.Fork());
    world.time().RunUntil(CloseOf(kLastWindow + 2));

    for (const Violation& one : Check(workload, schedule.severity, world.history(), counters))
      ADD_FAILURE() << "seed " << seed << ": " << one.what;
    for (const Schedule::Fault& fault : schedule.faults)
      ++counters[fmt::format("faults of a {}", RoleName(fault.node.role))];
    CountForms(*world.Find({Role::kPlanner, 0})->AsPlanner().latest().Cached()->plan, counters);
  }
  for (const char* name : {"edits", "bands with prices", "sums by route", "direct routes", "parts",
                           "faults of a stream", "faults of a switch"}) {
    EXPECT_GE(counters[name], kSeeds / 3) << name;
  }
}

}  // namespace
}  // namespace needlepoint::sim
