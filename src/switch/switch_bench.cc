// Runs one switch of a scenario under the scenario's whole plan, with the generator included.
// Usage: switch_bench SCENARIO [WORKERS [WINDOWS [SWITCH [FIRST_WINDOW]]]]
#include <absl/strings/numbers.h>

#include <algorithm>
#include <chrono>
#include <ctime>
#include <thread>

#include "allocate/planner.h"
#include "base/hash.h"
#include "emulator/data_plane.h"
#include "packet/lane_sharer.h"
#include "traffic/scenario.h"

namespace needlepoint::switches {
namespace {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

struct Work {
  int64_t packets = 0;
  Clock::duration reading{};
  Clock::duration processing{};
};

Work Pump(LaneSharer& lanes, emulator::DataPlane& plane, int worker) {
  const auto batch = std::make_unique<PacketBatch>();
  Work work;
  for (Clock::time_point start = Clock::now(); lanes.Read(worker, *batch);) {
    const Clock::time_point read = Clock::now();
    plane.Process(*batch, worker);
    work.packets += batch->size;
    work.reading += read - start;
    start = Clock::now();
    work.processing += start - read;
  }
  return work;
}

Work PumpAll(Lanes& lanes, Nanos until, emulator::DataPlane& plane, int workers) {
  std::vector<Work> works(workers);
  LaneSharer sharer(lanes, until, workers);
  std::vector<std::jthread> threads;
  threads.reserve(workers);
  for (int worker = 0; worker < workers; ++worker) {
    threads.emplace_back([&, worker] { works[worker] = Pump(sharer, plane, worker); });
  }
  threads.clear();
  NP_CHECK(sharer.status().ok());
  Work all;
  for (const Work& work : works) {
    all = {all.packets + work.packets, all.reading + work.reading,
           all.processing + work.processing};
  }
  return all;
}

// Lists each view's largest entries, and then probes for them.
void AskEveryView(const program::Program& program, emulator::Snapshot& snapshot) {
  for (const program::View& view : program.views) {
    const program::Section listed =
        snapshot.Answer({.view = view.id, .limit = 10, .summary = true, .cutoff = 100})
            .value_or(program::Section{});
    program::Ask ask{.view = view.id, .limit = 10};
    for (const program::Reading& entry : listed.entries) ask.probes.push_back({entry.key, 0});
    snapshot.Answer(ask);
  }
}

void RunWindow(const program::Program& program, Window window, Nanos length, Lanes& lanes,
               emulator::DataPlane& plane, int workers) {
  Clock::time_point last = Clock::now();
  const auto lap = [&]() -> Milliseconds {
    const Clock::time_point before = std::exchange(last, Clock::now());
    return last - before;
  };
  const std::clock_t cpu_start = std::clock();
  plane.Begin(window);
  const Milliseconds begin = lap();
  const Work work = PumpAll(lanes, (window + 1) * length, plane, workers);
  const Milliseconds pump = lap();
  const std::unique_ptr<emulator::Snapshot> snapshot = plane.Seal();
  const Milliseconds seal = lap();
  AskEveryView(program, *snapshot);
  const Milliseconds answer = lap();
  const double cpu_seconds = static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC;
  const auto packets = static_cast<double>(work.packets);
  fmt::print(
      "{} packets; a packet: generator {:.1f} ns, pipeline {:.1f} ns; begin {:.1f} ms, seal {:.1f} "
      "ms, answers {:.1f} ms; snapshot {:.1f} MB; {:.2f} M packets/CPU-s, {:.2f} M packets/s\n",
      work.packets, Milliseconds(work.reading).count() * 1e6 / packets,
      Milliseconds(work.processing).count() * 1e6 / packets, begin.count(), seal.count(),
      answer.count(), static_cast<double>(snapshot->Bytes()) / 1e6, packets / cpu_seconds / 1e6,
      packets / (begin + pump + seal + answer).count() / 1e3);
}

absl::Status Run(const std::vector<std::string>& args) {
  std::array<uint32_t, 4> numbers = {1, 3, 0, 0};
  bool usable = !args.empty() && args.size() <= 1 + numbers.size();
  for (size_t i = 1; usable && i < args.size(); ++i)
    usable = absl::SimpleAtoi(args[i], &numbers[i - 1]);
  const auto [workers, windows, index, skipped] = numbers;
  if (!usable || workers == 0) {
    return BadInput("usage: switch_bench SCENARIO [WORKERS [WINDOWS [SWITCH [FIRST_WINDOW]]]]");
  }
  NP_ASSIGN_OR_RETURN(const auto scenario, traffic::Scenario::Load(args[0]));
  NP_ASSIGN_OR_RETURN(const auto queries, query::Compile({scenario->Queries()}));
  const Config& config = scenario->config();
  const Traffic traffic = scenario->traffic();
  if (index >= traffic.topology.switches.size()) return BadInput("there is no switch {}", index);
  const Window first = traffic.timeline.stretches[0].first;
  const auto program = std::make_shared<const program::Program>(
      allocate::Planner::Create(config, traffic.topology,
                                scenario->SampleTraining(kMaxTrainingPackets))
          ->Start(queries, first, Mix(1))
          .plan.program);
  const auto plane = emulator::DataPlane::Create(config.limits, config.window_length,
                                                 traffic.topology, index, workers);
  const Clock::time_point start = Clock::now();
  NP_RETURN_IF_ERROR(plane->Install(program));
  const Milliseconds install = Clock::now() - start;
  NP_ASSIGN_OR_RETURN(Lanes lanes, traffic.open(index));
  fmt::print("{} queries, {} tables, {} views, {} lanes; install {:.1f} ms\n", queries.size(),
             program->tables.size(), program->views.size(), lanes.size(), install.count());
  for (const auto& lane : lanes) lane->SkipTo((first + skipped) * config.window_length);
  for (Window window = first + skipped; window < first + skipped + windows; ++window) {
    RunWindow(*program, window, config.window_length, lanes, *plane, workers);
  }
  return absl::OkStatus();
}

}  // namespace
}  // namespace needlepoint::switches

int main(int argc, char** argv) {
  const absl::Status status = needlepoint::switches::Run({argv + 1, argv + argc});
  if (!status.ok()) fmt::print(stderr, "{}\n", status.ToString());
  return status.ok() ? 0 : 1;
}
