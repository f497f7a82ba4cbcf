#include "fetch/tally.h"

#include <gtest/gtest.h>

namespace needlepoint::fetch {
namespace {

TEST(Tally, ADroppedPacketMayHaveAddedItsSumsFloor) {
  const program::Measure hops{
      .fold = query::Fold::kSum, .operand = {Field::kIpTtl}, .floor = 1'000};
  EXPECT_EQ(Tally({{}, hops}, 1, bounds::Ceilings::For(kSecond)).AnyOf(10)[1], 10'000);
}

}  // namespace
}  // namespace needlepoint::fetch
