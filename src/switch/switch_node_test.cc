#include "switch/switch_node.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "emulator/test_programs.h"
#include "packet/memory_source.h"
#include "packet/test_packets.h"
#include "program/periods.h"
#include "runtime/virtual_time.h"
#include "store/memory_store.h"
#include "store/plan_relay.h"

namespace needlepoint::switches {
namespace {

using protocol::NodeId;
using protocol::Role;
using State = program::Section::State;

constexpr Nanos kLength = emulator::kTestWindow;
constexpr Window kFirst = 10'000;
constexpr int kWindows = 30;
constexpr uint64_t kPacketsPerWindow = 30;
constexpr Nanos kHour = 3'600 * kSecond;
constexpr uint32_t kHost = 7;

struct Faults {
  uint64_t lost = 0;
  uint64_t dropped = 0;
  uint64_t shed = 0;
  uint64_t carried_over = 0;
  absl::Status error;
  bool can_wait = false;
  int reads = 0;
  TransitSample* sample = nullptr;
  std::vector<std::string> down_links;
  std::vector<std::string> doubts;
};

class FaultySource : public PacketSource {
 public:
  FaultySource(std::unique_ptr<PacketSource> source, Faults& faults)
      : source_(std::move(source)), faults_(faults) {}
  void SkipTo(Nanos time) override { source_->SkipTo(time); }
  void ShedUntil(Nanos time) override { shed_until_ = time; }
  absl::Status Read(Nanos until, PacketBatch& batch) override {
    ++faults_.reads;
    while (source_->Read(std::min(until, shed_until_), batch).ok() && batch.size > 0) {
      faults_.dropped += batch.size;
      faults_.shed += batch.size;
    }
    return faults_.error.ok() ? source_->Read(until, batch) : faults_.error;
  }
  void SampleInto(TransitSample* sample) override { faults_.sample = sample; }
  uint64_t Lost() override { return faults_.lost += faults_.doubts.size(); }
  std::vector<std::string> TakeDoubts() override { return faults_.doubts; }
  std::vector<std::string> DownLinks() const override { return faults_.down_links; }
  uint64_t Dropped() const override { return faults_.dropped; }
  uint64_t Shed() const override { return faults_.shed; }
  uint64_t CarriedOver() const override { return faults_.carried_over; }
  bool CanWait() const override { return faults_.can_wait; }

 private:
  std::unique_ptr<PacketSource> source_;
  Faults& faults_;
  Nanos shed_until_ = 0;
};

class FlakyStore : public store::MemoryStore {
 public:
  using MemoryStore::MemoryStore;
  void Run(store::Txn txn, std::function<void(absl::StatusOr<store::TxnResult>)> done) override {
    MemoryStore::Run(std::move(txn), [this, done = std::move(done)](auto result) {
      done(reachable ? std::move(result) : absl::UnavailableError("no route"));
    });
  }
  bool reachable = true;
};

// Offloaded work takes as long as `time_spent` rises by it, if that is set.
class CostlyEnvironment : public runtime::VirtualEnvironment {
 public:
  using VirtualEnvironment::VirtualEnvironment;
  void Offload(std::function<void()> work, std::function<void()> done) override {
    if (!time_spent) return VirtualEnvironment::Offload(std::move(work), std::move(done));
    const Nanos before = time_spent();
    work();
    After(time_spent() - before, std::move(done));
  }
  void OffloadApart(size_t lane, std::function<void()> work, std::function<void()> done) override {
    ++woken[lane];
    if (!wakes_after.contains(lane)) return Offload(std::move(work), std::move(done));
    After(wakes_after[lane], [=, this] { Offload(work, done); });
  }

  std::function<Nanos()> time_spent;
  std::map<size_t, int> woken;  // By lane, like the next.
  std::map<size_t, Nanos> wakes_after;
};

// Windows and times count from kFirst.
class SwitchNodeTest : public testing::Test {
 protected:
  SwitchNodeTest() {
    std::vector<MemoryPacket> packets;
    for (Nanos at = 0; at < kWindows * kLength; at += kLength / kPacketsPerWindow) {
      packets.push_back({0, kFirst * kLength + at, emulator::TcpTo(kHost)});
    }
    traffic_ = MemoryTraffic(emulator::kTestTopology, kLength, packets);
    cluster_ = {.topology = traffic_.topology, .timeline = {{{kFirst, kNever}}}};
  }

  void Publish(Window from, uint64_t view = 0, uint32_t cells = 4) {
    program::Program program =
        emulator::ProgramOf({emulator::CountBy({{Field::kIpDst}}, {.cells = cells, .pins = 1})});
    program.views[0].id = view;
    Publish(from, program);
  }
  void Publish(Window from, const program::Program& program) {
    plan::Plan plan{kFirst + from, *emulator::Placed(program)};
    plan.members = members_;
    const store::Publication publication =
        store::PreparePlan(plan, {}, head_ ? &*head_ : nullptr, from + 100);
    for (const store::Txn& txn : publication.body) ASSERT_TRUE(database_.Apply(txn).ok());
    ASSERT_TRUE(database_.Apply(publication.commit)->succeeded);
    head_ = publication.head;
    head_->published = database_.revision();
  }

  Lanes Open(Faults& faults) const {
    Lanes lanes = *traffic_.open(0);
    lanes[0] = std::make_unique<FaultySource>(std::move(lanes[0]), faults);
    return lanes;
  }

  void Start(int workers = 1) {
    const OpenLanes open = [this] { return Open(faults_); };
    relay_.Start();
    plans_.Start();
    node_.emplace(cluster_, 0, environment_, plans_, *open(), workers, open);
    if (live_) node_->WatchClock([this] { return time_.Now(); });
    node_->SlowDown(delay_);
    node_->Start();
  }

  void RunTo(double windows) {
    time_.RunUntil(kFirst * kLength + static_cast<Nanos>(windows * kLength));
  }
  void Tell(protocol::Message message) {
    (answering_ ? *answering_ : *node_).Receive({Role::kStream, 0}, std::move(message), 0);
  }

  void Pull(Window window, Nanos lifetime, uint64_t view = 0) {
    const program::Ask ask{
        .view = view, .window = kFirst + window, .limit = 1, .summary = true, .cutoff = 0};
    Tell(protocol::Pull{
        ++pulls_, kFirst + window, time_.Now(), time_.Now() + lifetime, {ask}, {{1, 2}}});
  }
  program::Section Read(Window window, uint64_t view = 0) {
    sent_.clear();
    Pull(window, kSecond, view);
    time_.RunFor(0);
    return std::get<protocol::Report>(sent_.at(0)).sections.at(0);
  }

  // A letter for each window: Complete, Partial or Unknown.
  std::string States(Window first, Window last) {
    std::string states;
    for (Window window = first; window <= last; ++window) {
      const program::Section section = Read(window);
      const uint64_t packets = section.summary ? section.summary->packets : 0;
      EXPECT_LE(packets, kPacketsPerWindow);
      EXPECT_TRUE(section.state != State::kComplete || packets == kPacketsPerWindow);
      states += "CPU"[static_cast<int>(section.state)];
    }
    return states;
  }

  runtime::VirtualTime time_{kFirst * kLength - kSecond};
  std::vector<protocol::Message> sent_;
  CostlyEnvironment environment_{time_, [this](NodeId, protocol::Message message) {
                                   if (!relay_.Receive({Role::kSwitch, 0}, message))
                                     sent_.push_back(std::move(message));
                                 }};
  runtime::VirtualEnvironment relay_environment_{time_, [this](NodeId, protocol::Message message) {
                                                   environment_.After(
                                                       0, [this, message] { Tell(message); });
                                                 }};
  store::MemoryDatabase database_;
  FlakyStore store_{relay_environment_, database_};
  store::PlanRelay relay_{store_, relay_environment_};
  PlanSubscriber plans_{environment_, {.stream_nodes = 1}, 0};
  std::optional<store::PlanHead> head_;
  uint64_t pulls_ = 0;
  bool live_ = false;
  DelayByWindow delay_;
  plan::Members members_ = plan::FirstMembers({.switches = {{"s", 0}}, .sites = {"s"}}, 0);
  Faults faults_;
  Traffic traffic_;
  runtime::Cluster cluster_;
  std::optional<SwitchNode> node_;
  SwitchNode* answering_ = nullptr;  // In its place.
};

TEST_F(SwitchNodeTest, ReportsItsLatestLinkToFailFromLevel3On) {
  const auto reported = [this](Window window, std::vector<std::string> down) {
    faults_.down_links = std::move(down);
    RunTo(static_cast<double>(window) + 1.5);
    Read(window);
    return std::get<protocol::Report>(sent_.at(0)).link_down_since;
  };
  members_.level = 2;
  Publish(0);
  members_.level = 3;
  Publish(3);
  Start();
  RunTo(1.5);
  EXPECT_EQ(reported(1, {"a"}), std::nullopt);
  EXPECT_EQ(reported(3, {"a"}), kFirst + 1);
  EXPECT_EQ(reported(5, {"a", "b"}), kFirst + 4);
  EXPECT_EQ(reported(6, {"a"}), kFirst + 1);
  EXPECT_EQ(reported(7, {}), std::nullopt);
}

TEST_F(SwitchNodeTest, SaysWhyAndSinceWhenItLacksTheSamePartOfEachWindow) {
  members_.level = 4;
  live_ = true;
  Publish(0);
  Start();
  RunTo(1.5);
  faults_.doubts = {"a is down", "b is down"};
  faults_.down_links = {"a", "b"};
  RunTo(2.5);
  EXPECT_THAT(node_->Problems(), testing::IsEmpty());
  RunTo(4.5);
  EXPECT_TRUE(Read(2).steady && Read(3).steady);
  faults_.doubts.pop_back();
  faults_.down_links.pop_back();
  RunTo(6.5);
  EXPECT_FALSE(Read(4).steady);
  EXPECT_TRUE(Read(5).steady);
  EXPECT_THAT(node_->Problems(),
              testing::ElementsAre(testing::EndsWith(fmt::format("{}: a is down.", kFirst + 1))));
}

TEST_F(SwitchNodeTest, GivesNoCountOfAWindowThatHasCountedCopies) {
  members_.level = 4;
  Publish(0);
  Start();
  for (const double at : {1.5, 2.5}) {
    RunTo(at);
    for (uint32_t i = 0; i < 100; ++i)
      faults_.sample->Add(time_.Now(), FrameOf(NumberedPacket(2 + i / 2, false).Bytes()));
  }
  RunTo(3.5);
  EXPECT_THAT(node_->Problems(), testing::ElementsAre(testing::HasSubstr("shows packets twice")));
  RunTo(4.5);
  EXPECT_EQ(States(0, 3), "CUPC");
  EXPECT_THAT(node_->Problems(), testing::IsEmpty());
}

// View 0 counts for four windows at a time, and is kept for another four.
class LongTableSwitchTest : public SwitchNodeTest {
 protected:
  void PublishLong(Window from, uint32_t short_cells = 4, uint32_t long_cells = 4) {
    program::Program program =
        emulator::ProgramOf({emulator::CountBy({{Field::kIpDst}}, {.cells = long_cells}),
                             emulator::CountBy({{Field::kIpDst}}, {.cells = short_cells})});
    program.tables[0].period = {4};
    program.tables[0].periods_kept = 1;
    Publish(from, program);
  }

  // The state's letter, and the packets in windows' worths.
  std::string Counted(Window window) {
    const program::Section section = Read(window);
    return fmt::format("{}{}", "CPU"[static_cast<int>(section.state)],
                       section.summary ? section.summary->packets / kPacketsPerWindow : 0);
  }
};

TEST_F(LongTableSwitchTest, CountsOnUnderAnyProgramThatHasItUnchanged) {
  PublishLong(0);
  PublishLong(2, /*short_cells=*/8);
  PublishLong(5, 8, /*long_cells=*/8);
  Start();
  RunTo(12.01);
  EXPECT_EQ(Counted(2) + Counted(3) + Counted(7) + Counted(11), "U0C4P3C4");
  EXPECT_EQ(Read(3, 1).summary.value().packets, kPacketsPerWindow);
}

TEST_F(LongTableSwitchTest, IsPartialAfterARestartOrALoss) {
  PublishLong(0);
  RunTo(2);
  Start();
  RunTo(4.5);
  faults_.lost = 1;
  RunTo(8.5);
  faults_.dropped = 5;
  RunTo(16.01);
  EXPECT_EQ(Counted(3) + Counted(7) + Counted(11) + Counted(15), "P2P4P4C4");
  EXPECT_EQ(Read(7).dropped, std::nullopt);
  EXPECT_EQ(Read(11).dropped, 5);
}

TEST_F(LongTableSwitchTest, AnInterfaceHadPacketsBeforeTheFirstWindow) {
  cluster_.timeline = {{{kFirst + 1}}};
  live_ = true;
  PublishLong(1);
  Start();
  RunTo(8.01);
  EXPECT_EQ(Counted(3) + Counted(7), "P3C4");
}

TEST_F(LongTableSwitchTest, OutlivesItsWindowsSnapshotForPrevious) {
  PublishLong(0);
  Start();
  RunTo(8.01);
  Tell(protocol::Committed{.oldest_needed = kFirst + 7});
  EXPECT_EQ(Counted(3), "C4");
  EXPECT_EQ(Read(3, 1).state, State::kUnknown);
  Tell(protocol::Committed{.oldest_needed = kFirst + 8});
  EXPECT_EQ(Counted(3) + Counted(7), "U0C4");
}

TEST_F(LongTableSwitchTest, ComesWithASampleOfAllItsWindowsUnlessTheNodeHasThat) {
  members_.level = 4;
  PublishLong(0);
  Start();
  const std::string frame = absl::HexStringToBytes(
      "020000000001020000000002080045000018123400004011"
      "0000c0000201c0000202aaaabbbb");
  for (const double at : {0.5, 2.5, 4.5}) {
    RunTo(at);
    faults_.sample->Add(time_.Now(), {.bytes = frame, .wire_length = 60});
  }
  RunTo(8.01);
  Tell(protocol::Committed{.oldest_needed = kFirst + 7});
  const auto sizes = [&](uint64_t view, std::vector<protocol::WindowSpan> known) {
    const program::Ask now{.view = view, .window = kFirst + 7};
    const program::Ask previous{.view = view, .window = kFirst + 3};
    protocol::Pull pull{++pulls_, now.window, time_.Now(), kNever, {now, previous, now}, {{3, 9}}};
    pull.has_long_samples = std::move(known);
    Tell(pull);
    time_.RunFor(0);
    std::string text;
    const auto& samples = std::get<protocol::Report>(sent_.back()).long_samples;
    for (const auto& [span, marks] : samples.value_or(std::vector<protocol::LongSample>()))
      text += fmt::format("{}-{}:{} ", span.first - kFirst, span.last - kFirst,
                          PacketMarks::Unpack(marks).value().by_port.at(0).size());
    return text;
  };
  EXPECT_EQ(sizes(0, {}), "4-7:1 0-3:2 ");
  EXPECT_EQ(sizes(0, {{kFirst + 4, kFirst + 7}}), "0-3:2 ");
  EXPECT_EQ(sizes(1, {}), "");
}

class RunningSwitchTest : public SwitchNodeTest {
 protected:
  RunningSwitchTest() {
    Publish(0);
    Start();
  }
};

TEST_F(RunningSwitchTest, IsCompleteFromTheFirstWindow) {
  RunTo(3.01);
  EXPECT_EQ(States(-1, 2), "UCCC");
  EXPECT_GE(node_->packets(), 3 * kPacketsPerWindow);
}

TEST_F(RunningSwitchTest, QueuesWhatExceedsTheCreditAndUsesACreditOnce) {
  using enum protocol::Report::Progress;
  RunTo(1.01);
  const program::Ask loud{.window = kFirst, .limit = 5, .cutoff = 0};  // Lists one entry.
  const program::Ask quiet{.window = kFirst, .limit = 5, .cutoff = kPacketsPerWindow};
  const protocol::Pull pull{
      1, kFirst, time_.Now(), kNever, {quiet, loud, loud, quiet}, {{2, 1}, {1, 1}, {1, 1}}};
  Tell(pull);
  Tell(pull);
  time_.RunFor(0);
  ASSERT_EQ(sent_.size(), 1);
  const auto& report = std::get<protocol::Report>(sent_.back());
  ASSERT_EQ(report.sections.size(), 1);
  EXPECT_EQ(report.sections[0].ask, 1);
  EXPECT_EQ(report.turns, (std::vector{kFinished, kQueued, kFinished}));
}

TEST_F(RunningSwitchTest, ReadsLightTrafficLessOftenOnlyIfItCanWait) {
  RunTo(1);
  const int eager_reads = std::exchange(faults_.reads, 0);
  faults_.can_wait = true;
  RunTo(2.01);
  EXPECT_LT(faults_.reads, eager_reads / 4);
  EXPECT_EQ(States(0, 1), "CC");
}

TEST_F(RunningSwitchTest, HoldsAnEarlyPullUntilTheSeal) {
  RunTo(0.5);
  Pull(0, kLength);
  RunTo(0.999);
  EXPECT_TRUE(sent_.empty());
  RunTo(1.001);
  ASSERT_EQ(sent_.size(), 1);
  const auto& report = std::get<protocol::Report>(sent_[0]);
  EXPECT_EQ(report.plan_from, kFirst);
  EXPECT_EQ(report.counting_since, kFirst * kLength);
}

TEST_F(RunningSwitchTest, OtherWorkDoesNotWaitForAllThePulls) {
  RunTo(1.01);
  for (int pull = 0; pull < 10; ++pull) Pull(0, kSecond);
  size_t answered_first = 0;
  environment_.Offload([] {}, [&] { answered_first = sent_.size(); });
  time_.RunFor(0);
  EXPECT_EQ(answered_first, 1);
  EXPECT_EQ(sent_.size(), 10);
}

TEST_F(RunningSwitchTest, NeverAnswersAPullThatExpiresWhileItWaits) {
  RunTo(1.5);
  Pull(1, kSecond);
  RunTo(3);
  EXPECT_TRUE(sent_.empty());
}

TEST_F(RunningSwitchTest, SaysWhyAPullHasWaitedInVainIfItIsAskedTo) {
  RunTo(1.5);
  const Nanos expires = time_.Now() + kSecond;
  Tell(protocol::Pull{.id = 1,
                      .window = kFirst + 1,
                      .sent = time_.Now(),
                      .expires = expires,
                      .wants_excuse = true});
  RunTo(3);
  ASSERT_EQ(sent_.size(), 1);
  const auto& report = std::get<protocol::Report>(sent_[0]);
  EXPECT_TRUE(report.only_clock && report.unsealed);
  EXPECT_EQ(report.clock, expires);
}

TEST_F(RunningSwitchTest, PullsThatComeExpiredGetOneReportOfTheClock) {
  RunTo(1.5);
  const Nanos now = time_.Now();
  for (int i = 0; i < 3; ++i) Pull(0, -1);
  RunTo(3);
  ASSERT_EQ(sent_.size(), 1);
  const auto& report = std::get<protocol::Report>(sent_[0]);
  EXPECT_TRUE(report.only_clock && report.sections.empty());
  EXPECT_EQ(report.clock, now);
}

TEST_F(RunningSwitchTest, ChangesProgramOnlyAtItsBoundary) {
  RunTo(0.5);
  Publish(2, /*view=*/9);
  RunTo(3.1);
  EXPECT_EQ(States(0, 2), "CCU");
  EXPECT_EQ(Read(1, 9).state, State::kUnknown);
  EXPECT_EQ(Read(2, 9).summary.value().packets, kPacketsPerWindow);
}

TEST_F(RunningSwitchTest, APlanThatIsReplacedAfterItWasPreparedNeverRuns) {
  Publish(2, /*view=*/7);
  RunTo(1.95);
  Publish(2, /*view=*/8);
  RunTo(3.01);
  EXPECT_EQ(Read(1).summary.value().packets, kPacketsPerWindow);
  EXPECT_EQ(std::get<protocol::Report>(sent_.at(0)).plan_from, kFirst);
  EXPECT_EQ(Read(2, 7).state, State::kUnknown);
  EXPECT_EQ(Read(2, 8).summary.value().packets, kPacketsPerWindow);
}

TEST_F(SwitchNodeTest, ASwitchThatIsOutOfServiceTakesNoSample) {
  members_.level = 2;
  members_.switches[0].terms = {{0, kFirst}};
  Publish(0);
  Start();
  RunTo(0.5);
  EXPECT_NE(faults_.sample, nullptr);
  RunTo(1.5);
  EXPECT_EQ(faults_.sample, nullptr);
}

TEST_F(RunningSwitchTest, KeepsCountingWhileTheStoreIsAway) {
  RunTo(0.5);
  store_.reachable = false;
  Publish(1, /*view=*/9);
  RunTo(2.5);
  store_.reachable = true;
  RunTo(4.1);
  EXPECT_EQ(States(0, 3), "CCCU");
  EXPECT_EQ(Read(3, 9).summary.value().packets, kPacketsPerWindow);
}

TEST_F(RunningSwitchTest, AppliesFocusOnlyFromItsWindow) {
  RunTo(0.5);
  Tell(protocol::Committed{kFirst + 2, {{.tap = 0, .pins = {{kHost}}}}, kFirst});
  RunTo(3.1);
  EXPECT_FALSE(Read(1).entries.at(0).pinned);
  EXPECT_TRUE(Read(2).entries.at(0).pinned);
}

// A second node starts in window 2.
class HandoverTest : public LongTableSwitchTest {
 protected:
  explicit HandoverTest(bool with_long_table = false, bool starts_next = true) {
    with_long_table ? PublishLong(0) : Publish(0);
    Start();
    RunTo(0.5);
    Tell(protocol::Committed{kFirst + 1, {{.tap = 0, .pins = {{kHost}}}}, kFirst});
    RunTo(2.5);
    if (starts_next) StartNext();
  }

  void StartNext() {
    next_.emplace(cluster_, 0, environment_, plans_, Open(next_faults_));
    node_->ShareFocus(std::bind_front(&SwitchNode::AddFocus, &*next_));
    next_->Start();
  }

  // Gives the new node's first window.
  Window HandOver(double from, double until = 9) {
    for (int step = 0; from + step * 0.01 < until; ++step) {
      RunTo(from + step * 0.01);
      const std::optional<Offer> offer = next_->MakeOffer();
      if (!offer || !node_->Accepts(*offer)) continue;
      next_->TakeOver(offer->window, node_->Yield());
      answering_ = &*next_;
      return offer->window - kFirst;
    }
    return kNever;
  }

  Faults next_faults_;
  std::optional<SwitchNode> next_;
};

TEST_F(HandoverTest, LeavesEveryWindowCompleteAndKeepsThePins) {
  EXPECT_EQ(HandOver(2.5), 4);
  RunTo(6.1);
  EXPECT_EQ(States(0, 5), "CCCCCC");
  EXPECT_TRUE(Read(4).entries.at(0).pinned);
}

class LongHandoverTest : public HandoverTest {
 protected:
  LongHandoverTest() : HandoverTest(true) {}
};

TEST_F(LongHandoverTest, ThePeriodBeforeIsTheOldNodes) {
  EXPECT_EQ(HandOver(2.5), 4);
  RunTo(8.01);
  Tell(protocol::Committed{.oldest_needed = kFirst + 7});
  EXPECT_EQ(Counted(3) + Counted(7), "C4C4");
}

TEST_F(LongHandoverTest, WaitsForAPeriodThatTheNewNodeHasWholeUnlessItIsHurried) {
  RunTo(4.1);
  next_faults_.lost = 1;
  RunTo(5.5);
  EXPECT_TRUE(node_->Accepts(next_->MakeOffer().value(), /*hurried=*/true));
  EXPECT_EQ(HandOver(5.5), 8);
  RunTo(12.01);
  EXPECT_EQ(Counted(7) + Counted(11), "C4C4");
}

class LateHandoverTest : public HandoverTest {
 protected:
  LateHandoverTest() : HandoverTest(true, /*starts_next=*/false) {}
};

TEST_F(LateHandoverTest, WaitsForAPeriodWhoseOnlyLossCameWhileTheSwitchWasOutOfService) {
  members_.switches[0].terms = {{0, kFirst + 3}, {kFirst + 5}};
  PublishLong(4);
  RunTo(4.1);
  faults_.lost = 1;
  RunTo(5.5);
  StartNext();
  EXPECT_EQ(HandOver(5.5), 8);
  EXPECT_EQ(Read(7, program::MarkOfAbsence(kFirst + 4)).state, State::kComplete);
}

TEST_F(HandoverTest, WaitsForAWindowInWhichTheNewNodeLostNothing) {
  RunTo(4.1);
  next_faults_.lost = 1;
  EXPECT_EQ(HandOver(4.1, 5.1), kNever);
  next_faults_.dropped = 1;
  EXPECT_EQ(HandOver(5.1), 6);
  RunTo(7.1);
  EXPECT_EQ(States(3, 6), "CCCC");
}

TEST_F(HandoverTest, DoesNotWaitIfBothNodesLosePackets) {
  RunTo(4.1);
  faults_.lost = next_faults_.lost = 1;
  EXPECT_EQ(HandOver(4.1), 4);
  RunTo(6.1);
  EXPECT_EQ(States(3, 5), "CPC");
}

TEST_F(HandoverTest, WaitsForABoundaryThatTheSamePacketsHaveCrossed) {
  faults_.carried_over = 77;
  EXPECT_EQ(HandOver(2.5, 5), kNever);
  next_faults_.carried_over = 77;
  EXPECT_EQ(HandOver(5), 5);
}

TEST_F(HandoverTest, RefusesAnOfferOfAnotherWindowOrAnOlderPlan) {
  RunTo(4.5);
  const Offer offer = next_->MakeOffer().value();
  EXPECT_TRUE(node_->Accepts(offer));
  EXPECT_FALSE(node_->Accepts({offer.window, offer.plan_from - 1, offer.spans}));
  RunTo(5.5);
  EXPECT_FALSE(node_->Accepts(offer));
}

TEST_F(RunningSwitchTest, KeepsSnapshotsUntilTheyAreReleased) {
  RunTo(9.1);
  EXPECT_EQ(States(0, 3), "CCCC");
  Tell(protocol::Committed{.oldest_needed = kFirst + 2});
  EXPECT_EQ(States(0, 3), "UUCC");
}

TEST_F(RunningSwitchTest, LostPacketsMakeTheWindowPartial) {
  RunTo(1.5);
  faults_.lost = 1;
  RunTo(3.1);
  EXPECT_EQ(States(0, 2), "CPC");
}

TEST_F(RunningSwitchTest, ALossBeforeTheFirstWindowDoesNotCount) {
  RunTo(-0.1);
  EXPECT_GT(faults_.reads, 0);
  faults_.lost = 1;
  RunTo(2.1);
  EXPECT_EQ(States(0, 1), "CC");
}

TEST_F(RunningSwitchTest, ALossAtTheStartOfTheFirstWindowCounts) {
  RunTo(-0.0001);
  faults_.lost = 1;
  RunTo(2.1);
  EXPECT_EQ(States(0, 1), "PC");
}

TEST_F(RunningSwitchTest, ALossSeenAtTheBoundaryMayBeOfEitherWindow) {
  RunTo(1.9999);
  faults_.lost = 1;
  RunTo(4.1);
  EXPECT_EQ(States(0, 3), "CPPC");
}

TEST_F(RunningSwitchTest, CountedDropsBoundEachWindowThatTheyMayBeOf) {
  RunTo(0.5);
  faults_.dropped = 5;
  RunTo(0.9999);
  faults_.dropped += 7;
  RunTo(3.5);
  faults_.dropped += 1;
  faults_.lost = 1;
  RunTo(4.1);
  EXPECT_EQ(States(0, 3), "PPCP");
  EXPECT_EQ(Read(0).dropped, 12);
  EXPECT_EQ(Read(1).dropped, 7);
  EXPECT_EQ(Read(3).dropped, std::nullopt);
}

TEST_F(RunningSwitchTest, RecoversFromAReadError) {
  RunTo(1.5);
  faults_.error = BadInput("unplugged");
  RunTo(1.6);
  faults_.error = absl::OkStatus();
  RunTo(4.1);
  EXPECT_EQ(States(0, 3), "CPPC");
  EXPECT_EQ(node_->status(), BadInput("unplugged"));
}

TEST_F(RunningSwitchTest, CatchesUpAfterAShortPause) {
  RunTo(0.7);
  environment_.Pause();
  RunTo(1.5);
  environment_.Resume();
  RunTo(2.1);
  EXPECT_EQ(States(0, 1), "CC");
}

TEST_F(SwitchNodeTest, ASlowSwitchSealsLateAndLosesNothing) {
  delay_ = [](Window window) { return window == kFirst + 1 || window == kFirst + 2 ? kLength : 0; };
  faults_.can_wait = true;
  Publish(0);
  Start();
  for (const auto& [window, sealed] : {std::pair{0, 1}, {1, 3}, {2, 4}, {4, 5}}) {
    sent_.clear();
    Pull(window, 3 * kLength);
    RunTo(sealed - 0.001);
    EXPECT_THAT(sent_, testing::IsEmpty()) << window;
    RunTo(sealed + 0.001);
    EXPECT_EQ(sent_.size(), 1) << window;
  }
  EXPECT_EQ(States(0, 4), "CCCCC");
}

TEST_F(RunningSwitchTest, KeepsNothingOfAWindowThatWasMiscounted) {
  RunTo(1.5);
  faults_.error = AsMiscount(absl::UnavailableError("two interfaces get the same frames"));
  RunTo(1.7);
  faults_.error = absl::OkStatus();
  RunTo(4.1);
  EXPECT_EQ(States(0, 3), "CUPC");
}

TEST_F(RunningSwitchTest, CatchesUpAfterAPauseOfTwoWindows) {
  RunTo(1.5);
  environment_.Pause();
  RunTo(3.5);
  environment_.Resume();
  RunTo(5.1);
  EXPECT_EQ(States(0, 4), "CCCCC");
}

TEST_F(RunningSwitchTest, AfterALongPauseCountsFromTheFirstWindowThatCanBeOnTime) {
  RunTo(1.5);
  environment_.Pause();
  RunTo(5.5);
  environment_.Resume();
  RunTo(7.1);
  EXPECT_EQ(States(0, 6), "CPUUCCC");
}

TEST_F(SwitchNodeTest, ALiveSwitchCountsWhatItDropsAndVouchesForTheNextWindow) {
  live_ = true;
  Publish(0);
  Start();
  RunTo(1.5);
  environment_.Pause();
  RunTo(4.2);
  environment_.Resume();
  RunTo(5.1);
  EXPECT_EQ(States(0, 4), "CPCCC");
  const program::Section section = Read(1);
  ASSERT_TRUE(section.dropped && section.summary);
  EXPECT_EQ(section.summary->packets + *section.dropped, kPacketsPerWindow);
}

class OverloadedSwitchTest : public SwitchNodeTest {
 protected:
  // Its packets take `cost` times as long as they took to come. Gives each window's state, and
  // checks how long after the close it was answered.
  std::string StatesAtCost(double cost, Nanos most_late) {
    constexpr Window kRun = 24;
    Publish(0);
    Start();
    environment_.time_spent = [=, this]() -> Nanos {
      return cost * kLength * node_->packets() / kPacketsPerWindow;
    };
    for (Window window = 0; window < kRun; ++window) Pull(window, kHour);
    RunTo(kRun + 2);
    EXPECT_EQ(sent_.size(), kRun);
    for (const protocol::Message& message : sent_) {
      const auto& report = std::get<protocol::Report>(message);
      EXPECT_LE(report.clock - (report.window + 1) * kLength, most_late) << report.window;
    }
    return States(0, kRun - 1);
  }
};

TEST_F(OverloadedSwitchTest, LosesOneWindowAtATime) {
  const std::string states = StatesAtCost(1.17, kLength);
  EXPECT_THAT(states, testing::MatchesRegex("(C{4,}P)+C*"));
}

TEST_F(OverloadedSwitchTest, KeepsNobodyWaitingForWindowsThatItCannotFinish) {
  EXPECT_EQ(StatesAtCost(2.3, kLength / 2), std::string(24, 'P'));
}

TEST_F(SwitchNodeTest, AWorkerWithoutACoreHoldsUpNoOtherForATenthOfAWindow) {
  Publish(0);
  Start(/*workers=*/2);
  RunTo(0.195);
  int offloads = 0;
  environment_.time_spent = [&] { return ++offloads == 2 ? kLength / 2 : 0; };
  RunTo(0.28);
  EXPECT_EQ(node_->packets(), 9);
  // A slice that grew without end would keep the switch from ever giving up a window.
  RunTo(0.65);
  EXPECT_EQ(node_->packets(), 9);
  RunTo(2.01);
  EXPECT_EQ(States(0, 1), "CC");
}

TEST_F(SwitchNodeTest, AWorkerThatNeverGotACoreHoldsUpNeitherASliceNorTheSeal) {
  Publish(0);
  Start(/*workers=*/2);
  RunTo(0.1);
  environment_.wakes_after[0] = 5 * kLength;
  for (Window window = 0; window < 4; ++window) {
    RunTo(window + 1.001);
    EXPECT_EQ(States(window, window), "C");
  }
}

TEST_F(SwitchNodeTest, WakesOneWorkerWhileThatIsEnoughAndMoreWhenItLosesItsCore) {
  faults_.can_wait = true;
  Publish(0);
  Start(/*workers=*/4);
  RunTo(0.1);
  environment_.woken.clear();
  RunTo(0.4);
  EXPECT_THAT(environment_.woken, testing::ElementsAre(testing::Key(0)));
  environment_.wakes_after[0] = kLength;
  RunTo(0.69);
  EXPECT_TRUE(environment_.woken.contains(1));
  EXPECT_GE(node_->packets(), 15);
}

TEST_F(SwitchNodeTest, ABusySwitchHasFewPacketsLeftAtTheClose) {
  std::vector<MemoryPacket> packets;
  for (Nanos at = kLength - 60 * kMillisecond; at < kLength; at += 500)
    packets.push_back({0, kFirst * kLength + at, emulator::TcpTo(kHost)});
  traffic_ = MemoryTraffic(emulator::kTestTopology, kLength, packets);
  Publish(0);
  Start();
  time_.RunUntil((kFirst + 1) * kLength - 1);
  EXPECT_GE(node_->packets(), std::ssize(packets) - 20'000);
}

TEST_F(RunningSwitchTest, AfterAMoveItVouchesForNothingUntilItIsMovedBack) {
  const auto publish = [&](Window from, std::vector<plan::Member> switches) {
    members_ = {{.switches = {switches.size(), {"s", 0}}, .sites = {"s"}}, std::move(switches)};
    Publish(from);
    RunTo(static_cast<double>(from) + 1.1);
  };
  publish(2, {{"here:1", {{0, kFirst + 1}}}, {"there:1", {{kFirst + 2}}}});
  publish(4, {{"here:1"}});  // As a restore has it.
  publish(6,
          {{"here:1", {{0, kFirst + 1}, {kFirst + 6}}}, {"there:1", {{kFirst + 2, kFirst + 5}}}});
  EXPECT_EQ(States(0, 6), "CCPPPPC");
}

TEST_F(RunningSwitchTest, AStepBackSpoilsTheWindowsThatItTouches) {
  RunTo(2.1);
  environment_.SetClockError(-kSecond);
  RunTo(4.5);
  EXPECT_EQ(States(0, 3), "CPPC");
}

class LiveSwitchTest : public SwitchNodeTest {
 protected:
  // The clock is off by `error` from the start, and by `error_at(time)` from window 3.2 on.
  std::string StatesWith(Nanos error, const std::function<Nanos(Nanos)>& error_at) {
    live_ = true;
    environment_.SetClockError(error);
    Publish(0);
    Start();
    for (int step = 0; step < 500; ++step) {
      RunTo(3.2 + step / 100.0);
      environment_.SetClockError(error_at(step * kLength / 100));
    }
    return States(1, 7);
  }
};

TEST_F(LiveSwitchTest, ForgetsWhatItCountedBeforeASlowClockWasPutRight) {
  EXPECT_EQ(StatesWith(-1'500 * kMillisecond, [](Nanos) { return 0; }), "UUUCCCC");
}

TEST_F(LiveSwitchTest, ForgetsWhatItCountedBeforeAFastClockWasPutRight) {
  EXPECT_EQ(StatesWith(2 * kLength, [](Nanos) { return 0; }), "UUUCCCC");
}

TEST_F(LiveSwitchTest, NoticesAFastSlew) {
  const auto slew = [](Nanos time) { return std::min<Nanos>(time / 12 - kSecond / 2, 0); };
  EXPECT_EQ(StatesWith(-kSecond / 2, slew), "UUUUCCC");
}

TEST_F(LiveSwitchTest, DriftAndASmallStepCostNothing) {
  const auto drift = [](Nanos time) { return 90 * kMillisecond + time / 1'000; };
  EXPECT_EQ(StatesWith(0, drift), "CCCCCCC");
}

TEST_F(RunningSwitchTest, CountsAgainSoonAfterAClockSecondsAheadIsPutRight) {
  Window window = 0;
  for (const Nanos error : {4 * kSecond, 7 * kSecond, 10 * kSecond}) {
    RunTo(window + 0.1);
    environment_.SetClockError(error);
    RunTo(window + 1.7);
    environment_.SetClockError(0);
    RunTo(window + 6.05);
    EXPECT_EQ(States(window + 2, window + 5), "CCCC") << error;
    window += 6;
  }
}

TEST_F(RunningSwitchTest, RecoversFromAClockHoursAhead) {
  RunTo(1.5);
  environment_.SetClockError(2 * kHour);
  RunTo(4.5);
  environment_.SetClockError(0);
  RunTo(6.1);
  EXPECT_EQ(States(0, 5), "CPUUPC");
}

TEST_F(RunningSwitchTest, RecoversFromAClockHoursBehind) {
  RunTo(1.5);
  EXPECT_EQ(States(0, 0), "C");
  environment_.SetClockError(-2 * kHour);
  RunTo(4.5);
  environment_.SetClockError(0);
  RunTo(6.1);
  EXPECT_EQ(States(0, 5), "PPCCCC");
}

TEST_F(SwitchNodeTest, AfterARestartDoesNotReadEarlierPackets) {
  Publish(0);
  RunTo(2.5);
  Start();
  RunTo(4.1);
  EXPECT_EQ(States(1, 3), "UPC");
  EXPECT_EQ(Read(2).summary.value().packets, kPacketsPerWindow / 2);
}

TEST_F(SwitchNodeTest, KnowsNothingUntilItHasAPlan) {
  Start();
  RunTo(1.5);
  Publish(0);
  RunTo(3.1);
  EXPECT_EQ(States(0, 2), "UCC");
}

TEST_F(SwitchNodeTest, KeepsTheOldProgramIfTheNewOneBreaksALimit) {
  cluster_.config.limits.register_read_bytes_per_second = 1'000;
  Publish(0);
  Publish(1, /*view=*/9, /*cells=*/1'000);
  Start();
  RunTo(2.1);
  EXPECT_EQ(States(0, 1), "CC");
  EXPECT_EQ(Read(1, 9).state, State::kUnknown);
}

TEST_F(SwitchNodeTest, TakesTimeToReadRegisters) {
  cluster_.config.limits.register_read_bytes_per_second = 36;  // Four cells, in one second.
  Publish(0);
  Start();
  Pull(0, 2 * kLength);
  RunTo(1.33);
  EXPECT_TRUE(sent_.empty());
  RunTo(1.34);
  EXPECT_EQ(sent_.size(), 1);
}

TEST_F(SwitchNodeTest, AnswersEachNodeOnceItsOwnTotalsAreRead) {
  cluster_.config.limits.register_read_bytes_per_second = 900;  // A cell takes 10 ms.
  program::Program program =
      emulator::ProgramOf({emulator::CountBy({{Field::kIpDst}}, {.cells = 60}),
                           emulator::CountBy({{Field::kIpSrc}}, {.cells = 30})});
  program.views[0].id = 60;
  program.views[1].id = 30;
  Publish(0, program);
  Start();
  const auto pull = [&](uint64_t id, uint32_t node, std::vector<program::Ask> asks) {
    node_->Receive(
        {Role::kStream, node},
        protocol::Pull{id, kFirst, time_.Now(), time_.Now() + 2 * kLength, std::move(asks)}, 0);
  };
  const auto answered_by = [&](double windows) {
    RunTo(windows);
    std::vector<uint64_t> ids;
    for (const auto& message : sent_) ids.push_back(std::get<protocol::Report>(message).id);
    return ids;
  };
  pull(1, 0, {{.view = 60, .window = kFirst}});
  pull(2, 0, {});  // A probe must not overtake the node's asks.
  pull(3, 1, {{.view = 30, .window = kFirst}});
  pull(4, 2, {{.view = 30, .window = kFirst}});
  EXPECT_EQ(answered_by(1.09), std::vector<uint64_t>{});
  EXPECT_EQ(answered_by(1.11), (std::vector<uint64_t>{3, 4}));
  pull(5, 0, {});
  EXPECT_EQ(answered_by(1.29), (std::vector<uint64_t>{3, 4}));
  EXPECT_EQ(answered_by(1.31), (std::vector<uint64_t>{3, 4, 1, 2, 5}));
}

TEST_F(SwitchNodeTest, DropsTheOldestSnapshotsWhenMemoryRunsOut) {
  cluster_.config.limits.agent_memory_bytes = 1'000;
  Publish(0);
  Start();
  RunTo(6.1);
  EXPECT_EQ(States(0, 5), "UUCCCC");
}

TEST_F(SwitchNodeTest, ALargeTableDoesNotTakeASmallOnesPastWithIt) {
  std::vector<MemoryPacket> packets;
  for (Nanos at = 0; at < kWindows * kLength; at += kLength / (300 + 10 * (at / kLength))) {
    packets.push_back({0, kFirst * kLength + at, emulator::TcpTo(kHost, Mix(packets.size(), 0))});
  }
  traffic_ = MemoryTraffic(emulator::kTestTopology, kLength, packets);
  cluster_.config.limits.agent_memory_bytes = 70'000;
  Publish(0, emulator::ProgramOf({emulator::CountBy({{Field::kIpDst}}, {.cells = 4}),
                                  emulator::CountBy({{Field::kIpSrc}}, {.cells = 1'024})}));
  Start();
  RunTo(20.1);
  for (Window window = 8; window < 20; ++window) EXPECT_EQ(Read(window).state, State::kComplete);
  std::string large;
  for (Window window = 8; window < 20; ++window) {
    large += Read(window, /*view=*/1).state == State::kComplete ? 'C' : 'U';
  }
  EXPECT_THAT(large, testing::MatchesRegex("U+C{5,}"));
}

TEST_F(SwitchNodeTest, UnderAConductorRunsOnlyAsFarAsItIsTold) {
  cluster_.unpaced = true;
  cluster_.timeline = {{{kFirst, kFirst + 1}, {kFirst + 5, kFirst + 9}}};
  Publish(0);
  Start();
  RunTo(20);
  EXPECT_EQ(node_->packets(), 0);
  Publish(5, /*view=*/9);
  for (int repeat = 0; repeat < 2; ++repeat) {
    sent_.clear();
    Tell(protocol::Proceed{kFirst + 5, head_->published});
    time_.RunFor(kSecond);
    ASSERT_EQ(sent_.size(), 1);
    EXPECT_EQ(std::get<protocol::Done>(sent_[0]).window, kFirst + 5);
    EXPECT_EQ(std::get<protocol::Done>(sent_[0]).packets, 3 * kPacketsPerWindow);
  }
  EXPECT_EQ(States(0, 2), "CCU");
  EXPECT_EQ(Read(5, 9).summary.value().packets, kPacketsPerWindow);
}

}  // namespace
}  // namespace needlepoint::switches
