#include "delivery/result_view.h"

#include <gtest/gtest.h>

#include "control/test_support.h"

namespace needlepoint::delivery {
namespace {

ResultView ViewOf(const query::Result& result) {
  return ResultView::Parse(query::FormatResult(result)).value();
}

std::string Ask(const query::Result& result, const std::string& typed) {
  const ResultView view = ViewOf(result);
  const absl::StatusOr<Json> key = view.ParseKey(typed);
  return key.ok() ? view.Why(*key)["answer"] : "error";
}

TEST(WhyTest, AnswersPresentAbsentOrUnknownWithTheNarrowestBounds) {
  const ResultView result =
      ViewOf(control::TestResult("q", 0, {{"192.0.2.7", 5}, {"2001:db8::1", 6}},
                                 {"10.0.0.0/8", "10.1.2.0/24", "10.1.0.0/16"}));
  const auto why = [&](const std::string& key) { return result.Why(result.ParseKey(key).value()); };
  EXPECT_EQ(why("192.0.2.7")["rows"][0]["n"], 5);
  EXPECT_EQ(why("ip.dst=2001:DB8:0::1")["answer"], "present");
  EXPECT_EQ(why("192.0.2.8")["answer"], "absent");
  EXPECT_EQ(why("10.1.2.3")["answer"], "unknown");
  EXPECT_EQ(why("10.1.2.3")["affected"]["bounds"]["n"][1], 24);
  EXPECT_EQ(why("192.0.2.0/24")["answer"], "present");
  EXPECT_EQ(why("10.0.0.0/7")["answer"], "unknown");
  EXPECT_FALSE(result.ParseKey("").ok());
  EXPECT_FALSE(result.ParseKey("192.0.2.777").ok());
}

TEST(WhyTest, JoinsTheBoundsOfAllEntriesThatMayHoldTheRow) {
  const auto bounds = [](const std::string& typed, const std::vector<std::string>& entries) {
    Json json = ViewOf(control::TestResult("q", 0, {}, entries)).json();
    json["affected"][0]["bounds"]["n"] = {500, 900};
    json["affected"][1]["bounds"]["n"] = {1, 80};
    const ResultView view = ResultView::Parse(json.dump()).value();
    return view.Why(view.ParseKey(typed).value())["affected"]["bounds"]["n"].dump();
  };
  EXPECT_EQ(bounds("10.1.2.3", {"10.1.2.0/24", "10.1.2.0/24"}), "[1,900]");
  EXPECT_EQ(bounds("10.1.2.3", {"10.1.0.0/16", "10.1.2.0/24"}), "[1,80]");
  EXPECT_EQ(bounds("10.1.0.0/20", {"10.1.0.0/16", "10.1.2.0/24"}), "[1,900]");
}

TEST(WhyTest, FindsATextHoweverItIsSpelled) {
  const query::Result result{.columns = {{"payload", Type::kText}},
                             .rows = {{"root\r\n"}, {" "}, {""}, {"\xff\\x41"}, {"a=b"}}};
  for (const std::string typed : {"root\r\n", "payload=root\r\n", R"(root\x0d\x0a)", R"(root\r\n)",
                                  " ", "payload=", "\xff\\x41", R"(\xff\x5cx41)", "a=b"}) {
    EXPECT_EQ(Ask(result, typed), "present") << typed;
  }
  EXPECT_EQ(Ask(result, "root"), "absent");
  EXPECT_EQ(Ask(result, ""), "error");
}

TEST(WhyTest, FindsATextWithCommasInAnyColumn) {
  const query::Result result{.columns = {{"name", Type::kText}, {"client", Type::kAddress}},
                             .rows = {{"a,b.example", *ParsePrefix("192.0.2.1")}}};
  for (const std::string typed :
       {"a,b.example,192.0.2.1", "name=a,b.example, client=192.0.2.1",
        R"(a\x2cb.example,192.0.2.1)", "client=192.0.2.1, name=a,b.example"}) {
    EXPECT_EQ(Ask(result, typed), "present") << typed;
  }
  EXPECT_EQ(Ask(result, "a,c.example,192.0.2.1"), "absent");
  EXPECT_EQ(Ask(result, "a,b.example"), "present");
  EXPECT_EQ(Ask(result, "a,192.0.2"), "error");
  EXPECT_EQ(Ask(result, std::string(10'000, ',') + "192.0.2.1"), "error");
}

TEST(WhyTest, FindsATextWithACommaThoughItLooksLikeAWholeKey) {
  const query::Result result{.columns = {{"customer", Type::kText}, {"site", Type::kText}},
                             .rows = {{"Acme, Inc.", "ams"}, {"Globex", "lon"}}};
  for (const std::string typed :
       {"Acme, Inc.", "customer=Acme, Inc.", "Acme, Inc.,ams", "Globex, lon"})
    EXPECT_EQ(Ask(result, typed), "present") << typed;
  EXPECT_EQ(Ask(result, "Globex, ams"), "absent");
}

TEST(WhyTest, RefusesWhatARenamedColumnCannotHold) {
  query::Result result{.columns = {{"net", Type::kPrefix}, {"port", Type::kNumber}},
                       .rows = {{*ParsePrefix("198.51.100.0/24"), int64_t{80}}}};
  EXPECT_EQ(Ask(result, "198.51.100.7, 80"), "present");
  EXPECT_EQ(Ask(result, "198.51.101.7, 80"), "absent");
  EXPECT_EQ(Ask(result, "198.51.100.7/24,80"), "error");
  EXPECT_EQ(Ask(result, "ip.dst=198.51.100.7,80"), "error");
  EXPECT_EQ(Ask(result, "198.51.100.7,http"), "error");
  result.affected.push_back({.keys = {{"net", result.rows[0][0]}}});
  result.rows.clear();
  EXPECT_EQ(Ask(result, "198.51.100.7,80"), "unknown");
  EXPECT_EQ(Ask(result, "198.51.100.7/24,80"), "error");
}

TEST(WhyTest, ReadsNumbersAsAQueryDoes) {
  const query::Result result{.columns = {{"length", Type::kNumber}, {"flags", Type::kNumber}},
                             .rows = {{int64_t{1'000}, int64_t{18}}, {int64_t{-1}, int64_t{0}}}};
  for (const std::string typed : {"1000,18", "1_000, 0x12", "-1,0"}) {
    EXPECT_EQ(Ask(result, typed), "present") << typed;
  }
  for (const std::string typed : {"1,000", "1000,018", "1000,18 # two", "1000,"}) {
    EXPECT_EQ(Ask(result, typed), "error") << typed;
  }
}

TEST(WhyTest, FindsATextThatLooksLikeANamedColumn) {
  const query::Result result{.columns = {{"user", Type::kText}, {"port", Type::kNumber}},
                             .rows = {{"user=bob", int64_t{80}}, {"port=1", int64_t{81}}}};
  for (const std::string typed : {"user=bob,80", "port=1,81", "port=81,user=port=1"}) {
    EXPECT_EQ(Ask(result, typed), "present") << typed;
  }
  EXPECT_EQ(ViewOf(result).ParseKey("user=eve, 80").value()["user"], "eve");
}

TEST(WhyTest, FindsATextOfDigitsBesideAColumnOfNumbers) {
  const query::Result result{.columns = {{"customer", Type::kText}, {"limit", Type::kNumber}},
                             .rows = {{"1042", int64_t{500}}}};
  EXPECT_EQ(Ask(result, "1042"), "present");
  EXPECT_EQ(Ask(result, "500"), "present");
  EXPECT_EQ(Ask(result, "7"), "absent");
}

TEST(WhyTest, PrefersTheTextAsItWasTyped) {
  const ResultView result = ViewOf({.columns = {{"word", Type::kText}}, .rows = {{" x"}, {"x"}}});
  EXPECT_EQ(result.ParseKey(" x").value()["word"], " x");
  EXPECT_EQ(result.ParseKey("x").value()["word"], "x");
  const ResultView in_doubt = ViewOf({.columns = {{"word", Type::kText}}, .affected = {{}}});
  EXPECT_EQ(in_doubt.ParseKey(" x").value()["word"], "x");
}

TEST(WhyTest, TakesNoTextForAnAddress) {
  const query::Result result{.columns = {{"host", Type::kText}}, .rows = {{"10.1.1.1"}}};
  ResultView view = ViewOf(result);
  view.SetColumns(result.columns);
  const auto ask = [&](const std::string& key) { return view.Why(view.ParseKey(key).value()); };
  EXPECT_EQ(ask("10.1.1.1")["answer"], "present");
  EXPECT_EQ(ask("10.0.0.0/8")["answer"], "absent");
  EXPECT_EQ(ask("example.com")["answer"], "absent");
  EXPECT_EQ(Ask({.columns = {{"dns.qry.name", Type::kText}}, .rows = {{"10.1.1.1"}}}, "10.0.0.0/8"),
            "absent");
}

}  // namespace
}  // namespace needlepoint::delivery
