#include "program/direct_routes.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "emulator/test_programs.h"

namespace needlepoint::program {
namespace {

using ::testing::HasSubstr;

Prefix Net(uint32_t index, int length = 24) {
  return Prefix::V4(0x0a00'0000 + (index << 8)).Truncated(length);
}

// Routes so many /24s to its regions in turn.
Table Routed(uint32_t routes, uint32_t regions, Field field = Field::kIpDst) {
  Table table = emulator::CountBy({{field}});
  table.route_field = field;
  table.regions.assign(regions, table.regions[0]);
  for (uint32_t i = 0; i < routes; ++i) table.routes.push_back({Net(i), i % regions});
  return table;
}

Program WithDirectRoutes(std::vector<Table> tables) {
  Program program{.tables = std::move(tables)};
  for (size_t t = 0; t < program.tables.size(); ++t) OfferDirectRoutes(t, {}, program);
  return program;
}

std::vector<std::pair<int64_t, int64_t>> ExactAndTernary(const Program& program,
                                                         const SwitchLimits& limits) {
  const std::vector<Lookup> lookups = DirectRouteLookups(program, limits).at(kDstWord);
  std::vector<std::pair<int64_t, int64_t>> entries;
  entries.reserve(lookups.size());
  for (const Lookup& lookup : lookups)
    entries.emplace_back(lookup.exact_entries, lookup.ternary_entries);
  return entries;
}

TEST(DirectRoutesTest, FourLongListsTakeOneStageAndOneEntryForEachRoute) {
  std::vector<Table> tables(3, Routed(40'000, 16));
  tables.push_back(Routed(40'000, 16, Field::kNetDst));
  Program by_class{.tables = tables};
  ASSERT_EQ(Place(by_class, {}), absl::OkStatus());
  EXPECT_THAT(Check(by_class, {}, 3 * kSecond).message(), HasSubstr("entry_writes_per_second"));

  Program program = WithDirectRoutes(tables);
  ASSERT_EQ(Place(program, {}), absl::OkStatus());
  EXPECT_EQ(Check(program, {}, 3 * kSecond), absl::OkStatus());
  for (const TableNeeds& needs : NeedsOf(program, {}).tables) EXPECT_EQ(needs.first_stage, 1);
  EXPECT_NEAR(UsageOf(program, {}).fixed_entries, 40'000, 8);
  EXPECT_THAT(Check(program, {}, kSecond / 2).message(), HasSubstr("entry_writes_per_second"));
}

TEST(DirectRoutesTest, ALongListAddsNoClassesToAShortOne) {
  Table wide = Routed(0, 1);
  wide.routes = {{Net(0, 8), 0}};
  const Program program = WithDirectRoutes({Routed(40'000, 16), wide});
  EXPECT_FALSE(program.tables[1].direct_routes);
  EXPECT_EQ(NeedsOf(program, {}).tables[1].fixed_entries,
            NeedsOf({.tables = {wide}}, {}).tables[0].fixed_entries);
}

TEST(DirectRoutesTest, AnEntryHoldsOnlySoManyRegions) {
  // Eight bits each, and an IPv6 table and a source's take none of the same entries.
  std::vector<Table> tables(9, Routed(3'000, 255));
  tables.push_back(Routed(3'000, 255, Field::kIpv6Dst));
  tables.push_back(Routed(3'000, 255, Field::kIpSrc));
  Program program = WithDirectRoutes(tables);
  for (size_t t = 0; t < tables.size(); ++t) EXPECT_EQ(HasDirectRoutes(program.tables[t]), t != 8);
  ASSERT_EQ(Place(program, {}), absl::OkStatus());
  EXPECT_EQ(Check(program, {}, 3 * kSecond), absl::OkStatus());

  program.tables[8].direct_routes = true;
  ASSERT_EQ(Place(program, {}), absl::OkStatus());
  EXPECT_EQ(
      Check(program, {}, 3 * kSecond),
      OverLimit("the program needs 72 bits of action data for a route, and an entry holds 64"));
}

TEST(DirectRoutesTest, APrefixThatHoldsATernaryEntryIsTernaryToo) {
  Table table = Routed(20'000, 2);
  table.routes.push_back({Net(0, 12), 0});  // Loses to the exact entries, as it should.
  table.routes.push_back({Net(7, 26), 0});  // Must win against its /24.
  table.routes.push_back({Net(7, 28), 0});
  EXPECT_THAT(ExactAndTernary(WithDirectRoutes({table}), {}),
              ::testing::ElementsAre(std::pair(19'999, 0), std::pair(0, 4)));
}

TEST(DirectRoutesTest, TheyGoOnInTheNextStage) {
  Program program = WithDirectRoutes({Routed(25'000, 2)});
  const SwitchLimits limits{.exact_entries_per_stage = 10'000};
  ASSERT_EQ(Place(program, limits), absl::OkStatus());
  EXPECT_EQ(program.tables[0].seats[0].stage, 3);
  EXPECT_EQ(Check(program, limits, kSecond), absl::OkStatus());
  EXPECT_THAT(Place(program, {.exact_entries_per_stage = 1'000}).message(),
              HasSubstr("overflow exact_entries_per_stage (1000) in all 16 stages"));
}

TEST(DirectRoutesTest, TheyNeedARouteField) {
  Table table = emulator::CountBy({{Field::kIpDst}});
  table.direct_routes = true;
  EXPECT_TRUE(absl::IsInvalidArgument(Check({.tables = {table}}, {}, kSecond)));
}

}  // namespace
}  // namespace needlepoint::program
