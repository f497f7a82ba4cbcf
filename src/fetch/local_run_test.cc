#include "fetch/testing/local_run.h"

#include <gtest/gtest.h>

namespace needlepoint::fetch {
namespace {

TEST(AnswerLocally, ASwitchThatHasGoneGivesNoSections) {
  const std::vector<program::Ask> asks(2);
  const SnapshotAt gone = [](uint32_t /*switch_index*/, Window /*window*/) { return nullptr; };
  EXPECT_TRUE(AnswerLocally(gone, 0, asks).empty());
}

}  // namespace
}  // namespace needlepoint::fetch
