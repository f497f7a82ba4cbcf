#include "switch/register_reader.h"

#include <gmock/gmock.h>

namespace needlepoint::switches {
namespace {

TEST(RegisterReader, ARunThatManyNodesNeedCountsLittleForEach) {
  const auto node = [](uint32_t index) { return protocol::NodeId{protocol::Role::kStream, index}; };
  const std::map<protocol::NodeId, RegisterRuns> needs = {{node(0), {{1, 40}}},
                                                          {node(1), {{2, 60}}},
                                                          {node(2), {{2, 60}, {3, 5}}},
                                                          {node(3), {{2, 60}}},
                                                          {node(4), {}}};
  const std::map<protocol::NodeId, Nanos> shares = {
      {node(0), 40}, {node(1), 20}, {node(2), 25}, {node(3), 20}, {node(4), 0}};
  EXPECT_EQ(ShareOut(needs), shares);

  RegisterReader reader(100);
  EXPECT_EQ(reader.Read(needs.at(node(1)), 0), 160);
  EXPECT_EQ(reader.Read(needs.at(node(2)), 0), 165);
  EXPECT_EQ(reader.Read(needs.at(node(0)), 200), 240);
}

}  // namespace
}  // namespace needlepoint::switches
