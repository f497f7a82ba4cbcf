// Runs queries against real snapshots, with the input garbling asks and answers on their way.
// Results may then be wrong, but neither side may crash.
#include <absl/strings/str_join.h>

#include "allocate/planner.h"
#include "base/wire.h"
#include "emulator/test_programs.h"
#include "fetch/testing/local_run.h"
#include "query/test_queries.h"

namespace needlepoint::protocol {
namespace {

constexpr int kMostAnswers = 30;  // A stream node has a deadline instead.
constexpr uint32_t kPacketsAtEachSwitch = 120;
constexpr char kQueries[] = R"(
  query sums { packets | reduce n = count(), top = max(ip.len) by ip.dst | filter n > 9 }
  query whole { packets | reduce bytes = sum(ip.len) by ip.src }
  query ranks { packets | reduce n = count() by net = prefix(ip.dst, 28) | top 3 by n }
  query pairs { packets | distinct ip.dst, ip.src | reduce n = count() by ip.dst | filter n > 9 }
  query deep { packets | filter payload contains "load" | reduce n = count() by ip.dst }
  query joined {
    let many = packets | reduce n = count() by ip.dst | filter n > 9;
    let volume = packets | filter tcp.len > 0 | reduce bytes = sum(ip.len) by ip.dst;
    many | left join volume on ip.dst | filter bytes < 100 * n
  })";

struct World {
  World() {
    plan = std::make_shared<allocate::Allocation>(
        allocate::Planner::Create(config, emulator::kTestTopology, {})
            ->Start(query::CompileText(kQueries), 0, Mix(1))
            .plan);
    for (uint32_t s = 0; s < emulator::kTestTopology.switches.size(); ++s) {
      const auto plane = emulator::DataPlane::Create(config.limits, config.window_length,
                                                     emulator::kTestTopology, s);
      NP_CHECK(plane->Install({plan, &plan->program}).ok());
      std::vector<Packet> packets;
      for (uint32_t i = 0; i < kPacketsAtEachSwitch; ++i) {
        packets.push_back(emulator::TcpTo(i % (1 + i % 20), Mix(i + s) % 90, i % 3));
      }
      snapshots.push_back(emulator::RunWindow(*plane, 0, packets));
    }
  }

  Config config;
  std::shared_ptr<const allocate::Allocation> plan;
  std::vector<std::unique_ptr<emulator::Snapshot>> snapshots;
};

class Garbler : public emulator::Snapshot {
 public:
  explicit Garbler(std::string_view input) : input_(input) {}

  // Zeros once the input is used up.
  uint8_t Next() { return used_ < input_.size() ? input_[used_++] : 0; }

  emulator::Snapshot* Before(emulator::Snapshot* real) {
    real_ = real;
    return answers_ < kMostAnswers ? this : nullptr;
  }

  std::optional<program::Section> Answer(const program::Ask& ask) override {
    ++answers_;
    return Garble(real_->Answer(Garble(ask)));
  }
  void MarkPartial() override {}
  int64_t Bytes() const override { return 0; }

 private:
  // An encoding is a row of numbers. This changes one, and may drop or add one after it, as a
  // changed length calls for. The transport would refuse what then fails to decode.
  template <typename T>
  T Garble(const T& value) {
    const uint8_t how = Next();
    if (how % 2 == 0) return value;
    const std::string bytes = wire::Encode(value);
    std::vector<std::string> numbers(1);
    for (const char byte : bytes) {
      numbers.back() += byte;
      if (static_cast<uint8_t>(byte) < 0x80) numbers.emplace_back();
    }
    const auto at = numbers.begin() + Next() % std::ssize(numbers);
    const uint64_t digits = Next();
    *at = wire::Encode((digits << Next() % 64) - (how >> 1) % 2);
    if (how >> 2 == 1 && at + 1 != numbers.end()) numbers.erase(at + 1);
    if (how >> 2 == 2) numbers.insert(at + 1, wire::Encode(digits));
    return wire::Decode<T>(absl::StrJoin(numbers, "")).value_or(value);
  }

  std::string_view input_;
  size_t used_ = 0;
  emulator::Snapshot* real_ = nullptr;
  int answers_ = 0;
};

void Run(std::string_view input) {
  static const World world;
  Garbler garbler(input);
  const auto& query = world.plan->queries[garbler.Next() % world.plan->queries.size()];
  const int64_t grant = 10'000 >> garbler.Next() % 10;
  fetch::RunLocally(
      {.topology = &emulator::kTestTopology,
       .layouts = {{{world.plan, &world.plan->program}, {world.plan, &query.split}}}},
      [&](uint32_t s, Window) { return garbler.Before(world.snapshots[s].get()); }, 4 * grant,
      grant);
}

}  // namespace
}  // namespace needlepoint::protocol

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  needlepoint::protocol::Run({data, size});
  return 0;
}
