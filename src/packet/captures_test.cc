#include "packet/captures.h"

#include <gmock/gmock.h>

#include <numeric>

#include "base/hash.h"
#include "packet/capture_source.h"
#include "packet/make_packet.h"
#include "packet/pcap_writer.h"
#include "packet/test_files.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Nanos kWindow = 1'000;

class CapturesTest : public TestWithFolder {
 protected:
  std::filesystem::path Write(const std::string& name, const std::vector<Nanos>& times) {
    const auto writer = *PcapWriter::Create(folder_ / name);
    for (const Nanos time : times) {
      const std::string payload = std::to_string(time);
      EXPECT_TRUE(
          writer->Write(time, MakeUdp({Prefix::V4(1), Prefix::V4(2)}, payload), payload).ok());
    }
    EXPECT_TRUE(writer->Close().ok());
    return folder_ / name;
  }

  absl::StatusOr<Traffic> Open() {
    return OpenCaptures(folder_, kWindow, [&](const std::vector<std::string>& names) {
      names_ = names;
      return Topology{std::vector<Topology::Switch>(names.size()), {"site"}};
    });
  }

  // Sorted.
  static std::vector<Nanos> ReadUntil(PacketSource& source, Nanos until) {
    std::vector<Nanos> times;
    const auto batch = std::make_unique<PacketBatch>();
    do {
      EXPECT_TRUE(source.Read(until, *batch).ok());
      for (uint32_t i = 0; i < batch->size; ++i) {
        EXPECT_EQ(batch->Payload(i), std::to_string(batch->times[i]));
        times.push_back(batch->times[i]);
      }
    } while (batch->size > 0);
    std::ranges::sort(times);
    return times;
  }

  std::vector<std::string> names_;
};

TEST_F(CapturesTest, NamesSwitchesAfterFilesAndSkipsLongGaps) {
  Write("b.v2.pcapng.gz", {5'500, 9'000'000});
  Write("a.pcap", {3'000});
  Write("bare", {});
  Save("README.md", "not a capture");
  Save("._a.pcap", "a file manager's litter");
  const auto traffic = Open();
  ASSERT_TRUE(traffic.ok()) << traffic.status();
  EXPECT_THAT(names_, ElementsAre("a", "b.v2", "bare"));
  EXPECT_EQ(traffic->timeline.AtOrAfter(0), 3);
  EXPECT_EQ(traffic->timeline.AtOrAfter(6), 9'000);
  EXPECT_THAT(ReadUntil(*traffic->open(1)->at(0), 6'000), ElementsAre(5'500));
}

TEST_F(CapturesTest, RefusesEmptyFoldersTwinsAndDamage) {
  EXPECT_THAT(Open().status().ToString(), HasSubstr("holds no pcap"));
  Save("b.pcap.zst", "packed");
  EXPECT_THAT(Open().status().ToString(), HasSubstr("b.pcap.zst: at byte 0"));
  Save("a.pcap", "text");
  EXPECT_THAT(Open().status().ToString(), HasSubstr("a.pcap: at byte 0"));
  Write("a.pcapng", {});
  EXPECT_THAT(Open().status().ToString(), HasSubstr("would both be the switch \"a\""));
}

TEST_F(CapturesTest, ThePiecesOfARotatedCaptureAreOneSwitch) {
  for (const char* name : {"ams-1.pcap", "ams-2.pcap", "one_00001_20231114221321.pcapng",
                           "ring_00007_20231114221321.pcapng", "ring_00008_20231114221322.pcapng",
                           "t-2023-11-14_22:13.pcap", "t-2023-11-14_22:14.pcap.gz"}) {
    Write(name, {1});
  }
  Write("edge.pcap", {2'500});  // The ring has wrapped around.
  Write("edge.pcap1", {100, 1'100});
  Write("edge.pcap2.gz", {1'200, 900, 2'400});
  const auto traffic = Open();
  ASSERT_TRUE(traffic.ok()) << traffic.status();
  EXPECT_THAT(names_,
              ElementsAre("ams-1", "ams-2", "edge", "one_00001_20231114221321", "ring", "t"));

  const Lanes lanes = *OpenCapture(ListCaptures(folder_)->at(2).path, kWindow, 0, 0);
  EXPECT_THAT(ReadUntil(*lanes[0], 1'000), ElementsAre(100, 900));
  EXPECT_THAT(ReadUntil(*lanes[0], kNever), ElementsAre(1'100, 1'200, 2'400, 2'500));
  EXPECT_FALSE(lanes[0]->Lacks(2));
}

TEST_F(CapturesTest, AMissingOrCutPieceLeavesItsWindowsLacking) {
  Write("a.pcap1", {0, 1'000});
  const auto cut = Write("a.pcap3", {3'000, 4'000, 5'000, 6'000});
  std::filesystem::resize_file(cut, std::filesystem::file_size(cut) - 1);
  Write("a.pcap4", {7'000, 8'000, 9'000});
  Save("a.pcap5", "");
  const Lanes lanes = *OpenCapture(folder_ / "a*", kWindow, 0, 0);
  std::string lacking;
  for (Window window = 0; window < 11; ++window) lacking += lanes[0]->Lacks(window) ? 'x' : '.';
  EXPECT_EQ(lacking, ".xxx.xxx.xx");
  EXPECT_THAT(ReadUntil(*lanes[0], kNever), testing::SizeIs(8));
}

TEST_F(CapturesTest, YieldsPartOfAWindowAndSkipsIntoOne) {
  const Lanes lanes =
      *OpenCapture(Write("a", {1, 2, 3, 2'100, 1'000, 2'500, 2'200}), kWindow, 0, 0);
  EXPECT_THAT(ReadUntil(*lanes[0], 3), ElementsAre(1, 2));
  EXPECT_THAT(ReadUntil(*lanes[0], 2'000), ElementsAre(3, 1'000));
  lanes[0]->SkipTo(2'200);
  EXPECT_THAT(ReadUntil(*lanes[0], kNever), ElementsAre(2'200, 2'500));
}

TEST_F(CapturesTest, ShuffledPacketsComeOutOnceInTheirWindowWithAnyMemory) {
  constexpr Window kWindows = 8;
  std::vector<Nanos> times(kWindows * kWindow);
  std::iota(times.begin(), times.end(), 0);
  for (const Nanos disorder : {1, 1'500, 100'000}) {
    std::ranges::sort(times, {}, [&](Nanos time) { return time + Mix(time) % disorder; });
    const auto index = *IndexCapture({{Write("a", times)}}, kWindow);
    for (const size_t memory : {size_t{0}, size_t{400'000}, kMaxHeldBytes}) {
      const auto source = *ReplayCapture(index, 0, 0, memory);
      for (const Window window : {0, 1, 2, 5, 6, 7}) {
        std::vector<Nanos> expected(kWindow);
        std::iota(expected.begin(), expected.end(), window * kWindow);
        source->SkipTo(window * kWindow);
        EXPECT_EQ(ReadUntil(*source, (window + 1) * kWindow), expected)
            << disorder << " " << memory;
      }
    }
  }
}

TEST_F(CapturesTest, AFileThatShrinksIsAnErrorNotAnUndercount) {
  const auto index = *IndexCapture({{Write("a", {1, 2})}}, kWindow);
  Write("a", {1});
  const auto batch = std::make_unique<PacketBatch>();
  EXPECT_THAT((*ReplayCapture(index, 0, 0))->Read(kWindow, *batch).ToString(),
              HasSubstr("changed"));

  const auto pieces = *IndexCapture({{Write("b", {1, 2})}, {Write("c", {3})}}, kWindow);
  Write("b", {1});
  Write("c", {3, 4});
  EXPECT_THAT((*ReplayCapture(pieces, 0, 0))->Read(kWindow, *batch).ToString(),
              HasSubstr("changed"));
}

}  // namespace
}  // namespace needlepoint
