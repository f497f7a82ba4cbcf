// A watch whose results come without a pause, as with short windows.
#include <chrono>
#include <thread>

#include "api/test_server.h"

namespace needlepoint::api {
namespace {

// Heartbeats are what opens and keeps its second stream.
TEST_F(ServerTest, AWatchThatIsNeverQuietGetsHeartbeats) {
  constexpr int kMostResults = 1'000;
  constexpr int kChecks = 3;  // One is made at a heartbeat, once a second.
  Start();
  int taken = 0;
  int checks = 0;
  const auto check = [&] {
    ++checks;
    return absl::OkStatus();
  };
  const auto take = [&](const std::string&) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    Commit({control::TestResult("q", first_ + ++taken)});
    return checks < kChecks && taken < kMostResults;
  };
  Commit({control::TestResult("q", first_)});
  ASSERT_TRUE(Connect()->Watch("results", {{"from", "oldest"}}, take, nullptr, check).ok());
  EXPECT_GE(checks, kChecks);
}

}  // namespace
}  // namespace needlepoint::api
