#include "query/result.h"

#include <gtest/gtest.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/wire.h"

namespace needlepoint::query {
namespace {

Value Ip(std::string_view text) { return ParsePrefix(text).value(); }

Result Degraded() {
  return {.query = "half_open",
          .window = 599715200,
          .start = 599715200 * (3 * kSecond),
          .labels = {{"customer", "acme"}},
          .columns = {{"ip.dst", Type::kAddress}, {"port"}, {"syns", Type::kNumber, true}},
          .rows = {{Ip("198.51.100.7"), int64_t{80}, Absent{}}},
          .affected = {{{{"ip.dst", Ip("198.51.100.0/25")}, {"port", Range{1, 1023}}},
                        Reason::kSwitchMissing,
                        {{"syns", {0, std::nullopt}}},
                        {"ams-1"}}},
          .suspects = std::vector<Row>{},
          .drained = {"lon-2"}};
}

TEST(Result, HasTheDocumentedShape) {
  EXPECT_EQ(FormatResult(Degraded()),
            R"({"query":"half_open","version":1,"window":599715200,"start":"2027-01-05T10:40:00Z",)"
            R"("status":"degraded","labels":{"customer":"acme"},"keys":["ip.dst","port"],)"
            R"("rows":[{"ip.dst":"198.51.100.7","port":80,"syns":null}],)"
            R"("affected":[{"keys":{"ip.dst":"198.51.100.0/25","port":[1,1023]},)"
            R"("reason":"switch_missing","bounds":{"syns":[0,null]},"switches":["ams-1"]}],)"
            R"("suspects":[],"drained":["lon-2"]})");
}

TEST(Result, RoundTrips) {
  Result result = Degraded();
  result.suspects = result.rows;
  result.suspects_over_threshold = result.suspects_complete = true;
  result.partial = {"ams-1"};
  EXPECT_EQ(wire::Encode(ParseResult(FormatResult(result), result.columns).value()),
            wire::Encode(result));
}

TEST(Result, AnyBytesRoundTrip) {
  Result result{.columns = {{"name", Type::kText}}};
  for (const char* text : {"\xff", "\\xff", "\\\xff", "\\x5cxff", "é", "\xc3", "\xc0\x80",
                           "\xed\xa0\x80", "\xf4\x90\x80\x80", "\\", "\"\n"}) {
    result.rows.push_back({text});
  }
  result.rows.push_back({std::string(2, '\0')});
  EXPECT_EQ(ParseResult(FormatResult(result), result.columns).value().rows, result.rows);
  EXPECT_EQ(EscapeText("zürich\\n\xff"), "zürich\\n\\xff");
}

TEST(Result, APrefixColumnAlwaysShowsItsLength) {
  EXPECT_EQ(FormatValue(Ip("192.0.2.1"), Type::kPrefix), "192.0.2.1/32");
}

TEST(Result, RefusesDoctoredLines) {
  const Result result = Degraded();
  const std::pair<const char*, const char*> edits[] = {{"degraded", "exact"},
                                                       {":80", ":80.5"},
                                                       {":80", ":9223372036854775808"},
                                                       {":80", ":80,\"extra\":1"},
                                                       {"100.7", "100.777"},
                                                       {"switch_missing", "tired"},
                                                       {"[0,null]", "[0]"},
                                                       {"{\"syns", "{\"other"},
                                                       {"T10", " at 10"},
                                                       {"{", "{\"seconds\":1e65,"},
                                                       {"]}", "]"}};
  for (const auto& [from, to] : edits) {
    const std::string line = boost::replace_first_copy(FormatResult(result), from, to);
    EXPECT_FALSE(ParseResult(line, result.columns).ok()) << line;
  }
}

TEST(Covers, MatchesPrefixesRangesAndOmittedColumns) {
  const Result result = Degraded();
  const auto covers = [&](const Affected& entry, std::string_view address, const Value& port) {
    return Covers(entry, result.columns, {Ip(address), port, int64_t{1}});
  };
  EXPECT_TRUE(covers(result.affected[0], "198.51.100.127", int64_t{1023}));
  EXPECT_FALSE(covers(result.affected[0], "198.51.100.128", int64_t{1023}));
  EXPECT_FALSE(covers(result.affected[0], "198.51.100.1", int64_t{1024}));
  EXPECT_FALSE(covers(result.affected[0], "198.51.100.1", Absent{}));
  EXPECT_TRUE(covers({}, "::1", Absent{}));
}

}  // namespace
}  // namespace needlepoint::query
