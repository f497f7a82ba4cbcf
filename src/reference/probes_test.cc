#include "reference/probes.h"

#include <gmock/gmock.h>

#include "packet/make_packet.h"
#include "packet/memory_source.h"
#include "query/test_queries.h"
#include "reference/evaluator.h"

namespace needlepoint::reference {
namespace {

using query::CompileBody;

using testing::ElementsAre;

Packet SynTo(const char* address) {
  return MakeTcp({Prefix::V4(1), *ParsePrefix(address), 9, 80}, 2);
}

TEST(MaySee, GoesByTheDestinationFilter) {
  const auto query =
      CompileBody("packets | filter ip.dst in 10.1.0.0/16 and ip.ttl > 1 | map ip.src");
  EXPECT_TRUE(MaySee(query, {*ParsePrefix("10.0.0.0/8")}));
  EXPECT_FALSE(MaySee(query, {*ParsePrefix("10.2.0.1")}));
  EXPECT_TRUE(MaySee(CompileBody("packets | filter not ip.dst in 10.1.0.0/16 | map ip.src"),
                     {*ParsePrefix("10.2.0.1")}));
}

TEST(AreReached, FollowsEveryBranch) {
  const auto udp = CompileBody("packets | filter udp.length > 0 | distinct ip.dst");
  const auto late = CompileBody(
      R"(let old = packets | filter tcp.flags.syn; let before = previous(old) | map ip.dst;
                                packets | filter udp.length > 0 | join before on ip.dst | map ip.dst)");
  EXPECT_THAT(AreReached({&udp, &late}, {SynTo("10.0.0.1")}), ElementsAre(false, true));
}

TEST(FloorQuery, CountsTheSwitchesThatSawEachTrueRow) {
  const auto floor = FloorQuery(
      CompileBody("packets | reduce n = count() by net = prefix(ip.dst, 24) | filter n > 2"));
  ASSERT_TRUE(floor);
  const Traffic traffic = MemoryTraffic({{{"a"}, {"b"}, {"c"}}, {"site"}}, 1,
                                        {{0, 0, SynTo("10.0.0.1")},
                                         {0, 0, SynTo("10.0.0.2")},
                                         {1, 0, SynTo("10.0.0.1")},
                                         {2, 0, SynTo("10.0.1.1")}});
  EXPECT_THAT(EvaluateAll(traffic, {*floor})->at(0).rows, ElementsAre(query::Row{2}));
}

}  // namespace
}  // namespace needlepoint::reference
