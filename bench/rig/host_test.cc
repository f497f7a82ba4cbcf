#include "rig/host.h"

#include <gmock/gmock.h>

#include <ctime>

namespace needlepoint::rig {
namespace {

using testing::ElementsAre;

struct ThreeHosts {
  explicit ThreeHosts(const Hardware& hardware)
      : first(hardware, 0, 0), second(hardware, 1, 0), receiver(hardware, 2, 0) {}

  void Send(Host& from, size_t bytes, Nanos at = 0) {
    from.At(at, [this, &from, bytes] {
      from.Post(receiver, 10 * kMillisecond, bytes,
                [this] { arrivals.push_back(receiver.Now() / kMillisecond); });
    });
  }

  void Run() {
    const Nanos step = receiver.hardware().step;
    Stepper stepper({{&receiver}, {&second}, {&first}}, 1);
    for (Nanos end = step; end <= kSecond; end += step) stepper.Step(end);
  }

  Host first;
  Host second;
  Host receiver;
  std::vector<int64_t> arrivals;  // In milliseconds.
};

void Compute(Nanos cpu) {
  const std::clock_t until = std::clock() + cpu * CLOCKS_PER_SEC / kSecond;
  while (std::clock() < until) {
  }
}

TEST(Host, MessagesQueueAtBothEnds) {
  constexpr size_t kBytes = 10 * 1'448 - 26;  // Ten packets, of 1 ms each.
  const Hardware hardware{.link_bits_per_second = 1'538 * 8 * 1'000};
  ThreeHosts one_sender(hardware);
  one_sender.Send(one_sender.first, kBytes);
  one_sender.Send(one_sender.first, kBytes);
  one_sender.Run();
  EXPECT_THAT(one_sender.arrivals, ElementsAre(30, 40));
  EXPECT_EQ(one_sender.first.longest_queue(), 10 * kMillisecond);
  EXPECT_EQ(one_sender.receiver.longest_queue(), 0);

  ThreeHosts two_senders(hardware);
  two_senders.Send(two_senders.first, kBytes);
  two_senders.Send(two_senders.second, kBytes);
  two_senders.Run();
  EXPECT_THAT(two_senders.arrivals, ElementsAre(30, 40));
  EXPECT_EQ(two_senders.receiver.longest_queue(), 10 * kMillisecond);
}

TEST(Host, ACutLosesMessagesAndAPauseHoldsThem) {
  ThreeHosts hosts({});
  hosts.first.CutOffUntil(50 * kMillisecond);
  hosts.receiver.CutOffUntil(20 * kMillisecond);
  hosts.receiver.PauseUntil(80 * kMillisecond);
  hosts.Send(hosts.first, 1, 40 * kMillisecond);
  hosts.Send(hosts.second, 1);
  hosts.Send(hosts.second, 1, 30 * kMillisecond);
  hosts.Send(hosts.first, 1, 100 * kMillisecond);
  hosts.Run();
  EXPECT_THAT(hosts.arrivals, ElementsAre(80, 110));
}

TEST(Host, ComputingTakesTimeOnlyIfItIsCharged) {
  for (const bool charged : {false, true}) {
    ThreeHosts hosts({.charges_cpu = charged});
    hosts.receiver.At(0, [] { Compute(31 * kMillisecond); });
    hosts.Send(hosts.first, 1);
    hosts.Run();
    ASSERT_EQ(hosts.arrivals.size(), 1);
    EXPECT_EQ(hosts.arrivals[0] >= 30, charged);
    EXPECT_GE(hosts.receiver.cpu(), 30 * kMillisecond);
  }
}

TEST(Host, OffloadedWorkHoldsUpOnlyItsLane) {
  ThreeHosts hosts({.charges_cpu = true});
  std::vector<std::pair<size_t, Nanos>> ends;
  Host& host = hosts.receiver;
  for (const size_t lane : {0, 0, 1}) {
    host.OffloadApart(
        lane, [lane] { Compute(lane == 0 ? 31 * kMillisecond : 0); },
        [&, lane] { ends.emplace_back(lane, host.Now()); });
  }
  hosts.Run();
  using testing::Ge;
  using testing::Pair;
  EXPECT_THAT(ends, ElementsAre(Pair(1, Ge(0)), Pair(0, Ge(30 * kMillisecond)),
                                Pair(0, Ge(60 * kMillisecond))));
}

}  // namespace
}  // namespace needlepoint::rig
