#include "program/limits.h"

#include <gmock/gmock.h>

#include "base/known_bug.h"
#include "emulator/test_programs.h"

namespace needlepoint::program {
namespace {

using query::Fold;
using testing::ElementsAre;
using testing::HasSubstr;

MATCHER_P2(Fails, code, text, "") {
  return arg.code() == code && testing::Value(std::string(arg.message()), HasSubstr(text));
}
auto IsOver(const std::string& limit) { return Fails(absl::StatusCode::kResourceExhausted, limit); }
auto IsMalformed(const std::string& why) { return Fails(absl::StatusCode::kInvalidArgument, why); }

std::vector<int64_t> Widths(const Table& table, const SwitchLimits& limits = {}) {
  std::vector<int64_t> widths;
  for (const Array& array : ArraysOf(table, limits)) widths.push_back(array.cell_bits);
  return widths;
}

Table Where(Rule rule, Table table = emulator::CountBy({{Field::kIpDst}})) {
  table.match = {std::move(rule)};
  return table;
}

TEST(ArraysTest, PacksWhatFitsInACell) {
  EXPECT_THAT(Widths(emulator::CountBy({})), ElementsAre(32));
  EXPECT_THAT(Widths(emulator::CountBy({{Field::kIpDst}})), ElementsAre(72, 64));
  EXPECT_THAT(Widths(emulator::CountBy({{.field = Field::kIpDst, .v4_bits = 24}})),
              ElementsAre(72, 56));
  EXPECT_THAT(Widths(emulator::CountBy({{Field::kIpv6Dst}})), ElementsAre(72, 128, 32));
  EXPECT_THAT(Widths(emulator::CountBy({{Field::kIpv6Dst}}), {.cell_bits = 64}),
              ElementsAre(64, 64, 64, 32));
}

TEST(ArraysTest, ACellWithHalvesHoldsTwoFieldsOrOneWideOne) {
  const SwitchLimits wide = {.cell_has_halves = true};
  const SwitchLimits narrow = {.cell_bits = 64, .cell_has_halves = true};
  Table table = emulator::CountBy({{Field::kIpDst}});
  EXPECT_THAT(Widths(table, wide), ElementsAre(32, 2 * 24, 2 * 32));
  EXPECT_THAT(Widths(table, narrow), ElementsAre(32, 2 * 24, 2 * 32));
  table.measures.push_back({Fold::kSum, {Field::kIpLen}, 48});
  EXPECT_THAT(Widths(table, wide), ElementsAre(2 * 48, 2 * 32, 32, 2 * 48));
  EXPECT_THAT(Widths(table, narrow), ElementsAre(32, 48, 2 * 32, 32, 32, 48));
}

TEST(ArraysTest, AMeterCanTakeAUnitAfterAllTheOthers) {
  const Table table = emulator::CountBy({{Field::kIpDst}}, {.spill_quota = 1});
  const SwitchLimits limits = {.stages = 3, .stateful_per_stage = 1, .meter_takes_unit = true};
  const auto placed = emulator::Placed(emulator::ProgramOf({table}), limits);
  EXPECT_EQ(Check(*placed, limits, emulator::kTestWindow), absl::OkStatus());
  EXPECT_EQ(UsageOf(*placed, limits).stages.at(2).units, 1);

  Program one_more = emulator::ProgramOf({table, emulator::CountBy({})});
  EXPECT_THAT(Place(one_more, limits), IsOver("stateful_per_stage"));
  EXPECT_EQ(Place(one_more, {.stages = 3, .stateful_per_stage = 1}), absl::OkStatus());
}

TEST(ArraysTest, ATableThatDrawsOnlyOnTheSwitchsPoolHasAMeterToo) {
  Table table = emulator::CountBy({{Field::kIpDst}}, {.pool_draw = 1});
  table.switch_pool_draw = 1;
  EXPECT_THAT(Widths(table, {.meter_takes_unit = true}), ElementsAre(72, 64, 32));
}

TEST(ArraysTest, TheCountOfThinPairsTakesAUnitOrHalfOfTheMeters) {
  Table table = emulator::DistinctBy({{Field::kIpDst}}, {{Field::kIpSrc}},
                                     {.sample_shift = 1, .spill_reserve = 1});
  table.counts_thin_pairs = true;
  EXPECT_THAT(Widths(table), ElementsAre(32, 72, 64));
  EXPECT_THAT(Widths(table, {.meter_takes_unit = true}), ElementsAre(72, 64, 64));
}

TEST(ArraysTest, ACacheHasTwoWaysOfWholePairs) {
  const Region cached{.cache_slots = 10};
  EXPECT_THAT(Widths(emulator::DistinctBy({{Field::kIpDst}}, {{Field::kIpSrc}}, cached)),
              ElementsAre(65, 65, 72, 64));
  EXPECT_THAT(Widths(emulator::DistinctBy({{Field::kIpDst}}, {{Field::kTcpDstPort}}, cached)),
              ElementsAre(98, 72, 64));
}

TEST(ArraysTest, AnAnonymousCellIsABareCounter) {
  Table table = emulator::DistinctBy({{Field::kIpv6Dst}}, {{Field::kIpv6Src}}, {});
  table.anonymous = true;
  EXPECT_THAT(Widths(table), ElementsAre(32));
}

TEST(ArraysTest, SlotsTakeAStageForEachLeasedWayAndThenHoldWholeKeys) {
  const auto with_slots = [](Field key) {
    Table table = emulator::CountBy({{key}}, {.spill_quota = 1, .own_slots = 10});
    table.shared_slots = 30;
    return table;
  };
  const SwitchLimits narrow = {.cell_bits = 64, .cell_has_halves = true};
  EXPECT_THAT(Widths(with_slots(Field::kIpDst)), ElementsAre(72, 64, 23, 23, 23, 64));
  EXPECT_THAT(Widths(with_slots(Field::kIpDst), narrow), ElementsAre(32, 48, 64, 32, 32, 32, 64));
  EXPECT_THAT(Widths(with_slots(Field::kIpv6Dst)), ElementsAre(72, 128, 32, 23, 23, 23, 128, 32));
  EXPECT_EQ(ArraysOf(with_slots(Field::kIpDst), {}).back().cells, 40);

  Program program = emulator::ProgramOf({with_slots(Field::kIpDst)});
  EXPECT_THAT(Place(program, {.stages = 6}), IsOver("stages"));
  EXPECT_EQ(Place(program, {.stages = 7}), absl::OkStatus());
  ++program.tables[0].shared_slots;
  EXPECT_THAT(Place(program, {}), IsMalformed("equal ways"));
}

TEST(ArraysTest, PricesAddUpToTheArrays) {
  const Table table = emulator::DistinctBy({{Field::kIpv6Dst}}, {{Field::kIpv6Src}},
                                           {.cells = 100'000, .pins = 70, .cache_slots = 900});
  int64_t bits = 0;
  for (const Array& array : ArraysOf(table, {})) {
    EXPECT_LE(array.Bits(), SwitchLimits().register_bits_per_stage);
    bits += array.Bits();
  }
  EXPECT_EQ(PricesOf(table, {}).Of(table.regions[0]), bits);
}

// One stage of one unit, so that two tables fit only by sharing it.
bool Share(Rule a, Rule b) {
  Program program = emulator::ProgramOf(
      {Where(std::move(a), emulator::CountBy({})), Where(std::move(b), emulator::CountBy({}))});
  Program forced = *emulator::Placed(program);
  forced.tables[0].seats[0] = forced.tables[1].seats[0] = {5, 0};
  const bool allowed = Check(forced, {}, emulator::kTestWindow).ok();
  const auto placed = emulator::Placed(program, {.stateful_per_stage = 1});
  EXPECT_EQ(UsageOf(*placed, {}).stages.back().units, 1);
  EXPECT_EQ(placed->tables[0].seats[0].stage == placed->tables[1].seats[0].stage, allowed);
  return allowed;
}

TEST(SharingTest, OnlyTablesThatNoPacketBothMatchesShareAUnit) {
  const program::Test syn = emulator::Equals(Field::kTcpFlags, 0x02, 0x12);
  EXPECT_TRUE(Share({emulator::Equals(Field::kIpTtl, 1)}, {emulator::Equals(Field::kIpv6Hlim, 1)}));
  EXPECT_TRUE(Share({syn}, {emulator::Equals(Field::kUdpDstPort, 53)}));
  EXPECT_TRUE(Share({syn}, {emulator::Equals(Field::kNetProto, 17)}));
  EXPECT_TRUE(Share({syn}, {emulator::Equals(Field::kTcpFlags, 0x10, 0x17)}));
  EXPECT_TRUE(Share({emulator::Equals(Field::kTcpDstPort, 22)},
                    {emulator::Equals(Field::kTcpDstPort, 23)}));
  EXPECT_FALSE(Share({syn}, {emulator::Equals(Field::kTcpFlags, 0x01, 0x01)}));
  EXPECT_FALSE(Share({syn}, {emulator::Equals(Field::kTcpDstPort, 22)}));
  EXPECT_FALSE(Share({emulator::Equals(Field::kTcpSrcPort, 22)},
                     {emulator::Equals(Field::kTcpDstPort, 23)}));
}

// A program that uses some of everything.
Program Sample() {
  Table routed =
      Where({emulator::Equals(Field::kTcpDstPort, 22)},
            emulator::CountBy({{Field::kIpDst}}, {.cells = 1'000, .pins = 50, .spill_quota = 200}));
  routed.spill_pool = 100;
  routed.measures.push_back({Fold::kSum, {Field::kIpLen}, 48});
  routed.route_field = Field::kIpDst;
  routed.routes = {{*ParsePrefix("10.0.0.0/8"), 0}, {*ParsePrefix("10.1.0.0/16"), kNoRegion}};
  return emulator::ProgramOf(
      {routed, emulator::DistinctBy({{Field::kIpSrc}}, {{Field::kIpDst}}, {.cache_slots = 64}),
       emulator::MirrorOf({Field::kPayload}, {.spill_quota = 100})});
}

struct Limit {
  std::string key;
  int64_t SwitchLimits::*member;
  int64_t used;  // By Sample, in a window of one second.
};

class LimitTest : public testing::TestWithParam<Limit> {};

TEST_P(LimitTest, AProgramOneOverIsRefused) {
  const auto program = emulator::Placed(Sample());
  SwitchLimits limits;
  limits.*GetParam().member = GetParam().used;
  EXPECT_EQ(Check(*program, limits, kSecond), absl::OkStatus());
  --(limits.*GetParam().member);
  EXPECT_THAT(Check(*program, limits, kSecond), IsOver(GetParam().key));
  EXPECT_THAT(
      emulator::DataPlane::Create(limits, kSecond, emulator::kTestTopology, 0)->Install(program),
      IsOver(GetParam().key));
}

INSTANTIATE_TEST_SUITE_P(
    Every, LimitTest,
    testing::Values(Limit{"stages", &SwitchLimits::stages, 4},
                    Limit{"stateful_per_stage", &SwitchLimits::stateful_per_stage, 2},
                    Limit{"register_bits_per_stage", &SwitchLimits::register_bits_per_stage,
                          kBanks*(1'050 * 128 + 32 * 65)},
                    Limit{"metadata_bits", &SwitchLimits::metadata_bits, 17 + 146 + 31 + 8},
                    Limit{"parsed_field_bits", &SwitchLimits::parsed_field_bits, 32 + 32 + 16 + 16},
                    Limit{"tables_per_stage", &SwitchLimits::tables_per_stage, 4},
                    Limit{"ternary_entries_per_stage", &SwitchLimits::ternary_entries_per_stage, 6},
                    Limit{"exact_entries_per_stage", &SwitchLimits::exact_entries_per_stage, 52},
                    Limit{"entry_writes_per_second", &SwitchLimits::entry_writes_per_second, 9},
                    Limit{"register_read_bytes_per_second",
                          &SwitchLimits::register_read_bytes_per_second,
                          1'050 * 16 + 1'000 * 14 + 2 * 260 + 9 + 8 + 4},
                    Limit{"mirrors_per_second", &SwitchLimits::mirrors_per_second, 400},
                    Limit{"agent_memory_bytes", &SwitchLimits::agent_memory_bytes,
                          kSnapshotsHeld*(31'341 + 300 * 36 + 100 * 336)}),
    [](const auto& info) { return info.param.key; });

TEST(CheckTest, ACounterMustFitACell) {
  const auto program = emulator::Placed(emulator::ProgramOf({emulator::CountBy({})}));
  EXPECT_EQ(Check(*program, {.cell_bits = 32}, kSecond), absl::OkStatus());
  EXPECT_THAT(Check(*program, {.cell_bits = 31}, kSecond), IsOver("cell_bits"));
}

TEST(CheckTest, ASwitchWithLargerStagesRunsArraysThatWereCutForSmallerOnes) {
  const SwitchLimits assumed{.register_bits_per_stage = 100'000};
  const auto program = emulator::Placed(Sample(), assumed);
  const ProgramUsage usage = UsageOf(*program, assumed);
  for (const int64_t bits : {100'001, 150'000, 400'000, 8'000'000}) {
    const SwitchLimits larger{.register_bits_per_stage = bits};
    ASSERT_EQ(Check(*program, larger, kSecond), absl::OkStatus()) << bits;
    EXPECT_TRUE(std::ranges::equal(UsageOf(*program, larger).stages, usage.stages, {},
                                   &StageUsage::register_bits, &StageUsage::register_bits));
  }
}

TEST(CheckTest, KnownBugASwitchWithWiderCellsRunsAProgramForNarrowerOnes) {
  int refusals = 0;
  for (const int64_t assumed : {48, 64, 96}) {
    const auto program = emulator::Placed(Sample(), {.cell_bits = assumed});
    for (const int64_t wider : {128, 256})
      refusals += Check(*program, {.cell_bits = wider}, kSecond).ok() ? 0 : 1;
  }
  KNOWN_BUG(EXPECT_EQ(refusals, 0));
}

TEST(CheckTest, AStepReadsOnlyWhatEarlierStagesWrote) {
  // The routed table's seats: totals, incumbent, region lookup, pin lookup, meter.
  for (const auto& [seat, stage] : {std::pair(1, 1), {2, 0}, {3, 2}, {4, 2}}) {
    Program program = *emulator::Placed(Sample());
    program.tables[0].seats[seat] = {static_cast<uint16_t>(stage), 7};
    EXPECT_THAT(Check(program, {}, kSecond), IsMalformed("no earlier stage wrote")) << seat;
  }
}

TEST(CheckTest, RefusesAMalformedProgram) {
  using Damage = void (*)(Program&);
  const std::vector<std::pair<std::string, Damage>> cases = {
      {"too deep", [](Program& p) { p.tables[0].keys[0].field = Field::kDnsA; }},
      {"too deep", [](Program& p) { p.tables[0].match[0][0].field = Field::kPayload; }},
      {"no field", [](Program& p) { p.tables[1].elements[0].field = Field{200}; }},
      {"the count", [](Program& p) { p.tables[0].measures.clear(); }},
      {"1 to 62 bits", [](Program& p) { p.tables[0].measures[1].bits = 63; }},
      {"no number", [](Program& p) { p.tables[0].measures[1].operand.field = Field::kIpSrc; }},
      {"words", [](Program& p) { p.tables[1].keys.assign(6, {Field::kIpv6Src}); }},
      {"no cell", [](Program& p) { p.tables[0].regions[0].cells = 0; }},
      {"samples", [](Program& p) { p.tables[0].regions[0].sample_shift = 1; }},
      {"lacks", [](Program& p) { p.tables[0].routes[0].region = 1; }},
      {"two routes", [](Program& p) { p.tables[0].routes[1] = p.tables[0].routes[0]; }},
      {"malformed", [](Program& p) { p.tables[0].routes[1].prefix.length = 8; }},
      {"more cells", [](Program& p) { p.tables[0].zoom_levels = {16}; }},
      {"must rise",
       [](Program& p) {
         p.tables[0].zoom_levels = {8, 8};
       }},
      {"not there", [](Program& p) { p.views[0].table = 3; }},
      {"wrong width",
       [](Program& p) {
         p.views[0].first_pins = {{1, 2}};
       }},
      {"lacks a seat", [](Program& p) { p.tables[0].seats.pop_back(); }},
  };
  for (const auto& [why, damage] : cases) {
    Program program = *emulator::Placed(Sample());
    damage(program);
    EXPECT_THAT(Check(program, {}, kSecond), IsMalformed(why));
  }
}

TEST(PlaceTest, NamesTheLimitAndLeavesTheProgramAlone) {
  Program program =
      emulator::ProgramOf(std::vector(20, emulator::CountBy({{Field::kIpDst}}, {.cells = 1'000})));
  EXPECT_THAT(Place(program, {.stages = 1}), IsOver("needs 2 stages"));
  EXPECT_THAT(Place(program, {.stateful_per_stage = 2}), IsOver("stateful_per_stage"));
  EXPECT_THAT(Place(program, {.register_bits_per_stage = 200'000}), IsOver("register_bits"));
  EXPECT_THAT(Place(program, {.tables_per_stage = 1}), IsOver("tables_per_stage"));
  EXPECT_THAT(Place(program, {.cell_bits = 16}), IsOver("cell_bits"));
  EXPECT_TRUE(program.tables[0].seats.empty());
}

TEST(PlaceTest, RoutesGoOnInTheNextStage) {
  Table table = emulator::CountBy({});
  table.route_field = Field::kIpDst;
  for (uint32_t host = 0; host < 25; ++host) table.routes.push_back({Prefix::V4(host), 0});
  const SwitchLimits limits{.ternary_entries_per_stage = 10};
  const auto program = emulator::Placed(emulator::ProgramOf({table}), limits);
  EXPECT_EQ(program->tables[0].seats[0].stage, 3);
  EXPECT_EQ(Check(*program, limits, kSecond), absl::OkStatus());
}

TEST(PlaceTest, WhatItPlacesPassesTheCheck) {
  std::vector<Table> tables;
  for (uint32_t t = 0; t < 1'000; ++t) {
    const Region region{.cells = 1 + t * 7919 % 9'000, .pins = t % 50, .spill_quota = t % 3};
    tables.push_back(
        Where({emulator::Equals(Field::kTcpDstPort, t % 7)},
              emulator::CountBy({{t % 3 == 0 ? Field::kIpv6Dst : Field::kIpDst}}, region)));
  }
  const SwitchLimits limits{.stages = 300,
                            .metadata_bits = 1'000'000,
                            .register_read_bytes_per_second = 1'000'000'000,
                            .agent_memory_bytes = 1'000'000'000};
  EXPECT_EQ(Check(*emulator::Placed(emulator::ProgramOf(tables), limits), limits, kSecond),
            absl::OkStatus());
}

}  // namespace
}  // namespace needlepoint::program
