#include "cli/inspection_report.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "packet/make_packet.h"

namespace needlepoint::cli {
namespace {

class InspectionReportTest : public testing::Test {
 protected:
  static constexpr uint32_t kOneIn = 64;

  void Sample(uint32_t count, const std::function<Packet(Flow)>& make) {
    for (uint32_t i = 0; i < count; ++i) {
      const auto port = static_cast<uint16_t>(2'000 + i);
      const Flow spoofed{Prefix::V4(i * 0x9e3779b1), inspection_.victim, port, port};
      inspection_.sample.push_back({make(spoofed), "", "ams-1"});
    }
    SetCount(std::ssize(inspection_.sample) * kOneIn);
  }
  void SetCount(int64_t packets, int64_t frame_bytes = 60) {
    inspection_.counts.rows = {{"ams-1", "ams", packets, packets * frame_bytes}};
  }
  // Each kind's name, and its rule after the destination.
  std::vector<std::string> Kinds() const {
    std::vector<std::string> kinds;
    const api::Json report = InspectionJson(inspection_);
    for (const api::Json& kind : report["kinds"]) {
      kinds.push_back(kind["name"]);
      if (kind["flowspec"].is_null()) continue;
      const std::vector<std::string> words = kind["flowspec"];
      kinds.back() += fmt::format(": {}", fmt::join(words.begin() + 2, words.end(), " "));
    }
    return kinds;
  }

  Inspection inspection_{.victim = Prefix::V4(7), .window_length = kSecond, .one_in = kOneIn};
};

Packet SynToWebPort(Flow flow) {
  flow.destination_port = 80;
  return MakeTcp(flow, flow.source_port % 2 == 0 ? 0x02 : 0xc2);
}

TEST_F(InspectionReportTest, EachVectorGetsARuleOfItsOwn) {
  Sample(400, SynToWebPort);
  Sample(300, [](Flow flow) {
    return MakeUdp({flow.source, flow.destination, 123, flow.source_port});
  });
  for (const bool first : {false, true}) {
    Sample(first ? 150 : 200, [&](Flow flow) {
      Packet packet = MakeUdp({flow.source, flow.destination, 53, flow.source_port});
      packet.SetBits(Field::kNetFragment, 1);
      if (!first) packet.words[kPresentWord] &= ~(kHasUdp | kHasUdpPorts);
      return packet;
    });
  }
  Sample(100, [](Flow flow) {
    flow.source = Prefix::V4(0xcb007100 + flow.source_port % 256);
    return MakeTcp(flow, 0);
  });
  Sample(19, [](Flow flow) { return MakeTcp(flow, 0x18); });
  EXPECT_THAT(Kinds(),
              testing::ElementsAre(
                  "TCP SYN to port 80: protocol ==6 destination-port ==80 tcp-flags =S&!FRPAU",
                  "UDP from port 123: protocol ==17 source-port ==123",
                  "UDP fragments: protocol ==17 fragment =is-fragment =first-fragment",
                  "UDP from port 53: protocol ==17 source-port ==53",
                  "TCP without flags: source 203.0.113.0/24 protocol ==6 tcp-flags !FSRPAU",
                  "TCP PSH+ACK"));
}

TEST_F(InspectionReportTest, FirstFragmentsWithNoCommonPortStayFragments) {
  Sample(300, [](Flow flow) {
    Packet packet = MakeUdp(flow);
    packet.SetBits(Field::kNetFragment, 1);
    return packet;
  });
  EXPECT_THAT(Kinds(), testing::ElementsAre(testing::StartsWith("UDP fragments:")));
}

TEST_F(InspectionReportTest, ASampleThatWasCutShortGivesNoRule) {
  Sample(500, SynToWebPort);
  EXPECT_THAT(InspectionText(InspectionJson(inspection_)), testing::HasSubstr("gobgp"));
  SetCount(int64_t{1'000} * kOneIn);
  EXPECT_THAT(Kinds(), testing::ElementsAre("TCP SYN to port 80"));
  EXPECT_THAT(InspectionText(InspectionJson(inspection_)), testing::HasSubstr("cut short"));
}

TEST_F(InspectionReportTest, AMissingSwitchMakesTheCountsLowerBounds) {
  Sample(500, SynToWebPort);
  inspection_.counts.affected = {{.reason = query::Reason::kSwitchMissing, .switches = {"fra-2"}}};
  EXPECT_THAT(InspectionText(InspectionJson(inspection_)),
              testing::AllOf(testing::HasSubstr("at least 32,000"), testing::HasSubstr("fra-2")));
}

TEST_F(InspectionReportTest, WeighsASampledSwitchsPacketsByItsEstimate) {
  Sample(100, [](Flow flow) { return MakeUdp({Prefix::V4(9), flow.destination, 123, 123}); });
  for (SampledPacket& packet : inspection_.sample) packet.switch_name = "r1";
  Sample(500, SynToWebPort);
  SetCount(32'000);
  const auto row = [](const char* name, int64_t packets) {
    return query::Row{name, "ams", packets, packets * 60};
  };
  query::Result& counts = inspection_.counts;
  counts.rows.push_back(row("r1", 110'000));
  counts.affected = {{.reason = query::Reason::kSampled}};
  counts.sampled = {.one_in = 1'000,
                    .estimate = {counts.rows[0], row("r1", 222'000), row("r2", 2'000)}};
  const api::Json report = InspectionJson(inspection_);
  EXPECT_THAT(Kinds(), testing::ElementsAre(testing::HasSubstr("source-port ==123"),
                                            testing::HasSubstr("destination-port ==80")));
  EXPECT_EQ(report["kinds"][0]["share"], 0.875);
  EXPECT_EQ(report["source_addresses"]["largest"][0]["share"], 0.875);
  EXPECT_EQ(report["switches"][0]["share"], 0.867);
  EXPECT_EQ(report["packets"], 142'000);
  EXPECT_EQ(report["warnings"].size(), 0);
  EXPECT_THAT(InspectionText(report), testing::HasSubstr("about 256,000"));

  std::erase_if(inspection_.sample, [](const auto& packet) { return packet.switch_name == "r1"; });
  EXPECT_FALSE(inspection_.IsSampleWhole());
  EXPECT_EQ(InspectionJson(inspection_)["kinds"][0]["share"], 0.125);
}

TEST_F(InspectionReportTest, LargePacketsAreSampledThinlyEnoughToBeStored) {
  SetCount(1'000'000);
  EXPECT_EQ(inspection_.BestOneIn(), 1'024);
  SetCount(1'000'000, 1'500);
  EXPECT_EQ(inspection_.BestOneIn(), 4'096);
}

TEST_F(InspectionReportTest, CountsWithoutADrainedSwitchAreLowerBounds) {
  inspection_.counts.drained = {"ams-2"};
  EXPECT_THAT(
      InspectionText(InspectionJson(inspection_)),
      testing::AllOf(testing::HasSubstr("at least 0"), testing::HasSubstr("drained ams-2")));
}

}  // namespace
}  // namespace needlepoint::cli
