#include "capture/test_records.h"

namespace needlepoint {
namespace {

std::string Long(size_t ip_bytes, const std::string& protocol = "06") {
  return Ipv4(protocol, kTcp + std::string(2 * (ip_bytes - 40), '6'));
}

std::string On(const std::string& macs, int64_t second, const std::string& ip) {
  return Record(second, macs + "0800" + ip);
}

TEST_F(CaptureIndexTest, AFrameThatNoLinkCarriesPutsAllLongFramesInDoubt) {
  const std::string ordinary = On(kMacs, 1, Long(1'500)) + On(kMacs, 3, Long(2'948));
  EXPECT_EQ(Lacking(ordinary + On(kMacs, 5, Long(9'216))), "........");
  EXPECT_EQ(Lacking(ordinary + On(kMacs, 5, Long(14'532))), "...x.x..");
  EXPECT_EQ(Lacking(On(kMacs, 5, Long(14'532, "11"))), ".....x..");
  EXPECT_THAT(Index(On(kMacs, 5, Long(14'532)))->warnings,
              testing::Contains(testing::HasSubstr("ethtool")));
}

TEST_F(CaptureIndexTest, AnIpLengthThatTheFrameDoesNotHaveShowsNoOffload) {
  const std::string forged = Long(1'500).replace(5, 4, "ffff");
  EXPECT_EQ(Lacking(On(kMacs, 1, forged) + On(kMacs, 3, Long(9'000))), "........");
}

TEST_F(CaptureIndexTest, TheLoopbackCarriesLongFramesWhole) {
  EXPECT_EQ(Lacking(On(std::string(24, '0'), 1, Long(14'532))), "........");
  const std::string cooked = "0800 0000 00000001 0304 00 06 0000000000000000";
  EXPECT_EQ(Fate(Record(1, cooked + Long(14'532)), kCooked2), "k");
  EXPECT_EQ(Fate(Cooked(2, Way::kIn, Long(14'532)), kCooked2), "k degraded");
}

// A link with jumbo frames gives the same file.
TEST_F(CaptureIndexTest, KnownBugTwoMergedPacketsCountAsOne) {
  EXPECT_EQ(Lacking(On(kMacs, 3, Long(2'948))), "...x....");
}

}  // namespace
}  // namespace needlepoint
