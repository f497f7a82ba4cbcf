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
  std::filesystem::path Capture(const std::string& name, const std::vector<Nanos>& times) {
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
  Capture("b.v2.pcapng.gz", {5'500, 9'000'000});
  Capture("a.pcap", {3'000});
  Capture("bare", {});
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
  Capture("a.pcapng", {});
  EXPECT_THAT(Open().status().ToString(), HasSubstr("would both be the switch \"a\""));
}

TEST_F(CapturesTest, YieldsPartOfAWindowAndSkipsIntoOne) {
  const Lanes lanes =
      *OpenCapture(Capture("a", {1, 2, 3, 2'100, 1'000, 2'500, 2'200}), kWindow, 0, 0);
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
    const auto index = *IndexCapture(Capture("a", times), kWindow);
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
  const auto index = *IndexCapture(Capture("a", {1, 2}), kWindow);
  Capture("a", {1});
  const auto batch = std::make_unique<PacketBatch>();
  EXPECT_THAT((*ReplayCapture(index, 0, 0))->Read(kWindow, *batch).ToString(),
              HasSubstr("changed"));
}

}  // namespace
}  // namespace needlepoint
