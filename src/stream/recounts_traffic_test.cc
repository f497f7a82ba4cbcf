// The checks for copies, at the switches and between them, on minutes and hours of traffic.
#include <gmock/gmock.h>

#include "packet/doubled_mirror.h"
#include "packet/test_packets.h"
#include "stream/recounts.h"

namespace needlepoint::stream {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Nanos kLength = 3 * kSecond;
constexpr uint32_t kSwitches = 3;
constexpr uint32_t kForgottenPort = 5;

class Network {
 public:
  explicit Network(uint64_t seed) : seed_(seed) { Open(); }

  uint32_t Draw(uint32_t below) { return Mix(seed_, ++draws_) % below; }
  Nanos DrawTime(Nanos within = kLength) { return Nanos{Draw(within / 1'000)} * 1'000; }
  TestPacket Fresh(bool v6) { return NumberedPacket(++number_, v6); }

  void Pass(uint32_t at, uint32_t port, Nanos time, const TestPacket& packet,
            size_t cut = SIZE_MAX) {
    const std::string bytes = packet.Bytes();
    samples_[at].Add(window_ * kLength + time, FrameOf(bytes.substr(0, cut), port));
  }

  // The switches whose window is taken to have copies. Their samples come one by one.
  std::set<uint32_t> Close() {
    std::set<uint32_t> found;
    for (uint32_t s = 0; s < kSwitches; ++s) {
      if (mirrors_[s].Close(samples_[s]) || mirrors_[s].filter()) found.insert(s);
      recounts_.AddSample({window_, window_}, s, samples_[s].CountedMarks().Pack());
      found.merge(recounts_.Since(window_));
    }
    ++window_;
    Open();
    return found;
  }

  Recounts& recounts() { return recounts_; }

 private:
  void Open() { samples_.assign(kSwitches, {Mix(seed_, window_), {}}); }

  const uint64_t seed_;
  uint64_t draws_ = 0;
  uint32_t number_ = 1;
  Window window_ = 0;
  std::vector<TransitSample> samples_;
  std::vector<DoubledMirror> mirrors_{kSwitches, DoubledMirror(kLength)};
  Recounts recounts_{kLength};
};

// Some are sent again, mostly by the same way.
void PassOrdinaryTraffic(Network& network, int packets) {
  for (uint32_t s = 0; s < kSwitches; ++s) {
    for (int i = 0; i < packets; ++i) {
      TestPacket packet = network.Fresh(i % 2 == 0);
      const Nanos time = network.DrawTime();
      network.Pass(s, i % 4, time, packet);
      if (network.Draw(50) != 0) continue;
      packet.identification += 7'777;
      const bool is_rerouted = network.Draw(20) == 0;
      if (is_rerouted) packet.hops_left += network.Draw(5) - 2;
      network.Pass((s + (is_rerouted ? 1 : 0)) % kSwitches, i % 4,
                   time + 20 * kMillisecond + network.DrawTime(kSecond), packet);
    }
  }
}

// A hundredth of switch 0's packets have entered at switch 2, and passed a queue.
void PassTransit(Network& network, bool v6, size_t cut) {
  PassOrdinaryTraffic(network, 3'000);
  for (int i = 0; i < 30; ++i) {
    TestPacket packet = network.Fresh(v6);
    const Nanos time = network.DrawTime();
    network.Pass(2, 0, time, packet);
    --packet.hops_left;
    network.Pass(0, kForgottenPort, time + network.DrawTime(100 * kMillisecond), packet, cut);
  }
}

TEST(RecountsInTraffic, APortWithAHundredthOfThePacketsIsFoundWithinAMinuteAndStaysFound) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    const bool v6 = seed % 2 == 0;
    const size_t cut = seed % 4 < 2 ? 96 : SIZE_MAX;
    Network network(seed);
    int windows = 0;
    do {
      PassTransit(network, v6, cut);
    } while (network.Close().empty() && ++windows < 20);
    RecordProperty(std::to_string(seed), windows + 1);
    ASSERT_LT(windows, 20) << seed;
    for (int i = 0; i < 20; ++i) {
      PassTransit(network, v6, cut);
      EXPECT_THAT(network.Close(), ElementsAre(0)) << seed;
    }
    EXPECT_THAT(network.recounts().Problems(0, {.switches = {{"a"}, {"b"}, {"c"}}}),
                ElementsAre(testing::HasSubstr("`in_port` 5")));
    PassOrdinaryTraffic(network, 3'000);
    EXPECT_THAT(network.Close(), IsEmpty()) << seed;
  }
}

// Each datagram goes on to three listeners, with identifications that count in step.
void PassRelay(Network& network, bool v6) {
  for (int i = 0; i < 200; ++i) {
    TestPacket packet = network.Fresh(v6);
    packet.protocol = kProtoUdp;
    const Nanos time = network.DrawTime();
    for (uint32_t listener = 0; listener < 4; ++listener, ++packet.destination)
      network.Pass(listener / 3, 1, time + Nanos{listener} * 10'000, packet);
  }
}

// It is spread over all switches and ports, and its packets differ at most in their
// identifications.
void PassFlood(Network& network, uint32_t kind) {
  const uint32_t different = std::array<uint32_t, 4>{1, 100, 3'000, 65'536}[kind % 4];
  const Nanos lasts = std::array{50 * kMillisecond, 300 * kMillisecond, kLength}[kind % 3];
  const uint32_t hops = kind % 5;
  for (uint32_t i = 0, packets = 100 << kind % 7; i < packets; ++i) {
    const uint32_t at = network.Draw(kSwitches);
    network.Pass(at, network.Draw(2) * 6, network.DrawTime(lasts),
                 {.protocol = kProtoUdp,
                  .identification = 2 + network.Draw(different),
                  .hops_left = hops == 0   ? 30 + network.Draw(30)
                               : hops == 1 ? 60 - at
                                           : 60});
  }
}

TEST(RecountsInTraffic, AnHourOfCleanTrafficHasNoWindowWithCopies) {
  Network network(1);
  for (uint32_t window = 0; window < 3'600 * kSecond / kLength; ++window) {
    PassOrdinaryTraffic(network, window / 100 % 2 == 0 ? 1'000 : 50);
    if (window / 7 % 2 == 0) PassRelay(network, window / 14 % 2 == 0);
    if (window % 5 < 4) PassFlood(network, window / 5 * 11);
    EXPECT_THAT(network.Close(), IsEmpty()) << window;
  }
}

}  // namespace
}  // namespace needlepoint::stream
