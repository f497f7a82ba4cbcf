#include "packet/memory_source.h"

#include <gmock/gmock.h>

#include "packet/make_packet.h"
#include "packet/sample.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

const Topology kTwoSwitches = {{{"a", 0, {}}, {"b", 0, {7}}}, {"site"}};

MemoryPacket PacketAt(uint32_t switch_index, Nanos time, uint32_t in_port = 0) {
  Packet packet = MakeUdp({Prefix::V4(1), Prefix::V4(2), 3, 4}, "data");
  packet.SetBits(Field::kInPort, in_port);
  return {switch_index, time, packet, "data"};
}

TEST(MemoryTraffic, YieldsOneSwitchsPacketsOfOneWindow) {
  const Traffic traffic = MemoryTraffic(
      kTwoSwitches, 10,
      {PacketAt(1, 25), PacketAt(1, 19), PacketAt(0, 12), PacketAt(1, 10), PacketAt(1, 9)});
  std::vector<Nanos> times;
  ASSERT_TRUE(ReadWindows(*traffic.open(1)->at(0), {1, 1}, 10, [&](const PacketBatch& batch) {
                times.insert(times.end(), batch.times.begin(), batch.times.begin() + batch.size);
                EXPECT_EQ(ReadField(Field::kSwitch, batch, 0, kTwoSwitches), Value("b"));
                EXPECT_EQ(ReadField(Field::kPayload, batch, 1, kTwoSwitches), Value("data"));
              }).ok());
  EXPECT_THAT(times, testing::ElementsAre(10, 19));
}

TEST(ReplayTimeline, SkipsOnlyMoreThanAThousandEmptyWindows) {
  EXPECT_EQ(CountWindows(ReplayTimeline({5, 1'006})), 1'002);
  EXPECT_EQ(CountWindows(ReplayTimeline({5, 1'007})), 2);
  EXPECT_EQ(CountWindows(ReplayTimeline({})), 0);
}

TEST(SampleTraffic, LeavesOutCorePortsAndSkippedWindows) {
  const TrafficSample sample =
      MemorySample(kTwoSwitches, 10, {PacketAt(1, 0, 7), PacketAt(1, 10), PacketAt(1, 1'000'000)});
  ASSERT_EQ(sample.batches.size(), 1);
  EXPECT_EQ(sample.batches[0]->size, 2);
  EXPECT_EQ(sample.windows, 3);
}

TEST(SampleTraffic, DrawsEvenlyAndScalesItsWindows) {
  std::vector<MemoryPacket> packets(20'000);
  for (int i = 0; i < 20'000; ++i) packets[i] = PacketAt(i % 4 == 0 ? 1 : 0, i);
  const auto sample = SampleTraffic(MemoryTraffic(kTwoSwitches, 1'000, packets), 2'000);
  ASSERT_TRUE(sample.ok());
  std::array<int, 2> kept = {};
  for (const auto& batch : sample->batches) kept[batch->switch_index] += batch->size;
  EXPECT_EQ(kept[0] + kept[1], 2'000);
  EXPECT_NEAR(kept[1], 500, 80);
  EXPECT_DOUBLE_EQ(sample->windows, 2);
}

}  // namespace
}  // namespace needlepoint
