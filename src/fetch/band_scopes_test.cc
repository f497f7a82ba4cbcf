#include "fetch/band_scopes.h"

#include <gtest/gtest.h>

#include "fetch/assemble.h"
#include "fetch/band_slices.h"
#include "query/test_queries.h"
#include "split/bands.h"

namespace needlepoint::fetch {
namespace {

// Net 10.0.N.0/24 is in band N % 5, and no switch has answered.
class BandScopesTest : public testing::Test {
 protected:
  static constexpr uint32_t kNets = 240;
  static constexpr uint32_t kBands = 5;
  using Nets = std::set<uint32_t>;

  void Install(const std::string& tail) {
    std::string csv = "prefix,most\n";
    for (uint32_t net = 0; net < kNets; ++net)
      csv += fmt::format("10.0.{}.0/24,{}\n", net, 100 << 4 * (net % kBands));
    const std::string body =
        "packets | reduce n = count() by ip.dst | lookup t on ip.dst | filter n > most" + tail;
    split::Split whole =
        split::SplitAt(split::Depth::kAggregates, query::CompileWithTable(body, csv), {});
    whole.query.ceilings = bounds::Ceilings::For(kSecond);
    split::Split banded =
        split::InBands(whole, split::FindRowBounds(whole).value(), 1'000, [](const Prefix&) {
          return 0;
        }).value();
    ASSERT_EQ(banded.sources.size(), kBands);
    auto program = std::make_shared<program::Program>();
    program::Table& table = program->tables.emplace_back(
        program::Table{.match = {{}}, .keys = {{Field::kIpDst}}, .measures = {{}}});
    table.route_field = Field::kIpDst;
    for (uint32_t band = 0; band < kBands; ++band) {
      for (const Prefix& prefix : banded.sources[band].scope)
        table.routes.push_back({prefix, band});
      table.regions.push_back({.cells = 64});
      program->views.push_back({.id = band + 1, .tap = band + 1, .regions = {band}});
      banded.query.leaves[band].view = banded.query.leaves[band].tap = band + 1;
    }
    setup_.layouts = {{program, std::make_shared<bounds::SplitQuery>(banded.query)}};
  }

  program::Slices SlicesOf(size_t band) const {
    const BandSlices shared(setup_);
    program::Slices slices = 0;
    for (size_t i = 0; i < program::kSlices; ++i)
      slices |= shared.Within(program::SliceOf(i), band) != 0 ? program::SliceOf(i) : 0;
    return slices;
  }

  Findings FallShort(program::Slices slices) const {
    RunSetup part = setup_;
    part.slices = slices;
    return QueryRun::Create(std::move(part))->Finish(query::Reason::kThrottled).findings;
  }

  // The other parts are exact, and have no rows.
  query::Result ResultWith(const Findings& part, size_t max_rows = 1'000) const {
    const std::array parts = {part, Findings{.slices = ~part.slices, .key = part.key}};
    return Assemble(setup_, parts, max_rows).result;
  }

  static Nets InDoubt(const query::Result& result) {
    Nets nets;
    for (uint32_t net = 0; net < kNets; ++net) {
      const Prefix host = Prefix::V4(0x0a000001 | net << 8);
      const auto covers = [&](const query::Affected& entry) {
        const auto key = entry.keys.find(result.columns[0].name);
        return key == entry.keys.end() ||
               std::get<Prefix>(std::get<Value>(key->second)).Contains(host);
      };
      if (std::ranges::any_of(result.affected, covers)) nets.insert(net);
    }
    return nets;
  }

  static Nets OfBands(const std::set<uint32_t>& bands) {
    Nets nets;
    for (uint32_t net = 0; net < kNets; ++net) {
      if (bands.contains(net % kBands)) nets.insert(net);
    }
    return nets;
  }

  Topology topology_{.switches = {{"s0"}}, .sites = {"site"}};
  RunSetup setup_{.topology = &topology_};
};

TEST_F(BandScopesTest, ABandThatFallsShortPutsOnlyItsOwnPrefixesInDoubt) {
  for (const char* tail : {"", " | map host = ip.dst, n"}) {
    Install(tail);
    for (uint32_t band = 0; band < kBands; ++band) {
      const Findings part = FallShort(SlicesOf(band));
      EXPECT_LE(part.seen.size(), 17);
      EXPECT_EQ(InDoubt(ResultWith(part)), OfBands({band})) << tail;
    }
  }
}

TEST_F(BandScopesTest, RowsWithoutAMarkStandForAllTheirPartsBands) {
  Install("");
  Findings part = FallShort(SlicesOf(0));
  part.slices |= SlicesOf(2);
  EXPECT_EQ(InDoubt(ResultWith(part)), OfBands({0}));

  Findings older = part;
  for (bounds::Row& row : older.seen) row.doubts.resize(1);
  EXPECT_EQ(InDoubt(ResultWith(older)), OfBands({0, 2}));

  Findings merged = FallShort(part.slices);
  Abridge(merged, 2, 1);
  EXPECT_EQ(InDoubt(ResultWith(merged)), OfBands({0, 2}));
}

TEST_F(BandScopesTest, KeepsWidePrefixesIfNarrowOnesWouldNotFitOrHelp) {
  Install("");
  const query::Result cut = ResultWith(FallShort(SlicesOf(1)), 40);
  EXPECT_LE(cut.affected.size(), 17);
  EXPECT_TRUE(std::ranges::includes(InDoubt(cut), OfBands({1})));

  const std::array all = {FallShort(program::kAllSlices)};
  const query::Result result = Assemble(setup_, all, 1'000).result;
  EXPECT_LE(result.affected.size(), kBands * 17);
  EXPECT_EQ(InDoubt(result), OfBands({0, 1, 2, 3, 4}));
}

TEST_F(BandScopesTest, KeepsWidePrefixesWhileASwitchIsMissing) {
  Install("");
  Findings part = FallShort(SlicesOf(1));
  part.missing = {0};
  part.bounded = part.seen;
  const query::Result result = ResultWith(part);
  EXPECT_LE(result.affected.size(), 17);
  EXPECT_TRUE(std::ranges::includes(InDoubt(result), OfBands({1})));
}

TEST_F(BandScopesTest, LeavesAColumnThatAStepHasChanged) {
  Install(" | map net = prefix(ip.dst, 16), n");
  const query::Result result = ResultWith(FallShort(SlicesOf(1)));
  EXPECT_EQ(InDoubt(result), OfBands({0, 1, 2, 3, 4}));
}

}  // namespace
}  // namespace needlepoint::fetch
