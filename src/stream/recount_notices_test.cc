#include "stream/recount_notices.h"

#include <gtest/gtest.h>

namespace needlepoint::stream {
namespace {

TEST(RecountNotices, AllWindowsStayUntoldUntilAPullWithAllIsAnswered) {
  using Span = RecountNotices::Span;
  RecountNotices notices;
  EXPECT_TRUE(notices.Add(1, {14, 14}));
  EXPECT_TRUE(notices.Add(1, {10, 14}));
  notices.NoteTold(1, Span{14, 14});
  EXPECT_EQ(notices.Untold(1), (Span{10, 14}));
  EXPECT_EQ(notices.Untold(0), std::nullopt);
  notices.NoteTold(1, Span{10, 14});
  EXPECT_FALSE(notices.Add(1, {12, 12}));
  EXPECT_EQ(notices.Untold(1), std::nullopt);
}

}  // namespace
}  // namespace needlepoint::stream
