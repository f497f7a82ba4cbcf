#include "cli/expression.h"

#include <gtest/gtest.h>

#include "query/compile.h"

namespace needlepoint::cli {
namespace {

TEST(ExpressionTest, EveryFormCompilesUnderTheNewName) {
  for (const std::string expression :
       {"packets | reduce n = count()", "previous(packets) | reduce n = count()",
        R"(rows(switch = {"a", "b"}) | anti join packets on switch)", "syn_flood()", "syn_flood();",
        "# why\nsyn_flood() # and more", "syn_flood(); # done", "query old = syn_flood();",
        "# why\nquery old { packets | reduce n = count() }"}) {
    const auto queries = query::Compile({{"-e", WrapExpression("fresh", expression)}});
    ASSERT_TRUE(queries.ok()) << queries.status();
    EXPECT_EQ(queries->at(0).name, "fresh");
  }
}

TEST(ExpressionTest, AWholeQueryRaisesNoAlertsUnlessItSaysSo) {
  for (const auto& [expression, alerts] : std::map<std::string, std::string>{
           {"query q = syn_flood();", "off"},
           {"query q [] = syn_flood();", "off"},
           {"query q every 30s { packets | reduce alerts = count() }", "off"},
           {R"(query q every 30s [customer = "acme"] = syn_flood();)", "off"},
           {R"(query q [customer = "alerts"] { packets | reduce alerts = count() })", "off"},
           {R"(query q [customer = "acme", alerts = "on"] = syn_flood();)", "on"}}) {
    const auto queries = query::Compile({{"-e", WrapExpression("fresh", expression)}});
    ASSERT_TRUE(queries.ok()) << queries.status();
    auto labels = queries->at(0).labels;
    EXPECT_EQ(labels["alerts"], alerts) << expression;
  }
}

}  // namespace
}  // namespace needlepoint::cli
