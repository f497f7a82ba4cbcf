#include "deploy/zones.h"

#include <gmock/gmock.h>

#include "allocate/budget.h"
#include "base/file.h"
#include "base/known_bug.h"
#include "deploy/layout.h"

namespace needlepoint::deploy {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ZonesTest : public testing::Test {
 protected:
  ZonesTest() {
    const std::vector<std::string> hosts = {"a1", "a2", "a3", "b1", "c1"};
    EXPECT_TRUE(PlaceNodes(cluster_, {{"tap"}, hosts, hosts, hosts}, PortsFrom(7'400)).ok());
    members_ = cluster_.MakeMembers();
    members_.level = plan::kShareLevel;
  }

  // Those that the cluster would not survive.
  std::vector<std::string> Fatal(int64_t reserved, const std::set<std::string>& down = {}) const {
    std::vector<std::string> sentences;
    const auto is_up = [&](const NodeName& node) { return !down.contains(node.ToString()); };
    for (const ZoneLoss& loss : JudgeZones(cluster_, members_, reserved, is_up)) {
      if (!loss.harms.empty()) sentences.push_back(loss.ToString());
    }
    return sentences;
  }

  int64_t MostReserved() const {
    return allocate::ServedTuples(plan::ConfigFor(cluster_.config, members_), 1);
  }
  std::string Refusal() const { return std::string(cluster_.Validate().message()); }

  ClusterFile cluster_{.id = "x",
                       .config = {.stream_nodes = 7, .budget = 7'003, .store_nodes = 3},
                       .credentials = "credentials",
                       .switches = {{.name = "s", .source = FromCapture{"s.pcap"}}},
                       .zones = {{"a", {"a1", "a2", "a3"}}, {"b", {"b1"}}, {"c", {"c1"}}}};
  plan::Members members_;
};

TEST_F(ZonesTest, EachRoleIsDealtToTheZonesInTurnHoweverManyHostsTheyHave) {
  std::string hosts;
  for (const NodeName& node : ListNodes(cluster_)) hosts += node.address.host + ' ';
  EXPECT_EQ(hosts, "a1 b1 c1 a1 b1 c1 a1 b1 c1 a2 b1 c1 a3 tap ");
  EXPECT_THAT(Fatal(0), ElementsAre());
}

TEST_F(ZonesTest, TheFileKeepsThem) {
  const TemporaryFolder folder;
  ASSERT_TRUE(WriteClusterFile(cluster_, folder.path() / "c.toml").ok());
  EXPECT_EQ(ReadClusterFile(folder.path() / "c.toml")->MakeMembers().streams[4].zone, "b");
}

// Earlier releases wrote `false` by themselves, which cannot be told from an operator's choice.
TEST_F(ZonesTest, AFileWithThemLeavesRoomUnlessItSaysOtherwise) {
  const TemporaryFolder folder;
  const auto path = folder.path() / "c.toml";
  ASSERT_TRUE(WriteClusterFile(cluster_, path).ok());
  std::string text = *ReadFile(path, kMaxConfigBytes);
  EXPECT_FALSE(ParseClusterFile(text, path)->config.spare_zone);
  text.insert(text.find("spare_zone = false"), "# ");
  EXPECT_TRUE(ParseClusterFile(text, path)->config.spare_zone);
}

TEST_F(ZonesTest, EachHostButASwitchsIsInJustOne) {
  cluster_.zones[1].hosts.emplace_back("c1");
  EXPECT_THAT(Refusal(), HasSubstr("c1 is listed twice"));
  cluster_.zones[1].hosts.clear();
  EXPECT_THAT(Refusal(), HasSubstr("b1 is in no zone"));
  cluster_.zones[1].name = "a";
  EXPECT_THAT(Refusal(), HasSubstr("a name of its own"));
}

TEST_F(ZonesTest, NodesThatAreDownCount) {
  EXPECT_THAT(Fatal(0, {"etcd 0"}), ElementsAre(HasSubstr("b: the store would have no quorum"),
                                                HasSubstr("c: the store would have no quorum")));
  EXPECT_THAT(Fatal(0, {"planner 0", "planner 2"}), ElementsAre(HasSubstr("b: no planner")));
}

TEST_F(ZonesTest, AdmissionLeavesRoomForTheLargestOnlyIfAsked) {
  EXPECT_THAT(Fatal(MostReserved()), testing::Contains(HasSubstr("a: the other stream nodes")));
  cluster_.config.spare_zone = true;
  EXPECT_THAT(Fatal(MostReserved()), ElementsAre());
  EXPECT_THAT(Fatal(MostReserved() + 100), ElementsAre(HasSubstr("zone a")));
}

TEST_F(ZonesTest, TheSwitchesReportsCountOnlyOnceThePlannersAllowForThem) {
  cluster_.config.spare_zone = true;
  members_.switches.resize(40);
  const int64_t reserved = allocate::ServedTuples(plan::ConfigFor(cluster_.config, members_), 0);
  EXPECT_THAT(Fatal(reserved), testing::Contains(HasSubstr("zone a")));
  members_.level = 1;
  EXPECT_THAT(Fatal(reserved), ElementsAre());
}

TEST_F(ZonesTest, AStreamNodeWithoutOneMayBeInAny) {
  cluster_.config.spare_zone = true;
  const int64_t before = MostReserved();
  members_.streams[1].zone.clear();
  EXPECT_THAT(Fatal(before), ElementsAre(HasSubstr("zone a")));
  EXPECT_THAT(Fatal(MostReserved()), ElementsAre());
}

TEST_F(ZonesTest, KnownBugWhileNodesAreGivenThemOneByOneAdmissionHasAllTheRoomThatItWillHave) {
  cluster_.config.spare_zone = true;
  const int64_t in_the_end = MostReserved();
  const std::vector<plan::Member> zoned = members_.streams;
  for (plan::Member& node : members_.streams) node.zone.clear();
  int64_t least = in_the_end;
  for (size_t id = 0; id < zoned.size(); ++id) {
    members_.streams[id] = zoned[id];
    least = std::min(least, MostReserved());
  }
  KNOWN_BUG(EXPECT_EQ(least, in_the_end));
  EXPECT_THAT(Fatal(MostReserved()), ElementsAre());
}

}  // namespace
}  // namespace needlepoint::deploy
