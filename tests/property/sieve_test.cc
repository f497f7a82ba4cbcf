// The reference's shortcuts against its plainest form, on random queries and traffic.
#include <gtest/gtest.h>

#include "property/trial.h"
#include "query/test_queries.h"
#include "reference/evaluator.h"

namespace needlepoint::property {
namespace {

std::vector<std::string> Answers(const Trial& trial, const reference::EvaluationOptions& options) {
  std::vector<reference::Assignment> assignments;
  for (const std::string& text : trial.queries)
    assignments.push_back({Must(query::CompileStored({"random", text}))[0]});
  Traffic traffic = MemoryTraffic(trial.topology, trial.config.window_length, trial.packets);
  traffic.timeline = {{trial.windows}};
  std::vector<std::string> answers;
  const auto keep = [&](const query::Result& result) {
    answers.push_back(FormatResult(result));
    return absl::OkStatus();
  };
  EXPECT_EQ(reference::Evaluate(traffic, assignments, options, keep), absl::OkStatus());
  return answers;
}

TEST(Reference, GivesTheSameAnswersThroughSieves) {
  for (uint64_t seed = 1; seed <= 80; ++seed) {
    const Trial trial = AmpleTrial(seed);
    const std::vector<std::string> plain = Answers(trial, {.threads = 1});
    ASSERT_EQ(Answers(trial, {.threads = 2, .sieve = true}), plain) << Describe(trial);
    ASSERT_EQ(Answers(trial, {.threads = 2, .group_bytes = 0, .sieve = true}), plain)
        << Describe(trial);
  }
}

}  // namespace
}  // namespace needlepoint::property
