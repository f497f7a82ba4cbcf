#include "emulator/helpers.h"

#include <gmock/gmock.h>

#include <atomic>
#include <latch>
#include <thread>

namespace needlepoint::emulator {
namespace {

TEST(Helpers, OneThatComesLateIsNotWaitedForAndRepeatsNothing) {
  Helpers helpers;
  std::vector<size_t> done;
  const auto work = [&] { helpers.Share(3, [&](size_t job) { done.push_back(job); }); };
  EXPECT_TRUE(helpers.Join(1, work));
  EXPECT_TRUE(helpers.Join(2, work));
  EXPECT_FALSE(helpers.Join(1, work));
  EXPECT_FALSE(helpers.Join(2, work));
  EXPECT_THAT(done, testing::ElementsAre(0, 1, 2, 0, 1, 2));
}

TEST(Helpers, EachTakesAJobAndTheFirstWaitsForAll) {
  constexpr int kThreads = 4;
  Helpers helpers;
  for (uint64_t round = 1; round <= 20; ++round) {
    std::latch all_at_once(kThreads);
    std::vector<int> runs(kThreads);
    std::atomic<int> leaders = 0;
    const auto work = [&] {
      helpers.Share(kThreads, [&](size_t job) {
        all_at_once.arrive_and_wait();
        ++runs[job];
      });
      EXPECT_THAT(runs, testing::Each(1));
    };
    std::vector<std::jthread> threads(kThreads);
    for (std::jthread& thread : threads)
      thread = std::jthread([&] { leaders += helpers.Join(round, work); });
    threads.clear();
    EXPECT_EQ(leaders, 1);
  }
}

}  // namespace
}  // namespace needlepoint::emulator
