#include <gmock/gmock.h>

#include <map>
#include <random>
#include <thread>

#include "emulator/data_plane.h"
#include "emulator/test_programs.h"

namespace needlepoint::emulator {
namespace {

using testing::ElementsAre;
using testing::Pair;

// Tables of four cells that spill nothing and have no pins of their own.
class ZoomRowsTest : public testing::Test {
 protected:
  static constexpr uint32_t kNet = 0x0a010200;  // 10.1.2.0/24

  void Install(program::ZoomRows zoom, size_t tables = 1, Field key = Field::kIpDst) {
    program::Program program = ProgramOf({tables, CountBy({{key}}, {.cells = 4})});
    program.zoom = std::move(zoom);
    for (program::View& view : program.views) view.pin_quota = view.pooled_pins = 10'000;
    plane_ = DataPlane::Create(limits_, kTestWindow, kTestTopology, 0, workers_);
    program_ = Placed(std::move(program));
    ASSERT_EQ(plane_->Install(program_), absl::OkStatus());
    Count({});
  }

  static program::ZoomRows Rows(size_t rows, uint32_t blocks, std::vector<uint32_t> tables,
                                std::vector<uint32_t> claimers = {}) {
    return {.hosts = {.tables = std::move(tables),
                      .claimers = std::move(claimers),
                      .blocks = blocks,
                      .seats = std::vector<program::Seat>(rows)}};
  }

  // So many hosts of each net get 20 packets each, in random order.
  static std::vector<Packet> Flood(uint32_t nets, uint32_t hosts = 256, uint32_t first = kNet) {
    std::vector<Packet> packets;
    for (uint32_t i = 0; i < nets * hosts * 20; ++i)
      packets.push_back(TcpTo(first + i / hosts % nets * 256 + i % hosts));
    std::ranges::shuffle(packets, std::mt19937(first));
    return packets;
  }

  void WantPins(uint64_t tap, uint32_t first, uint32_t count) {
    program::Focus focus{.tap = tap};
    for (uint32_t host = first; host < first + count; ++host) focus.pins.push_back({host});
    plane_->Apply(focus);
  }

  void Zoom(std::string_view prefix) { plane_->Apply({.zooms = {ParsePrefix(prefix).value()}}); }

  void Count(const std::vector<Packet>& packets) {
    snapshot_ = RunWindow(*plane_, window_++, packets);
  }

  std::vector<program::Reading> Entries(uint64_t view = 0) const {
    return snapshot_->Answer({.view = view, .limit = ~0U, .cutoff = 0})
        .value_or(program::Section())
        .entries;
  }

  int64_t ExactHosts(uint64_t view = 0) const {
    return std::ranges::count_if(Entries(view), [](const program::Reading& entry) {
      return entry.pinned && entry.counted[0] == 20;
    });
  }

  int64_t HostsNamedWithHalf() const {
    return std::ranges::count_if(Entries(), [](const program::Reading& entry) {
      return entry.counted[0] >= 10 && entry.counted[0] <= 20 && entry.Most(0) >= 20;
    });
  }

  std::map<std::string, uint64_t> Prefixes(uint32_t limit = 99) const {
    std::map<std::string, uint64_t> counts;
    const program::Section section =
        snapshot_->Answer({.limit = 99, .by_prefix = {{0, limit}}}).value_or(program::Section());
    for (const auto& [prefix, most] : section.prefixes) counts[FormatPrefix(prefix)] = most;
    return counts;
  }

  // At a byte each microsecond.
  int64_t BytesAwaited() const {
    Nanos time = 0;
    for (const RegisterRun& run : snapshot_->TotalsOf({.by_prefix = program::ByPrefix()}))
      time += run.read_time;
    EXPECT_LE(time, program::ReadTime(*program_, limits_));
    return (time + 500) / 1'000;
  }

  SwitchLimits limits_{.register_read_bytes_per_second = 1'000'000};
  std::shared_ptr<const program::Program> program_;
  int workers_ = 1;
  std::unique_ptr<DataPlane> plane_;
  std::unique_ptr<Snapshot> snapshot_;
  Window window_ = 0;
};

TEST_F(ZoomRowsTest, APacketCountsUnderTheLongestZoomThatHoldsIt) {
  Install({.prefixes = {{0, 1'024, 4}}});
  const std::vector<Packet> packets = {TcpTo(kNet), TcpTo(kNet + 1), TcpTo(kNet + 256),
                                       TcpTo(0x0a090000), TcpTo(0x0b000000)};
  Count(packets);
  EXPECT_THAT(Prefixes(), ElementsAre(Pair("10.0.0.0/8", 4), Pair("11.0.0.0/8", 1)));
  Zoom("10.1.0.0/20");
  Count(packets);
  EXPECT_THAT(Prefixes(), ElementsAre(Pair("10.0.0.0/8", 1), Pair("10.1.2.0/24", 2),
                                      Pair("10.1.3.0/24", 1), Pair("11.0.0.0/8", 1)));
  EXPECT_THAT(Prefixes(1), ElementsAre(Pair("10.0.0.0/7", 2)));
}

TEST_F(ZoomRowsTest, PinnedKeysCountUnderTheirPrefixesToo) {
  program::ZoomRows zoom = Rows(1, 10, {0});
  zoom.prefixes = {{0, 1'024, 16}};
  Install(zoom);
  std::map<std::string, uint64_t> expected;
  for (uint32_t net = 0; net < 10; ++net) {
    const Prefix prefix = Prefix::V4(kNet + 256 * net).Truncated(24);
    plane_->Apply({.zooms = {prefix}});
    expected[FormatPrefix(prefix)] = 256 * 20;
  }
  expected["10.0.0.0/8"] = 256 * 20;  // The one net that has no block.
  Count(Flood(11));
  EXPECT_EQ(ExactHosts(), 10 * 256);
  EXPECT_EQ(Prefixes(), expected);
}

TEST_F(ZoomRowsTest, AZoomWithoutRoomLeavesItsPacketsAtTheCoarserLevel) {
  Install({.prefixes = {{0, 300, 4}}});
  Zoom("10.0.0.0/8");
  Count({TcpTo(kNet)});
  EXPECT_THAT(Prefixes(), ElementsAre(Pair("10.0.0.0/8", 1)));
}

TEST_F(ZoomRowsTest, ASwitchWithoutARowIsNotSilent) {
  Install({});
  const auto section = snapshot_->Answer({.limit = 9, .by_prefix = {{0, 9}}});
  EXPECT_TRUE(section && section->withheld && section->prefixes.empty());
}

TEST_F(ZoomRowsTest, AZoomedNetIsExactForEveryHostUntilNoneOfThemIsWanted) {
  Install(Rows(1, 1, {0}));
  Zoom("10.1.2.0/24");
  for (uint32_t host = 0; host < 30; ++host) {
    WantPins(0, kNet + host, 1);
    Count(Flood(1));
    EXPECT_EQ(ExactHosts(), 256);
  }
  for (int i = 0; i < 40; ++i) Count({});
  Count(Flood(1));
  EXPECT_EQ(ExactHosts(), 0);
}

TEST_F(ZoomRowsTest, ANetHasOneOwnerInARow) {
  for (const size_t rows : {1, 2}) {
    Install(Rows(rows, 4, {0, 1}), 2);
    WantPins(0, kNet, 40);
    WantPins(1, kNet, 40);
    Count(Flood(1));
    EXPECT_EQ(ExactHosts(0), 256);
    EXPECT_EQ(ExactHosts(1), rows == 2 ? 256 : 0);
  }
}

TEST_F(ZoomRowsTest, BlocksWaitForEntryWrites) {
  limits_.entry_writes_per_second = 1;
  Install(Rows(1, 8, {0}));
  for (uint32_t net = 0; net < 5; ++net) WantPins(0, kNet + 256 * net, 40);
  Count(Flood(5));
  EXPECT_EQ(ExactHosts(), 3 * 256);
}

TEST_F(ZoomRowsTest, AnIpv6HostTakesOneCounterAndAnEntry) {
  program::ZoomRows zoom = Rows(1, 1, {0});
  zoom.hosts.single_hosts = 50;
  Install(zoom, 1, Field::kIpv6Dst);
  program::Focus focus;
  std::vector<Packet> packets;
  for (uint32_t host = 0; host < 60; ++host) {
    focus.pins.push_back({1, 0, 0, host});
    packets.insert(packets.end(), 20, MakeTcp({Prefix::V6(0, 1), Prefix::V6(1ULL << 32, host)}, 0));
  }
  plane_->Apply(focus);
  Count(packets);
  EXPECT_EQ(ExactHosts(), 50);
}

TEST_F(ZoomRowsTest, FloodedNetsClaimBlocksInTheirFirstWindow) {
  Install(Rows(4, 8, {0}));
  Count(Flood(10));
  EXPECT_EQ(HostsNamedWithHalf(), 0);
  Install(Rows(4, 8, {0}, {0}));
  Count(Flood(10));
  EXPECT_EQ(HostsNamedWithHalf(), 10 * 256);
}

TEST_F(ZoomRowsTest, WorkersShareClaimsAndBlocks) {
  workers_ = 4;
  program::ZoomRows zoom = Rows(4, 8, {0}, {0});
  zoom.prefixes = {{0, 256, 0}};
  Install(zoom);
  const std::vector<Packet> packets = Flood(10);
  for (const uint32_t pinned : {0, 512, 512}) {
    WantPins(0, kNet, pinned);
    plane_->Begin(window_++);
    std::vector<std::jthread> threads;
    threads.reserve(workers_);
    for (int worker = 0; worker < workers_; ++worker) {
      threads.emplace_back([&, worker] {
        const auto batch = std::make_unique<PacketBatch>();
        for (size_t i = worker; i < packets.size(); i += workers_) {
          batch->Add(0, packets[i], "");
          if (!batch->Full()) continue;
          plane_->Process(*batch, worker);
          batch->Clear();
        }
        plane_->Process(*batch, worker);
      });
    }
    threads.clear();
    snapshot_ = plane_->Seal();
    EXPECT_EQ(HostsNamedWithHalf(), 10 * 256);
    EXPECT_EQ(ExactHosts(), pinned);
    EXPECT_THAT(Prefixes(), ElementsAre(Pair("10.0.0.0/8", packets.size())));
  }
}

TEST_F(ZoomRowsTest, BusyHostsClaimNoBlockBeforeALateFlood) {
  Install(Rows(1, 1, {0}, {0}));
  std::vector<Packet> packets = Flood(20, 8, 0x0b000000);
  std::ranges::copy(Flood(1), std::back_inserter(packets));
  Count(packets);
  EXPECT_EQ(HostsNamedWithHalf(), 256);
}

TEST_F(ZoomRowsTest, ALentBlockCannotBeClaimed) {
  Install(Rows(1, 1, {0}, {0}));
  WantPins(0, 0x0b000000, 40);
  Count(Flood(1));
  EXPECT_LE(HostsNamedWithHalf(), 4);
}

TEST_F(ZoomRowsTest, AnAnswerWaitsUntilTheRowsThatItUsesAreRead) {
  constexpr int64_t kCounter = 4;
  constexpr int64_t kCells = 4 * (kCounter + 5);  // With their electors.
  Install({.prefixes = {{0, 1'024, 4}}});
  EXPECT_EQ(BytesAwaited(), kCells + 1'024 * kCounter);
  EXPECT_EQ(snapshot_->TotalsOf({}).size(), 1) << "an ask that is not by prefix needs no row";
  Install(Rows(1, 1, {0}, {0}));
  Count(Flood(1));
  EXPECT_GT(BytesAwaited(), kCells + 256 * kCounter);  // The lease too.
  Install(Rows(1, 1, {0}));
  EXPECT_EQ(BytesAwaited(), kCells);
  Zoom("10.1.2.0/24");
  Count(Flood(1));
  EXPECT_EQ(BytesAwaited(), kCells + 256 * kCounter);
}

TEST_F(ZoomRowsTest, AnAnswerWaitsForNoBlockThatIsNeitherLentNorClaimed) {
  Install(Rows(1, 8, {0}, {0}));
  Count({});
  const int64_t unused = BytesAwaited();
  EXPECT_LT(unused, 256);
  Count(Flood(1));
  EXPECT_EQ(BytesAwaited(), unused + int64_t{256} * 4);
}

}  // namespace
}  // namespace needlepoint::emulator
