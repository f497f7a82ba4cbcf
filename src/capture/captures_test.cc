#include "capture/captures.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <numeric>

#include "base/hash.h"
#include "capture/capture_source.h"
#include "capture/pcap_writer.h"
#include "packet/make_packet.h"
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

  absl::StatusOr<Traffic> Open(const CaptureSettings& settings = {}) {
    Config config = {.window_length = kWindow};
    config.captures[std::string(kEveryCapture)] = settings;
    absl::StatusOr<Traffic> traffic = OpenCaptures(folder_, config);
    if (!traffic.ok()) return traffic;
    names_.clear();
    for (const Topology::Switch& at : traffic->topology.switches) names_.push_back(at.name);
    return traffic;
  }

  static std::shared_ptr<const CaptureIndex> Index(std::vector<CapturePiece> pieces) {
    return std::make_shared<CaptureIndex>(*IndexCapture(std::move(pieces), kWindow));
  }

  Lanes Replay(const std::filesystem::path& capture) {
    return *OpenCapture(capture, {.window_length = kWindow}, "a", known_);
  }

  // A mark for each of the first windows.
  static std::string Lacking(const Lanes& lanes, Window count) {
    std::string marks;
    for (Window window = 0; window < count; ++window) marks += lanes[0]->Lacks(window) ? 'x' : '.';
    return marks;
  }

  // Pieces of three windows each, in the order of time. One without a name is not written.
  void WritePieces(const std::vector<std::string>& names) {
    for (Nanos start = 0; const std::string& name : names) {
      if (!name.empty()) Write(name, {start, start + 1'000, start + 2'000});
      start += 3'000;
    }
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
  CaptureExtent known_;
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

  const Lanes lanes = Replay(ListCaptures(folder_)->at(2).path);
  EXPECT_THAT(ReadUntil(*lanes[0], 1'000), ElementsAre(100, 900));
  EXPECT_THAT(ReadUntil(*lanes[0], kNever), ElementsAre(1'100, 1'200, 2'400, 2'500));
  EXPECT_FALSE(lanes[0]->Lacks(2));
}

TEST_F(CapturesTest, AMissingOrCutPieceLeavesItsWindowsLacking) {
  Write("a.pcap", {0});
  Write("a.pcap1", {1'000});
  const auto cut = Write("a.pcap3", {3'000, 4'000, 5'000, 6'000});
  std::filesystem::resize_file(cut, std::filesystem::file_size(cut) - 1);
  Write("a.pcap4", {7'000, 8'000, 9'000});
  Save("a.pcap5", "");
  const Lanes lanes = Replay(folder_ / "a*");
  EXPECT_EQ(Lacking(lanes, 11), ".xxx.xxx.xx");
  EXPECT_THAT(ReadUntil(*lanes[0], kNever), testing::SizeIs(8));
}

TEST_F(CapturesTest, ACountThatStartsAtZeroMayLoseItsFirstPiece) {
  WritePieces({"", "a_00001_20231114221321.pcap", "a_00002_20231114221421.pcap"});
  Save("a_00000_20231114221221.pcap", "");
  EXPECT_EQ(Lacking(Replay(folder_ / "a*"), 10), "xxxx......");
}

TEST_F(CapturesTest, PiecesAsEditcapCutsThemLackTheFileNumberedZero) {
  // Each piece is its name's time, and those of its packets in seconds.
  using Pieces = std::vector<std::pair<std::string, std::vector<Nanos>>>;
  // Gives a mark for each window of a second.
  const auto lacking = [&](const Pieces& pieces) {
    std::filesystem::remove_all(folder_);
    std::filesystem::create_directory(folder_);
    Write("other.pcap", {0});
    for (int number = 1; auto [time, packets] : pieces) {
      for (Nanos& packet : packets) packet *= kSecond;
      Write(fmt::format("a_{:05}_19700101{}.pcap", number++, time), packets);
    }
    known_ = {};
    return Lacking(
        *OpenCapture(ListCaptures(folder_)->at(0).path, {.window_length = kSecond}, "a", known_),
        26);
  };
  const std::string up_to_first = std::string(11, 'x') + std::string(15, '.');
  const std::string none(26, '.');
  EXPECT_EQ(lacking({{"000010", {10, 19}}, {"000020", {20, 21}}, {"000022", {22}}}), up_to_first);
  EXPECT_EQ(lacking({{"053010", {10, 11, 14}}, {"053016", {16}}, {"053020", {20, 24}}}),
            up_to_first);
  EXPECT_EQ(lacking({{"000010", {10, 19}}}), up_to_first);
  // `dumpcap` opens a file before its first packet comes, or cuts by size.
  EXPECT_EQ(lacking({{"000009", {10, 19}}, {"000020", {20, 21}}, {"000022", {22}}}), none);
  EXPECT_EQ(lacking({{"000010", {10, 11, 19}}, {"000020", {20, 21}}, {"000022", {22}}}), none);
}

TEST_F(CapturesTest, ALonePieceLacksWhatOtherSwitchesCover) {
  const auto lacking = [&](size_t capture) {
    known_ = {};
    return Lacking(Replay(ListCaptures(folder_)->at(capture).path), 8);
  };
  WritePieces({"", "a_00003_20231114221321.pcap"});
  EXPECT_EQ(lacking(0), "........");
  WritePieces({"b.pcap", "c.pcap.1"});
  EXPECT_EQ(lacking(0), "xxxx....");
  EXPECT_EQ(lacking(1), "........");
  EXPECT_EQ(lacking(2), "xxxx.xxx");  // Its count may run either way.
}

TEST_F(CapturesTest, APieceWithoutPacketsIsPlacedByItsName) {
  WritePieces({"a.pcap", "", "a.pcap2", "", "a.pcap4"});
  Save("a.pcap1", "");
  Write("a.pcap3", {});
  EXPECT_EQ(Lacking(Replay(folder_ / "a*"), 16), "..xxxxx.........");
  WritePieces({"b.pcap", "", "", "b.pcap3"});
  Write("b.pcap1", {});
  known_ = {};
  EXPECT_EQ(Lacking(Replay(folder_ / "b*"), 13), "..xxxxxxxx...");
}

TEST_F(CapturesTest, AMissingPieceIsFoundInEveryKindOfRotation) {
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases = {
      {{"a.pcap2", "a.pcap3", "a.pcap0", "a.pcap1"}, "x............"},
      {{"b.pcap2", "b.pcap3", "", "b.pcap1"}, "x....xxxxx..."},
      {{"c.pcap2", "", "c.pcap0", "c.pcap1"}, "x.xxxxx......"},
      {{"d.pcap.3", "", "d.pcap.1", "d.pcap"}, "..xxxxx......"},
      {{"", "e.pcap1", "e.pcap2", "e.pcap3"}, "xxxx........."},
      {{"f.pcap-20231114", "f.pcap-20231115.gz", "f.pcap-2023-11-16", "f.pcap"}, "............."},
      {{"g-2023-11-14.pcap", "g-2023-11-15.pcap", "", "g-2023-11-17.pcap"}, ".....xxxxx..."}};
  for (const auto& [names, lacking] : cases) {
    WritePieces(names);
    known_ = {};
    EXPECT_EQ(Lacking(Replay(folder_ / (names[3].substr(0, 1) + '*')), 13), lacking) << names[3];
  }
  ASSERT_TRUE(Open({.counts_repeats = true}).ok());  // They all have the same packets.
  EXPECT_THAT(names_, ElementsAre("a", "b", "c", "d", "e", "f", "g"));
}

// Pauses of a window are usual here, so only the names tell.
TEST_F(CapturesTest, AMissingNumberIsFoundUnderEachTimeOfTcpdump) {
  const auto lacking = [&](const std::vector<std::string>& ends) {
    std::filesystem::remove_all(folder_);
    std::filesystem::create_directory(folder_);
    for (Nanos start = 0; const std::string& end : ends) {
      if (!end.empty()) Write("a-20231114-2213" + end, {start, start + 2'000});
      start += 3'000;
    }
    known_ = {};
    return Lacking(Replay(folder_ / "a*"), 13);
  };
  EXPECT_EQ(lacking({"21.pcap", "21.pcap1", "22.pcap", "22.pcap1"}), ".............");
  EXPECT_EQ(lacking({"21.pcap", "", "21.pcap2", "22.pcap"}), "..xxxxx......");
  EXPECT_EQ(lacking({"21.pcap", "21.pcap1", "", "22.pcap1"}), ".....xxxxx...");
  EXPECT_EQ(lacking({"", "21.pcap1", "22.pcap", "22.pcap1"}), "xxxx.........");
  EXPECT_EQ(lacking({"21.pcap0", "22.pcap1", "22.pcap0", "23.pcap0"}), "..xx.........");
  EXPECT_EQ(lacking({"21.pcap.1", "22.pcap.1", "23.pcap.1", "24.pcap"}), ".............");
}

TEST_F(CapturesTest, AFullFileThatIsTheLastOfItsTimeHadANextOne) {
  const auto full = [](Nanos start) {
    std::vector<Nanos> times(17'000, start);
    times.push_back(start + 2'000);
    return times;
  };
  Write("a-20231114-221321.pcap", full(0));
  Write("a-20231114-221321.pcap1", {3'000, 5'000});
  Write("a-20231114-221322.pcap", {7'000, 9'000});
  const Config config = {.window_length = kWindow, .captures = {{"a", {.counts_repeats = true}}}};
  EXPECT_EQ(Lacking(*OpenCapture(folder_ / "a*", config, "a", known_), 10), "..........");
  Write("a-20231114-221321.pcap1", full(3'000));
  EXPECT_EQ(Lacking(*OpenCapture(folder_ / "a*", config, "a", known_), 10), ".....xxx..");
}

TEST_F(CapturesTest, ADateMayStandAnywhereInAPiecesName) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"a-20231114-22132{}.cap", "a.cap"},           {"b2023111422132{}.pcap", "b"},
      {"2023111422132{}.pcap", "capture"},           {"2023-11-14_22-13-2{}-d.pcap", "d"},
      {"e-2023-11-14T22:13:2{}+0100.pcap", "e"},     {"f-231114-22132{}.pcap", "f"},
      {"g-20231114-170000000{}.pcap", "g-20231114"}, {"h_0000{0}_2023111422132{0}.dmp", "h.dmp"},
      {"i_20231114_22132{}_in.pcap", "i_in"},        {"i2001-170000000{}.pcap", "i2001"}};
  std::vector<std::string> expected;
  for (const auto& [form, name] : cases) {
    for (const int i : {1, 2}) Write(fmt::format(fmt::runtime(form), i), {i});
    expected.push_back(name);
  }
  for (const char* name :
       {"j-20231114-ams", "j-20231114-fra", "sn1700000001", "sn1700000002", "20231114_10.10.0.1",
        "20231114_10.20.0.1", "20231114_10.10.10.1", "20231114_10.10.20.1", "20231114-01-leaf",
        "20231114-02-leaf", "FDO20110123", "FDO20110124"}) {
    Write(name + std::string(".pcap"), {1});
    expected.emplace_back(name);
  }
  ASSERT_TRUE(Open().ok());
  EXPECT_THAT(names_, testing::UnorderedElementsAreArray(expected));
  EXPECT_THAT(ReadUntil(*Replay(folder_ / "d*")[0], kNever), ElementsAre(1, 2));
}

TEST_F(CapturesTest, AnUnusualPauseShowsAMissingPieceWhereNamesCannot) {
  const std::vector<std::vector<std::string>> cases = {
      {"a.pcap.1", "", "a.pcap.0"},
      {"b-20231111.pcap", "", "b-20231113.pcap", "", "b-20231115.pcap"}};
  for (const auto& names : cases) {
    WritePieces(names);
    known_ = {};
    EXPECT_EQ(Lacking(Replay(folder_ / (names[0].substr(0, 1) + '*')), 8), "..xxxxx.");
  }
  Write("c-20231111.pcap", {0, 10});
  Write("c-20231113.pcap", {500, 510});
  known_ = {};
  EXPECT_EQ(Lacking(Replay(folder_ / "c*"), 2), "x.");
}

TEST_F(CapturesTest, LogrotateLeavesNoPieceBetweenOneDayAndTheNext) {
  WritePieces({"a.pcap-20231130", "", "a.pcap-20231201", "", "a.pcap-20231202"});
  EXPECT_EQ(Lacking(Replay(folder_ / "a*"), 14), "..............");
  known_ = {};
  // `tcpdump -G -C` may have written b-20231111.pcap1.
  WritePieces({"b-20231111.pcap", "", "b-20231112.pcap"});
  EXPECT_EQ(Lacking(Replay(folder_ / "b*"), 8), "..xxxxx.");
}

TEST_F(CapturesTest, OnlyLogrotatesNamesCountBackwards) {
  WritePieces({"", "a.pcap1", "a.pcap0"});
  EXPECT_EQ(Lacking(Replay(folder_ / "a*"), 9), "xxxx.....");
  known_ = {};
  WritePieces({"", "b.pcap.1", "b.pcap"});
  EXPECT_EQ(Lacking(Replay(folder_ / "b*"), 9), ".........");
}

TEST_F(CapturesTest, AFinishedFileIsWholeThoughAnotherGrows) {
  Write("a-20231115.pcap", {});
  const Lanes lanes = Replay(Write("a-20231114.pcap", {1}));
  Write("a-20231115.pcap", {5'000});
  EXPECT_FALSE(lanes[0]->Lacks(0));
}

TEST_F(CapturesTest, TheWindowsOfALongLossAreReplayed) {
  Write("a.pcap", {0});
  Write("a.pcap2", {2'000 * kWindow});
  EXPECT_EQ(CountWindows(Open()->timeline), 2'001);
  Write("a.pcap2", {1'000'000 * kWindow});
  EXPECT_EQ(CountWindows(Open()->timeline), 200);
  EXPECT_TRUE(Open()->timeline.Contains(999'999));
}

TEST_F(CapturesTest, WhatHasGoneSinceAnEarlierReadingIsLacking) {
  WritePieces({"a.pcap.3", "a.pcap.2", "a.pcap.1", "a.pcap"});
  EXPECT_EQ(Lacking(Replay(folder_ / "a*"), 13), ".............");
  std::filesystem::remove(folder_ / "a.pcap.3");
  Write("a.pcap", {9'000, 10'000});
  EXPECT_EQ(Lacking(Replay(folder_ / "a*"), 13), "xxxx......xx.");
}

TEST_F(CapturesTest, ACaptureThatGrowsLacksWhatFollowsItsLastPacket) {
  const Window last = 5 * kSecond / kWindow;
  for (const char* written : {"a.pcap", "a.pcap1"}) {
    known_ = {};
    const Lanes lanes = Replay(Write("a.pcap", {0, 5 * kSecond}));
    EXPECT_FALSE(lanes[0]->Lacks(last));
    Write(written, {0, 5 * kSecond, 6 * kSecond});
    EXPECT_TRUE(lanes[0]->Lacks(last));
    EXPECT_FALSE(lanes[0]->Lacks(0));
  }
  EXPECT_TRUE(Replay(folder_ / "a.pcap")[0]->Lacks(last + 1));
}

TEST_F(CapturesTest, APieceThatIsReplacedIsAnErrorBeforeItsWindowEnds) {
  WritePieces({"a.pcap.1", "a.pcap"});
  const Lanes lanes = Replay(folder_ / "a*");
  Write("a.pcap", {6'000, 7'000, 8'000});
  EXPECT_THAT(ReadUntil(*lanes[0], 3'000), ElementsAre(0, 1'000, 2'000));
  EXPECT_THAT(lanes[0]->Read(4'000, *std::make_unique<PacketBatch>()).ToString(),
              HasSubstr("changed"));
}

TEST_F(CapturesTest, RefusesAFolderWithPacketsThatItWouldNotCount) {
  Write("a.pcap", {1});
  std::filesystem::create_directory(folder_ / "more");
  EXPECT_TRUE(Open().ok());
  Write("more/b.pcap", {1});
  EXPECT_THAT(Open().status().ToString(), HasSubstr("more may hold packets"));
  Save("b.tar.gz", "packed");
  EXPECT_THAT(Open().status().ToString(), HasSubstr("b.tar.gz may hold packets"));
  ASSERT_EQ(mkfifo((folder_ / "live.pcap").c_str(), 0600), 0);
  EXPECT_THAT(Open().status().ToString(), HasSubstr("live.pcap is a pipe"));
}

TEST_F(CapturesTest, RefusesACaptureBesideItsOwnPieces) {
  Write("a_00000_20231114221321.pcap", {1, 2, 3, 4, 5, 6, 7, 8});
  Write("a_00001_20231114221322.pcap", {9, 10, 11, 12, 13, 14, 15, 16});
  EXPECT_TRUE(Open().ok());
  Write("a.pcap", {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16});
  EXPECT_THAT(Open().status().ToString(), HasSubstr("begins with packets that"));
}

TEST_F(CapturesTest, RefusesAPieceThatBeginsInsideAnother) {
  Write("a.pcap", {1, 2, 3, 4, 5, 6});
  Write("a.pcap1", {4, 7, 8});
  EXPECT_TRUE(Open().ok());
  Write("a.pcap1", {4, 5});
  EXPECT_THAT(Open().status().ToString(), HasSubstr("a.pcap1 begins with packets that"));
}

TEST_F(CapturesTest, AFloodOfEqualPacketsMayGoOnInTheNextPiece) {
  std::vector<Nanos> times(20, 5);
  Write("a.pcap1", times);
  times[0] = 1;
  Write("a.pcap", times);
  EXPECT_TRUE(Open().ok());
}

TEST_F(CapturesTest, RefusesACorePortThatTheCaptureCannotHave) {
  const auto capture = Write("a.pcap", {1});
  EXPECT_TRUE(OpenCapture(capture, {.core_ports = {{"a", {0}}}}, "a", known_).ok());
  EXPECT_THAT(OpenCapture(capture, {.core_ports = {{"a", {3}}}}, "a", known_).status().ToString(),
              HasSubstr("port 3 of `a`, whose packets come in at port 0"));
}

TEST_F(CapturesTest, RefusesAPacketWithoutATime) {
  Save("a.pcapng", kBigSection + Block(1, "0001 0000 00000000") + Block(3, "00000001 61000000"));
  EXPECT_THAT(Open().status().ToString(),
              HasSubstr("at byte 48: a simple packet block has no time"));
}

TEST_F(CapturesTest, YieldsPartOfAWindowAndSkipsIntoOne) {
  const Lanes lanes = Replay(Write("a", {1, 2, 3, 2'100, 1'000, 2'500, 2'200}));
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
    const auto index = Index({{Write("a", times)}});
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
  const auto index = Index({{Write("a", {1, 2})}});
  Write("a", {1});
  const auto batch = std::make_unique<PacketBatch>();
  EXPECT_THAT((*ReplayCapture(index, 0, 0))->Read(kWindow, *batch).ToString(),
              HasSubstr("changed"));

  const auto pieces = Index({{Write("b", {1, 2})}, {Write("c", {3})}});
  Write("b", {1});
  Write("c", {3, 4});
  EXPECT_THAT((*ReplayCapture(pieces, 0, 0))->Read(kWindow, *batch).ToString(),
              HasSubstr("changed"));
}

}  // namespace
}  // namespace needlepoint
