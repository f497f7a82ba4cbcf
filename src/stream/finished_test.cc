#include "stream/finished.h"

#include <gmock/gmock.h>

#include "base/compress.h"
#include "base/hash.h"

namespace needlepoint::stream {
namespace {

Finished Degraded(std::vector<query::Row> rows, query::Reason reason,
                  const std::vector<query::Row>& suspects = {}) {
  const auto result = std::make_shared<query::Result>(
      query::Result{.columns = {{"port", Type::kNumber}, {"n", Type::kNumber, true}},
                    .rows = std::move(rows),
                    .affected = {{.reason = reason}},
                    .suspects = suspects,
                    .suspects_over_threshold = !suspects.empty()});
  static const plan::PlannedQuery kQuery;
  const Succession succession(kQuery, std::make_shared<std::vector<uint32_t>>(1));
  return {.pending = {.succession = succession},
          .line = store::PackLine(query::FormatResult(*result)).value(),
          .result = result};
}

TEST(MergeResults, AThrottledRunsSmallRowsDoNotPushOutTheFallbacksVictim) {
  const Finished merged =
      MergeResults(Degraded({{1, 4}, {2, 31}, {3, 5}}, query::Reason::kThrottled),
                   Degraded({{2, 30}, {9, 8'988}}, query::Reason::kCoarse));
  EXPECT_THAT(Decompress(merged.line.bytes, merged.line.inflated_bytes).value(),
              testing::HasSubstr(R"("rows":[{"port":1,"n":4},{"port":2,"n":31},{"port":3,"n":5},)"
                                 R"({"port":9,"n":8988}])"));
}

TEST(MergeResults, TheSuspectsOfEitherRunAreKept) {
  const Finished merged = MergeResults(Degraded({}, query::Reason::kSwitchMissing, {{1, 400}}),
                                       Degraded({}, query::Reason::kSwitchMissing));
  EXPECT_THAT(
      Decompress(merged.line.bytes, merged.line.inflated_bytes).value(),
      testing::HasSubstr(R"("suspects":[{"port":1,"n":400}],"suspects_over_threshold":true)"));
}

TEST(CutToFit, RowsThatCannotFitAreNotFormattedForEachCut) {
  std::vector<query::Row> rows;
  for (uint64_t row = 0; row < 500; ++row) {
    std::string noise;
    for (uint64_t i = 0; i < 4'000; ++i) noise += static_cast<char>('0' + Mix(row << 32 | i) % 40);
    rows.push_back({std::move(noise)});
  }
  query::Result result{.columns = {{"payload", Type::kText}}};
  size_t formatted = 0;
  CutToFit(
      [&](size_t max_rows) -> query::Result& {
        result.rows = rows;
        result.rows.resize(std::min(max_rows, rows.size()));
        return result;
      },
      [&](const query::Result& tried) {
        formatted += tried.rows.size();
        return query::FormatResult(tried);
      });
  EXPECT_EQ(result.rows.size(), 97);
  EXPECT_LT(formatted, 2 * rows.size());
}

}  // namespace
}  // namespace needlepoint::stream
