#include "api/output.h"
#include "base/known_bug.h"
#include "planner/test_planners.h"

namespace needlepoint::api {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// It knows an event by its kind and its victim, as in "start 192.0.2.1".
struct PickyReceiver {
  testing::Matcher<std::string> refuses = testing::Not(testing::_);
  testing::Matcher<std::string> is_away_for = testing::Not(testing::_);
  std::vector<std::string> taken;
  int reposts_of_refresh = 0;  // Each takes a tenth of a second.
  int reposted = 0;
};

class PickySink : public Sink {
 public:
  PickySink(PickyReceiver& receiver, runtime::Environment& environment)
      : receiver_(receiver), environment_(environment) {}

  std::string Name() const override { return "The sink"; }
  size_t MostLines() const override { return 1; }
  void Send(const Lines& lines, std::function<void(Outcome)> done) override {
    const auto event = nlohmann::json::parse(lines[0].line());
    const std::string name = event.value("event", "") + ' ' + event["key"].value("ip.dst", "");
    environment_.After(0, std::bind_front(done, Answer(name)));
  }
  void Refresh(bool /*is_first*/, std::function<void(absl::Status)> done) override {
    reposts_ = std::exchange(receiver_.reposts_of_refresh, 0);
    done(absl::OkStatus());
  }
  bool HasReposts() const override { return reposts_ > 0; }
  void Repost(std::function<void(absl::Status)> done) override {
    --reposts_;
    ++receiver_.reposted;
    environment_.After(100 * kMillisecond, std::bind_front(done, absl::OkStatus()));
  }
  void DropReposts() override { reposts_ = 0; }
  bool IsMisledByRepeats() const override { return HasReposts(); }

 private:
  Outcome Answer(const std::string& event) {
    if (receiver_.is_away_for.Matches(event))
      return {.failure = absl::UnavailableError("away"), .pause = 60 * kSecond};
    if (receiver_.refuses.Matches(event)) return {1, BadInput("too large"), 0, true};
    receiver_.taken.push_back(event);
    return {.finished = 1};
  }

  PickyReceiver& receiver_;
  runtime::Environment& environment_;
  int reposts_ = 0;
};

class OutputLossTest : public planner::PlannersTest {
 protected:
  void SetUp() override {
    cluster_.config.alert_end_hold = 0;
    Start();
  }

  // Each stands for the output of a new leader, so the one before must have come to a pause.
  void StartOutput(const std::string& url = "") {
    outputs_
        .emplace_back(io_, Node(), delivery::Destination{.url = url},
                      std::make_unique<PickySink>(receiver_, Node().context().environment))
        .Start();
    time_.RunFor(3 * kSecond);
  }

  void Attack(const std::vector<std::string>& victims,
              const std::vector<std::string>& queries = {"q"}) {
    std::map<std::string, int64_t> rows;
    for (const std::string& victim : victims) rows[victim] = 500;
    for (const std::string& query : queries)
      control::PutResults(database_, {control::TestResult(query, next_, rows)});
    ++next_;
    time_.RunFor(kSecond);
  }

  const std::string& Problem() const { return outputs_.back().problem(); }

  net::asio::io_context io_;  // It never runs, so an output that pauses stays so.
  PickyReceiver receiver_;
  std::deque<Output> outputs_;
  Window next_ = kFirst;
};

TEST_F(OutputLossTest, ALossStaysNamedThroughAFailureAndANewLeader) {
  receiver_ = {.refuses = "start 192.0.2.1", .is_away_for = "start 192.0.2.2"};
  StartOutput();
  Attack({"192.0.2.1"});
  Attack({"192.0.2.2"});
  const std::string loss = "The sink refused an event, which was skipped: too large.";
  EXPECT_EQ(Problem(), "The sink is failing: away. " + loss);
  EXPECT_THAT(receiver_.taken, ElementsAre("end 192.0.2.1"));
  receiver_ = {};
  StartOutput();
  EXPECT_EQ(Problem(), loss);
  EXPECT_THAT(receiver_.taken, ElementsAre("start 192.0.2.2"));
}

TEST_F(OutputLossTest, AnEventDoesNotWaitForTheReposts) {
  receiver_.reposts_of_refresh = 100;
  StartOutput();
  Attack({"192.0.2.1"});
  EXPECT_THAT(receiver_.taken, ElementsAre("start 192.0.2.1"));
  EXPECT_LT(receiver_.reposted, 50);
  time_.RunFor(10 * kSecond);
  EXPECT_EQ(receiver_.reposted, 100);
}

TEST_F(OutputLossTest, RepostsStopBeforeAnotherPlannerCanLead) {
  receiver_.reposts_of_refresh = 1'000;
  StartOutput();
  planners_[0]->store.cut_off = true;
  while (!Node(1).leadership().Leading() && !Node(2).leadership().Leading())
    time_.RunFor(10 * kMillisecond);
  const int reposted = receiver_.reposted;
  time_.RunFor(5 * kSecond);
  EXPECT_EQ(receiver_.reposted, reposted);
}

TEST_F(OutputLossTest, ARefusedEventHoldsUpNoOtherAndComesBeforeItsAlertsNext) {
  receiver_.refuses = "start 192.0.2.1";
  StartOutput();
  Attack({"192.0.2.1", "192.0.2.2"});
  EXPECT_THAT(receiver_.taken, ElementsAre("start 192.0.2.2"));
  EXPECT_THAT(Problem(),
              HasSubstr("is failing: it has refused an event, which will be posted again"));
  receiver_ = {};
  Attack({"192.0.2.2"});
  EXPECT_THAT(receiver_.taken, ElementsAre("start 192.0.2.1", "end 192.0.2.1"));
  EXPECT_THAT(Problem(), IsEmpty());
}

TEST_F(OutputLossTest, ARefusedStartDoesNotFollowTheEndThatTheLastReleasePosted) {
  receiver_ = {.refuses = testing::AnyOf("start 192.0.2.1", "end 192.0.2.2"),
               .is_away_for = "start 192.0.2.3"};
  StartOutput();
  Attack({"192.0.2.1", "192.0.2.2"});
  Attack({"192.0.2.1"});
  Attack({"192.0.2.1", "192.0.2.3"});
  Attack({"192.0.2.3"});
  // That release moves the position past the end, and knows of no refused events.
  const store::Revision last = Stored(store::PrefixRange("events/")).back().modified;
  const delivery::Position past{.low = next_, .done = last, .through = last};
  const std::string key = Stored(delivery::OutputCursors()).at(0).key;
  ASSERT_TRUE(database_.Apply({.then = {store::Put(key, past.ToString())}}).ok());
  receiver_ = {};
  StartOutput();
  EXPECT_THAT(receiver_.taken, ElementsAre("end 192.0.2.2"));
  EXPECT_THAT(Problem(), HasSubstr("refused an event, which was skipped"));
}

TEST_F(OutputLossTest, KnownBugAnOpenAlertsRefusedStartOutlastsALeaderOfTheLastRelease) {
  receiver_ = {.refuses = "start 192.0.2.1", .is_away_for = "start 192.0.2.2"};
  StartOutput();
  Attack({"192.0.2.1", "192.0.2.2"});
  const store::Revision last = Stored(store::PrefixRange("events/")).back().modified;
  const delivery::Position past{.low = next_, .done = last, .through = last};
  const std::string key = Stored(delivery::OutputCursors()).at(0).key;
  ASSERT_TRUE(database_.Apply({.then = {store::Put(key, past.ToString())}}).ok());
  receiver_ = {};
  StartOutput();
  KNOWN_BUG(EXPECT_THAT(receiver_.taken, testing::Contains("start 192.0.2.1")));
}

class SuccessorTest : public OutputLossTest, public testing::WithParamInterface<std::string> {};

TEST_P(SuccessorTest, PostsWhatWasRefused) {
  receiver_ = {.refuses = "start 192.0.2.1", .is_away_for = "start 192.0.2.3"};
  StartOutput("same");
  Attack({"192.0.2.1", "192.0.2.2", "192.0.2.3"});
  receiver_ = {};
  StartOutput(GetParam());
  EXPECT_THAT(receiver_.taken, ElementsAre("start 192.0.2.1", "start 192.0.2.3"));
  EXPECT_THAT(Problem(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Url, SuccessorTest, testing::Values("same", "other"));

class ManyRefusalsTest : public OutputLossTest {
 protected:
  void AttackWidely() {
    std::vector<std::string> victims(600);
    for (int i = 0; i < 600; ++i) victims[i] = fmt::format("10.0.{}.{}", i / 200, i % 200);
    Attack(victims, {"q", "r"});
    StartOutput();
  }
};

TEST_F(ManyRefusalsTest, AReceiverThatRefusesEverythingLosesNothing) {
  receiver_.refuses = testing::_;
  AttackWidely();
  EXPECT_THAT(Problem(), HasSubstr("is failing"));
  receiver_ = {};
  StartOutput();
  EXPECT_EQ(receiver_.taken.size(), 1'200);
  EXPECT_THAT(Problem(), IsEmpty());
}

TEST_F(ManyRefusalsTest, OneThatTakesSomeIsNotHeldUpByTheRest) {
  receiver_.refuses = testing::Not(testing::EndsWith(".99"));
  AttackWidely();
  EXPECT_EQ(receiver_.taken.size(), 6);
  EXPECT_THAT(Problem(), testing::ContainsRegex("refused 1000 events.*was skipped"));
}

TEST_F(ManyRefusalsTest, KnownBugAMendedReceiverGetsAllThatItRefused) {
  receiver_ = {.refuses = testing::Not(testing::EndsWith(".99")),
               .is_away_for = testing::StartsWith("end")};
  AttackWidely();
  Attack({});
  ASSERT_EQ(receiver_.taken.size(), 6);
  receiver_ = {.taken = receiver_.taken};
  StartOutput();
  const auto starts = std::ranges::count_if(
      receiver_.taken, [](const std::string& event) { return event.starts_with("start"); });
  ASSERT_GE(starts, delivery::kMaxRefusedEvents);
  KNOWN_BUG(EXPECT_EQ(starts, 1'200));
}

}  // namespace
}  // namespace needlepoint::api
