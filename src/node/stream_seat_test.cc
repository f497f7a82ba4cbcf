#include "node/stream_seat.h"

#include <gtest/gtest.h>

namespace needlepoint::node {
namespace {

const std::vector<plan::Member> kStreams = {{"a:1", {{0, 9}}}, {"b:1"}, {"c:1"}};

TEST(StreamSeatTest, AMemberKeepsItsIdWhereverItsFileListsIt) {
  for (uint32_t place = 0; place < 5; ++place) {
    EXPECT_EQ(ChooseStreamId(kStreams, place, "c:1", /*may_move=*/true), 2);
  }
}

TEST(StreamSeatTest, ANewAddressTakesAPlaceOnlyIfItIsFreeOrItsMemberIsGone) {
  EXPECT_EQ(ChooseStreamId(kStreams, 4, "d:1", /*may_move=*/false), 4);
  EXPECT_EQ(ChooseStreamId(kStreams, 2, "d:1", /*may_move=*/true), 2);
  EXPECT_EQ(ChooseStreamId(kStreams, 2, "d:1", /*may_move=*/false), 3);
  EXPECT_EQ(ChooseStreamId(kStreams, 0, "d:1", /*may_move=*/true), 3);
}

TEST(StreamSeatTest, ARemovedMemberStaysOutUnderItsOwnId) {
  EXPECT_EQ(ChooseStreamId(kStreams, 0, "a:1", /*may_move=*/true), 0);
  EXPECT_EQ(ChooseStreamId(kStreams, 2, "a:1", /*may_move=*/true), 0);
}

}  // namespace
}  // namespace needlepoint::node
