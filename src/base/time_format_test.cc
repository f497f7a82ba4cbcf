#include "base/time_format.h"

#include <gtest/gtest.h>

namespace needlepoint {
namespace {

TEST(DurationTest, MayBeginWithDays) {
  EXPECT_EQ(ParseDuration("90d"), 90 * 86'400 * kSecond);
  EXPECT_EQ(ParseDuration("1.5d30m"), 131'400 * kSecond);
  EXPECT_EQ(ParseDuration("-1d1h"), -90'000 * kSecond);
  EXPECT_EQ(FormatDuration(90 * 86'400 * kSecond), "90d");
  for (const char* text : {"d", "1dd", "1h1d", "1d5", "1days"})
    EXPECT_FALSE(ParseDuration(text)) << text;
}

}  // namespace
}  // namespace needlepoint
