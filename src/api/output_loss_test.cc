#include "api/output.h"
#include "planner/test_planners.h"

namespace needlepoint::api {
namespace {

// It gives these outcomes in turn, and then takes every line.
class ScriptedSink : public Sink {
 public:
  explicit ScriptedSink(std::deque<Outcome>& outcomes) : outcomes_(outcomes) {}

  std::string Name() const override { return "The sink"; }
  void Send(const Lines& /*lines*/, std::function<void(Outcome)> done) override {
    const Outcome next = outcomes_.empty() ? Outcome{.finished = 1} : outcomes_.front();
    if (!outcomes_.empty()) outcomes_.pop_front();
    done(next);
  }
  void Refresh(bool /*is_first*/, std::function<void(absl::Status)> done) override {
    done(absl::OkStatus());
  }

 private:
  std::deque<Outcome>& outcomes_;
};

class OutputLossTest : public planner::PlannersTest {
 protected:
  // Each stands for the output of a new leader.
  std::string ProblemOfNewOutput() {
    Output& output = outputs_.emplace_back(io_, Node(), delivery::Destination{},
                                           std::make_unique<ScriptedSink>(outcomes_));
    output.Start();
    time_.RunFor(3 * kSecond);
    return output.problem();
  }

  net::asio::io_context io_;  // It never runs, so an output that pauses stays so.
  std::deque<Sink::Outcome> outcomes_;
  std::deque<Output> outputs_;
};

TEST_F(OutputLossTest, ALossStaysNamedThroughAFailureAndANewLeader) {
  Start();
  control::PutResults(database_,
                      {control::TestResult("q", kFirst, {{"192.0.2.1", 500}, {"192.0.2.2", 500}})});
  time_.RunFor(2 * kSecond);
  outcomes_ = {{.finished = 1, .failure = BadInput("too large")},
               {.failure = absl::UnavailableError("away"), .pause = 60 * kSecond}};
  const std::string loss = "The sink refused an event, which was skipped: too large.";
  EXPECT_EQ(ProblemOfNewOutput(), "The sink is failing: away. " + loss);
  EXPECT_EQ(ProblemOfNewOutput(), loss);
}

}  // namespace
}  // namespace needlepoint::api
