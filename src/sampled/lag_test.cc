#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "base/known_bug.h"
#include "packet/frame_writer.h"
#include "packet/make_packet.h"
#include "sampled/exporter.h"
#include "sampled/test_sflow.h"

namespace needlepoint::sampled {
namespace {

constexpr Nanos kWindowLength = 3 * kSecond;
constexpr Window kBefore = 1'002;
constexpr Nanos kBoundary = (kBefore + 1) * kWindowLength;
constexpr uint32_t kOneIn = 100;
constexpr size_t kSamplesInDatagram = 7;
constexpr int kSeeds = 12;

// A figure for each millisecond, counted from the boundary.
using Course = std::function<double(int64_t)>;

Course Constant(double value) {
  return [=](int64_t) { return value; };
}
Course During(int64_t from, int64_t to, double value, const Course& otherwise) {
  return [=](int64_t time) { return from <= time && time < to ? value : otherwise(time); };
}

// A router that samples at random, and whose samples pass two queues.
struct Router {
  Course samples = Constant(2);
  Course capacity = Constant(1'000);  // The most that it exports.
  Course path_milliseconds = Constant(0);
  uint32_t uptime_step = 1;
  bool sends_counters = false;
};

struct Outcome {
  int64_t moved = 0;  // Samples from before the boundary that count after it.
  int64_t taken = 0;  // Before it, like the next three.
  int64_t counted = 0;
  int64_t in_doubt = 0;
  bool partial = false;
};

class LagTrial {
 public:
  LagTrial(Router router, int seed) : router_(std::move(router)), random_(seed) {}

  Outcome Run() {
    for (now_ = kBoundary - 3 * kWindowLength; now_ < kBoundary + 2 * kWindowLength;
         now_ += kMillisecond) {
      Export((now_ - kBoundary) / kMillisecond);
      for (; !path_.empty() && path_.front().first <= now_; path_.pop_front())
        exporter_.Receive(now_, path_.front().second);
      Count(now_ - kLongestSampleDelay);
    }
    return outcome_;
  }

 private:
  void Export(int64_t time) {
    const int64_t taken = std::poisson_distribution(router_.samples(time))(random_);
    packets_ += std::llround(router_.samples(time) * kOneIn);
    queued_.insert(queued_.end(), taken, WindowOf(now_, kWindowLength));
    outcome_.taken += WindowOf(now_, kWindowLength) == kBefore ? taken : 0;
    for (credit_ = std::min(credit_, 1.0) + router_.capacity(time);
         credit_ >= 1 && !queued_.empty(); --credit_) {
      const Flow flow{Prefix::V4(1), Prefix::V4(2), static_cast<uint16_t>(queued_.front())};
      queued_.pop_front();
      held_.push_back(
          FlowEntry({.sequence = ++samples_, .source_index = 1, .one_in = kOneIn, .input = 1},
                    WriteFrame(MakeTcp(flow, 0x02), "")));
      if (held_.size() == kSamplesInDatagram) Send(time);
    }
    if (router_.sends_counters && time % 1'000 == 0) held_.push_back(CountersEntry(1, packets_));
    if (time % 1'000 == 0) Send(time);
  }

  void Send(int64_t time) {
    const uint32_t uptime = (time + 100'300) / router_.uptime_step * router_.uptime_step;
    path_.emplace_back(now_ + std::llround(router_.path_milliseconds(time)) * kMillisecond,
                       Datagram(0, ++datagrams_, uptime, std::exchange(held_, {})));
  }

  void Count(Nanos until) {
    const Window window = WindowOf(until - 1, kWindowLength);
    for (exporter_.Read(until, *batch_); batch_->size > 0; exporter_.Read(until, *batch_)) {
      for (uint32_t i = 0; i < batch_->size; ++i) {
        outcome_.moved +=
            batch_->packets[i].Bits(Field::kTcpSrcPort) == kBefore && window > kBefore ? 1 : 0;
        outcome_.counted += window == kBefore ? 1 : 0;
      }
    }
    if (until % kWindowLength != 0) return;
    const WindowSamples sealed = exporter_.Describe(window);
    exporter_.SkipTo(until);
    if (window != kBefore) return;
    outcome_.in_doubt =
        std::ssize(sealed.undated) + static_cast<int64_t>((sealed.lost + sealed.missed) / kOneIn);
    outcome_.partial = sealed.partial;
  }

  const Router router_;
  std::mt19937 random_;
  Exporter exporter_{"r1", kWindowLength, {}};
  const std::unique_ptr<PacketBatch> batch_ = std::make_unique<PacketBatch>();
  Nanos now_ = 0;
  std::deque<Window> queued_;
  double credit_ = 0;
  std::vector<std::string> held_;
  std::deque<std::pair<Nanos, std::string>> path_;
  uint32_t packets_ = 0;
  uint32_t samples_ = 0;
  uint32_t datagrams_ = 0;
  Outcome outcome_;
};

void ExpectNoneMoved(const Router& router, bool may_be_partial = false) {
  for (int seed = 0; seed < kSeeds; ++seed) {
    const Outcome outcome = LagTrial(router, seed).Run();
    EXPECT_EQ(outcome.moved, 0) << seed;
    EXPECT_EQ(outcome.partial, may_be_partial) << seed;
    EXPECT_TRUE(outcome.partial || outcome.counted + outcome.in_doubt >= outcome.taken) << seed;
  }
}

TEST(Lag, MovesNoSampleWhenAnExporterSlowsDownAndCatchesUp) {
  for (const double slow : {0.3, 1.0}) {
    for (const double fast : {3.0, 1'000.0})
      ExpectNoneMoved(
          {.capacity = During(-300, 150, slow, During(150, 2'000, fast, Constant(1'000)))});
  }
}

TEST(Lag, MovesNoSampleWhenTheBacklogOfAPauseComesInBursts) {
  const Course bursts = [](int64_t time) { return time % 60 == 0 ? 200 : 0; };
  ExpectNoneMoved({.capacity = [&](int64_t time) {
    return time < -400 || time > 600 ? 1'000 : time < 20 ? 0 : bursts(time);
  }});
}

TEST(Lag, MovesNoSampleOfAnExporterThatIsAlwaysShortOfTurns) {
  const Course fits = [](int64_t time) { return time % 150 == 0 ? 1'000 : 0; };
  const Course cut_short = [](int64_t time) { return time % 40 == 10 ? 21 : 0; };
  ExpectNoneMoved({.samples = During(-20, 130, 0, Constant(0.5)), .capacity = [&](int64_t time) {
                     return time >= 0 && time < 140 ? cut_short(time) : fits(time);
                   }});
}

TEST(Lag, MovesNoSampleOfAFloodThatEndsWhileItsExporterIsSlow) {
  ExpectNoneMoved({.samples = During(-50, 9'000, 0.2, Constant(2)),
                   .capacity = During(-500, 9'000, 1, Constant(1'000))});
}

TEST(Lag, MovesNoSampleThatCountersShowToHaveWaitedBehindALimit) {
  ExpectNoneMoved({.samples = During(-700, -20, 4, Constant(0.5)),
                   .capacity = Constant(2),
                   .sends_counters = true});
}

TEST(Lag, MovesNoSampleThatWaitsInTheNetwork) {
  const Course growing = [](int64_t time) { return std::clamp((time + 5'000) / 10.0, 0.0, 400.0); };
  ExpectNoneMoved({.path_milliseconds = growing});
  ExpectNoneMoved({.path_milliseconds = During(-200, 100, 300, Constant(0)), .uptime_step = 1'000});
}

TEST(Lag, KnownBugMovesNoSampleOnAPathThatIsAlwaysSlow) {
  KNOWN_BUG(EXPECT_EQ(LagTrial({.path_milliseconds = Constant(300)}, 0).Run().moved, 0));
}

TEST(Lag, LacksAWindowWhoseLastSamplesAreStillOnTheirWay) {
  const Course growing = [](int64_t time) {
    return std::clamp((time + 5'000) / 3.0, 0.0, 1'500.0);
  };
  ExpectNoneMoved({.path_milliseconds = growing}, true);
}

TEST(Lag, TakesADriftingOrBrokenClockForNoLongDelay) {
  for (const double speed : {0.0, 0.001, 0.9, 0.999, 1.001, 10.0}) {
    PathDelay path;
    for (int tick = 0; tick < 36'000; ++tick) {
      path.Follow(100 * kMillisecond, std::llround(speed * 100 * kMillisecond));
      ASSERT_TRUE(tick < 1'300 || path.delay() < 125 * kMillisecond) << speed << " at " << tick;
    }
  }
}

// Sampling requires 12 deviations, and bounds are 1.2 times that. So 3.6 more make 1.5 times.
TEST(Lag, DoubtsFewSamplesOfARouterThatKeepsUp) {
  for (const double rate : {0.1, 0.5, 4.0}) {
    for (const Course& samples : {Constant(rate), During(-400, 9'000, rate / 4, Constant(rate)),
                                  During(0, 9'000, 4 * rate, Constant(rate))}) {
      double deviations = 0;
      for (int seed = 0; seed < kSeeds; ++seed) {
        const Router router{
            .samples = samples, .uptime_step = seed % 2 == 0 ? 1U : 1'000U, .sends_counters = true};
        const Outcome outcome = LagTrial(router, seed).Run();
        EXPECT_FALSE(outcome.partial);
        const double own = static_cast<double>(outcome.in_doubt) / std::sqrt(outcome.taken);
        EXPECT_LT(own, 3.6) << rate << ", " << seed;
        deviations += own / kSeeds;
      }
      EXPECT_LT(deviations, 2) << rate;
    }
  }
}

// As pmacct does in tests/sflow_test.py, whose traffic pauses around each boundary.
TEST(Lag, DoubtsFewSamplesOfARouterThatSendsInBatches) {
  const Course paused = [](int64_t time) { return (time + 9'100) % 3'000 < 200 ? 0 : 0.5; };
  for (int seed = 0; seed < kSeeds; ++seed) {
    const Course batches = [=](int64_t time) { return (time + 5 * seed) % 64 == 0 ? 1'000 : 0; };
    const Outcome outcome = LagTrial({.samples = paused, .capacity = batches}, seed).Run();
    EXPECT_FALSE(outcome.partial);
    EXPECT_LT(static_cast<double>(outcome.in_doubt) / std::sqrt(outcome.taken), 3.6) << seed;
  }
}

}  // namespace
}  // namespace needlepoint::sampled
