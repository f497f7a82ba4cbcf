#include <gtest/gtest.h>

#include "emulator/test_programs.h"

namespace needlepoint::emulator {
namespace {

constexpr uint32_t kPerSecond = 100;
constexpr Window kWindow = 7;

// So many packets to a host, from as many sources, this long after the window's start.
struct Burst {
  Nanos time;
  uint32_t host;
  uint32_t packets;
};

program::Table OfHost(uint32_t host, program::Table table) {
  table.route_field = Field::kIpDst;
  table.routes = {{Prefix::V4(host), 0}};
  return table;
}

program::Table Mirror(uint32_t quota) { return MirrorOf({Field::kIpSrc}, {.spill_quota = quota}); }

program::Table Distinct(uint32_t quota) {
  return DistinctBy({{Field::kIpDst}}, {{Field::kIpSrc}}, {.spill_quota = quota});
}

// For each table its spills, with "+" if some were dropped. The workers take the bursts in turn.
std::string Held(const std::vector<program::Table>& tables, const std::vector<Burst>& bursts,
                 int workers = 1, Nanos window_length = kTestWindow) {
  const SwitchLimits limits = {.mirrors_per_second = kPerSecond};
  const auto plane = DataPlane::Create(limits, window_length, kTestTopology, 1, workers);
  EXPECT_EQ(plane->Install(Placed(ProgramOf(tables), limits)), absl::OkStatus());
  plane->Begin(kWindow);
  std::vector<PacketBatch> batches(workers);
  uint32_t source = 0;
  for (size_t b = 0; b < bursts.size(); ++b) {
    const auto [time, host, packets] = bursts[b];
    for (uint32_t i = 0; i < packets; ++i)
      batches[b % workers].Add(kWindow * window_length + time, TcpTo(host, ++source), "");
  }
  for (int worker = 0; worker < workers; ++worker) plane->Process(batches[worker], worker);
  const auto snapshot = plane->Seal();
  std::string held;
  for (uint64_t view = 0; view < tables.size(); ++view) {
    const program::Section section =
        snapshot->Answer({.view = view, .summary = true}).value_or(program::Section());
    const program::Summary summary = section.summary.value_or(program::Summary());
    held += fmt::format("{}{} ", summary.spills_held, summary.spills_whole ? "" : "+");
  }
  return held;
}

TEST(MirrorRate, EachSecondHasItsOwnRoom) {
  for (const program::Table& table : {Mirror(300), Distinct(300)}) {
    for (const int workers : {1, 2}) {
      EXPECT_EQ(Held({table}, {{0, 1, 100}, {2 * kSecond, 1, 100}, {kSecond, 1, 100}}, workers),
                "300 ");
      EXPECT_EQ(Held({table}, {{0, 1, 100}, {kSecond - 1, 1, 100}, {kSecond, 1, 10}}, workers),
                "110+ ");
    }
  }
}

TEST(MirrorRate, ACellThatLosesASpillIsNotWhole) {
  const program::Table table = CountBy({{Field::kIpSrc}}, {.spill_quota = 300});
  EXPECT_EQ(Held({table}, {{0, 1, 101}}), "100 ");
  EXPECT_EQ(Held({table}, {{0, 1, 102}}), "100+ ");
}

TEST(MirrorRate, AShortLastSecondHasLess) {
  EXPECT_EQ(Held({Mirror(150)}, {{kSecond, 1, 100}}, 1, 1'500 * kMillisecond), "50+ ");
}

TEST(MirrorRate, TheLongestQueueLosesFirst) {
  const std::vector tables = {OfHost(1, Distinct(200)), OfHost(2, Mirror(100))};
  EXPECT_EQ(Held(tables, {{0, 1, 200}, {1, 2, 30}}), "70+ 30 ");
  EXPECT_EQ(Held(tables, {{0, 1, 200}, {1, 2, 80}}), "50+ 50+ ");
}

TEST(MirrorRate, ARegionThatIsOverItsQuotaLosesBeforeOneThatIsNot) {
  const std::vector tables = {OfHost(1, Distinct(100)), OfHost(2, Mirror(100))};
  EXPECT_EQ(Held(tables, {{0, 1, 101}, {1, 2, 80}}), "20+ 80 ");
}

}  // namespace
}  // namespace needlepoint::emulator
