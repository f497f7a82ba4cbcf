#include <gtest/gtest.h>

#include <map>
#include <random>

#include "emulator/data_plane.h"
#include "emulator/test_programs.h"

namespace needlepoint::emulator {
namespace {

constexpr uint32_t kSecondNet = 1 << 24;

// Two regions of four cells and 200 spills each, with a view of each.
std::unique_ptr<Snapshot> CountInTwoNets(uint32_t own_slots, uint32_t shared_slots,
                                         const std::vector<Packet>& packets) {
  program::Table table =
      CountBy({{Field::kIpDst}}, {.cells = 4, .spill_quota = 200, .own_slots = own_slots});
  table.regions.push_back(table.regions[0]);
  table.route_field = Field::kIpDst;
  table.routes = {{Prefix::V4(0).Truncated(8), 0}, {Prefix::V4(kSecondNet).Truncated(8), 1}};
  table.shared_slots = shared_slots;
  program::Program program = ProgramOf({table});
  program.views = {{0, 0, 0, {0}}, {1, 1, 0, {1}}};
  const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 0);
  EXPECT_TRUE(plane->Install(Placed(std::move(program))).ok());
  return RunWindow(*plane, 0, packets);
}

// Hosts from `first` on get so many packets each, in random order.
std::vector<Packet> FloodOn(uint32_t first, uint32_t hosts, uint32_t each) {
  std::vector<Packet> packets;
  for (uint32_t i = 0; i < hosts * each; ++i) packets.push_back(TcpTo(first + i % hosts));
  std::ranges::shuffle(packets, std::mt19937(first));
  return packets;
}

// The hosts whose reading is whole and, with their spills, comes to `each`.
uint32_t ExactHosts(Snapshot& snapshot, uint32_t first, uint32_t hosts, uint64_t each) {
  uint32_t exact = 0;
  for (uint32_t host = first; host < first + hosts; ++host) {
    const program::Fetch fetch{.of = program::Fetch::Of::kKey, .key = {host}, .limit = ~0U};
    const program::Ask ask{
        .view = host / kSecondNet, .limit = ~0U, .probes = {{{host}, 0}}, .fetches = {fetch}};
    const program::Section section = snapshot.Answer(ask).value_or(program::Section());
    uint64_t count = section.keys.at(0).counted[0];
    for (const program::Spill& spill : section.spills) count += spill.counts[0];
    exact += section.keys[0].whole && count == each ? 1 : 0;
  }
  return exact;
}

TEST(KeySlots, VictimsThatComeLateAreExactFromTheirFirstPacket) {
  std::vector<Packet> packets = FloodOn(1'000, 150, 2);
  std::ranges::copy(FloodOn(1, 30, 1'000), std::back_inserter(packets));
  EXPECT_EQ(ExactHosts(*CountInTwoNets(0, 0, packets), 1, 30, 1'000), 0);
  EXPECT_EQ(ExactHosts(*CountInTwoNets(40, 120, packets), 1, 30, 1'000), 30);
}

TEST(KeySlots, SquattersCannotTakeAnotherRegionsOwnSlots) {
  std::vector<Packet> packets = FloodOn(kSecondNet, 300, 1'000);
  const std::vector<Packet> victims = FloodOn(1, 20, 50);
  for (size_t i = 0; i < victims.size(); ++i) packets[100'000 + 200 * i] = victims[i];
  EXPECT_EQ(ExactHosts(*CountInTwoNets(200, 120, packets), 1, 20, 50), 20);
}

// With too few slots, keys move from way to way and leave parts of their counts in several.
TEST(KeySlots, AKeyInSeveralSlotsCannotHideUnderACutoff) {
  const auto snapshot = CountInTwoNets(8, 24, FloodOn(1, 16, 100));
  const program::Section section =
      snapshot->Answer({.limit = ~0U, .cutoff = 99}).value_or(program::Section());
  std::map<uint32_t, uint64_t> most;
  for (const program::Reading& entry : section.entries)
    EXPECT_TRUE(most.emplace(entry.key[0], entry.Most(0)).second);
  for (uint32_t host = 1; host <= 16; ++host) EXPECT_GE(most[host], 100) << host;
}

TEST(KeySlots, AFloodOnAFewHostsLeavesTheOthersOfTheirNetTheirSpills) {
  std::vector<Packet> packets = FloodOn(1, 8, 2'000);
  for (uint32_t host = 9; host <= 100; ++host) packets[size_t{150} * host] = TcpTo(host);
  const auto is_whole = [&](uint32_t own_slots) {
    program::Table table =
        DistinctBy({{.field = Field::kIpDst, .v4_bits = 24}}, {{Field::kIpDst}},
                   {.spill_quota = 200, .cache_slots = 4, .own_slots = own_slots});
    table.shared_slots = program::kSharedWays * own_slots;
    const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 0);
    EXPECT_TRUE(plane->Install(Placed(ProgramOf({table}))).ok());
    const auto section = RunWindow(*plane, 0, packets)->Answer({.limit = 9, .cutoff = 0});
    return section && section->entries.at(0).whole;
  };
  EXPECT_FALSE(is_whole(0));
  EXPECT_TRUE(is_whole(8));
}

TEST(KeySlots, APreviewNamesEveryVictimOfACell) {
  program::Table table = CountBy({{Field::kIpDst}}, {.cells = 1, .own_slots = 40});
  table.shared_slots = 120;
  const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 0);
  ASSERT_TRUE(plane->Install(Placed(ProgramOf({table}))).ok());
  plane->Begin(0);
  const auto batch = std::make_unique<PacketBatch>();
  for (const Packet& packet : FloodOn(1, 10, 50)) batch->Add(0, packet, "");
  plane->Process(*batch);
  const auto section = plane->Peek()->Answer({.limit = 99, .looks = {{.cutoff = 40}}});
  EXPECT_EQ(section.value_or(program::Section()).sightings.size(), 10);
}

}  // namespace
}  // namespace needlepoint::emulator
