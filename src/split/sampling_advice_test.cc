#include "split/sampling_advice.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "query/test_queries.h"

namespace needlepoint::split {
namespace {

using testing::HasSubstr;

std::string AdviceAt1000(const std::string& body) {
  return AdviceOnSampling(query::CompileBody("packets | " + body), {{{"r1"}}, {"site"}},
                          {1'000, 1e-9, 3 * kSecond});
}

TEST(SamplingAdvice, NamesAThresholdAndAWindowThatWouldDo) {
  EXPECT_THAT(AdviceAt1000("reduce n = count() by ip.dst | filter n > 10 kpps"),
              testing::AllOf(
                  HasSubstr("its threshold of 30000 is too few samples"),
                  HasSubstr("A threshold of 110000 would do, or the same rate with `every 12s`.")));
  EXPECT_EQ(AdviceAt1000("reduce n = count() by ip.dst | filter n > 110000"), "");
  EXPECT_THAT(AdviceAt1000("reduce b = sum(frame.len) by ip.dst | filter b > 100 Mbps"),
              HasSubstr("too few samples"));
  EXPECT_EQ(AdviceAt1000("reduce b = sum(frame.len) by ip.dst | filter b > 5 Gbps"), "");
}

TEST(SamplingAdvice, HasNothingAgainstAReportAndWarnsOfDistinctCountsAndPayloads) {
  EXPECT_EQ(AdviceAt1000("reduce n = count() by in_port"), "");
  for (const char* body :
       {"distinct ip.dst, ip.src | reduce n = count() by ip.dst | filter n > 1000000",
        "filter payload contains \"x\" | reduce n = count() by ip.dst"})
    EXPECT_THAT(AdviceAt1000(body), HasSubstr("only from below"));
}

}  // namespace
}  // namespace needlepoint::split
