#include "fetch/view_map.h"

#include <gtest/gtest.h>

namespace needlepoint::fetch {
namespace {

TEST(ViewMap, FewerPatternsStillHoldEveryPrefix) {
  program::Program program{.tables = {{.keys = {{Field::kIpDst}}, .regions = {{.cells = 64}}}},
                           .views = {{.regions = {0}}}};
  program.tables[0].route_field = Field::kIpDst;
  for (uint32_t i = 0; i < 100; ++i) {
    program.tables[0].routes.push_back({.prefix = Prefix::V4(i * 768).Truncated(24), .region = 0});
    program.tables[0].routes.push_back({.prefix = Prefix::V6(1, uint64_t{2} * i), .region = 0});
  }
  const Topology topology;
  const ViewMap map(program, program.views[0], topology);
  EXPECT_EQ(map.Patterns(program::kAllSlices, 200).size(), 200);
  for (const size_t most : {1, 7, 199}) {
    const auto patterns = map.Patterns(program::kAllSlices, most);
    EXPECT_LE(patterns.size(), most + 1);
    for (const program::Route& route : program.tables[0].routes) {
      EXPECT_TRUE(std::ranges::any_of(patterns, [&](const std::vector<bounds::Bound>& pattern) {
        return pattern[0].enclosing()->Contains(route.prefix);
      }));
    }
  }
}

}  // namespace
}  // namespace needlepoint::fetch
