#include "sampled/sflow_datagram.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "packet/frame_parser.h"
#include "packet/frame_writer.h"
#include "packet/make_packet.h"
#include "sampled/test_sflow.h"

namespace needlepoint::sampled {
namespace {

std::string WhyRefused(const std::string& bytes) {
  SflowDatagram datagram;
  return std::string(ParseSflow(bytes, datagram).message());
}

TEST(SflowDatagram, GivesBothFormsOfSampleAndSkipsOtherKinds) {
  const std::string frame(1'000, 'x');
  const FlowSample sent{
      .sequence = 9, .source_index = 3, .one_in = 512, .drops = 2, .input = 3, .output = 4};
  const std::string bytes =
      Datagram(2, 77, 1'234,
               {FlowEntry(sent, frame), Entry(5, Words({1, 2})), CountersEntry(3, 99),
                Entry(4'096 + 1, Words({1})), FlowEntry(sent, frame, true)});
  SflowDatagram datagram;
  ASSERT_EQ(ParseSflow(bytes + std::string(40, '\0'), datagram), absl::OkStatus());
  EXPECT_EQ(std::tuple(datagram.agent, datagram.sub_agent, datagram.sequence,
                       datagram.uptime_milliseconds),
            std::tuple(Prefix::V4(0xc0000201), 2, 77, 1'234));
  ASSERT_EQ(datagram.samples.size(), 2);
  for (const FlowSample& sample : datagram.samples) {
    EXPECT_EQ(std::tuple(sample.sequence, sample.source_index, sample.one_in, sample.drops,
                         sample.output),
              std::tuple(9, 3, 512, 2, 4));
    const Frame got = FrameOf(sample, bytes);
    EXPECT_EQ(std::tuple(got.bytes, got.wire_length, got.in_port),
              std::tuple(frame.substr(0, 128), 1'000, 3));
  }
  ASSERT_EQ(datagram.counters.size(), 1);
  EXPECT_EQ(std::pair(datagram.counters[0].port, datagram.counters[0].packets_in[0]),
            std::pair(3U, 99U));
}

TEST(SflowDatagram, DoesNotTakeADiscardOrSeveralPortsForAPort) {
  SflowDatagram datagram;
  for (const auto& [output, read] :
       {std::pair(0x40000003U, kNoSinglePort), {0x80000003U, kSeveralPorts}}) {
    const FlowSample sent{.source_index = 3, .one_in = 1, .input = 1, .output = output};
    ASSERT_EQ(ParseSflow(Datagram(0, 0, 0, {FlowEntry(sent, "frame")}), datagram),
              absl::OkStatus());
    EXPECT_EQ(datagram.samples[0].output, read);
  }
}

TEST(SflowDatagram, TellsADirectionOnlyWhereItsPortsDo) {
  using enum Direction;
  constexpr uint32_t kBundle = 50;
  for (const auto& [input, output, direction] : {std::tuple(1U, 2U, kIngress),
                                                 {1, kSeveralPorts, kIngress},
                                                 {kBundle, 2, kIngress},
                                                 {3, kNoSinglePort, kIngress},
                                                 {kNoSinglePort, 0, kIngress},
                                                 {2, 1, kEgress},
                                                 {kNoSinglePort, 1, kEgress},
                                                 {0, 1, kEgress},
                                                 {2, kBundle, kEgress},
                                                 {1, 1, kUnclear},
                                                 {kBundle, kBundle, kUnclear},
                                                 {2, 3, kUnclear},
                                                 {2, kSeveralPorts, kUnclear}}) {
    const FlowSample sample{.source_index = 1, .input = input, .output = output};
    EXPECT_EQ(sample.DirectionIn(kBundle), direction) << input << " to " << output;
  }
}

TEST(SflowDatagram, GivesAFrameBackWhatItsAgentHasStripped) {
  const std::string whole = WriteFrame(MakeTcp({Prefix::V4(1), Prefix::V4(2)}, 0x02), "ab");
  struct Case {
    uint32_t protocol;
    uint32_t outer;  // Stripped, like the next two.
    uint32_t tag;
    uint32_t checksum;
  };
  for (const auto [protocol, outer, tag, checksum] : {Case{1, 0, 0, 0},
                                                      {1, 0, 0, 4},
                                                      {1, 0, 4, 4},
                                                      {11, 14, 0, 0},
                                                      {11, 14, 0, 4},
                                                      {11, 14, 4, 4}}) {
    const size_t length = whole.size() + tag + checksum;
    std::string header = Words({protocol, length, outer + tag + checksum, whole.size() - outer});
    header += whole.substr(outer);
    const std::string bytes =
        Datagram(0, 1, 1,
                 {Entry(1, Words({1, 1, 8, 0, 0, 1, 2, 2}) + Entry(1, header) +
                               Entry(1001, Words({809, 0, 809, 0})))});
    SflowDatagram datagram;
    ASSERT_EQ(ParseSflow(bytes, datagram), absl::OkStatus());
    Packet packet;
    ParseFrame(FrameOf(datagram.samples.at(0), bytes), packet);
    datagram.samples[0].stripped.Restore(packet);
    EXPECT_EQ(packet.Bits(Field::kFrameLen), whole.size() + tag) << protocol << ", " << length;
    EXPECT_EQ(packet.Has(Field::kVlanId) ? packet.Bits(Field::kVlanId) : 0, tag > 0 ? 809 : 0);
    EXPECT_EQ(packet.Bits(Field::kIpDst), 2);
  }
}

TEST(SflowDatagram, IsRefusedWholeWhereverItIsCut) {
  const std::string bytes =
      Datagram(0, 1, 1, {FlowEntry({.one_in = 8}, std::string(61, 'x')), CountersEntry(1, 1)});
  for (size_t length = 4; length < bytes.size(); ++length)
    EXPECT_EQ(WhyRefused(bytes.substr(0, length)), "shorter than its lengths say") << length;
}

TEST(SflowDatagram, NamesWhatCameInItsPlace) {
  using testing::StartsWith;
  EXPECT_THAT(WhyRefused(Words({0x000a0010, 0, 0, 0})), StartsWith("IPFIX, which is not read"));
  EXPECT_THAT(WhyRefused(Words({0x00090001, 0, 0, 0})),
              StartsWith("NetFlow v9, which is not read"));
  EXPECT_THAT(WhyRefused(Words({4, 1, 0, 0})), StartsWith("sFlow version 4"));
  EXPECT_EQ(WhyRefused(""), "not sFlow");
  EXPECT_THAT(WhyRefused(Datagram(0, 1, 1, {FlowEntry({}, "frame")})),
              StartsWith("sampled at 1 in 0"));
}

}  // namespace
}  // namespace needlepoint::sampled
