#include "stream/node_clock.h"

#include <gtest/gtest.h>

#include "runtime/virtual_time.h"

namespace needlepoint::stream {
namespace {

TEST(NodeClock, IsTrustedAgainOnceHalfOfTheSwitchesAgree) {
  runtime::VirtualTime time(100 * kSecond);
  runtime::VirtualEnvironment environment(
      time, [](auto, auto) {}, 1);
  const Timing timing(3 * kSecond);
  NodeClock clock(environment, timing);
  const auto hear = [&](uint32_t index, Nanos error) {
    clock.Compare({protocol::Role::kSwitch, index}, time.Now(), time.Now() + error);
  };
  hear(0, -2 * kSecond);
  hear(1, -2 * kSecond);
  hear(2, 0);
  EXPECT_FALSE(clock.Trusted());
  hear(3, 0);
  EXPECT_TRUE(clock.Trusted());
}

TEST(NodeClock, TheOnlySwitchAndOnePeerOutvoteAClockThatHasDrifted) {
  runtime::VirtualTime time(100 * kSecond);
  runtime::VirtualEnvironment environment(time);
  const Timing timing(3 * kSecond);
  NodeClock clock(environment, timing);
  const auto hear = [&](protocol::Role role, Nanos error) {
    clock.Compare({role, 0}, time.Now(), time.Now() + error, true);
  };
  hear(protocol::Role::kSwitch, 0);
  hear(protocol::Role::kSwitch, -5 * kSecond);
  hear(protocol::Role::kStream, 0);
  EXPECT_TRUE(clock.Trusted());
  hear(protocol::Role::kStream, -5 * kSecond);
  EXPECT_FALSE(clock.Trusted());
}

TEST(NodeClock, OneSlowPeerHoldsANewNodeBackOnlyUntilItIsGoneOrASwitchAgrees) {
  runtime::VirtualTime time(100 * kSecond);
  runtime::VirtualEnvironment environment(time);
  const Timing timing(3 * kSecond);
  NodeClock clock(environment, timing);
  const auto run = [&](Nanos span) {
    for (; span > 0; span -= timing.tick) {
      time.RunFor(timing.tick);
      clock.Tick();
    }
  };
  const auto hear = [&](protocol::Role role, Nanos error) {
    clock.Compare({role, 0}, time.Now(), time.Now() + error);
  };
  run(2 * kSecond);
  hear(protocol::Role::kStream, -5 * kSecond);
  EXPECT_FALSE(clock.Trusted());
  run(7 * kSecond);
  EXPECT_TRUE(clock.Trusted());
  hear(protocol::Role::kStream, -5 * kSecond);
  hear(protocol::Role::kSwitch, 0);
  EXPECT_TRUE(clock.Trusted());
}

}  // namespace
}  // namespace needlepoint::stream
