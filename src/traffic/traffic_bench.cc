// Times the generator on one core: traffic_bench SCENARIO [WINDOW], with WINDOW counted from 0.
#include <absl/strings/numbers.h>

#include <chrono>
#include <memory>

#include "traffic/scenario.h"

namespace needlepoint::traffic {
namespace {

constexpr uint64_t kTimedPackets = 200'000'000;
constexpr uint64_t kSampledPackets = 4'000'000;

template <typename Work>
double Seconds(Work work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

// Reads each switch's lanes in turn, a batch at a time, as a switch with one thread does.
absl::Status ReadPackets(const Traffic& traffic, Window window, uint64_t& packets) {
  const auto batch = std::make_unique<PacketBatch>();
  for (uint32_t i = 0; i < traffic.topology.switches.size() && packets < kTimedPackets; ++i) {
    NP_ASSIGN_OR_RETURN(const Lanes lanes, traffic.open(i));
    for (const auto& lane : lanes) lane->SkipTo(window * traffic.window_length);
    for (uint64_t before = -1; packets != before;) {
      before = packets;
      for (const auto& lane : lanes) {
        NP_RETURN_IF_ERROR(lane->Read((window + 1) * traffic.window_length, *batch));
        packets += batch->size;
      }
    }
  }
  return absl::OkStatus();
}

absl::Status Run(const char* path, int64_t offset) {
  absl::StatusOr<std::shared_ptr<const Scenario>> loaded;
  fmt::print("load: {:.3f} s\n", Seconds([&] { loaded = Scenario::Load(path); }));
  NP_ASSIGN_OR_RETURN(const auto scenario, loaded);
  const Traffic traffic = scenario->traffic();
  const Window window = traffic.timeline.stretches.front().first + offset;
  fmt::print("plan attacks: {:.3f} s\n", Seconds([&] { scenario->AttacksIn(window); }));
  fmt::print("draw queries: {:.3f} s\n", Seconds([&] { scenario->Queries(); }));
  fmt::print("sample {} packets: {:.3f} s\n", kSampledPackets,
             Seconds([&] { scenario->SampleTraining(kSampledPackets); }));
  uint64_t packets = 0;
  absl::Status status;
  const double seconds = Seconds([&] { status = ReadPackets(traffic, window, packets); });
  fmt::print("generate {} packets: {:.1f} ns a packet\n", packets, 1e9 * seconds / packets);
  return status;
}

}  // namespace
}  // namespace needlepoint::traffic

int main(int count, char** arguments) {
  int64_t window = 0;
  const bool usable = count == 2 || (count == 3 && absl::SimpleAtoi(arguments[2], &window));
  const absl::Status status = usable
                                  ? needlepoint::traffic::Run(arguments[1], window)
                                  : needlepoint::BadInput("usage: traffic_bench SCENARIO [WINDOW]");
  if (!status.ok()) fmt::print(stderr, "{}\n", std::string(status.message()));
  return status.ok() ? 0 : 1;
}
