// Times loading and planning a query that looks its threshold up, for tables of three sizes.
// Usage: table_bench SCENARIO
#include <absl/time/clock.h>

#include "allocate/planner.h"
#include "base/dice.h"
#include "query/table.h"
#include "query/test_queries.h"
#include "traffic/scenario.h"

namespace needlepoint::allocate {
namespace {

// Four /24s for each customer, in no order.
std::string CustomersCsv(uint32_t rows) {
  constexpr uint32_t kOddStep = 0x9e3779;
  std::string text = "prefix,customer,most\n";
  for (uint32_t row = 0; row < rows; ++row) {
    text += fmt::format("{},customer_{},{}\n",
                        FormatPrefix(Prefix::V4(row * kOddStep << 8).Truncated(24)), row / 4,
                        1'000 + Dice(row / 4).Below(1'000'000));
  }
  return text;
}

void TimeTable(Planner& planner, uint32_t rows) {
  const std::string csv = CustomersCsv(rows);
  absl::Time last = absl::Now();
  const auto lap = [&] {
    return absl::ToDoubleSeconds(absl::Now() - std::exchange(last, absl::Now()));
  };
  std::string id;
  std::string packed;
  {
    const query::Query query = query::CompileWithTable(
        "packets | filter tcp.flags & 0x12 == 0x02 | reduce syns = count() by net.dst"
        " | lookup t on net.dst | filter syns > most",
        csv);
    fmt::print("{:8} rows: read in {:.3f} s", rows, lap());
    const Decision decision = planner.Start({query}, 0, 1);
    fmt::print(", planned in {:.3f} s with {} bands", lap(),
               decision.plan.queries.at(0).split.bands.size());
    id = query.tables[0].id();
    packed = query.tables[0]->packed();
  }
  lap();
  const query::TableRef loaded = Must(query::Table::Unpack(packed, id));
  fmt::print(", unpacked in {:.3f} s; {} bytes, {} stored\n", lap(), csv.size(), packed.size());
}

}  // namespace
}  // namespace needlepoint::allocate

int main(int argc, char** argv) {
  namespace np = needlepoint;
  if (argc != 2) {
    fmt::print(stderr, "usage: table_bench SCENARIO\n");
    return 2;
  }
  const auto scenario = np::Must(np::traffic::Scenario::Load(argv[1]));
  const auto planner =
      np::allocate::Planner::Create(scenario->config(), scenario->traffic().topology,
                                    scenario->SampleTraining(np::kMaxTrainingPackets));
  for (const uint32_t rows : {1'000, 100'000, 1'000'000}) np::allocate::TimeTable(*planner, rows);
}
