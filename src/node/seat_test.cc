#include "node/seat.h"

#include <gtest/gtest.h>

namespace needlepoint::node {
namespace {

TEST(Seat, ASwitchThatIsToChangeItsSiteKeepsItsIdUntilThen) {
  plan::Members members{.topology = {.switches = {{"s", 0}, {"s", 1}}},
                        .switches = {{"h:1", {{0, 89}}}, {"h:1", {{90}}}}};
  EXPECT_EQ(SeatIn(members, 1, 89), 0);
  EXPECT_EQ(SeatIn(members, 1, 90), 1);
  EXPECT_EQ(SeatIn(members, 0, 90), 0);
  members.switches[1].address = "other:1";
  EXPECT_EQ(SeatIn(members, 1, 89), 1);
}

TEST(Seat, OnlyAStoreFromBeforeASwitchsReturnKnowsNothingOfIt) {
  plan::Members members{.topology = {.switches = {{"s", 0}, {"s", 0}}},
                        .switches = {{"h:1", {{0, 9}}}, {"other:1", {{10}}}}};
  EXPECT_TRUE(KnowsNothingSince(members, "s", 50));
  members.switches[1].terms = {{60}};
  EXPECT_FALSE(KnowsNothingSince(members, "s", 50));
  members.switches[1].terms = {};
  members.switches[0].terms = {{0, 59}};
  EXPECT_FALSE(KnowsNothingSince(members, "s", 50));
}

}  // namespace
}  // namespace needlepoint::node
