#include <gtest/gtest.h>

#include <set>

#include "base/wire.h"
#include "property/random_query.h"
#include "query/compile.h"
#include "query/format.h"

namespace needlepoint::property {
namespace {

void CollectOperators(const query::Expr& expr, std::set<query::Op>& seen) {
  seen.insert(expr.op);
  for (const query::Expr& arg : expr.args) CollectOperators(arg, seen);
}

std::vector<query::Query> ManyQueries() {
  Dice dice(1);
  std::vector<query::SourceFile> files;
  for (const std::string& text : RandomQueries(1'000, dice)) files.push_back({"random", text});
  return query::CompileAllStored(files).value();
}

TEST(RandomQueries, AreRefusedOnlyForAnEmptyTable) {
  Dice dice(1);
  for (const std::string& text : RandomQueries(1'000, dice)) {
    const absl::Status compiled = query::Compile({{"random", text}}).status();
    EXPECT_TRUE(compiled.ok() || compiled.ToString().find("has no rows") != std::string::npos)
        << compiled;
  }
}

TEST(RandomQueries, UseEveryStepAndOperator) {
  std::set<query::StepKind> kinds;
  std::set<query::Op> operators;
  for (const query::Query& query : ManyQueries()) {
    for (const query::Step& step : query.steps) {
      kinds.insert(step.kind);
      CollectOperators(step.condition, operators);
      for (const query::Item& item : step.items) {
        if (step.kind == query::StepKind::kLookup) operators.insert(item.expr.op);
      }
    }
  }
  EXPECT_EQ(kinds.size(), static_cast<size_t>(query::StepKind::kLookup));  // All but kLeaf.
  EXPECT_EQ(operators.size(), static_cast<size_t>(query::Op::kRate));      // All but kLeast.
}

TEST(RandomQueries, FormattedStepsCompileToThemselves) {
  for (const query::Query& query : ManyQueries()) {
    if (!query.tables.empty()) continue;  // A lookup is shown by what it computes.
    std::string lets;
    for (size_t i = 0; i < query.steps.size(); ++i) {
      const query::Step& step = query.steps[i];
      const bool is_source = step.inputs.empty() || step.kind == query::StepKind::kPrevious;
      lets += fmt::format("let #{} = {}{};\n", i,
                          is_source ? "" : fmt::format("#{} | ", step.inputs[0]), FormatStep(step));
    }
    std::string text = fmt::format("query q {{ {} #{} }}", lets, query.steps.size() - 1);
    std::ranges::replace(text, '#', 's');
    const auto again = query::CompileAllStored({{"formatted", text}});
    ASSERT_TRUE(again.ok()) << again.status();
    ASSERT_TRUE(wire::Encode(again->front().steps) == wire::Encode(query.steps)) << text;
  }
}

}  // namespace
}  // namespace needlepoint::property
