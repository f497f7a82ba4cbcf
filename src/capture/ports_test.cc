#include "capture/ports.h"

#include "capture/test_records.h"

namespace needlepoint {
namespace {

using PortsTest = CaptureIndexTest;

const std::string kAny = Interface(kCooked2);
const std::string kTwoInterfaces = Interface(1, "eth0") + Interface(1, "eth1");

std::string At(uint32_t interface, const std::string& flags = "", int64_t second = 1) {
  return Record(second, kFrame, flags, interface);
}

std::string CookedWithoutPort(Way way, uint32_t device = 1) {
  return Record(1, fmt::format("{:04x} {:04x} 0006 0200000000020000 0800 {}", static_cast<int>(way),
                               device, kSyn));
}

TEST_F(PortsTest, OnePortCountsEveryFrameBothWays) {
  const std::string routed = Record(1, kOtherMacs + "0800" + Ipv4("06", kTcp, kEnds, "3f"));
  EXPECT_EQ(Fate(Record(1) + Record(1) + routed), "kkk");
  EXPECT_EQ(Fate(At(1, kInbound) + At(1, kOutbound), kTwoInterfaces), "kk");
  EXPECT_EQ(Fate(Cooked(2, Way::kIn) + Cooked(2, Way::kOut), kAny), "kk");
}

TEST_F(PortsTest, WithSeveralPortsOutgoingFramesDoNotCount) {
  EXPECT_EQ(Fate(At(0, kInbound) + At(1, kOutbound) + At(0, kOutbound) + At(0), kTwoInterfaces),
            "k--k");
  const std::string router = Cooked(3, Way::kOut) + Cooked(2, Way::kIn) + Cooked(2, Way::kOut);
  EXPECT_EQ(Fate(router, kAny), "-k-");
  EXPECT_THAT(Index(router, kAny).warnings,
              testing::ElementsAre(testing::StartsWith("2 outgoing frames do not count")));
}

TEST_F(PortsTest, OfSeveralPortsThatAreLeftOnlyTheBusiestCounts) {
  EXPECT_EQ(Fate(At(0) + At(1) + At(1), kTwoInterfaces), "-kk degraded");
  EXPECT_EQ(Fate(At(1) + At(0), kTwoInterfaces), "-k degraded");
  EXPECT_EQ(Fate(At(0) + At(0) + At(1) + At(1, kOutbound) + At(1, kOutbound), kTwoInterfaces),
            "kk--- degraded");
  const CaptureIndex index = Index(At(0, "", 5) + At(1) + At(1, "", 2), kTwoInterfaces);
  EXPECT_EQ(Lacking(index), ".xxxxx..");
  EXPECT_THAT(index.warnings,
              testing::ElementsAre(testing::EndsWith("[captures.a]\n"
                                                     "  port 1: eth1, Ethernet, 2 frames\n"
                                                     "  port 0: eth0, Ethernet, 1 frames")));
}

TEST_F(PortsTest, ListedPortsCountWhatCameInAndAllCountsEveryFrame) {
  const std::string frames =
      Cooked(2, Way::kIn) + Cooked(3, Way::kIn) + Cooked(3, Way::kOut) + Cooked(9, Way::kIn);
  rules_.ports = {2, 3};
  EXPECT_EQ(Fate(frames, kAny), "kk--");
  EXPECT_EQ(Fate(Cooked(2, Way::kIn) + Cooked(2, Way::kOut), kAny), "k-");
  rules_.ports.emplace();
  EXPECT_EQ(Fate(frames, kAny), "kkkk");
}

TEST_F(PortsTest, CorePortsNeverCount) {
  const std::string frames = Cooked(2, Way::kIn) + Cooked(2, Way::kOut) + Cooked(3, Way::kIn) +
                             Cooked(3, Way::kIn) + Cooked(3, Way::kOut);
  rules_.core_ports = {3};
  EXPECT_EQ(Fate(frames, kAny), "k----");
  EXPECT_EQ(Fate(frames + Cooked(4, Way::kIn), kAny), "k----- degraded");
  rules_.ports = {2, 3};
  EXPECT_EQ(Fate(frames, kAny), "k----");
  rules_.ports.emplace();
  EXPECT_EQ(Fate(frames, kAny), "kk---");
}

TEST_F(PortsTest, ALoopbackIsNoPortAndCountsUnlessPortsAreListed) {
  const std::string host =
      Cooked(1, Way::kIn, kSyn, kLoopbackDevice) + Cooked(2, Way::kIn) + Cooked(2, Way::kOut);
  EXPECT_EQ(Fate(host, kAny), "kkk");
  EXPECT_EQ(Fate(host + Cooked(3, Way::kIn), kAny), "kk-- degraded");
  EXPECT_EQ(Fate(At(0) + At(1), Interface(1, "lo") + Interface(1, "eth0")), "kk");
  // Addresses that were blanked make no loopback.
  const auto blank = [](uint32_t at) {
    return Record(1, std::string(24, '0') + "0800" + kSyn, "", at);
  };
  EXPECT_EQ(Fate(blank(0) + blank(1), kTwoInterfaces), "k- degraded");
  rules_.ports = {2};
  EXPECT_EQ(Fate(host, kAny), "-k-");
}

TEST_F(PortsTest, ACaptureThatHidesItsPortsNeedsTheSetting) {
  const std::string frames = CookedWithoutPort(Way::kIn) + CookedWithoutPort(Way::kOut);
  EXPECT_EQ(Fate(frames, Interface(kCooked)), "refused");
  EXPECT_EQ(Fate(frames, Interface(kCooked, "any")), "refused");
  EXPECT_EQ(Fate(frames, Interface(kCooked, "ppp0")), "kk");
  EXPECT_EQ(Fate(CookedWithoutPort(Way::kIn, kLoopbackDevice), Interface(kCooked)), "k");
  rules_.ports = {0};
  EXPECT_EQ(Fate(frames, Interface(kCooked)), "k-");
  rules_.ports.emplace();
  EXPECT_EQ(Fate(frames, Interface(kCooked)), "kk");
}

TEST_F(PortsTest, SectionsThatGiveOneNumberToTwoInterfacesNeedTheSetting) {
  const auto joined = [&](const std::string& name) {
    return Fate(At(0) + kBigSection + Interface(1, name) + At(0), Interface(1, "eth0"));
  };
  EXPECT_EQ(joined("eth0"), "kk");
  EXPECT_EQ(joined("eth1"), "refused");
  rules_.ports = {0};
  EXPECT_EQ(joined("eth1"), "kk");
}

TEST_F(PortsTest, APortThatTheFileCannotHaveIsRefusedAndAnIdleOneIsNot) {
  rules_.ports = {1};
  EXPECT_EQ(Fate(At(0)), "refused");
  EXPECT_EQ(Fate(At(0), kTwoInterfaces), "-");
  EXPECT_THAT(
      Index(Cooked(2, Way::kIn), kAny).warnings,
      testing::ElementsAre(testing::StartsWith(
          "[captures] names port 1 of `a`, which has packets only at 2, so results are degraded")));
}

TEST_F(PortsTest, AListedPortWithoutFramesDegradesIfAnotherMayHaveBeenMeant) {
  const std::string frames = Cooked(2, Way::kIn) + Cooked(5, Way::kIn);
  rules_.ports = {3};
  EXPECT_EQ(Fate(frames, kAny), "-- degraded");
  rules_.ports = {2, 3};
  EXPECT_EQ(Fate(frames, kAny), "k- degraded");
  EXPECT_EQ(Fate(Cooked(2, Way::kIn) + Cooked(5, Way::kOut), kAny), "k-");
  rules_.core_ports = {5};
  EXPECT_EQ(Fate(frames, kAny), "k-");
}

TEST_F(PortsTest, AnInterfacesNameCannotSteerTheTerminal) {
  EXPECT_THAT(Index(At(0) + At(1), Interface(1, "\x1b[2J") + Interface(1)).warnings,
              testing::ElementsAre(testing::HasSubstr("port 0: \\x1b[2J, Ethernet")));
}

}  // namespace
}  // namespace needlepoint
