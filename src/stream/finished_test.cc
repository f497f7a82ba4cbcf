#include "stream/finished.h"

#include <gmock/gmock.h>

namespace needlepoint::stream {
namespace {

Finished Degraded(std::vector<query::Row> rows, query::Reason reason) {
  const auto result = std::make_shared<query::Result>(
      query::Result{.columns = {{"port", Type::kNumber}, {"n", Type::kNumber, true}},
                    .rows = std::move(rows),
                    .affected = {{.reason = reason}}});
  static const planning::PlannedQuery kQuery;
  const Succession succession(kQuery, std::make_shared<std::vector<uint32_t>>(1));
  return {.pending = {.succession = succession},
          .line = store::PackLine(query::FormatResult(*result)).value(),
          .result = result};
}

TEST(MergeResults, AThrottledRunsSmallRowsDoNotPushOutTheFallbacksVictim) {
  const Finished merged =
      MergeResults(Degraded({{1, 4}, {2, 31}, {3, 5}}, query::Reason::kThrottled),
                   Degraded({{2, 30}, {9, 8'988}}, query::Reason::kCoarse));
  EXPECT_THAT(merged.line.bytes,
              testing::HasSubstr(R"("rows":[{"port":1,"n":4},{"port":2,"n":31},{"port":3,"n":5},)"
                                 R"({"port":9,"n":8988}])"));
}

}  // namespace
}  // namespace needlepoint::stream
