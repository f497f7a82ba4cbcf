#include "stream/succession.h"

#include <gtest/gtest.h>

#include <set>

namespace needlepoint::stream {
namespace {

TEST(Succession, RanksEveryMemberOnceAndSpreadsANodesQueries) {
  const auto even = std::make_shared<std::vector<uint32_t>>();
  for (uint32_t node = 0; node < 128; node += 2) even->push_back(node);
  std::set<uint32_t> first_successors;
  for (int i = 0; i < 8; ++i) {
    const Succession succession({.name = "q" + std::to_string(i), .owner = 10}, even);
    EXPECT_EQ(succession.NodeAt(0), 10);
    for (uint32_t rank = 0; rank < even->size(); ++rank) {
      EXPECT_EQ(succession.RankOf(succession.NodeAt(rank)), rank);
    }
    EXPECT_EQ(succession.RankOf(11), kNoRank);
    EXPECT_EQ(succession.RankOf(128), kNoRank);
    first_successors.insert(succession.NodeAt(1));
  }
  EXPECT_GE(first_successors.size(), 6);
}

}  // namespace
}  // namespace needlepoint::stream
