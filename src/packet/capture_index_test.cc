#include "packet/capture_index.h"

#include <gmock/gmock.h>

#include "packet/test_files.h"

namespace needlepoint {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const std::string kMacs = "020000000001 020000000002";
const std::string kOtherMacs = "020000000003 020000000004";
const std::string kEnds = "c0000201 c6336407";
const std::string kOtherEnds = "0a000001 0a000002";

std::string Ipv4(const std::string& protocol, const std::string& data,
                 const std::string& ends = kEnds, const std::string& ttl = "40") {
  return fmt::format("4500 {:04x} 0001 0000 {}{} 0000 {} {}", 20 + Hex(data).size(), ttl, protocol,
                     ends, data);
}

const std::string kTcp = "04d2 0050 00000001 00000000 5002 2000 0000 0000";
const std::string kSyn = Ipv4("06", kTcp);
const std::string kFrame = kMacs + "0800" + kSyn;

std::string Numbered(std::string ip) { return ip.replace(10, 4, "1234"); }

std::string LastFragment(const std::string& ends) {
  return Numbered(Ipv4("06", "00000000", ends, "3f")).replace(15, 4, "0002");
}

std::string Interface(uint32_t link_type) {
  return Block(1, fmt::format("{:04x} 0000 00000000", link_type));
}

std::string Record(int64_t second, const std::string& hex = kFrame, const std::string& options = "",
                   uint32_t interface = 0) {
  const size_t size = Hex(hex).size();
  return Block(6, fmt::format("{:08x} {:016x} {:08x} {:08x} {}{} {}", interface, second * 1'000'000,
                              size, size, hex, std::string(2 * (-size % 4), '0'), options));
}

std::string Statistics(int64_t second, uint64_t drops, uint32_t option = 5) {
  return Block(
      5, fmt::format("00000000 {:016x} {:04x} 0008 {:016x}", second * 1'000'000, option, drops));
}

enum class Way : uint8_t { kIn = 0, kOut = 4 };

std::string Cooked(uint32_t interface, Way way, const std::string& ip, int neighbor = 1) {
  return Record(1, fmt::format("0800 0000 {:08x} 0001 {:02x} 06 {:012x}0000 {}", interface,
                               static_cast<int>(way), neighbor, ip));
}

class CaptureIndexTest : public TestWithFolder {
 protected:
  std::shared_ptr<const CaptureIndex> Index(const std::string& blocks, uint32_t link_type = 1) {
    const auto index =
        IndexCapture({{Save("a", kBigSection + Interface(link_type) + blocks)}}, kSecond);
    EXPECT_TRUE(index.ok()) << index.status();
    return index.value_or(std::make_shared<CaptureIndex>());
  }

  // A mark for each of the first windows.
  std::string Lacking(const std::string& blocks) {
    const auto index = Index(blocks);
    std::string marks;
    for (Window w = 0; w < 8; ++w) marks += boost::icl::contains(index->lacking, w) ? 'x' : '.';
    return marks;
  }

  // `k` for each record that is kept, and `-` for each that is left out.
  std::string Fate(const std::string& blocks, uint32_t link_type = 1) {
    const auto index = Index(blocks, link_type);
    uint64_t last = 0;
    for (const auto& [window, span] : index->windows) last = std::max(last, span.last_record);
    std::string marks;
    for (uint64_t record = 0; record <= last; ++record)
      marks += index->copies.Has(record) ? '-' : 'k';
    return index->lacking.empty() ? marks : marks + " degraded";
  }

  int64_t Copies(const std::string& blocks, uint32_t link_type = 276) {
    return Index(blocks, link_type)->copies.count();
  }
};

TEST_F(CaptureIndexTest, RecordedDropsMarkTheWindowsThatTheyMayBeIn) {
  EXPECT_EQ(Lacking(Record(1) + Record(3) + Statistics(4, 0)), "........");
  EXPECT_EQ(Lacking(Record(1) + Record(3) + Statistics(4, 9)), ".xxxx...");
  EXPECT_EQ(Lacking(Record(1) + Record(3) + Statistics(0, 9, 7)), ".xxx....");
  EXPECT_EQ(Lacking(Record(1) + Record(3) + Statistics(3, 0) + Record(4) + Statistics(4, 9) +
                    Record(6) + Statistics(6, 9)),
            "...xx...");
  EXPECT_EQ(Lacking(Record(1) + Record(3) + Record(5, kFrame, "0004 0008 0000000000000002") +
                    Record(6, kFrame, "0004 0008 0000000000000000")),
            "...xxx..");
}

TEST_F(CaptureIndexTest, ACaptureThatIsCutShortLacksAllThatMayHaveFollowed) {
  const std::string part = Record(7).substr(0, 40);
  EXPECT_EQ(Lacking(Record(1) + Record(5) + part), ".....xxx");
  EXPECT_EQ(Lacking(Record(3) + Record(1) + Record(5) + part), "...xxxxx");
}

TEST_F(CaptureIndexTest, AForwardedPacketCountsOnceAndTheHostsOwnStay) {
  const std::string in = Cooked(2, Way::kIn, kSyn);
  const std::string out = Cooked(3, Way::kOut, Ipv4("06", kTcp, "c0000201 c6336407", "3f"));
  EXPECT_EQ(Copies(in + in + out + out), 2);
  EXPECT_EQ(Copies(in + Cooked(3, Way::kOut, Ipv4("06", kTcp, "0a000001 c6336407"))), 1);
  EXPECT_EQ(Copies(in + Cooked(2, Way::kOut, Ipv4("06", kTcp, "c6336407 c0000201"))), 0);
  EXPECT_EQ(Copies(out + out), 0);
  EXPECT_EQ(Copies(Record(1, kFrame, "0002 0004 00000001") +
                       Record(1, kFrame, "0002 0004 00000002") + Record(1, kFrame),
                   1),
            1);
}

TEST_F(CaptureIndexTest, APacketOnStackedInterfacesCountsOnce) {
  const std::string bond = Cooked(9, Way::kIn, kSyn);
  EXPECT_EQ(Copies(Cooked(2, Way::kIn, kSyn) + bond + Cooked(3, Way::kIn, kSyn) + bond), 2);
  EXPECT_EQ(Copies(Cooked(2, Way::kIn, kSyn) + Cooked(3, Way::kIn, kSyn, 2)), 0);
}

TEST_F(CaptureIndexTest, APacketThatWasTranslatedAtBothEndsOrCutInPiecesCountsOnce) {
  const std::string in = Cooked(2, Way::kIn, Numbered(kSyn));
  const std::string translated = Numbered(Ipv4("06", kTcp, kOtherEnds, "3f"));
  EXPECT_EQ(Copies(in + Cooked(3, Way::kOut, translated)), 1);
  EXPECT_EQ(Copies(in + Cooked(3, Way::kOut, Numbered(Ipv4("06", kTcp, kOtherEnds)))), 0);
  EXPECT_EQ(Copies(in + Cooked(3, Way::kOut, LastFragment(kEnds)) +
                   Cooked(3, Way::kOut, LastFragment(kOtherEnds))),
            2);
}

TEST_F(CaptureIndexTest, RepeatsAreInDoubtIfTheCookedHeaderNamesNoInterface) {
  const auto cooked = [](const std::string& ip) {
    return Record(1, "0000 0001 0006 0200000000020000 0800" + ip);
  };
  EXPECT_EQ(Fate(cooked(Numbered(kSyn)) + cooked(Numbered(kSyn)), 113), "k- degraded");
  EXPECT_EQ(Fate(cooked(kSyn) + cooked(kSyn), 113), "kk");
}

TEST_F(CaptureIndexTest, WithoutDirectionsAPacketCountsWhereItEntered) {
  const std::string second = Interface(1);
  const std::string in = Record(1, kFrame, "", 1);
  const std::string routed = Record(1, kOtherMacs + "0800" + Ipv4("06", kTcp, kEnds, "3f"));
  EXPECT_EQ(Fate(second + in + routed + in + routed), "k-k-");
  EXPECT_EQ(Fate(second + routed + routed + in + in), "--kk");
  EXPECT_EQ(Fate(second + Record(2) + in), "-k");
  EXPECT_EQ(Fate(second + in + Record(3)), "kk");
  EXPECT_EQ(Fate(second + in + Record(1, kOtherMacs + "0800" + kSyn)), "kk");
}

TEST_F(CaptureIndexTest, WithoutDirectionsWhatMayBeAnotherPacketDegradesItsWindow) {
  const std::string in = Interface(1) + Record(1, kMacs + "0800" + Numbered(kSyn), "", 1);
  const auto out = [](const std::string& ip) { return Record(1, kOtherMacs + "0800" + ip); };
  const std::string translated = out(Numbered(Ipv4("06", kTcp, kOtherEnds, "3f")));
  EXPECT_EQ(Fate(in + translated), "k- degraded");
  EXPECT_EQ(Fate(in + out(LastFragment(kEnds))), "k- degraded");
  EXPECT_EQ(Fate(in + out(LastFragment(kOtherEnds))), "kk");
  EXPECT_EQ(Fate(Interface(1) + Record(1) + Record(1) + Record(1, kFrame, "", 1)), "kk- degraded");
}

TEST_F(CaptureIndexTest, WarnsIfInterfacesAreTooFarOutOfOrderToFindCopies) {
  EXPECT_THAT(Index(Interface(1) + Record(5) + Record(1, kFrame, "", 1))->warnings,
              ElementsAre(HasSubstr("reordercap")));
  EXPECT_THAT(Index(Record(5) + Record(1))->warnings, IsEmpty());
}

TEST_F(CaptureIndexTest, GeneratedPacketsThatOnlyLookAlikeAllCount) {
  const auto bare = [](const std::string& ends, const std::string& ttl, uint32_t interface) {
    const std::string tcp = "04d2 0050 00000000 00000000 5002 2000 0000 0000";
    return Record(1, kMacs + "0800" + Ipv4("06", tcp, ends, ttl), "", interface);
  };
  EXPECT_EQ(
      Fate(Interface(1) + bare(kEnds, "40", 0) + bare(kEnds, "40", 1) + bare(kOtherEnds, "3f", 1)),
      "kkk");
}

TEST_F(CaptureIndexTest, OneInterfaceIsTakenAsItIsUnlessItShowsBothSidesOfARouter) {
  const std::string routed = Record(1, kOtherMacs + "0800" + Ipv4("06", kTcp, kEnds, "3f"));
  EXPECT_EQ(Fate(Record(1) + Record(1)), "kk");
  EXPECT_EQ(Fate(Record(1) + routed), "k- degraded");
  EXPECT_EQ(Fate(Record(1) + Record(1) + Record(1) + Record(1) + routed), "kkkkk");
}

TEST_F(CaptureIndexTest, WarnsOfMirrorSessionsAndCountsUnreadableFrames) {
  const auto in_ip = [](const std::string& protocol, const std::string& data) {
    return Record(1, kMacs + "0800" + Ipv4(protocol, data));
  };
  const std::string erspan = in_ip("2f", "1000 88be 00000001 100a000100000000" + kFrame);
  const std::string vxlan = in_ip("11", "c350 12b5 0046 0000 08000000 00000100" + kFrame);
  EXPECT_THAT(Index(erspan + Record(1) + Record(1))->warnings, ElementsAre(HasSubstr("ERSPAN")));
  EXPECT_THAT(Index(vxlan + vxlan + Record(1))->warnings, ElementsAre(HasSubstr("VXLAN")));
  EXPECT_THAT(Index(vxlan + Record(1) + Record(1, kMacs + "0806 0001"))->warnings, IsEmpty());
  EXPECT_THAT(
      Index(Record(1, kMacs + "88e5 2c00 00000001") + Record(1) + Record(1, kMacs + "0800 45"))
          ->warnings,
      ElementsAre(
          testing::AllOf(HasSubstr("2 of 3 frames could not be read"), HasSubstr("0x88e5"))));
}

}  // namespace
}  // namespace needlepoint
