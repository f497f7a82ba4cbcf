#include "archive/recent_ends.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/dice.h"
#include "base/known_bug.h"

namespace needlepoint::archive {
namespace {

// Each window's ends hold about 100 kB that cannot be compressed.
bool KeepsFirstEndFor(Window windows) {
  Dice dice(1);
  RecentEnds ends;
  for (Window window = 0; window < windows; ++window) {
    std::string end = fmt::format(R"({{"event":"end","window":{0},"id":"{0}","key":")", window);
    for (int i = 0; i < 150'000; ++i) end += static_cast<char>('a' + dice.Below(26));
    ends.Note(window, {end + R"("})"});
  }
  return RecentEnds::Find(ends.Batches(), {"0"}).contains("0");
}

TEST(RecentEnds, KnownBugWithNoArchiveAnEndOutlastsAnyNumberOfLaterOnes) {
  ASSERT_TRUE(KeepsFirstEndFor(30));
  KNOWN_BUG(EXPECT_TRUE(KeepsFirstEndFor(50)));
}

}  // namespace
}  // namespace needlepoint::archive
