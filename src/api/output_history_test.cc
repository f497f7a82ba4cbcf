// Outputs that were away for longer than the retention.
#include "api/output.h"
#include "archive/test_archives.h"
#include "net/trace_clock.h"

namespace needlepoint::api {
namespace {

class RecordingSink : public Sink {
 public:
  RecordingSink(std::map<std::string, std::vector<std::string>>& taken,
                runtime::Environment& environment)
      : taken_(taken), environment_(environment) {}

  std::string Name() const override { return "The sink"; }
  void Send(const Lines& lines, std::function<void(Outcome)> done) override {
    for (const delivery::Delivery& one : lines) taken_[one.record->query].push_back(one.line());
    environment_.After(0, std::bind_front(done, Outcome{.finished = lines.size()}));
  }
  void Refresh(bool /*is_first*/, std::function<void(absl::Status)> done) override {
    done(absl::OkStatus());
  }

 private:
  std::map<std::string, std::vector<std::string>>& taken_;
  runtime::Environment& environment_;
};

class OutputHistoryTest : public archive::ArchivesTest {
 protected:
  static constexpr delivery::Destination::Kind kResults = delivery::Destination::Kind::kPostgres;

  // The output has a position at the first window. Planner 0 leads, with nothing in its memory.
  void StayAway() {
    Start();
    const delivery::Destination to{kResults};
    ASSERT_TRUE(database_
                    .Apply({.then = {store::Put("webhooks/" + to.Id(),
                                                delivery::Position{.low = kFirst}.ToString())}})
                    .ok());
    Play(60);
    for (auto& planner : planners_) planner.reset();
    Restart(0);
    time_.RunFor(20 * kSecond);
    for (const int planner : {1, 2}) Restart(planner);
    time_.RunFor(5 * kSecond);
    ASSERT_TRUE(Node().LeadsAlerts());
    ASSERT_GT(Floor(), kFirst + 30);
  }

  void StartOutput() {
    output_.emplace(io_, Node(), delivery::Destination{kResults},
                    std::make_unique<RecordingSink>(taken_, Node().context().environment));
    output_->Start();
  }

  void ExpectOutputToGetAll() {
    StartOutput();
    time_.RunFor(60 * kSecond);
    EXPECT_EQ(taken_["a"].size(), Committed("a").size());
    EXPECT_TRUE(taken_ == (LinesByQuery{{"a", Committed("a")}, {"b", Committed("b")}}));
    EXPECT_EQ(output_->problem(), "");
  }

  // An output's pauses and its patience go by the real clock.
  void RunUntilProblem(bool is_shown) {
    const Nanos end = net::SteadyNow() + 120 * kSecond;
    while (output_->problem().empty() == is_shown && net::SteadyNow() < end) {
      time_.RunFor(kSecond);
      io_.restart();
      io_.run_for(std::chrono::milliseconds(20));
    }
  }

  net::asio::io_context io_;
  LinesByQuery taken_;
  std::optional<Output> output_;
};

TEST_F(OutputHistoryTest, TheLeadersFullDiskStopsNoOutput) {
  DiskOf(0).full = true;
  ASSERT_NO_FATAL_FAILURE(StayAway());
  ASSERT_TRUE(absl::IsUnavailable(History(0, "a").status()));
  ExpectOutputToGetAll();
}

TEST_F(OutputHistoryTest, NorDoesADiskThatHangsInARead) {
  ASSERT_NO_FATAL_FAILURE(StayAway());
  planners_[0]->environment.SetLaneTime(archive::kReadingLane, 3'600 * kSecond);
  ExpectOutputToGetAll();
}

TEST_F(OutputHistoryTest, AnOutputIsShownAsFailingWhileNoPlannerCanServeIt) {
  DiskOf(0).full = true;
  ASSERT_NO_FATAL_FAILURE(StayAway());
  for (const int planner : {1, 2}) planners_[planner].reset();
  StartOutput();
  RunUntilProblem(/*is_shown=*/true);
  EXPECT_THAT(output_->problem(), testing::HasSubstr("is failing: planner 0 is catching up"));
  Restart(1);
  RunUntilProblem(/*is_shown=*/false);
  EXPECT_EQ(output_->problem(), "");
}

}  // namespace
}  // namespace needlepoint::api
