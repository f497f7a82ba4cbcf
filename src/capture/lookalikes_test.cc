#include "capture/lookalikes.h"

#include <gmock/gmock.h>

namespace needlepoint {
namespace {

// The second capture begins and ends so much later than the first, which lasts 100 s.
size_t CountLookalikes(const std::string& first, const std::string& second, int64_t seconds_later) {
  const Nanos shift = seconds_later * kSecond;
  return FindLookalikes({{first}, {second}},
                        {{0, 100 * kSecond, 9}, {shift, shift + 100 * kSecond, 9}})
      .size();
}

TEST(Lookalikes, CapturesInTurnWithLikeNamesMayBePieces) {
  const std::vector<std::pair<std::string, std::string>> names = {
      {"dump", "dump1"},               // tcpdump -C
      {"edge-221321", "edge-221421"},  // tcpdump -G
      {"edge-30-Nov-11PM", "edge-01-Dec-12AM"},
      {"Monday", "Tuesday"},
      {"202311141400", "202311141415"},
      {"node-231114-00000123", "node-231114-00000124"},  // Arkime
      {"1700000000.123456", "1700000100.123456"},        // n2disk
      {"edge-0000", "edge-0001"},                        // PcapSplitter
      {"edge-aa", "edge-ab"},
      {"edge-0259-CEST", "edge-0200-CET"},
      {"edge-14.Mär", "edge-01.Okt"},
      {"wireshark_eth0AB12CD", "wireshark_eth0XY34ZW"},
      {"edge", "edge.pcap.bak"},
      {"edge", "edge_part2"},
      {"edge", "edge (1)"}};
  for (const auto& [first, second] : names) {
    for (const int64_t later : {95, 100, 5'000, -200}) {
      EXPECT_EQ(CountLookalikes(first, second, later), 1) << first;
    }
    EXPECT_EQ(CountLookalikes(first, second, 30), 0) << first;
  }
  EXPECT_EQ(CountLookalikes("ams", "fra", 200), 0);
}

TEST(Lookalikes, SuricatasThreadsArePiecesThoughSideBySide) {
  EXPECT_EQ(CountLookalikes("log.pcap.1", "log.pcap.2", 0), 1);
}

TEST(Lookalikes, CapturesOfEqualTimesAndLengthMayBeCopies) {
  const auto find = [](uint64_t packets) {
    return FindLookalikes({{"ams"}, {"backup"}}, {{1, kSecond, 500}, {1, kSecond, packets}});
  };
  EXPECT_THAT(find(500), testing::ElementsAre(testing::HasSubstr("look like copies")));
  EXPECT_THAT(find(501), testing::IsEmpty());
}

TEST(Lookalikes, AnEmptyCaptureHasNoTime) {
  EXPECT_THAT(FindLookalikes({{"a1"}, {"a2"}}, {{}, {kSecond, 2 * kSecond, 9}}),
              testing::IsEmpty());
}

}  // namespace
}  // namespace needlepoint
