#include "past/agent.h"

#include <fstream>

#include "past/limits.h"
#include "past/test_recordings.h"
#include "query/table.h"

namespace needlepoint::past {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

class AgentTest : public RecordingsTest {
 protected:
  uintmax_t BytesOf(uint32_t s) const {
    uintmax_t bytes = 0;
    for (const fs::path& file : FilesOf(s)) bytes += fs::file_size(file);
    return bytes;
  }
};

TEST_F(AgentTest, ARestartLeavesAGapAndKeepsTheRest) {
  Start(/*samples_per_window=*/1'000);
  Play(2, 500);
  Stop(1);
  Play(1, 500);
  Restart(1);
  is_whole_ = false;
  Play(1, 500);
  is_whole_ = true;
  Play(1, 500);
  Play(1, 5'000);
  EXPECT_EQ(Outcomes(), "==ba=~");
  EXPECT_THAT(Checked(kVictimsSources).at(3).partial, ElementsAre("a", "b", "c"));
}

TEST_F(AgentTest, AFullDiskLeavesAGap) {
  Start(/*samples_per_window=*/1'000);
  Play(1, 500);
  free_bytes_[2] = 999'000'000;
  Play(2, 500);
  free_bytes_[2] = free_bytes_[0];
  Play(1, 500);
  EXPECT_EQ(Outcomes(), "=cc=");
}

TEST_F(AgentTest, OnlyALastingShortageOfRoomDeletesThePast) {
  Start(/*samples_per_window=*/1'000);
  switches_[2].options.place.switches = 100'000;
  Restart(2);
  Play(1, 100);
  free_bytes_[2] = 0;
  Play(30, 10);
  Restart(2);
  Play(190, 10);
  EXPECT_EQ(Outcomes(), "=" + std::string(220, 'c'));
  Play(20, 10);
  EXPECT_THAT(FilesOf(2), testing::IsEmpty());
}

TEST_F(AgentTest, SyncsEachWindowAndItsFolder) {
  Start(/*samples_per_window=*/1'000);
  Play(1, 100);
  EXPECT_THAT(synced_, testing::Contains(switches_[0].options.place.folder));
  synced_.clear();
  Play(1, 100);
  EXPECT_THAT(synced_, testing::IsSupersetOf(FilesOf(0)));
}

TEST_F(AgentTest, RestsForARestartAndThenAnswers) {
  Start(/*samples_per_window=*/1'000);
  switches_[0].options.turn = 0;
  Restart(0);
  Play(5, 500);
  Agent& agent = *switches_[0].agent;
  switches_[0].environment->SetOffloadTime(kSecond);
  time_.After(100 * kMillisecond, [&] {
    agent.Rest(true);
    EXPECT_FALSE(agent.IsIdle());
  });
  time_.After(1'700 * kMillisecond, [&] {
    EXPECT_TRUE(agent.IsIdle());
    agent.Rest(false);
  });
  EXPECT_TRUE(Ask({.query = query::CompileBody(kVictimsSources), .total = true}).at(0).IsExact());
}

TEST_F(AgentTest, ASmallQuestionOvertakesACostlyOne) {
  Start(/*samples_per_window=*/1'000);
  switches_[0].options.turn = 0;
  Restart(0);
  Play(100, 10);
  switches_[0].environment->SetOffloadTime(100 * kMillisecond);
  Open({.query = query::CompileBody(kVictimsSources), .total = true});
  const std::shared_ptr<Inquiry> costly = inquiry_;
  time_.RunFor(kSecond);
  const Nanos asked = time_.Now();
  EXPECT_TRUE(Checked(kVictimsSources, window_ - 1).at(0).IsExact());
  EXPECT_LT(time_.Now() - asked, kSecond);
}

TEST_F(AgentTest, AThinnedListHasARowForEachSampleThoughARouterHasTwoRates) {
  Start(/*samples_per_window=*/1'000);
  switches_[0].options.is_sampled = true;
  Restart(0);
  samples_ = {.unit = 1, .one_in = 8};
  Play(10, 900);
  const query::Query like_packets =
      query::CompileBody("packets | filter ip.dst == 198.51.100.7 | map ip.dst");
  const query::Result list = Ask({.query = like_packets, .total = true, .one_in = 8}).at(0);
  EXPECT_NEAR(list.sampled.value_or(query::Sampling{}).estimate.size(), 27'000 * 0.33 * 0.95 / 8,
              150);
}

TEST_F(AgentTest, AQuestionOverALimitIsBadInput) {
  const Request request{
      .query = query::CompileBody(kVictimsSources), .from = kFirst, .count = 2'000};
  EXPECT_TRUE(absl::IsInvalidArgument(
      Question::Make(request, config_, {.stretches = {{kFirst}}}, kFirst, members_, {}, kFirst)
          .status()));
}

TEST_F(AgentTest, SaysIfTheClusterBeganLaterThanWasAsked) {
  Start(/*samples_per_window=*/1'000);
  Play(1, 10);
  const query::Query query = query::CompileBody(kVictimsSources);
  EXPECT_TRUE(Open({.query = query, .from = kFirst - 1, .total = true})->starts_late);
  EXPECT_FALSE(Open({.query = query, .from = kFirst, .total = true})->starts_late);
}

TEST_F(AgentTest, AFolderThatCannotBeWrittenLeavesAGap) {
  Start(/*samples_per_window=*/1'000);
  const fs::path folder = switches_[0].options.place.folder;
  std::ofstream(folder) << "a file in its place";
  Play(2, 500);
  fs::remove(folder);
  Play(1, 500);
  EXPECT_EQ(Outcomes(), "aa=");
}

TEST_F(AgentTest, ASlowDiskDropsWindowsAndHoldsNothingUp) {
  Start(/*samples_per_window=*/1'000);
  Play(1, 500);
  switches_[0].environment->SetOffloadTime(10 * kLength);
  Play(6, 500);
  switches_[0].environment->SetOffloadTime(0);
  time_.RunFor(50 * kLength);
  EXPECT_EQ(Outcomes(), "=====aa");
}

TEST_F(AgentTest, DamageCostsOnlyItsOwnRecords) {
  Start(/*samples_per_window=*/1'000);
  Play(4, 500);
  const fs::path dense = FilesOf(0, "dense").at(0);
  const std::string intact = Must(ReadFile(dense, 1 << 20));
  const size_t second = FindRecords(intact).at(1).offset;
  const auto damage = [&](size_t at) {
    std::string bytes = intact;
    bytes[at] ^= 1;
    std::ofstream(dense) << bytes;
  };
  damage(second + 200);
  EXPECT_EQ(Outcomes(), "=~==");  // The next ring has that window too.
  for (const char* ring : {"medium", "sparse"}) fs::remove(FilesOf(0, ring).at(0));
  for (size_t at = second; at < second + 70; at += 2) {
    damage(at);
    EXPECT_EQ(Outcomes(), "=a==") << at - second;
  }
  std::ofstream(dense) << intact.substr(0, intact.size() - 1);
  EXPECT_EQ(Outcomes(), "===a");
}

TEST_F(AgentTest, StaysWithinItsBytesAndKeepsOlderWindowsThinner) {
  constexpr int64_t kBytes = 400'000;
  Start(/*samples_per_window=*/512, kBytes);
  for (int i = 0; i < 300; ++i) {
    Play(1, 512);
    ASSERT_LE(BytesOf(0), kBytes);
  }
  std::vector<int64_t> rates;  // Of stretches of windows. A gap has 0.
  for (const query::Result& result : Checked(kVictimsSources)) {
    const int64_t one_in = !MissingIn(result).empty() ? 0
                           : result.sampled           ? result.sampled->one_in
                                                      : 1;
    if (rates.empty() || rates.back() != one_in) rates.push_back(one_in);
  }
  EXPECT_THAT(rates, ElementsAre(0, 64, 8, 1));
}

TEST_F(AgentTest, TakesOnlyATenthOfTheDisksRoom) {
  Start(/*samples_per_window=*/512);
  switches_[0].options.place.switches = 400;
  free_bytes_[0] = 2'000'000'000;
  Restart(0);
  Play(200, 512);
  EXPECT_LE(BytesOf(0), 2'000'000'000 / 400 / 9);
  EXPECT_GT(BytesOf(1), 2 * BytesOf(0));
}

TEST_F(AgentTest, AnAlertKeepsItsVictimsPart) {
  Start(/*samples_per_window=*/512);
  Play(10, 512);
  for (int i = 0; i < 4; ++i) {
    for (uint32_t s = 0; s < kSwitches; ++s)
      Tell(s, protocol::KeepRecorded{{"198.51.100.0/24", "?"}});
    Play(3, 512);
  }
  Play(7, 512);  // No planner is heard.
  for (uint32_t s = 0; s < kSwitches; ++s) Tell(s, protocol::KeepRecorded{});
  Play(13, 512);
  for (uint32_t s = 0; s < kSwitches; ++s) {
    for (const fs::path& file : FilesOf(s, "dense")) fs::remove(file);
  }
  EXPECT_EQ(Outcomes(), std::string(9, '=') + std::string(33, '~'));
  EXPECT_EQ(Outcomes("packets | filter ip.dst in 198.51.0.0/16 | reduce n = count()"),
            std::string(42, '~'));
}

TEST_F(AgentTest, ASwitchThatHearsNoPlannerForgetsItsVictimsAfterTenMinutes) {
  Start(/*samples_per_window=*/64);
  Play(1, 64);
  for (uint32_t s = 0; s < kSwitches; ++s) Tell(s, protocol::KeepRecorded{{"198.51.100.0/24"}});
  Play(210, 64);
  for (uint32_t s = 0; s < kSwitches; ++s) {
    for (const fs::path& file : FilesOf(s, "dense")) fs::remove(file);
  }
  EXPECT_EQ(Outcomes(), std::string(181, '=') + std::string(30, '~'));
}

TEST_F(AgentTest, AStartWithAClockThatIsBehindDeletesNothing) {
  Start(/*samples_per_window=*/1'000);
  Play(4, 500);
  Restart(0);
  switches_[0].environment->SetClockError(-4 * kLength);
  Tell(0, protocol::Pull{.sent = time_.Now(), .expires = kNever, .time_agreed = true});
  switches_[0].agent->Begin();
  switches_[0].agent->Keep(kFirst, /*is_whole=*/true);
  Restart(0);
  EXPECT_EQ(Outcomes(), "====");
}

TEST_F(AgentTest, ARoutersSamplesKeepTheirWeightAndTheirLosses) {
  Start(/*samples_per_window=*/100);
  switches_[0].options.is_sampled = true;
  Restart(0);
  Probe(0);
  Agent& agent = *switches_[0].agent;
  for (batch_->Clear(); batch_->size < 400;) batch_->Add(0, MakeUdp({kVictim, kVictim}), {});
  for (const Window window : {kFirst, kFirst + 1}) {
    agent.Begin();
    agent.Take(*batch_, 0);
    if (window == kFirst)
      agent.Describe({.unit = 10, .one_in = 20, .lost = 30, .undated = {{.one_in = 5}}});
    agent.Keep(window, /*is_whole=*/true);
  }
  time_.RunFor(kSecond);
  RingReader reader(switches_[0].options.place);
  const RecordHead head = reader.Read(kFirst).value_or(Record{}).head;
  EXPECT_THAT((std::vector{head.weight, head.one_in, head.lost}), ElementsAre(40, 80, 35));
  EXPECT_FALSE(reader.Read(kFirst + 1).has_value());
}

TEST_F(AgentTest, MirrorsLittleOfSteadyTraffic) {
  Start(/*samples_per_window=*/1'000);
  Play(2, 50'000);
  EXPECT_LE(mirrored_, 1'000);
  EXPECT_GE(mirrored_, 500);
  EXPECT_EQ(SamplesPerWindow(config_, config_.recording_bytes), 15'000);
  EXPECT_EQ(SamplesPerWindow(config_, config_.recording_bytes / 2'000), 16);
  EXPECT_EQ(SamplesPerWindow(config_, 0), 0);
}

class AgentTablesTest : public AgentTest {
 protected:
  static query::Query Edit(int version) {
    return query::CompileWithTable("packets | lookup t on ip.src | reduce n = count() by asn",
                                   fmt::format("prefix,asn\n10.0.0.0/8,{}\n", version));
  }

  void StartWithRoomFor(size_t bytes) {
    Start(/*samples_per_window=*/1'000);
    for (uint32_t s = 0; s < kSwitches; ++s) {
      switches_[s].options.most_table_bytes = bytes;
      Restart(s);
    }
    Play(1, 100);
  }
};

TEST_F(AgentTablesTest, HoldsOnlyTheLatestThatFit) {
  StartWithRoomFor(Edit(0).tables.at(0)->BytesInMemory() * 5 / 2);
  std::vector<std::string> ids;
  for (const int version : {1, 2, 1, 3}) {
    ids.push_back(Edit(version).tables.at(0).id());
    EXPECT_TRUE(Checked(Edit(version)).at(0).IsExact());
  }
  EXPECT_FALSE(query::TableRef::Find(ids[0]).empty());
  EXPECT_TRUE(query::TableRef::Find(ids[1]).empty());
  EXPECT_FALSE(query::TableRef::Find(ids[3]).empty());
}

TEST_F(AgentTablesTest, TakesNoMoreWhileOthersWaitToBeUnpacked) {
  StartWithRoomFor(8);
  std::vector<uint64_t> taken;
  tamper_ = [&](uint32_t /*from*/, protocol::RecordingReport& report) {
    if (report.state != protocol::RecordingReport::State::kWorking) taken.push_back(report.id);
  };
  for (const uint64_t id : {1, 2}) {
    Tell(0,
         protocol::AskRecording{
             .id = id, .first = kFirst, .windows = 1, .spans = 1, .packed_tables = {{"t", "xx"}}});
  }
  time_.RunFor(kSecond);
  EXPECT_THAT(taken, ElementsAre(1));
  EXPECT_TRUE(Checked(Edit(1)).at(0).IsExact()) << "one question's tables always fit";
}

TEST_F(AgentTablesTest, UnpacksNoMoreWhileAnOpenQuestionHoldsLargeOnes) {
  StartWithRoomFor(4 * (Edit(1).tables.at(0)->packed().size() + 1));
  Play(100, 10);
  switches_[1].environment->SetOffloadTime(30 * kMillisecond);
  Open({.query = Edit(1), .total = true});
  const std::shared_ptr<Inquiry> costly = inquiry_;
  time_.RunFor(kSecond);
  const Nanos asked = time_.Now();
  EXPECT_TRUE(Checked(Edit(2), window_ - 1).at(0).IsExact());
  EXPECT_GT(time_.Now() - asked, kSecond);
}

TEST_F(AgentTest, GivesUpAQuestionThatIsNotRepeated) {
  Start(/*samples_per_window=*/1'000);
  Play(1, 500);
  switches_[0].environment->SetOffloadTime(2 * kAskLife);
  Open({query::CompileBody(kVictimsSources)});
  time_.RunFor(kMillisecond * 10);
  inquiry_.reset();
  tuples_.clear();
  time_.RunFor(10 * kAskLife);
  EXPECT_THAT(tuples_, testing::IsEmpty());
}

}  // namespace
}  // namespace needlepoint::past
