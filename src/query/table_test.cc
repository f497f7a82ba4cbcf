#include <gmock/gmock.h>

#include "base/dice.h"
#include "base/file.h"
#include "base/wire.h"
#include "query/csv_rows.h"
#include "query/format.h"
#include "query/limits.h"
#include "query/parse_table.h"
#include "query/rates.h"
#include "query/test_queries.h"

namespace needlepoint::query {
namespace {

constexpr const char* kCleanCsv =
    "prefix,the_owner,most\n10.0.0.0/8,\"A, B\",5\n2001:db8::/32,Zoë,\n";

TableRef TableOf(const std::string& bytes, const std::vector<std::string>& keys = {"prefix"}) {
  return Must(ParseTable("t.csv", Must(AsUtf8("t.csv", bytes)), keys)).table;
}

TEST(Table, ReadsAlikeHoweverItWasSaved) {
  const TableRef clean = TableOf(kCleanCsv);
  EXPECT_EQ(clean->At(1, 0), Value("A, B"));
  EXPECT_EQ(clean->At(2, 0), Value(int64_t{5}));
  EXPECT_EQ(clean->At(2, 1), Value());
  const std::u16string wide =
      u"\ufeffprefix\tthe_owner\tmost\r\n10.0.0.0/8\tA, B\t0.5E+01\r\n2001:db8::/32\tZoë\t";
  for (const std::string& saved : std::vector<std::string>{
           "\xef\xbb\xbfprefix,the_owner,most\r\n10.0.0.0/8,\"A, B\",5\r\n2001:db8::/32,Zoë,",
           "sep=;\rPrefix;the owner;most;;\r2001:DB8:0::/32;Zoë;;;\r;;;;\r10.0.0.0/8;A, B;5.0;;\r",
           "Customers\n\n\"the_owner\", \"prefix\", most\n\"A, B\", 10.0.0.0/8\u00a0, \"5 "
           "\"\nZoë,2001:db8::/32,\n",
           {reinterpret_cast<const char*>(wide.data()), 2 * wide.size()}}) {
    EXPECT_EQ(TableOf(saved), clean) << saved;
  }
}

// Stored queries name their tables by this, and stores hold the bytes that it is a hash of.
TEST(Table, KeepsItsIdFromReleaseToRelease) {
  EXPECT_EQ(TableOf(kCleanCsv).id(),
            "sha256:db8a751ea8bf3096ed6a206780c79a4c1833bd79a0d8b1578442ca4b07f0461f");
}

TEST(Table, UnpacksOnlyItsOwnBytes) {
  const std::string id = TableOf(kCleanCsv).id();
  const std::string packed = TableOf(kCleanCsv)->packed();
  const std::string reference = wire::Encode(TableOf(kCleanCsv));
  EXPECT_FALSE(wire::Decode<TableRef>(reference).ok());
  const TableRef again = Must(Table::Unpack(packed, id));
  EXPECT_EQ(again->At(1, 1), Value("Zoë"));
  EXPECT_EQ(Must(wire::Decode<TableRef>(reference)), again);
  EXPECT_TRUE(absl::IsDataLoss(Table::Unpack(packed.substr(1), id).status()));
  EXPECT_TRUE(absl::IsDataLoss(Table::Unpack(TableOf("prefix\n")->packed(), id).status()));
}

TEST(Table, FindsTheLongestPrefixAmongTheRowsOfThePlainKey) {
  Dice dice(1);
  const auto draw = [&] {
    const Prefix address = dice.Percent(50) ? Prefix::V4(dice.Next()) : Prefix::V6(dice.Next(), 0);
    return std::pair{address.Truncated(static_cast<int>(dice.Between(1, 8))), dice.Between(0, 3)};
  };
  for (int round = 0; round < 50; ++round) {
    std::set<std::pair<Prefix, int64_t>> rows;
    for (int i = 0; i < 4 * round; ++i) rows.insert(draw());
    std::string csv = "prefix,vlan\n";
    for (const auto& [prefix, vlan] : rows)
      csv += fmt::format("{},{}\n", FormatPrefix(prefix), vlan);
    const TableRef table = TableOf(csv, {"prefix", "vlan"});
    for (int i = 0; i < 200; ++i) {
      const auto [key, own] = draw();
      Value longest;
      for (const auto& [prefix, vlan] : rows) {
        if (vlan == own && prefix.Contains(key)) longest = prefix;
      }
      const std::optional<uint32_t> found = table->Find(std::vector<Value>{key, own});
      ASSERT_EQ(found ? table->At(0, *found) : Value(), longest);
      ASSERT_TRUE(!found || table->At(1, *found) == Value(own));
    }
  }
}

TEST(Table, HasTwoMillionRowsAtMost) {
  std::string csv = "n\n";
  for (size_t i = 0; i <= kMaxTableRows; ++i) csv += "1\n";
  EXPECT_THAT(ParseTable("t.csv", csv, {"n"}).status().ToString(),
              testing::HasSubstr("t.csv:2000002: a table may have at most 2000000 rows"));
}

TEST(Table, LiesBesideTheFileThatDeclaresIt) {
  const TemporaryFolder folder;
  const auto write = [&](const std::string& name, const std::string& text) {
    ASSERT_TRUE(MakeFolder((folder.path() / name).parent_path()).ok());
    ASSERT_TRUE(ReplaceFile(folder.path() / name, text).ok());
  };
  write("a/q.npq", R"(table t from "t.csv" by prefix; query a = syn_flood(t);)");
  EXPECT_THAT(ReadSources(folder.path()).status().ToString(),
              testing::HasSubstr("a/t.csv: No such"));
  write("a/t.csv", kCleanCsv);
  write("b/q.npq", R"(table t from "../a/t.csv" by prefix; query b = syn_flood(t);)");
  const std::vector<Query> queries = Must(Compile(Must(ReadSources(folder.path()))));
  EXPECT_EQ(queries[1].tables, std::vector{TableOf(kCleanCsv)});
  EXPECT_EQ(wire::Encode(CompileText(queries[1].text)[0]), wire::Encode(queries[1]));

  write("b/q.npq", R"(table t from "t.csv" by prefix; query b = syn_flood(t);)");
  write("b/t.csv", "prefix\n");
  EXPECT_THAT(Compile(Must(ReadSources(folder.path()))).status().ToString(),
              testing::HasSubstr("already defined"));
}

TEST(Rates, FollowTheWindow) {
  const Query query = CompileBody(
      "packets | reduce n = count(), b = sum(ip.len) | filter n > 2 * 5 kpps or b > 400Mbps or b > "
      "n bps");
  EXPECT_EQ(FormatStep(ForWindow(query, 3 * kSecond).steps.back()),
            "filter n > 30000 or b > 150000000 or b > n * 3 / 8");
  EXPECT_EQ(FormatStep(ForWindow(query, kSecond / 2).steps.back()),
            "filter n > 5000 or b > 25000000 or b > n / 16");
}

TEST(Rates, AreRoundedOnlyAfterTheArithmeticOnThem) {
  const Query query = CompileBody(
      "packets | reduce b = sum(ip.len) | map x = b / 1 bps, y = 1_000 * 1 bps, z = b * 1 bps, "
      "w = 4 bps + 4 bps, v = b / (2 * 1 bps)");
  EXPECT_EQ(FormatStep(ForWindow(query, 3 * kSecond).steps.back()),
            "map x = b * 8 / 3, y = 375, z = b * 3 / 8, w = 3, v = b * 8 / 6");
}

TEST(Rates, AMisspeltUnitIsNamed) {
  for (const char* rate : {"400 mbps", "400mbps", "400 MBps", "400 Mbit", "n Kpps", "(n) Gbit"}) {
    const auto text =
        fmt::format("query q {{ packets | reduce n = count() | filter n > {} }}", rate);
    EXPECT_THAT(Compile({{"a.npq", text}}).status().ToString(), testing::HasSubstr("Mbps")) << rate;
  }
}

}  // namespace
}  // namespace needlepoint::query
