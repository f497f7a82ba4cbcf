#include "stream/shared_reads.h"

#include <gtest/gtest.h>

#include "runtime/virtual_time.h"

namespace needlepoint::stream {
namespace {

TEST(SharedReads, ASwitchThatLacksOneMembersViewIsNotLostToTheOthers) {
  runtime::VirtualTime time(0);
  runtime::VirtualEnvironment environment(time, nullptr, 0);
  const runtime::Cluster cluster;
  const Timing timing(cluster.config.window_length);
  NodeClock clock(environment, timing);
  TupleBudget budget(clock, timing, 0);
  const Roster roster;
  const Context context{cluster, 0, environment, timing, clock, budget, roster};

  const program::View view{.id = 7};
  SharedReads reads(context);
  const uint32_t newcomer = reads.Join({.view = &view});
  const std::vector<program::Ask> asks = {{.view = view.id}};
  reads.Record(newcomer, 0, asks, {{.state = program::Section::State::kUnknown}});
  reads.Record(newcomer, 1, asks, {});
  ASSERT_EQ(reads.answers().size(), 1);
  EXPECT_EQ(reads.answers()[0].switch_index, 1);
}

}  // namespace
}  // namespace needlepoint::stream
