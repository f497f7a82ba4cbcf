#include "stream/node_clock.h"

#include <gtest/gtest.h>

#include "net/virtual_time.h"

namespace needlepoint::stream {
namespace {

TEST(NodeClock, IsTrustedAgainOnceHalfOfTheSwitchesAgree) {
  net::VirtualTime time(100 * kSecond);
  net::VirtualEnvironment environment(
      time, [](auto, auto) {}, 1);
  const Timing timing(3 * kSecond);
  NodeClock clock(environment, timing);
  const auto hear = [&](uint32_t index, Nanos error) {
    clock.Compare({messages::Role::kSwitch, index}, time.Now(), time.Now() + error);
  };
  hear(0, -2 * kSecond);
  hear(1, -2 * kSecond);
  hear(2, 0);
  EXPECT_FALSE(clock.Trusted());
  hear(3, 0);
  EXPECT_TRUE(clock.Trusted());
}

TEST(NodeClock, TheOnlySwitchAndOnePeerOutvoteAClockThatHasDrifted) {
  net::VirtualTime time(100 * kSecond);
  net::VirtualEnvironment environment(time);
  const Timing timing(3 * kSecond);
  NodeClock clock(environment, timing);
  const auto hear = [&](messages::Role role, Nanos error) {
    clock.Compare({role, 0}, time.Now(), time.Now() + error, true);
  };
  hear(messages::Role::kSwitch, 0);
  hear(messages::Role::kSwitch, -5 * kSecond);
  hear(messages::Role::kStream, 0);
  EXPECT_TRUE(clock.Trusted());
  hear(messages::Role::kStream, -5 * kSecond);
  EXPECT_FALSE(clock.Trusted());
}

TEST(NodeClock, OneSlowPeerHoldsANewNodeBackOnlyUntilItIsGoneOrASwitchAgrees) {
  net::VirtualTime time(100 * kSecond);
  net::VirtualEnvironment environment(time);
  const Timing timing(3 * kSecond);
  NodeClock clock(environment, timing);
  const auto run = [&](Nanos span) {
    for (; span > 0; span -= timing.tick) {
      time.RunFor(timing.tick);
      clock.Tick();
    }
  };
  const auto hear = [&](messages::Role role, Nanos error) {
    clock.Compare({role, 0}, time.Now(), time.Now() + error);
  };
  run(2 * kSecond);
  hear(messages::Role::kStream, -5 * kSecond);
  EXPECT_FALSE(clock.Trusted());
  run(7 * kSecond);
  EXPECT_TRUE(clock.Trusted());
  hear(messages::Role::kStream, -5 * kSecond);
  hear(messages::Role::kSwitch, 0);
  EXPECT_TRUE(clock.Trusted());
}

}  // namespace
}  // namespace needlepoint::stream
