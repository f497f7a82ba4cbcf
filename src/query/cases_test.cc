// Runs the cases in testdata/*.txt. Each is "=== title", a source, "---", then its steps or its
// error. NEEDLEPOINT_REWRITE=1 records the output instead; review the difference.
// A source may end with "+++ t.csv" and the text of that file.
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/file.h"
#include "base/source_path.h"
#include "base/time_format.h"
#include "query/compile.h"
#include "query/format.h"
#include "query/limits.h"

namespace needlepoint::query {
namespace {

std::string Outcome(const std::string& source) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(source, "\n+++ t.csv\n");
  const auto queries = Compile({WithTable({"a.npq", parts.first}, "t.csv", parts.second)});
  if (!queries.ok()) return std::string(queries.status().message()) + "\n";
  std::string text;
  for (const Query& query : *queries) {
    text += query.name;
    if (query.every > 0) text += " every " + FormatDuration(query.every);
    for (const auto& [name, value] : query.labels) text += fmt::format(" {}={}", name, value);
    for (size_t i = 0; i < query.steps.size(); ++i) {
      const Step& step = query.steps[i];
      text += fmt::format("\n  #{} ", i);
      if (!step.inputs.empty()) text += fmt::format("<- #{} ", step.inputs[0]);
      text += FormatStep(step);
    }
    text += "\n  values:";
    for (const Column& column : query.steps.back().columns) {
      if (column.is_value) text += " " + column.name;
    }
    text += "\n";
  }
  return text;
}

class Cases : public testing::TestWithParam<const char*> {};

TEST_P(Cases, GiveTheRecordedOutput) {
  const std::string path = SourcePath(fmt::format("src/query/testdata/{}", GetParam()));
  const std::string recorded = ReadFile(path, kMaxSourceBytes).value();
  const std::vector<std::string> cases = absl::StrSplit(recorded, "=== ", absl::SkipEmpty());
  ASSERT_FALSE(cases.empty());
  std::string actual;
  for (const std::string& one : cases) {
    const std::string input = one.substr(0, one.find("\n---\n"));
    actual += fmt::format("=== {}\n---\n{}\n", input, Outcome(input.substr(input.find('\n') + 1)));
  }
  if (std::getenv("NEEDLEPOINT_REWRITE") != nullptr) std::ofstream(path) << actual;
  EXPECT_EQ(actual, recorded);
}

INSTANTIATE_TEST_SUITE_P(Files, Cases,
                         testing::Values("accepted.txt", "token_errors.txt", "syntax_errors.txt",
                                         "name_errors.txt", "type_errors.txt", "tables.txt",
                                         "windows.txt"));

}  // namespace
}  // namespace needlepoint::query
