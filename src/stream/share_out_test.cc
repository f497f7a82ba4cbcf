#include "stream/share_out.h"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "stream/succession.h"

namespace needlepoint::stream {
namespace {

using testing::ElementsAre;

TEST(ShareOut, ThePoolIsSplitEvenlyAndSmallClaimsLeaveMoreForTheRest) {
  EXPECT_THAT(ShareOut({{{900, 10}, {100, 10}, {900, 10}}}, {.available = 1'000}),
              ElementsAre(450, 100, 450));
}

TEST(ShareOut, ReservationsAreNotLent) {
  EXPECT_THAT(ShareOut({{{900, 10, 0}, {900, 10, 600}}}, {.available = 1'000}),
              ElementsAre(205, 795));
  EXPECT_THAT(ShareOut({{{900, 10, 0}}}, {.available = 1'000, .reserved_elsewhere = 1'000}),
              ElementsAre(0));
}

TEST(ShareOut, NeverGivesMoreThanIsAvailableOrWanted) {
  for (uint64_t seed = 0; seed < 2'000; ++seed) {
    uint64_t draws = 0;
    const auto draw = [&](int64_t limit) {
      return static_cast<int64_t>(Mix(seed, ++draws) % limit);
    };
    std::vector<Claim> claims(draw(6));
    for (Claim& claim : claims) {
      claim.wanted = 1 + draw(500);
      claim.least = 1 + draw(claim.wanted);
      claim.reserved = draw(2) * draw(400);
    }
    const Supply supply{draw(1'000), draw(300), draw(3)};
    const std::vector<int64_t> grants = ShareOut(claims, supply);
    EXPECT_LE(std::reduce(grants.begin(), grants.end()), supply.available);
    for (size_t i = 0; i < claims.size(); ++i) {
      EXPECT_TRUE(grants[i] == 0 ||
                  (claims[i].least <= grants[i] && grants[i] <= claims[i].wanted));
    }
  }
}

TEST(Succession, RanksEveryNodeOnceAndSpreadsANodesQueries) {
  std::set<uint32_t> first_successors;
  for (int i = 0; i < 8; ++i) {
    const Succession succession({.name = "q" + std::to_string(i), .owner = 5}, 64);
    EXPECT_EQ(succession.NodeAt(0), 5);
    for (uint32_t rank = 0; rank < 64; ++rank) {
      EXPECT_EQ(succession.RankOf(succession.NodeAt(rank)), rank);
    }
    first_successors.insert(succession.NodeAt(1));
  }
  EXPECT_GE(first_successors.size(), 6);
}

}  // namespace
}  // namespace needlepoint::stream
