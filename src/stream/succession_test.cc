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
    const Succession succession({.name = "q" + std::to_string(i), .owner = 10}, even,
                                plan::FirstMembers({}, 128));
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

TEST(Succession, ANodesQueriesGoEvenlyToTheOtherZones) {
  plan::Members members = plan::FirstMembers({}, 12);
  for (uint32_t id = 0; id < 12; ++id) members.streams[id].zone = std::to_string(id / 4);
  const auto nodes = std::make_shared<std::vector<uint32_t>>(members.StreamsIn(0));
  std::vector<int> taken(12);
  for (int i = 0; i < 800; ++i)
    ++taken[Succession({.name = "q" + std::to_string(i), .owner = 5}, nodes, members).NodeAt(1)];
  for (uint32_t id = 0; id < 12; ++id)
    EXPECT_NEAR(taken[id], id / 4 == 1 ? 0 : 100, id / 4 == 1 ? 0 : 30);
}

}  // namespace
}  // namespace needlepoint::stream
