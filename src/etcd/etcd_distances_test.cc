#include "etcd/etcd_distances.h"

#include <gtest/gtest.h>

namespace needlepoint::etcd {
namespace {

// The guard of member 0, with the usual election timeout of 250 ms.
class DistancesTest : public testing::Test {
 protected:
  void Look(int times, Nanos first_ms, Nanos second_ms) {
    for (int look = 0; look < times; ++look) {
      distances_.Note(1, first_ms * kMillisecond);
      distances_.Note(2, second_ms * kMillisecond);
    }
  }

  Distances distances_{{.members = {{}, {}, {}}, .self = 0}};
};

TEST_F(DistancesTest, AMemberIsFarWhileItAloneKeepsAnsweringLate) {
  Look(3, 1, 1);
  Look(2, 300, 1);
  EXPECT_FALSE(distances_.IsFar(1));
  Look(1, 300, 1);
  EXPECT_TRUE(distances_.IsFar(1));
  EXPECT_FALSE(distances_.IsFar(2));
  Look(1, 1, 1);
  EXPECT_FALSE(distances_.IsFar(1));
}

TEST_F(DistancesTest, NoneIsFarInAnotherDataCentreOrIfThisGuardsOwnLinksAreSlow) {
  Look(3, 60, 1);
  EXPECT_FALSE(distances_.IsFar(1));
  Look(3, 400, 300);
  EXPECT_FALSE(distances_.IsFar(1));
}

TEST_F(DistancesTest, NoneIsFarWhileTheThirdIsSilent) {
  Look(3, 300, 1);
  distances_.Note(2, std::nullopt);
  EXPECT_FALSE(distances_.IsFar(1));
}

}  // namespace
}  // namespace needlepoint::etcd
