#include "split/bands.h"

#include <gmock/gmock.h>

#include "base/dice.h"
#include "bounds/operators.h"
#include "query/test_queries.h"

namespace needlepoint::split {
namespace {

constexpr const char* kOverOwnLimit =
    "packets | reduce n = count() by net.dst | lookup t on net.dst | filter n > most";

std::optional<Split> BandsFor(const std::string& body, const std::string& rows,
                              size_t most_routes) {
  Split split =
      SplitAt(Depth::kAggregates, query::CompileWithTable(body, "prefix,most\n" + rows), {});
  split.query.ceilings = bounds::Ceilings::For(kSecond);
  const std::optional<RowBounds> found = FindRowBounds(split);
  return found ? InBands(split, *found, most_routes, [](const Prefix&) { return 0; })
               : std::nullopt;
}

// Each band's quiet bound and scope.
std::string DescribeBands(const std::string& body, const std::string& rows,
                          size_t most_routes = 99) {
  const std::optional<Split> split = BandsFor(body, rows, most_routes);
  std::string text;
  for (uint32_t i = 0; split && i < split->sources.size(); ++i) {
    text += fmt::format("{}:", bounds::QuietBound(split->query, i, 0).value_or(-1));
    for (const Prefix& prefix : split->sources[i].scope) text += ' ' + FormatPrefix(prefix);
    text += "; ";
  }
  return text;
}

TEST(Bands, OneLowThresholdLowersNoOther) {
  const std::string rows = "10.0.0.0/8,9000\n10.1.2.3,5\n11.0.0.0/8,10000\n12.0.0.0/8,\n::/0,70\n";
  const std::string bands = "5: 10.1.2.3/32; 9000: 10.0.0.0/8 11.0.0.0/8; 70: ::/0; ";
  EXPECT_EQ(DescribeBands(kOverOwnLimit, rows), bands);
  EXPECT_EQ(DescribeBands("packets | lookup t on net.dst | distinct net.dst, net.src, most"
                          " | reduce n = count() by net.dst, most | filter 2 * n > most + most",
                          rows),
            bands);
  EXPECT_EQ(DescribeBands(std::string(kOverOwnLimit) + " | top 3 by n", rows), "");
}

TEST(Bands, FewRoutesGoToPairsOrElseToTheLowestAndHighest) {
  const std::string rows =
      "8.0.0.0/8,5\n9.0.0.0/8,100\n10.0.0.0/8,100\n11.0.0.0/8,100\n16.0.0.0/8,100\n32.0.0.0/"
      "8,9000\n";
  const std::string body =
      "packets | reduce n = count() by ip.dst | left lookup t on ip.dst | filter n > most and most "
      "> 0";
  EXPECT_EQ(DescribeBands(body, rows, 5),
            "5: 8.0.0.0/8; 100: 9.0.0.0/8 10.0.0.0/7 16.0.0.0/8; 9000: 32.0.0.0/8; ");
  EXPECT_EQ(DescribeBands(body, rows, 2), "5: 8.0.0.0/8; 100: 0.0.0.0/0; 9000: 32.0.0.0/8; ");
}

TEST(Bands, EditingARowLeavesTheOtherBandsAsTheyAre) {
  Dice dice(2);
  std::string rows;
  for (int i = 0; i < 2'000; ++i)
    rows += fmt::format("10.{}.{}.0/24,{}\n", i / 256, i % 256, 100 + dice.Magnitude(999'999));
  const auto scopes = [&](int64_t edited) {
    std::set<std::vector<Prefix>> all;
    const std::string csv = rows + fmt::format("11.0.0.0/24,{}\n", edited);
    const Split split = BandsFor(kOverOwnLimit, csv, 4'096).value();
    for (const Source& band : split.sources) all.insert(band.scope);
    return all;
  };
  const auto before = scopes(140);
  EXPECT_GT(before.size(), 10);
  EXPECT_LE(before.size(), 16);
  const auto is_new = [&](const std::vector<Prefix>& scope) { return !before.contains(scope); };
  for (const int64_t edited : {100, 900, 7'000, 300'000})
    EXPECT_LE(std::ranges::count_if(scopes(edited), is_new), 2) << edited;
}

TEST(Bands, AKeyOverItsThresholdIsARowOfJustOneBand) {
  Dice dice(1);
  const auto address = [&] { return Prefix::V4(dice.Next() >> 35); };
  for (int round = 0; round < 30; ++round) {
    std::map<Prefix, int64_t> limits;
    while (limits.size() < 300)
      limits[address().Truncated(16 - static_cast<int>(dice.Magnitude(11)))] =
          1 + dice.Magnitude(99'999);
    std::string rows;
    for (const auto& [prefix, most] : limits)
      rows += fmt::format("{},{}\n", FormatPrefix(prefix), most);
    const size_t most_routes = dice.Pick({20, 200, 280, 300});
    const Split split = BandsFor(kOverOwnLimit, rows, most_routes).value();
    size_t routes = 0;
    for (const Source& source : split.sources) routes += source.scope.size();
    EXPECT_LE(routes, most_routes + 1);

    const query::Table& table = *split.query.tables[0];
    for (int i = 0; i < 300; ++i) {
      const Prefix key = address();
      const std::optional<uint32_t> row = table.Find(std::vector<Value>{key});
      const int64_t count = row ? std::get<int64_t>(table.At(1, *row)) + 1 : 1'000'000;
      size_t found = 0;
      for (uint32_t band = 0; band < split.sources.size(); ++band) {
        if (std::ranges::none_of(split.sources[band].scope,
                                 [&](const Prefix& p) { return p.Contains(key); }))
          continue;
        const bounds::Row counted{{bounds::Bound::Of(key), bounds::Bound::Of(count)}};
        found +=
            bounds::Evaluate(BandOf(split.query, band).steps, {{.rows = {counted}}}).rows.size();
      }
      ASSERT_EQ(found, row ? 1 : 0) << FormatPrefix(key);
    }
  }
}

}  // namespace
}  // namespace needlepoint::split
