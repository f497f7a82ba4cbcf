#include "deploy/cluster_file.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <cfenv>

#include "deploy/layout.h"
#include "node/start_record.h"

namespace needlepoint::deploy {
namespace {

using testing::HasSubstr;

class ClusterFileTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.config.store_nodes = 3;
    const Hosts hosts = {{"a"}, {"a", "b"}, {"c"}, {"a", "b", "c"}};
    ASSERT_TRUE(PlaceNodes(cluster_, hosts, PortsFrom(7'000)).ok());
  }

  absl::StatusOr<ClusterFile> ReadEdited(const std::string& from, const std::string& to) {
    NP_RETURN_IF_ERROR(WriteClusterFile(cluster_, path_));
    NP_ASSIGN_OR_RETURN(const std::string text, ReadFile(path_, kMaxConfigBytes));
    NP_RETURN_IF_ERROR(ReplaceFile(path_, absl::StrReplaceAll(text, {{from, to}})));
    return ReadClusterFile(path_);
  }
  std::string ErrorOf(const std::string& from, const std::string& to) {
    return std::string(ReadEdited(from, to).status().message());
  }

  TemporaryFolder folder_;
  const std::filesystem::path path_ = folder_.path() / "cluster.toml";
  ClusterFile cluster_{
      .id = "id",
      .inputs = {.seed = UINT64_MAX},
      .timeline = {{{5, 9}, {2'000, kNever}}},
      .start = 1'900'000'000 * kSecond,
      .credentials = "credentials",
      .switches = {{.name = "ams \"1\"", .threads = 4, .source = FromCapture{"/a.pcap"}}}};
};

TEST_F(ClusterFileTest, FollowsThePlansIdsAfterAStreamNodesEntryIsDeleted) {
  const std::vector<net::Address> streams = cluster_.streams;
  const plan::Members members = cluster_.MakeMembers();
  cluster_.streams.erase(cluster_.streams.begin());
  cluster_.Follow(members, 0);
  EXPECT_EQ(cluster_.streams, streams);
}

TEST_F(ClusterFileTest, FollowsAStreamNodeThatWasReplacedAtAnotherAddress) {
  const net::Address own = cluster_.streams[1];
  plan::Members members = cluster_.MakeMembers();
  members.streams[1].address = "new:1";
  cluster_.Follow(members, 0, ClusterFile::Moves::kPending);
  EXPECT_EQ(cluster_.streams[1], own);
  cluster_.Follow(members, 0, ClusterFile::Moves::kPast);
  EXPECT_EQ(cluster_.streams[1].ToString(), "new:1");
}

TEST_F(ClusterFileTest, AMemberSwitchIsWhereThePlansSayAndNotWhereTheFileDoes) {
  plan::Members members = cluster_.MakeMembers();
  members.switches[0].address = "member:1";
  cluster_.Follow(members, 0);
  EXPECT_EQ(cluster_.switches[0].address.ToString(), "member:1");
}

TEST_F(ClusterFileTest, NodesKeepTheirPlacesUntilAScheduledChangeIsDue) {
  const net::Address own = cluster_.switches[0].address;
  plan::Members members = cluster_.MakeMembers();
  members.streams[1].terms = members.switches[0].terms = {{0, 49}};
  members.topology.switches.push_back(members.topology.switches[0]);
  members.switches.push_back({"new:1", {{50}}});
  cluster_.Follow(members, 49);
  EXPECT_TRUE(cluster_.removed.empty());
  EXPECT_EQ(cluster_.switches[0].address, own);
  cluster_.Follow(members, 50);
  EXPECT_EQ(cluster_.removed, (std::set<protocol::NodeId>{{protocol::Role::kStream, 1}}));
  EXPECT_EQ(cluster_.switches[0].address.ToString(), "new:1");
}

TEST_F(ClusterFileTest, ARemovedSwitchStaysOutWhenItIsTakenOutOfItsSite) {
  const SwitchEntry& node = cluster_.switches[0];
  cluster_.config.sites["ams"] = {node.name};
  plan::Members members = cluster_.MakeMembers();
  members.switches[0].terms = {{0, 7}};
  cluster_.config.sites.clear();
  EXPECT_EQ(members.FindSeat(node.name, node.address.ToString(), cluster_.SiteOf(node), 8), 0);
}

TEST_F(ClusterFileTest, ASwitchThatIsTakenOutOfItsSiteLosesItsSeat) {
  const SwitchEntry& node = cluster_.switches[0];
  for (const Window joined : {0, 7}) {
    cluster_.config.sites["ams"] = {node.name};
    plan::Members members = cluster_.MakeMembers();
    members.switches[0].terms = {{joined}};
    const auto seat = [&] {
      return members.FindSeat(node.name, node.address.ToString(), cluster_.SiteOf(node), 8);
    };
    EXPECT_EQ(seat(), 0);
    cluster_.config.sites.clear();
    EXPECT_EQ(seat(), std::nullopt);
    members.switches[0].site_by_request = true;
    EXPECT_EQ(seat(), 0);
  }
}

TEST_F(ClusterFileTest, ReadsBackWithWindowsLineEnds) {
  const absl::StatusOr<ClusterFile> read = ReadEdited("\n", "\r\n");
  ASSERT_TRUE(read.ok()) << read.status();
  EXPECT_EQ(read->AllAddresses(), cluster_.AllAddresses());
  EXPECT_EQ(read->switches[0].name, cluster_.switches[0].name);
  EXPECT_EQ(read->switches[0].Capture()->path, "/a.pcap");
  EXPECT_EQ(read->credentials, folder_.path() / "credentials");
  EXPECT_EQ(read->inputs.seed, UINT64_MAX);
  EXPECT_EQ(read->start, cluster_.start);
  EXPECT_EQ(read->timeline.AtOrAfter(10), 2'000);
}

TEST_F(ClusterFileTest, TellsAnEmptyListOfLowerLinksFromNone) {
  using Names = std::vector<std::string>;
  EXPECT_THAT(ErrorOf("capture = ", "lower_links = []\ncapture = "), HasSubstr("no interface"));
  cluster_.timeline = {};
  SwitchEntry& node = cluster_.switches[0];
  std::vector<LiveInterface>& interfaces = node.source.emplace<FromInterfaces>().interfaces;
  interfaces = {{.name = "mirror0"},
                {.name = "mirror1", .in_port = 5, .xdp = true, .tunnel = MirrorTunnel::kErspan}};
  for (const auto& links : std::vector<std::optional<Names>>{{}, Names(), Names{"eth1", "eth2"}}) {
    interfaces[0].lower_links = links;
    EXPECT_EQ(ReadEdited("", "").value().switches[0].Interfaces(), interfaces);
  }
  EXPECT_THAT(ErrorOf("mirror1", "mirror0"), HasSubstr("would read mirror0 twice"));
  EXPECT_THAT(ErrorOf("in_port = 5", "in_port = -5"), HasSubstr("in_port of mirror1"));
}

TEST_F(ClusterFileTest, ReadsTheShortFormOfOneInterface) {
  cluster_.timeline = {};
  const auto read = ReadEdited("capture = ", "interface = 'eth1'\nlower_links = ['eth2']\n#");
  EXPECT_EQ(read.value().switches[0].Interfaces(),
            (std::vector<LiveInterface>{{"eth1", std::vector<std::string>{"eth2"}}}));
}

TEST_F(ClusterFileTest, DealsNodesToHostsInRuns) {
  EXPECT_EQ(cluster_.streams,
            (std::vector<net::Address>{{"a", 7'003}, {"a", 7'004}, {"b", 7'003}, {"b", 7'004}}));
}

TEST_F(ClusterFileTest, SaysWhatIsWrong) {
  EXPECT_THAT(ErrorOf("threads", "thread"), HasSubstr("did you mean `threads`?"));
  EXPECT_THAT(ErrorOf("credentials = ", "# "), HasSubstr("needs credentials"));
  EXPECT_THAT(ErrorOf("b:7004", "b:7003"), HasSubstr("two nodes have the address b:7003"));
  EXPECT_THAT(ErrorOf("b:7004", "b"), HasSubstr("'b' is not an address"));
  EXPECT_THAT(ErrorOf("capture = ", "# "), HasSubstr("needs one source"));
  EXPECT_THAT(ErrorOf("last = 9\n", "last = 4\n"), HasSubstr("timeline"));
}

// The processor notes a cast that is out of range, which GCC's sanitizers do not.
TEST_F(ClusterFileTest, RefusesAHugeFloatWithoutCastingIt) {
  std::feclearexcept(FE_INVALID);
  EXPECT_THAT(ErrorOf("threads = 4", "threads = 6.55e+65"), HasSubstr("expected a whole number"));
  EXPECT_FALSE(std::fetestexcept(FE_INVALID));
}

TEST_F(ClusterFileTest, RefusesASpeedAtWhichTimesWouldOverflow) {
  for (const std::string speed : {"1e65", "inf", "nan", "-1", "9223372036854775807"}) {
    EXPECT_THAT(ErrorOf("speed = 1.0", "speed = " + speed), HasSubstr("from 0 to 1000000"))
        << speed;
  }
  EXPECT_EQ(ReadEdited("speed = 1.0", "speed = 4").value().speed, 4);
}

TEST_F(ClusterFileTest, ALiveClusterStartsOnTheWallClockAtABoundary) {
  cluster_.timeline = {};
  cluster_.inputs.windows = 2;
  const Nanos length = cluster_.config.window_length;
  const node::StartRecord start = node::ChooseStart(cluster_, 0);
  EXPECT_GE(start.wall, *cluster_.start);
  EXPECT_LT(start.wall, *cluster_.start + length);
  EXPECT_EQ(start.ClockOf(cluster_).At(start.wall + 1), start.wall + 1);
  EXPECT_EQ(start.TimelineOf(cluster_).stretches.at(0).last, start.wall / length + 1);
}

}  // namespace
}  // namespace needlepoint::deploy
