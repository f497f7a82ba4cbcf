#include "emulator/data_plane.h"

#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <set>

#include "base/wire.h"
#include "emulator/refinement.h"
#include "emulator/test_programs.h"
#include "program/key.h"

namespace needlepoint::emulator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using testing::UnorderedElementsAre;

constexpr uint32_t kAll = ~0U;

// The first word of each record's key.
std::vector<uint32_t> Hosts(const auto& records) {
  std::vector<uint32_t> hosts;
  hosts.reserve(records.size());
  for (const auto& record : records) hosts.push_back(record.key[0]);
  return hosts;
}

class DataPlaneTest : public testing::Test {
 protected:
  void Install(program::Program program) {
    if (!plane_) plane_ = DataPlane::Create(limits_, kTestWindow, kTestTopology, 1);
    ASSERT_EQ(plane_->Install(Placed(std::move(program), limits_)), absl::OkStatus());
  }
  void Install(program::Table table) { Install(ProgramOf({std::move(table)})); }
  void CountHosts(program::Region region) { Install(CountBy({{Field::kIpDst}}, region)); }

  // Sends each host so many packets, one host after the other.
  void Send(const std::vector<std::pair<uint32_t, int>>& hosts) {
    std::vector<Packet> packets;
    for (const auto& [host, count] : hosts) packets.insert(packets.end(), count, TcpTo(host));
    Run(packets);
  }
  void Run(const std::vector<Packet>& packets) {
    snapshot_ = RunWindow(*plane_, window_++, packets);
  }

  program::Section Answer(const program::Ask& ask) {
    return snapshot_->Answer(ask).value_or(program::Section());
  }
  program::Reading Probe(uint32_t host) {
    return Answer({.limit = 1, .probes = {{{host}, 0}}}).keys.at(0);
  }
  std::vector<uint32_t> PinnedOf(const std::vector<uint32_t>& hosts) {
    std::vector<Packet> packets(hosts.size());
    std::ranges::transform(hosts, packets.begin(), [](uint32_t host) { return TcpTo(host); });
    Run(packets);
    std::vector<program::Reading> entries = Answer({.limit = kAll, .cutoff = 0}).entries;
    std::erase_if(entries, [](const program::Reading& entry) { return !entry.pinned; });
    return Hosts(entries);
  }

  SwitchLimits limits_;
  Window window_ = 0;
  std::unique_ptr<DataPlane> plane_;
  std::unique_ptr<Snapshot> snapshot_;
};

TEST_F(DataPlaneTest, AHeavyKeyTakesTheSeatAndTheOustedCountsSpill) {
  CountHosts({.cells = 1, .spill_quota = 100});
  Send({{1, 2}, {2, 15}});
  const program::Reading heavy = Probe(2);
  EXPECT_THAT(heavy.counted, ElementsAre(7));
  EXPECT_THAT(heavy.rest, ElementsAre(10));
  EXPECT_EQ(heavy.spills, 8);
  EXPECT_TRUE(heavy.whole);
  const program::Section spilled = Answer({.limit = kAll, .fetches = {{.limit = kAll}}});
  EXPECT_THAT(Hosts(spilled.spills), ElementsAre(2, 2, 2, 2, 2, 2, 2, 2, 1));
  EXPECT_THAT(spilled.spills[8].counts, ElementsAre(2));
}

TEST_F(DataPlaneTest, AnEqualRivalDoesNotOustTheIncumbent) {
  CountHosts({.cells = 1});
  Send({{1, 10}, {2, 20}, {1, 20}, {2, 11}});
  EXPECT_THAT(Probe(1).counted, ElementsAre(30));
}

TEST_F(DataPlaneTest, BytesOutvotePackets) {
  program::Table table = CountBy({{Field::kIpDst}});
  table.measures.push_back({query::Fold::kSum, {Field::kTcpLen}, 48});
  Install(table);
  Run({TcpTo(1, 1, 1'000), TcpTo(2, 1, 10), TcpTo(2, 1, 10), TcpTo(2, 1, 10)});
  EXPECT_THAT(Probe(1).counted, ElementsAre(1, 1'000));
}

TEST_F(DataPlaneTest, KeysWithOneFingerprintAreNotConfused) {
  const auto fingerprint = [secret = ProgramOf({}).secret](uint32_t host) {
    return TagOf(program::HashKey(program::Key{host}, secret)) / kLowestTag;
  };
  uint32_t twin = 2;
  while (fingerprint(twin) != fingerprint(1)) ++twin;
  CountHosts({.cells = 1, .spill_quota = 100});
  Send({{1, 2}, {twin, 50}});
  EXPECT_THAT(Probe(1).counted, ElementsAre(2));
  EXPECT_THAT(Probe(twin).counted, ElementsAre(0));
  EXPECT_EQ(Probe(twin).spills, 50);
}

TEST_F(DataPlaneTest, ACellIsWholeUpToItsLastSpill) {
  CountHosts({.cells = 1, .spill_quota = 2});
  Send({{1, 9}, {2, 2}});
  EXPECT_TRUE(Probe(1).whole);
  EXPECT_FALSE(snapshot_->Answer({.limit = 1, .probes = {{{3}, 0}}}));
  Send({{1, 9}, {2, 3}});
  EXPECT_FALSE(Probe(1).whole);
  EXPECT_THAT(Probe(3).rest, ElementsAre(3));
}

TEST_F(DataPlaneTest, RegionsDrawOnThePoolAfterTheirQuotas) {
  program::Table table = MirrorOf({}, {});
  table.route_field = Field::kIpDst;
  table.regions.assign(3, {.spill_quota = 1, .pool_draw = 3});
  for (uint32_t host = 0; host < 3; ++host) table.routes.push_back({Prefix::V4(host), host});
  table.spill_pool = 5;
  program::Program program = ProgramOf({table});
  program.views = {{0, 0, 0, {0}}, {1, 1, 0, {1}}, {2, 2, 0, {2}}};
  Install(program);
  Send({{0, 9}, {1, 9}, {2, 9}});
  EXPECT_EQ(Answer({.view = 0, .summary = true}).summary->spills_held, 1 + 3);
  EXPECT_EQ(Answer({.view = 1, .summary = true}).summary->spills_held, 1 + 2);
  EXPECT_EQ(Answer({.view = 2, .summary = true}).summary->spills_held, 1);
}

TEST_F(DataPlaneTest, AnAnonymousCellIsReadByItsName) {
  program::Table table =
      DistinctBy({{Field::kIpDst}}, {{Field::kIpSrc}}, {.cells = 99, .pins = 1, .spill_quota = 99});
  table.anonymous = true;
  Install(table);
  plane_->Apply({0, {{2}}});
  Send({{1, 5}, {2, 3}});
  const uint32_t cell =
      program::CellOf(program::HashKey(program::Key{1}, ProgramOf({}).secret), table.regions[0]);
  const program::Key name = program::MakeCellName(table, {0, cell});
  const std::vector<program::Reading> entries = Answer({.limit = 9, .cutoff = 0}).entries;
  ASSERT_THAT(entries, SizeIs(2));
  EXPECT_EQ(entries[0].key, name);
  EXPECT_THAT(entries[0].counted, ElementsAre(0));
  EXPECT_THAT(entries[0].rest, ElementsAre(5));
  EXPECT_EQ(entries[1].key, program::Key{2});
  EXPECT_THAT(entries[1].counted, ElementsAre(3));
  EXPECT_THAT(Probe(1).rest, ElementsAre(5));
  EXPECT_FALSE(snapshot_->Answer({.cutoff = 3, .except = {name}}));
  EXPECT_FALSE(snapshot_->Answer({.cutoff = 3, .cell_cutoffs = {{name, 5}}}));
  EXPECT_THAT(Answer({.limit = 9, .fetches = {{program::Fetch::Of::kCell, name, 0, 9}}}).spills,
              SizeIs(5));
  EXPECT_EQ(Answer({.except = {program::MakeCellName(table, {0, 99})}}).state,
            program::Section::State::kUnknown);
}

TEST_F(DataPlaneTest, ACounterSaturatesAndSaysSo) {
  program::Table table = CountBy({{Field::kIpDst}}, {.cells = 100, .pins = 1});
  table.measures[0].bits = 4;
  Install(table);
  plane_->Apply({0, {{3}}});
  Send({{1, 14}, {2, 15}, {3, 99}});
  EXPECT_THAT(Probe(1).rest, ElementsAre(0));
  for (const uint32_t host : {2, 3}) {
    EXPECT_THAT(Probe(host).counted, ElementsAre(15));
    EXPECT_THAT(Probe(host).rest, ElementsAre(program::kUnbounded));
    EXPECT_FALSE(Probe(host).whole);
  }
  EXPECT_THAT(Hosts(Answer({.limit = 9, .cutoff = 1'000}).entries), UnorderedElementsAre(2, 3));
}

TEST_F(DataPlaneTest, ANarrowCellSaturatesLongBeforeAPinDoes) {
  program::Table table = CountBy({{Field::kIpDst}}, {.cells = 100, .pins = 2});
  table.measures[0].bits = 7;
  table.narrow_cells = {.counters = {4}, .fingerprint = 2, .votes = 3};
  Install(table);
  plane_->Apply({0, {{3}, {4}}});
  Send({{1, 14}, {2, 15}, {3, 99}, {4, 200}});
  EXPECT_THAT(Probe(1).rest, ElementsAre(0));
  EXPECT_THAT(Probe(3).counted, ElementsAre(99));
  EXPECT_TRUE(Probe(3).whole);
  for (const auto& [host, ceiling] : {std::pair(2, 15), std::pair(4, 127)}) {
    EXPECT_THAT(Probe(host).counted, ElementsAre(ceiling));
    EXPECT_THAT(Probe(host).rest, ElementsAre(program::kUnbounded));
    EXPECT_FALSE(Probe(host).whole);
  }
  EXPECT_THAT(Hosts(Answer({.limit = 9, .cutoff = 1'000}).entries), UnorderedElementsAre(2, 4));
}

TEST_F(DataPlaneTest, ListsEntriesOverTheirCutoffsLargestFirst) {
  CountHosts({.cells = 1'000, .pins = 1});
  plane_->Apply({0, {{2}}});
  Send({{1, 10}, {2, 20}, {3, 30}, {4, 40}});
  EXPECT_THAT(Hosts(Answer({.limit = 9, .cutoff = 20}).entries), ElementsAre(4, 3));
  EXPECT_THAT(Hosts(Answer({.limit = 9, .cutoff = 0, .except = {{3}}}).entries),
              ElementsAre(4, 2, 1));
  EXPECT_THAT(
      Hosts(Answer({.limit = 9, .cutoff = 25, .cell_cutoffs = {{{2}, 19}, {{4}, 40}}}).entries),
      ElementsAre(3, 2));
  const program::Section cut = Answer({.limit = 1, .cutoff = 10});
  EXPECT_THAT(Hosts(cut.entries), ElementsAre(4));
  EXPECT_EQ(cut.withheld->entries, 2);
  EXPECT_EQ(cut.withheld->largest, 30);
  EXPECT_FALSE(Answer({.limit = 9, .cutoff = 29}).exhausted);
  EXPECT_TRUE(Answer({.limit = 9, .cutoff = 9}).exhausted);
  EXPECT_FALSE(Answer({.limit = 3, .cutoff = 9}).exhausted);
  EXPECT_THAT(
      Hosts(
          Answer({.limit = 9, .cutoff = 0, .cell_cutoffs = {{{4}, 0}}, .listed_over = 20}).entries),
      ElementsAre(4, 2, 1));
}

TEST_F(DataPlaneTest, SendsAHeaderOnlyForWhatRecordsDoNotSay) {
  CountHosts({.cells = 1'000});
  Send({{1, 100}, {2, 200}});
  EXPECT_EQ(Answer({.limit = 9, .cutoff = 0, .probes = {{{1}, 0}}}).Tuples(), 2);
  EXPECT_EQ(Answer({.limit = 1, .cutoff = 0}).Tuples(), 2);
  program::Summary usual = Answer({.summary = true}).summary.value();
  usual.packets += 50;
  EXPECT_FALSE(snapshot_->Answer({.summary = true, .usual = usual}));
  usual.packets *= 2;
  EXPECT_EQ(Answer({.summary = true, .usual = usual}).summary->packets, 300);
}

TEST_F(DataPlaneTest, EachEntryIsInOneSlice) {
  CountHosts({.cells = 100, .pins = 2});
  plane_->Apply({0, {{2}, {3}}});
  Send({{1, 1}, {2, 1}, {3, 1}, {4, 1}, {5, 1}, {6, 1}});
  size_t entries = 0;
  size_t slices_used = 0;
  for (size_t i = 0; i < program::kSlices; ++i) {
    const auto section =
        snapshot_->Answer({.limit = 9, .cutoff = 0, .slices = program::Slices{1} << i});
    entries += section ? section->entries.size() : 0;
    slices_used += section ? 1 : 0;
  }
  EXPECT_EQ(entries, Answer({.limit = 9, .cutoff = 0}).entries.size());
  EXPECT_GT(slices_used, 2);
}

TEST_F(DataPlaneTest, IsSilentOnlyIfAllIsWithinItsCutoff) {
  CountHosts({.cells = 1, .spill_quota = 9});
  Send({{1, 5}, {2, 1}});
  EXPECT_FALSE(snapshot_->Answer({.cutoff = 6, .probes = {{{1}, 6}, {{2}, 1}}}));
  EXPECT_TRUE(snapshot_->Answer({.cutoff = 5}));
  EXPECT_EQ(snapshot_->Answer({.probes = {{{1}, 6}, {{2}, 0}}}).value().withheld->probes, 1);
  EXPECT_EQ(snapshot_->Answer({.fetches = {{.limit = 1}}}).value().withheld->fetches, 1);
  snapshot_->MarkPartial();
  EXPECT_EQ(snapshot_->Answer({}).value().state, program::Section::State::kPartial);
}

TEST_F(DataPlaneTest, DoesNotKnowAnAskThatMakesNoSense) {
  CountHosts({});
  Send({{1, 1}});
  for (const program::Ask& ask :
       std::vector<program::Ask>{{.view = 5},
                                 {.measure = 1},
                                 {.cell_cutoffs = {{}}},
                                 {.probes = {{{1, 2}, 0}}},
                                 {.fetches = {{.of = program::Fetch::Of::kKey}}}}) {
    EXPECT_EQ(Answer(ask).state, program::Section::State::kUnknown);
  }
}

TEST_F(DataPlaneTest, FetchesSpillsInPages) {
  CountHosts({.cells = 1, .spill_quota = 9});
  Send({{1, 9}, {2, 1}, {3, 1}, {4, 1}, {3, 1}});
  const program::Fetch page{.of = program::Fetch::Of::kCell, .key = {1}, .skip = 1, .limit = 2};
  EXPECT_THAT(Hosts(Answer({.limit = 9, .fetches = {page}}).spills), ElementsAre(3, 4));
  const program::Section cut = Answer({.limit = 3, .fetches = {page, page}});
  EXPECT_THAT(cut.spills, SizeIs(3));
  EXPECT_EQ(cut.withheld->fetches, 1);
  EXPECT_EQ(cut.withheld->resume_at, 2);
}

TEST_F(DataPlaneTest, AFetchTellsOfLossOnlyIfThereWasAny) {
  CountHosts({.cells = 1, .spill_quota = 2});
  const program::Ask ask{
      .limit = 9,
      .fetches = {{.of = program::Fetch::Of::kKey, .key = {2}, .limit = 9, .tell_loss = true}}};
  Send({{1, 9}, {2, 2}});
  EXPECT_THAT(Answer(ask).keys, SizeIs(0));
  Send({{1, 9}, {2, 3}});
  ASSERT_THAT(Answer(ask).keys, SizeIs(1));
  EXPECT_FALSE(Answer(ask).keys[0].whole);
}

TEST_F(DataPlaneTest, ACellsFetchLeavesOutKnownKeys) {
  CountHosts({.cells = 1, .spill_quota = 9});
  Send({{1, 9}, {2, 1}, {3, 1}, {2, 1}});
  const program::Fetch fetch{
      .of = program::Fetch::Of::kCell, .key = {1}, .limit = 9, .known = {{2}}};
  EXPECT_THAT(Hosts(Answer({.limit = 9, .fetches = {fetch}}).spills), ElementsAre(3));
}

TEST_F(DataPlaneTest, TheCacheCanKeepItsTwoLatestPairs) {
  program::Table table =
      DistinctBy({{Field::kIpDst}}, {{Field::kIpSrc}}, {.spill_quota = 9, .cache_slots = 2});
  table.keeps_latest_pairs = true;
  Install(table);
  std::vector<Packet> packets;
  for (const uint32_t source : {0, 2, 3, 2, 2, 3, 2, 3, 0}) packets.push_back(TcpTo(0, source));
  for (int window = 0; window < 2; ++window) {
    Run(packets);
    EXPECT_THAT(Probe(0).counted, ElementsAre(4));
  }
}

TEST_F(DataPlaneTest, ACacheOfHashesTellsApartPairsThatDifferInAnyBit) {
  program::Table table =
      DistinctBy({{Field::kTcpDstPort}}, {{Field::kIpv6Src}}, {.cache_slots = 2});
  table.keeps_latest_pairs = table.hashes_pairs = true;
  Install(table);
  std::vector<Packet> packets;
  for (int bit = 0; bit < 128; ++bit) {
    const uint64_t one = uint64_t{1} << bit % 64;
    const Prefix source = bit < 64 ? Prefix::V6(one, 0) : Prefix::V6(0, one);
    packets.insert(packets.end(), 3, MakeTcp({source, Prefix::V6(1, 1), 1234, 80}, 0x10, 0));
  }
  Run(packets);
  EXPECT_THAT(Probe(80).counted, ElementsAre(128));
}

TEST_F(DataPlaneTest, TheCacheKeepsItsFirstPairAndItsLatest) {
  Install(DistinctBy({{Field::kIpDst}}, {{Field::kIpSrc}}, {.spill_quota = 9, .cache_slots = 2}));
  std::vector<Packet> packets;
  for (const uint32_t source : {0, 2, 2, 0, 3, 0, 2}) packets.push_back(TcpTo(0, source));
  for (int window = 0; window < 2; ++window) {
    Run(packets);
    EXPECT_THAT(Probe(0).counted, ElementsAre(4));
  }
  const program::Section rest = Answer({.limit = 9, .fetches = {{.limit = 9, .known = {{0}}}}});
  ASSERT_THAT(rest.spills, SizeIs(2));
  EXPECT_EQ(rest.spills[0].element, program::Key{2});
  EXPECT_EQ(rest.spills[1].element, program::Key{3});
}

TEST_F(DataPlaneTest, SamplesAnewEachWindowAndScalesCutoffs) {
  Install(
      DistinctBy({{Field::kIpDst}}, {{Field::kIpSrc}}, {.spill_quota = 999, .sample_shift = 4}));
  std::vector<Packet> packets;
  for (uint32_t source = 0; source < 3'200; ++source) packets.push_back(TcpTo(1, source));
  std::set<program::Key> in_either;
  for (int window = 0; window < 2; ++window) {
    Run(packets);
    const uint64_t sampled = Probe(1).counted[0];
    EXPECT_NEAR(sampled, 200, 60);
    EXPECT_TRUE(snapshot_->Answer({.cutoff = 16 * sampled - 1}));
    EXPECT_FALSE(snapshot_->Answer({.cutoff = 16 * sampled}));
    for (const program::Spill& spill :
         Answer({.limit = kAll, .fetches = {{.limit = kAll}}}).spills) {
      in_either.insert(spill.element);
    }
  }
  EXPECT_GT(in_either.size(), 300);
}

TEST_F(DataPlaneTest, TheReserveKeepsAThinnerSampleWholeOnceTheQuotaIsSpent) {
  std::vector<Packet> packets;
  for (uint32_t source = 0; source < 3'200; ++source) packets.push_back(TcpTo(1, source));
  const auto thin_sample = [&](program::Region region) {
    plane_.reset();
    window_ = 0;
    Install(DistinctBy({{Field::kIpDst}}, {{Field::kIpSrc}}, region));
    Run(packets);
    return Answer({.limit = kAll,
                   .fetches = {{.limit = kAll, .sample_shift = 1 + program::kReserveShift}}})
        .spills.size();
  };
  const size_t whole = thin_sample({.spill_quota = 9'999, .sample_shift = 1});
  EXPECT_EQ(thin_sample({.spill_quota = 10, .sample_shift = 1, .spill_reserve = 999}), whole);
  EXPECT_FALSE(Probe(1).whole);
  EXPECT_EQ(Probe(1).thinner.value_or(program::ThinnerSpills{}).back(), whole);
  EXPECT_EQ(thin_sample({.sample_shift = 1, .spill_reserve = 50}), 50);
}

TEST_F(DataPlaneTest, PairsThatKeepEvictingEachOtherLeaveTheReserveToNewOnes) {
  Install(DistinctBy(
      {{Field::kIpDst}}, {{Field::kIpSrc}},
      {.pins = 1, .spill_quota = 10, .cache_slots = 64, .thinning = 10, .spill_reserve = 1'000}));
  plane_->Apply({0, {{1}}});
  std::vector<Packet> packets;
  for (uint32_t i = 0; i < 50'000; ++i) packets.push_back(TcpTo(1, i % 40));
  for (uint32_t source = 100; source < 200; ++source) packets.push_back(TcpTo(1, source));
  Run(packets);
  const program::Section all =
      Answer({.limit = kAll, .summary = true, .fetches = {{.limit = kAll}}});
  EXPECT_GT(all.summary->spills_wanted, 2'000);
  EXPECT_GE(all.spills.back().element[0], 100);
}

TEST_F(DataPlaneTest, ThinningSparesPinnedKeys) {
  Install(DistinctBy({{Field::kIpDst}}, {{Field::kIpSrc}},
                     {.pins = 1, .spill_quota = 999, .cache_slots = 64, .thinning = 10}));
  plane_->Apply({0, {{2}}});
  Send({{1, 2'000}, {2, 2'000}});
  EXPECT_THAT(Probe(1).counted, ElementsAre(2'000));
  EXPECT_NEAR(Probe(1).spills, 200, 60);
  EXPECT_FALSE(Probe(1).whole);
  EXPECT_THAT(Probe(2).counted, ElementsAre(1));
  EXPECT_TRUE(Probe(2).whole);
}

TEST_F(DataPlaneTest, MirrorsCarryTheirFieldsAndSkipCorePorts) {
  const std::vector carried = {Field::kSite, Field::kIpDst, Field::kPayload, Field::kUdpLength};
  Install(MirrorOf(carried, {.spill_quota = 1}));
  Packet from_core = TcpTo(9);
  from_core.SetBits(Field::kInPort, 7);
  Run({from_core, TcpTo(1), TcpTo(2)});
  const program::Section all = Answer({.limit = 9, .summary = true, .fetches = {{.limit = 9}}});
  ASSERT_EQ(all.mirrored.count, 1);
  EXPECT_EQ(program::UnpackMirrored(all.mirrored.Rows()[0], carried),
            (program::CarriedValues{"fra", Prefix::V4(1), "payload", {}}));
  EXPECT_EQ(all.summary->packets, 2);
  EXPECT_FALSE(all.summary->spills_whole);
}

TEST_F(DataPlaneTest, ABurstIsMirroredNoFasterThanTheRate) {
  limits_.mirrors_per_second = 10;
  const auto quota = static_cast<uint32_t>(limits_.mirrors_per_second * kTestWindow / kSecond);
  Install(MirrorOf({Field::kIpDst}, {.spill_quota = quota}));
  Send({{1, quota}});  // At one instant.
  EXPECT_LE(Answer({.summary = true}).summary->spills_held, limits_.mirrors_per_second);
}

TEST_F(DataPlaneTest, HugePayloadsAreSentInSectionsThatFitAMessage) {
  constexpr uint32_t kPackets = 1'200;
  limits_.agent_memory_bytes = 1'000'000'000;
  Install(MirrorOf({Field::kPayload}, {.spill_quota = kPackets}));
  plane_->Begin(0);
  const auto batch = std::make_unique<PacketBatch>();
  for (uint32_t i = 0; i < kPackets; ++i) {
    batch->Clear();
    batch->Add(0, TcpTo(1), std::string(60'000, 'x'));
    plane_->Process(*batch);
  }
  snapshot_ = plane_->Seal();
  const program::Section first = Answer({.limit = kAll, .fetches = {{.limit = kAll}}});
  EXPECT_LT(first.mirrored.rows.size(), 40 << 20);
  ASSERT_TRUE(first.withheld);
  EXPECT_EQ(first.withheld->resume_at, first.mirrored.count);
}

TEST_F(DataPlaneTest, MirroredPayloadsStayWithinTheAgentsMemory) {
  limits_.agent_memory_bytes = program::kSnapshotsHeld * 4'000;
  Install(MirrorOf({Field::kPayload}, {.spill_quota = 10}));
  const auto batch = std::make_unique<PacketBatch>();
  for (int i = 0; i < 10; ++i) batch->Add(0, TcpTo(1), std::string(1'500, 'x'));
  plane_->Begin(0);
  plane_->Process(*batch);
  const program::Section all = *plane_->Seal()->Answer({.summary = true});
  EXPECT_EQ(all.summary->spills_held, 2);
  EXPECT_FALSE(all.summary->spills_whole);
}

TEST_F(DataPlaneTest, NewPinsPushOutTheLeastRecentlyAskedFor) {
  program::Program program = ProgramOf({CountBy({{Field::kIpDst}}, {.pins = 3})});
  program.views[0].first_pins = {{1}, {2}, {3}, {4}};
  Install(program);
  EXPECT_THAT(PinnedOf({1, 2, 3, 4, 5}), UnorderedElementsAre(1, 2, 3));
  plane_->Apply({0, {{5}, {3}, {1, 1}}});
  plane_->Apply({77, {{4}}});
  EXPECT_THAT(PinnedOf({1, 2, 3, 4, 5}), UnorderedElementsAre(5, 3, 1));
  program.tables[0].regions[0].cells = 9;
  Install(program);
  EXPECT_THAT(PinnedOf({1, 2, 3, 4, 5}), UnorderedElementsAre(5, 3, 1));
}

TEST_F(DataPlaneTest, ATapKeepsItsPinsAndOtherReadersSeeThem) {
  program::Program program = ProgramOf({CountBy({{Field::kIpDst}}, {.pins = 3})});
  program.views = {{0, 0, 0, {0}, 1, {{1}}}, {1, 1, 0, {0}, 2}};
  Install(program);
  plane_->Apply({1, {{2}, {3}, {4}}});
  EXPECT_THAT(PinnedOf({1, 2, 3, 4}), UnorderedElementsAre(1, 2, 3));
}

TEST_F(DataPlaneTest, TapsTakeTurnsAtThePinsThatAreNotReservedAndGiveThemBack) {
  program::Program program = ProgramOf({CountBy({{Field::kIpDst}}, {.pins = 6})});
  program.views = {{.id = 0, .tap = 0, .regions = {0}, .pin_quota = 2},
                   {.id = 1, .tap = 1, .regions = {0}, .pin_quota = 6, .pooled_pins = 5},
                   {.id = 2, .tap = 2, .regions = {0}, .pin_quota = 6, .pooled_pins = 5}};
  Install(program);
  const auto pinned = [&] { return PinnedOf({1, 2, 11, 12, 13, 14, 15, 16, 21, 22, 23}); };
  plane_->Apply({1, {{11}, {12}, {13}, {14}, {15}, {16}}});
  EXPECT_THAT(pinned(), UnorderedElementsAre(11, 12, 13, 14, 15, 16));
  plane_->Apply({0, {{1}, {2}}});
  plane_->Apply({2, {{21}, {22}, {23}}});
  EXPECT_THAT(pinned(), UnorderedElementsAre(1, 2, 11, 12, 21, 22));
  for (int window = 0; window < 3; ++window) pinned();
  EXPECT_THAT(pinned(), UnorderedElementsAre(1, 2, 11, 21));
}

TEST_F(DataPlaneTest, PinsWaitForTheRateOfTableWrites) {
  limits_.entry_writes_per_second = 1;
  CountHosts({.pins = 9});
  EXPECT_THAT(PinnedOf({1}), IsEmpty());
  plane_->Apply({0, {{1}, {2}, {3}, {4}}});
  EXPECT_THAT(PinnedOf({1, 2, 3, 4}), UnorderedElementsAre(1, 2, 3));
  EXPECT_THAT(PinnedOf({1, 2, 3, 4}), UnorderedElementsAre(1, 2, 3, 4));
}

TEST_F(DataPlaneTest, PreparingAheadBuysNoMoreTableWrites) {
  limits_.entry_writes_per_second = 1;
  CountHosts({.pins = 9});
  EXPECT_THAT(PinnedOf({1}), IsEmpty());
  plane_->Apply({0, {{1}, {2}}});
  plane_->Prepare();
  plane_->Apply({0, {{3}, {4}}});
  EXPECT_THAT(PinnedOf({1, 2, 3, 4}), UnorderedElementsAre(1, 2, 3));
}

TEST_F(DataPlaneTest, ZoomsWhileThereAreCellsForIt) {
  program::Program program = ProgramOf({CountBy({{Field::kIpDst}}, {.cells = 3 * 256})});
  program.tables[0].zoom_levels = {8, 16, 24};
  program.views[0].pin_quota = 9;
  Install(program);
  program::Focus focus;
  for (const char* prefix : {"10.1.0.0/16", "10.0.0.0/8", "10.2.0.0/16", "11.1.0.0/16"}) {
    focus.zooms.push_back(*ParsePrefix(prefix));
  }
  plane_->Apply(focus);
  Send({{0x0a010101, 5}, {0x0a010102, 1}, {0x0a010201, 1}, {0x0a020101, 1}, {0x0b010101, 1}});
  EXPECT_EQ(Probe(0x0a010101).zoom_length, 24);
  EXPECT_THAT(Probe(0x0a010101).rest, ElementsAre(1));
  EXPECT_EQ(Probe(0x0a020101).zoom_length, 16);
  EXPECT_EQ(Probe(0x0b010101).zoom_length, 8);
}

TEST_F(DataPlaneTest, EveryInstructionSetElectsAndSpillsAlike) {
  const program::Region region = {.cells = PacketBatch::kCapacity, .spill_quota = 3'000};
  program::Table bytes = CountBy({{Field::kIpDst}}, region);
  bytes.measures.push_back({query::Fold::kSum, {Field::kTcpLen}, 48});
  const program::Program program =
      ProgramOf({CountBy({{Field::kIpDst}}, region), bytes,
                 DistinctBy({{Field::kIpDst}}, {{Field::kIpSrc}}, region)});
  std::vector<std::vector<uint32_t>> hosts(region.cells);
  for (uint32_t host = 0; host < 20 * region.cells; ++host) {
    hosts[program::CellOf(program::HashKey(program::Key{host}, program.secret), region)].push_back(
        host);
  }
  std::vector<Packet> packets;
  for (uint32_t i = 0; i < 60 * region.cells; ++i) {
    const std::vector<uint32_t>& rivals = hosts[i % region.cells];
    packets.push_back(TcpTo(rivals[Mix(i) % 3], i, Mix(1, i) % 4 * 300));
  }
  std::set<uint64_t> outcomes;
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    Install(program);
    snapshot_ = RunWindow(*plane_, 0, packets);
    std::vector<program::Section> sections;
    for (const program::View& view : program.views) {
      sections.push_back(Answer({.view = view.id,
                                 .limit = kAll,
                                 .summary = true,
                                 .cutoff = 0,
                                 .fetches = {{.limit = kAll}}}));
      EXPECT_THAT(sections.back().spills, SizeIs(region.spill_quota));
    }
    outcomes.insert(wire::Fingerprint(sections));
  }
  hwy::SetSupportedTargetsForTest(0);
  EXPECT_THAT(outcomes, SizeIs(1));
}

class WorkersTest : public DataPlaneTest {
 protected:
  // Worker w gets a full batch for each of hosts[w].
  void RunWorkers(program::Region region, const std::vector<std::vector<uint32_t>>& hosts) {
    plane_ = DataPlane::Create(limits_, kTestWindow, kTestTopology, 1, hosts.size());
    CountHosts(region);
    plane_->Begin(0);
    const auto batch = std::make_unique<PacketBatch>();
    for (size_t worker = 0; worker < hosts.size(); ++worker) {
      for (const uint32_t host : hosts[worker]) {
        for (batch->Clear(); !batch->Full();) batch->Add(0, TcpTo(host), "");
        plane_->Process(*batch, worker);
      }
    }
    snapshot_ = plane_->Seal();
  }

  static constexpr uint32_t kBatch = PacketBatch::kCapacity;
};

// The first key's packets have four votes each, so the second is seated by the first packet of its
// fifth batch.
TEST_F(WorkersTest, ACellEndsWithOneIncumbentAndEveryPacket) {
  RunWorkers({.cells = 1}, {{1}, {2, 2, 2, 2}, {2, 2, 2}});
  EXPECT_THAT(Hosts(Answer({.limit = kAll, .cutoff = 0}).entries), ElementsAre(2));
  EXPECT_THAT(Probe(2).counted, ElementsAre(3 * kBatch));
  EXPECT_THAT(Probe(1).counted, ElementsAre(0));
  EXPECT_THAT(Probe(1).rest, ElementsAre(5 * kBatch));
  EXPECT_FALSE(Probe(1).whole);
}

TEST_F(WorkersTest, TheFirstKeyKeepsItsCellAgainstFewerVotes) {
  RunWorkers({.cells = 1}, {{1}, {2, 2}, {2}});
  EXPECT_THAT(Hosts(Answer({.limit = kAll, .cutoff = 0}).entries), ElementsAre(1));
  EXPECT_THAT(Probe(1).counted, ElementsAre(kBatch));
  EXPECT_THAT(Probe(2).counted, ElementsAre(0));
  EXPECT_THAT(Probe(2).rest, ElementsAre(3 * kBatch));
  EXPECT_FALSE(Probe(2).whole);
}

TEST_F(WorkersTest, KeysCollideAcrossWorkersWhileTheirRegionCanSpill) {
  RunWorkers({.cells = 1, .spill_quota = 2 * kBatch}, {{1, 1}, {2}});
  EXPECT_EQ(Probe(2).spills, kBatch);
  EXPECT_TRUE(Probe(2).whole);
}

TEST_F(WorkersTest, TheyShareOneQuota) {
  RunWorkers({.cells = 1, .spill_quota = 10}, {{1, 1, 1, 1, 2}, {3}, {4, 4}});
  const program::Section all = Answer({.summary = true});
  EXPECT_EQ(all.summary->spills_held, 10);
  EXPECT_EQ(all.summary->packets, 8 * kBatch);
}

TEST_F(DataPlaneTest, ASnapshotOutlivesItsProgramAndItsSwitch) {
  CountHosts({.cells = 9});
  const std::unique_ptr<Snapshot> first = RunWindow(*plane_, 0, {TcpTo(1)});
  Install(CountBy({}));
  Send({{2, 5}});
  plane_.reset();
  EXPECT_THAT(Hosts(first->Answer({.limit = 9, .cutoff = 0})->entries), ElementsAre(1));
}

}  // namespace
}  // namespace needlepoint::emulator
