#include "past/judge.h"

#include <fstream>

#include "base/hash.h"
#include "base/known_bug.h"
#include "base/proto.h"
#include "past/test_recordings.h"

namespace needlepoint::past {
namespace {

class JudgeTest : public RecordingsTest {
 protected:
  JudgeTest() { Start(/*samples_per_window=*/1'000); }

  // An empty window, by that switch's own clock.
  void KeepIdle(uint32_t s, Window window) {
    switches_[s].agent->Begin();
    switches_[s].agent->Keep(window, /*is_whole=*/true);
  }

  void Name(uint32_t s, Window first, Window last) {
    Tell(s,
         protocol::Pull{.recounted = last, .recounted_windows = protocol::WindowSpan{first, last}});
  }

  void Settle() {
    for (uint32_t s = 0; s < kSwitches; ++s) Tell(s, protocol::Committed{.focus_from = window_});
  }
};

TEST_F(JudgeTest, ALateOrSilentLinkCostsNoWindow) {
  Play(1, 100);
  probes_ = false;
  for (int i = 0; i < 3; ++i) {
    const Nanos sent = time_.Now() - 5 * kSecond;
    Tell(0, protocol::Pull{.sent = sent, .expires = sent + kSecond, .time_agreed = true});
    Play(1, 100);
  }
  EXPECT_EQ(Outcomes(), "====");
}

TEST_F(JudgeTest, ARecordCountsOnlyOnceItsClockIsConfirmed) {
  probes_ = false;
  Probe(0);
  Probe(1, /*delay=*/kSecond);
  Play(2, 100);
  EXPECT_EQ(Outcomes(), "cc");
  Probe(2);
  time_.RunFor(kMillisecond);
  Restart(2);
  EXPECT_EQ(Outcomes(), "==");
}

TEST_F(JudgeTest, AClockThatIsALittleOffLeavesAGap) {
  Play(1, 100);
  Restart(0, 400 * kMillisecond);
  Play(1, 100);
  Restart(0);
  switches_[1].environment->SetClockError(-400 * kMillisecond);
  Play(2, 100);
  switches_[1].environment->SetClockError(0);
  Probe(1);
  switches_[2].environment->SetClockError(200 * kMillisecond);
  Play(2, 100);
  EXPECT_EQ(Outcomes(), "=abbb=");
}

TEST_F(JudgeTest, ADriftIsTracedBackToTheLastConfirmationByMostVotes) {
  Play(2, 100);
  probes_ = false;
  Play(2, 100);
  protocol::Message wrong = protocol::ClockVerdict{time_.Now(), /*is_right=*/false};
  for (const uint32_t s : {0, 1}) switches_[s].agent->Receive({protocol::Role::kPlanner, 1}, wrong);
  Probe(0);
  Play(1, 100);
  EXPECT_EQ(Outcomes(), "=bbbb");
}

TEST_F(JudgeTest, ABootWithASlowClockChangesNoEarlierAnswer) {
  Play(4, 500);
  for (const bool is_probed : {false, true}) {
    Restart(0, -4 * kLength);
    if (is_probed) Probe(0);
    for (Window window = kFirst; window < window_; ++window) KeepIdle(0, window);
    time_.RunFor(kMillisecond);
    switches_[0].environment->SetClockError(0);
    Probe(0);
  }
  for (const std::filesystem::path& file : FilesOf(0, "dense")) {
    const std::string bytes = Must(ReadFile(file, 1 << 20));
    if (FindRecords(bytes).at(0).head.samples > 0) std::filesystem::remove(file);
  }
  EXPECT_EQ(Outcomes(), "~~~~") << "the thinner rings still have the truth";
}

TEST_F(JudgeTest, NorDoesOneThatTheClusterComesToAgreeWith) {
  Play(4, 5'000);
  Restart(0);
  for (Window window = kFirst; window < window_; ++window) KeepIdle(0, window);
  time_.RunFor(kMillisecond);
  Play(2, 100);
  EXPECT_EQ(Outcomes(), "~~~~~=") << "a window begins at the rate of the last";
}

TEST_F(JudgeTest, WindowsOfATimeThatWasDiscardedAreGaps) {
  Play(1, 100);
  KeepIdle(2, window_ + 1);
  time_.RunFor(kMillisecond);
  Restart(2);
  Probe(2);
  Play(1, 100);
  Stop(2);
  Play(1, 100);
  Restart(2);
  EXPECT_EQ(Outcomes(), "c=c");
}

TEST_F(JudgeTest, SoAreTheyIfTheSwitchRunsOnAndItsClockIsSetBack) {
  Play(2, 100);
  switches_[2].environment->SetClockError(6 * kLength);
  const Nanos ahead = switches_[2].environment->Now();
  Tell(2, protocol::Pull{.sent = ahead, .expires = kNever, .time_agreed = true});
  for (const Window window : {window_ + 6, window_ + 7}) KeepIdle(2, window);
  time_.RunFor(kMillisecond);
  switches_[2].environment->SetClockError(0);
  Play(5, 100);
  Stop(2);
  Play(3, 100);
  Restart(2);
  EXPECT_EQ(Outcomes(), "=ccc===ccc");
}

TEST_F(JudgeTest, TransitIsAGapInAllWindowsOfAResultInAnyOrder) {
  Play(120, 10);
  Name(1, window_ - 2, window_ - 2);
  Name(1, kFirst + 1, window_ - 5);
  Tell(0, protocol::Pull{.recounted = kFirst});
  Settle();
  time_.RunFor(kMillisecond);
  for (uint32_t s = 0; s < kSwitches; ++s) Restart(s);
  EXPECT_EQ(Outcomes(), "a" + std::string(115, 'b') + "==b=");
}

TEST_F(JudgeTest, TransitGoesOnUntilALaterResultShowsNone) {
  Play(2, 100);
  Name(1, kFirst + 1, kFirst + 1);
  Settle();
  Play(2, 100);
  EXPECT_EQ(Outcomes(), "=bbb");
  Settle();
  EXPECT_EQ(Outcomes(), "=b==");
  Tell(0, protocol::Pull{.recounted = kFirst + 2, .recounted_windows = {{kFirst + 2, kFirst + 3}}});
  Play(1, 100);
  EXPECT_EQ(Outcomes(), "=baa=") << "it was over by the end of that long window";
}

TEST_F(JudgeTest, TransitGoesOnWhileNobodyAsksTheSwitch) {
  switches_[1].options.may_recount = true;
  Restart(1);
  const auto play = [&](bool is_in_time, bool has_transit) {
    Play(1, 100);
    const Nanos expires = is_in_time ? kNever : 0;
    Tell(1, protocol::Pull{.window = window_ - 1, .expires = expires, .turns = {{}}});
    if (has_transit) Name(1, window_ - 1, window_ - 1);
    Settle();
  };
  for (const int unasked : {1, 4}) {
    play(/*is_in_time=*/true, /*has_transit=*/true);
    for (int i = 0; i < unasked; ++i) play(/*is_in_time=*/false, /*has_transit=*/false);
    for (int i = 0; i < 2; ++i) play(/*is_in_time=*/true, /*has_transit=*/false);
  }
  Play(3, 100);  // It is over, so this silence costs nothing.
  play(/*is_in_time=*/true, /*has_transit=*/true);
  Play(3, 100);
  time_.RunFor(kMillisecond);
  Restart(1);
  EXPECT_EQ(Outcomes(), "bbb=bbbbbb====bbbb") << "a window closes before it is asked about";
}

TEST_F(JudgeTest, KnownBugTransitInALongWindowThatIsOpenIsNotExact) {
  switches_[1].options.may_recount = true;
  Restart(1);
  Play(4, 100);
  const std::string early = Outcomes();
  Name(1, kFirst, kFirst + 9);
  KNOWN_BUG(EXPECT_EQ(early, Outcomes()));
}

TEST_F(JudgeTest, AQuestionWaitsForTheLiveResultsOfItsLastWindow) {
  switches_[1].options.may_recount = true;
  Restart(1);
  Play(1, 100);
  Tell(1, protocol::Pull{.window = kFirst, .turns = {{}}});
  time_.After(kSecond, [this] { Name(1, kFirst, kFirst); });
  time_.After(kSecond + kMillisecond, [this] { Settle(); });
  EXPECT_EQ(Outcomes(), "b");
  EXPECT_LT(time_.Now(), window_ * kLength + 2 * kSecond);
}

TEST_F(JudgeTest, AVerdictHoldsThoughTheDiskRefusesIt) {
  Play(2, 100);
  const std::filesystem::path folder = switches_[1].options.place.folder;
  std::filesystem::rename(folder, folder_.path() / "away");
  std::filesystem::create_symlink(folder, folder);
  Name(1, kFirst, kFirst);
  time_.RunFor(kMillisecond);
  std::filesystem::remove(folder);
  std::filesystem::rename(folder_.path() / "away", folder);
  Settle();
  EXPECT_EQ(Outcomes(), "b=");
  Play(1, 100);
  Restart(1);
  EXPECT_EQ(Outcomes(), "b==");
}

TEST_F(JudgeTest, ARoutersCountersConfirmOrRefuteEarlierWindows) {
  switches_[0].options.is_sampled = true;
  Restart(0);
  samples_ = {.unit = 1, .one_in = 2};
  Play(4, 100);
  samples_->earlier = {kFirst, kFirst + 3, kFirst + 1, 1'000, kFirst + 3};
  Play(1, 100);
  std::string told;
  for (const query::Result& result : Ask({query::CompileBody(kVictimsSources), kFirst})) {
    told += !result.partial.empty()                            ? "short "
            : !MissingIn(result).empty()                       ? "unusable "
            : result.sampled && result.sampled->unchecked == 0 ? "checked "
                                                               : "unchecked ";
  }
  EXPECT_EQ(told, "checked short short unusable unchecked ");
}

TEST_F(JudgeTest, RecordsOfTheFirstVersionOpenAndCanBeRefuted) {
  Play(3, 100);
  for (const std::filesystem::path& file : FilesOf(0)) {
    const std::string bytes = Must(ReadFile(file, 1 << 20));
    std::ofstream out(file);
    for (FoundRecord& record : FindRecords(bytes)) {
      record.head.stint = 0;
      const std::string head = proto::Encode(record.head);
      const std::array<uint64_t, 2> framing = {head.size(), HashBytes(head)};
      out << "NPRECORD\x01";
      out.write(reinterpret_cast<const char*>(framing.data()), sizeof framing);
      out << head << record.body;
    }
  }
  EXPECT_EQ(Outcomes(), "===");
  Name(0, kFirst + 1, kFirst + 1);
  time_.RunFor(kMillisecond);
  Restart(0);
  EXPECT_EQ(Outcomes(), "=a=");
}

TEST_F(JudgeTest, KnownBugASwitchThatNeverReturnsAfterARestoreIsNamed) {
  Play(1, 100);
  Stop(2);
  members_.switches.pop_back();
  undone_ = {{kFirst, kFirst}};
  const query::Result result = Ask({query::CompileBody(kVictimsSources), kFirst}).at(0);
  KNOWN_BUG(EXPECT_FALSE(result.IsExact()));
}

// Each switch has spells of one fault each, with calm windows between them.
class FaultyPastTest : public RecordingsTest, public testing::WithParamInterface<int> {
 protected:
  enum Fault : uint8_t { kNone, kDown, kSetClock, kBootClock, kTransit, kAtSpare, kUndone, kKinds };
  struct Spell {
    Fault fault = kNone;
    Window first = 0;
    Window last = -1;
    Nanos error = 0;
    bool is_drained = false;
  };

  void BeginSpell(uint32_t s, Spell& spell) {
    spell = {static_cast<Fault>(dice_.Below(kKinds)), window_, window_ + dice_.Below(4)};
    if (spell.fault == kSetClock || spell.fault == kBootClock)
      spell.error = dice_.Pick({-2 * kLength, -kLength, -kSecond / 3, kSecond / 3, 5 * kLength});
    spell.is_drained = (spell.fault == kBootClock || spell.fault == kDown) && dice_.Percent(50);
    if (spell.is_drained) drains_.push_back({topology_.switches[s].name, spell.first, spell.last});
    if (spell.fault == kDown) Stop(s);
    if (spell.fault == kBootClock) Restart(s, spell.error);
    if (spell.fault == kSetClock) switches_[s].environment->SetClockError(spell.error);
    if (spell.fault != kAtSpare && spell.fault != kUndone) return;
    members_.switches[s].terms.back().last = spell.first - 1;
    members_.switches[s].terms.push_back({spell.last + 1});
    if (spell.fault == kAtSpare) {
      members_.switches.push_back({"spare", {{spell.first, spell.last}}});
      members_.topology.switches.push_back(topology_.switches[s]);
    } else if (dice_.Percent(50)) {
      undone_.push_back({spell.first, spell.last});
    }
  }

  void EndSpell(uint32_t s, const Spell& spell) {
    if (spell.fault == kDown || (spell.error != 0 && dice_.Percent(50))) Restart(s);
    switches_[s].environment->SetClockError(0);
    if (spell.fault == kTransit)
      Tell(s, protocol::Pull{.recounted_windows = protocol::WindowSpan{spell.first, spell.last}});
  }

  // With a wrong clock or with transit, it also counts packets that are not this window's.
  void Count(uint32_t s, const Spell& spell) {
    const bool is_faulty = window_ <= spell.last && spell.fault != kNone && spell.fault != kUndone;
    const bool is_drained = is_faulty && spell.is_drained;
    for (batch_->Clear(); !is_drained && batch_->size < 30;) {
      packets_.push_back({s, window_ * kLength, Draw()});
      batch_->Add(window_ * kLength, packets_.back().packet, {});
    }
    if (is_faulty && !is_drained) named_[window_].push_back(topology_.switches[s].name);
    if (spell.fault != kNone && window_ <= spell.last + 1) touched_.insert({window_ - 1, window_});
    Agent* agent = switches_[s].agent.get();
    if (agent == nullptr) return;
    for (int i = 0; is_faulty && i < 30; ++i) batch_->Add(window_ * kLength, Draw(), {});
    if (is_faulty && spell.fault == kAtSpare) batch_->Clear();
    agent->Begin();
    agent->Take(*batch_, 0);
    agent->Keep(window_ + (is_faulty ? spell.error / kLength : 0), /*is_whole=*/true);
  }

  std::map<Window, std::vector<std::string>> named_;  // As live results would.
  std::set<Window> touched_;                          // By a fault, or next to one.
};

TEST_P(FaultyPastTest, HoldsTheTruthAndNamesWhatLiveResultsDid) {
  dice_ = Dice(GetParam());
  Start(/*samples_per_window=*/1'000);
  for (uint32_t s = 0; s < kSwitches; ++s) {
    members_.switches[s].address = switches_[s].options.address = topology_.switches[s].name;
    Restart(s);
  }
  std::array<Spell, kSwitches> spells;
  for (; window_ < kFirst + 50; ++window_) {
    for (uint32_t s = 0; s < kSwitches; ++s) {
      if (window_ == spells[s].last + 1) EndSpell(s, spells[s]);
      if (window_ > std::max(spells[s].last, kFirst) + 1 && window_ < kFirst + 42 &&
          dice_.Percent(12))
        BeginSpell(s, spells[s]);
      const bool is_cut_off =
          window_ <= spells[s].last && (spells[s].fault == kAtSpare || dice_.Percent(50));
      if (switches_[s].agent && !is_cut_off) Probe(s);
      Tell(s, protocol::Committed{.focus_from = window_});
    }
    time_.RunUntil((window_ + 1) * kLength);
    for (uint32_t s = 0; s < kSwitches; ++s) Count(s, spells[s]);
    time_.RunFor(kMillisecond);
  }
  for (uint32_t s = 0; s < kSwitches; ++s) Restart(s);
  const std::vector<query::Result> results = Checked("packets | reduce n = count() by switch");
  ASSERT_EQ(results.size(), 50);
  for (const query::Result& result : results) {
    EXPECT_THAT(MissingIn(result), testing::IsSupersetOf(named_[result.window])) << result.window;
    EXPECT_TRUE(touched_.contains(result.window) || result.IsExact()) << result.window;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, FaultyPastTest, testing::Range(0, 60));

}  // namespace
}  // namespace needlepoint::past
