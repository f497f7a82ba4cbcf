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

}  // namespace
}  // namespace needlepoint::cli
