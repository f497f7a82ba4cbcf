// What runs take to decide distinct counts. The property tests check that they are right.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "emulator/test_programs.h"
#include "fetch/testing/local_run.h"
#include "packet/make_packet.h"
#include "program/limits.h"
#include "query/test_queries.h"
#include "split/split.h"

namespace needlepoint::fetch {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Switches count the sources of each host in one table, and its packets in another.
class DistinctCountsTest : public testing::Test {
 protected:
  using Sources = std::map<uint32_t, uint32_t>;  // By host.

  void Install(const std::string& tail, program::Region region) {
    topology_ = {.sites = {"site"}};
    for (uint32_t s = 0; s < switches_; ++s) topology_.switches.push_back({fmt::format("s{}", s)});
    const std::string text = fmt::format(
        "query q {{ let hosts = packets | distinct ip.dst, ip.src | reduce n = count() by ip.dst;\n"
        "{} }}",
        tail);
    split::Split split =
        split::SplitAt(split::Depth::kAggregates, query::CompileText(text)[0], topology_);
    for (uint32_t i = 0; i < split.query.leaves.size(); ++i) {
      bounds::Leaf& leaf = split.query.leaves[i];
      leaf.view = leaf.tap = 1;
      if (const auto quiet = bounds::QuietBound(split.query, i, 0)) leaf.threshold = {0, *quiet};
    }
    query_ = std::make_shared<bounds::SplitQuery>(split.query);
    split.sources[0].shape.regions = {region};
    program_ = {.secret = Mix(7),
                .tables = {split.sources[0].shape},
                .views = {{.id = 1, .tap = 1, .regions = {0}}}};
  }

  void SharePool(uint32_t spills) {
    program_.tables[0].switch_pool_draw = program_.spill_pool = spills;
    program_.tables[0].counts_thin_pairs = true;
  }

  void CountPacketsToo(program::Match match) {
    program_.tables.push_back({.match = std::move(match),
                               .keys = {{Field::kIpDst}},
                               .measures = {{}},
                               .regions = {{.cells = 4'096}}});
    program_.views.push_back({.id = 2, .tap = 2, .table = 1, .regions = {0}});
  }

  // Each host's sources are spread over the switches, and over the window.
  void Count(const Sources& sources) {
    ASSERT_EQ(program::Place(program_, {}), absl::OkStatus());
    installed_ = std::make_shared<program::Program>(program_);
    std::vector<std::unique_ptr<emulator::Snapshot>>& snapshots = snapshots_.emplace_back();
    for (uint32_t s = 0; s < topology_.switches.size(); ++s) {
      std::multimap<double, Packet> by_time;
      for (const auto& [host, count] : sources) {
        for (uint32_t i = (s + host) % switches_; i < count; i += switches_)
          by_time.emplace(1.0 * i / count, MakeTcp({Prefix::V4(i), Prefix::V4(host)}, 0x02));
      }
      std::vector<Packet> packets;
      packets.reserve(by_time.size());
      for (int pass = 0; pass < (s == 0 ? passes_at_first_ : 1); ++pass) {
        for (const auto& [time, packet] : by_time) packets.push_back(packet);
      }
      const auto plane = emulator::DataPlane::Create({}, 3 * kSecond, topology_, s);
      ASSERT_EQ(plane->Install(installed_), absl::OkStatus());
      snapshots.push_back(emulator::RunWindow(*plane, std::ssize(snapshots_) - 1, packets));
    }
  }

  RunSetup LastWindow(std::shared_ptr<const Hints> hints = nullptr, Levers levers = {}) const {
    RunSetup setup{.topology = &topology_,
                   .levers = levers,
                   .window = std::ssize(snapshots_) - 1,
                   .layouts = {{installed_, query_}, {installed_, query_}},
                   .hints = std::move(hints)};
    if (setup.window == 0) setup.layouts[1] = {.before_start = true};
    return setup;
  }

  SnapshotAt Snapshots() const {
    return [this](uint32_t s, Window at) { return snapshots_[at][s].get(); };
  }

  Outcome Answer(std::shared_ptr<const Hints> hints = nullptr, Levers levers = {}) {
    return RunLocally(LastWindow(std::move(hints), levers), Snapshots(), budget_, budget_).outcome;
  }

  // Returns the asks of all switches.
  std::vector<program::Ask> AnswerRound(QueryRun& run, const Round& round) const {
    std::vector<program::Ask> all;
    for (uint32_t s = 0; s < round.asks.size(); ++s) {
      run.Absorb(s, round.asks[s], AnswerLocally(Snapshots(), s, round.asks[s]));
      all.insert(all.end(), round.asks[s].begin(), round.asks[s].end());
    }
    return all;
  }

  void PinHostsUpTo(uint32_t last) {
    program_.views[0].pin_quota = program_.tables[0].regions[0].pins = last;
    for (uint32_t host = 1; host <= last; ++host) program_.views[0].first_pins.push_back({host});
  }

  static Sources WithCrowd(Sources sources) {
    for (uint32_t host = 100; host < 10'100; ++host) sources[host] = 5;
    return sources;
  }
  static query::Row RowOf(uint32_t host) { return {Prefix::V4(host)}; }

  int64_t budget_ = 1'000'000;
  uint32_t switches_ = 20;
  int passes_at_first_ = 1;  // How often the first switch sees each of its packets.
  Topology topology_;
  program::Program program_;
  std::shared_ptr<const program::Program> installed_;
  std::shared_ptr<const bounds::SplitQuery> query_;
  std::vector<std::vector<std::unique_ptr<emulator::Snapshot>>> snapshots_;  // By window.
};

TEST_F(DistinctCountsTest, APinnedKeyIsNamedWithoutListingTheFloodedCellsBesideIt) {
  Install("hosts | filter n > 20 | map ip.dst",
          {.cells = 1'024, .spill_quota = 500, .spill_reserve = 100});
  program_.tables[0].anonymous = true;
  program_.tables[0].skip_entries = 16;
  PinHostsUpTo(1);
  Count(WithCrowd({{1, 4'000}}));
  const auto run = QueryRun::Create(LastWindow());
  while (const int64_t wanted = run->Wanted(kAmpleBudget)) {
    EXPECT_EQ(run->Outlook().withheld, 0);
    AnswerRound(*run, run->Next(wanted));
  }
  const Outcome outcome = Answer();
  EXPECT_THAT(outcome.result.rows, ElementsAre(RowOf(1)));
  EXPECT_LT(outcome.usage.tuples, 1'024 * switches_ / 4);
}

TEST_F(DistinctCountsTest, ASwitchWithNoCacheSendsEachPairOnce) {
  switches_ = 2;
  passes_at_first_ = 20;
  Install("hosts | filter n > 30", {.cells = 4, .spill_quota = 100'000});
  Sources sources = {{1, 400}};
  for (uint32_t host = 2; host < 42; ++host) sources[host] = 10;
  Count(sources);
  for (const int64_t grant : {budget_, int64_t{50}}) {
    const Outcome outcome = RunLocally(LastWindow(), Snapshots(), budget_, grant).outcome;
    EXPECT_THAT(outcome.result.rows, ElementsAre(query::Row{Prefix::V4(1), int64_t{400}}));
    EXPECT_THAT(outcome.result.affected, IsEmpty());
    EXPECT_LT(outcome.usage.tuples, 2 * 800);  // The switches hold 8,400 spills.
  }
}

TEST_F(DistinctCountsTest, PinnedVictimsAreNoReasonToDrawFromTheWholeView) {
  switches_ = 200;
  Install("hosts | filter n > 2_000 | map ip.dst", {.cells = 16, .spill_quota = 10'000});
  PinHostsUpTo(16);
  Sources victims;
  for (uint32_t host = 1; host <= 16; ++host) victims[host] = 3'000;
  Count(victims);
  const auto run = QueryRun::Create(LastWindow());
  while (const int64_t wanted = run->Wanted(kAmpleBudget)) {
    for (const program::Ask& ask : AnswerRound(*run, run->Next(wanted)))
      ASSERT_FALSE(ask.draw && ask.draw->cells.empty());
  }
  EXPECT_TRUE(run->Finish(std::nullopt).findings.usage.exact);
}

TEST_F(DistinctCountsTest, FollowersCanBeAskedWithoutTheLeadingView) {
  Install("hosts | filter n > 100 | anti join previous(hosts) on ip.dst | map ip.dst",
          {.cells = 4'096, .spill_quota = 10'000});
  Count({{1, 400}});
  Count({{1, 400}, {2, 400}});
  const auto run = QueryRun::Create(LastWindow());
  while (run->Outlook().round > 0 && !run->Outlook().follows)
    AnswerRound(*run, run->Next(run->Wanted(kAmpleBudget)));
  const auto asks = AnswerRound(*run, run->NextOfFollowers(run->Wanted(kAmpleBudget)));
  EXPECT_FALSE(asks.empty());
  EXPECT_EQ(std::ranges::count(asks, 1, &program::Ask::window), 0);
  while (const int64_t wanted = run->Wanted(kAmpleBudget)) AnswerRound(*run, run->Next(wanted));
  const Findings findings = run->Finish(std::nullopt).findings;
  EXPECT_TRUE(findings.usage.exact);
  EXPECT_EQ(findings.seen.size(), 1);
}

TEST_F(DistinctCountsTest, ADrawClearsCrowdedCellsForAFractionOfTheirSpills) {
  Install("hosts | filter n > 2_000 | map ip.dst", {.cells = 16, .spill_quota = 10'000});
  Count(WithCrowd({{1, 2'001}, {2, 2'000}}));
  const Outcome drawn = Answer();
  EXPECT_THAT(drawn.result.rows, ElementsAre(RowOf(1)));
  EXPECT_THAT(drawn.result.affected, IsEmpty());
  EXPECT_LT(4 * drawn.usage.tuples, Answer(nullptr, {.sampled_distinct = false}).usage.tuples);
}

TEST_F(DistinctCountsTest, AQueryThatOutputsItsCountsRestsOnNoDraw) {
  Install("hosts | filter n > 2_000", {.cells = 16, .spill_quota = 10'000});
  Count(WithCrowd({}));
  EXPECT_EQ(Answer().usage.tuples, Answer(nullptr, {.sampled_distinct = false}).usage.tuples);
}

TEST_F(DistinctCountsTest, ItsPacketsClearAKeyThatItsSampleCannot) {
  const program::Match all = {{}};
  const program::Match some = {{{.field = Field::kTcpFlags, .ranges = {{0x10, 0x10}}}}};
  for (const program::Match& match : {all, some}) {
    snapshots_.clear();
    Install("hosts | filter n > 10_000 | map ip.dst",
            {.cells = 64, .spill_quota = 1'000, .sample_shift = 2});
    CountPacketsToo(match);
    Count({{1, 10'000}});
    EXPECT_EQ(Answer().result.affected.empty(), match == all);
    Count({{1, 10'001}});
    EXPECT_EQ(Answer().result.affected.size(), 1);
  }
}

TEST_F(DistinctCountsTest, AHeavyVictimLeavesALightOneTheDenseSampleThatNamesIt) {
  for (const uint32_t draw : {0, 64'000}) {
    snapshots_.clear();
    Install("hosts | filter n > 4_000 | map ip.dst",
            {.cells = 1'024, .sample_shift = 1, .pool_draw = draw, .spill_reserve = 32});
    SharePool(64'000);  // The packets come at once, so they get a sixteenth.
    Count({{1, 400'000}, {2, 6'000}});
    EXPECT_EQ(Answer().result.rows.size(), draw > 0 ? 2 : 1);
  }
}

TEST_F(DistinctCountsTest, ACellThatVictimsShareIsClearedByTheThinSampleIfThatIsWhole) {
  for (const uint32_t pool : {40, 2'000}) {
    snapshots_.clear();
    Install("hosts | filter n > 5_000 | map ip.dst",
            {.spill_quota = 32, .sample_shift = 1, .spill_reserve = 3});
    SharePool(pool);
    Count({{1, 100'000}, {2, 60'000}, {3, 50}});
    EXPECT_EQ(Answer().result.affected.empty(), pool == 2'000);
  }
}

TEST_F(DistinctCountsTest, AKeyWhoseRepeatsOverranItsDenseSampleIsClearedByItsThinOne) {
  Install("hosts | filter n > 8_000 | map ip.dst",
          {.cells = 64, .spill_quota = 500, .sample_shift = 1, .spill_reserve = 3});
  SharePool(64'000);
  passes_at_first_ = 200;
  Count({{1, 2'000}});
  const Outcome outcome = Answer();
  EXPECT_THAT(outcome.result.rows, IsEmpty());
  EXPECT_THAT(outcome.result.affected, IsEmpty());
  EXPECT_LT(outcome.usage.tuples, 1'000);
}

TEST_F(DistinctCountsTest, ADrawDoesNotClearAKeyWhoseSpillsWereThinnedOut) {
  Install("hosts | filter n > 5_000 | map ip.dst",
          {.spill_quota = 999, .sample_shift = 1, .thinning = 1'024, .spill_reserve = 3});
  Count({{1, 100'000}, {2, 6'000}});
  const query::Result result = Answer().result;
  EXPECT_GT(result.rows.size() + result.affected.size(), 1);
}

TEST_F(DistinctCountsTest, ARunThatCannotListItsViewSpendsItsTuplesOnProofs) {
  switches_ = 200;
  budget_ = 10'000;
  Install("hosts | filter n > 2_000 | map ip.dst", {.cells = 1'024, .spill_quota = 10'000});
  Sources victims;
  for (uint32_t host = 1; host <= 150; ++host) victims[host] = host % 3 == 0 ? 10'000 : 2'500;
  Count(victims);
  EXPECT_GE(Answer().result.rows.size(), 40);
}

TEST_F(DistinctCountsTest, PreviousReusesTheLastProofUnlessASwitchIsLeftOut) {
  Install(
      "let warm = hosts | filter n > 8_000;\n"
      "warm | filter n > 10_000 | anti join previous(warm) on ip.dst | map ip.dst",
      {.cells = 64, .spill_quota = 1'000, .sample_shift = 2});
  Count({{1, 15'000}});
  const Outcome first = Answer();
  EXPECT_THAT(first.result.rows, ElementsAre(RowOf(1)));
  Count({{1, 15'000}});
  const Outcome second = Answer(first.hints);
  EXPECT_THAT(second.result.rows, IsEmpty());
  EXPECT_THAT(second.result.affected, IsEmpty());
  const int64_t afresh = Answer().usage.tuples;
  EXPECT_LT(4 * second.usage.tuples, afresh);

  snapshots_[0][3].reset();
  snapshots_[1][3].reset();
  EXPECT_GT(2 * Answer(first.hints).usage.tuples, afresh);
}

}  // namespace
}  // namespace needlepoint::fetch
