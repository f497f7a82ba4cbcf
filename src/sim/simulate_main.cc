// Runs many seeds of the cluster simulator, or tells the story of one.
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "base/parallel.h"
#include "sim/simulation.h"

namespace needlepoint::sim {
namespace {

constexpr size_t kViolationsShown = 3;  // For each of many seeds.

int Replay(uint64_t seed) {
  spdlog::cfg::load_env_levels();
  const Run run = Simulate(seed);
  for (const std::string& line : run.story) fmt::print("{}\n", line);
  for (const Violation& violation : run.violations) fmt::print("BROKEN: {}\n", violation.what);
  fmt::print("digest {:016x}\n", run.digest);
  return run.violations.empty() ? 0 : 1;
}

int RunMany(uint64_t first, size_t seeds, size_t threads) {
  spdlog::set_level(spdlog::level::off);
  const Campaign campaign = SimulateMany(first, seeds, threads);
  for (const auto& [name, count] : campaign.counters) fmt::print("{:>12}  {}\n", count, name);
  for (const auto& [seed, violations] : campaign.failures) {
    for (size_t i = 0; i < std::min(violations.size(), kViolationsShown); ++i) {
      fmt::print("seed {}: {}\n", seed, violations[i].what);
    }
  }
  fmt::print("{} of {} seeds failed\n", campaign.failures.size(), seeds);
  return campaign.failures.empty() ? 0 : 1;
}

}  // namespace
}  // namespace needlepoint::sim

int main(int argc, char** argv) {
  CLI::App app("Runs Needlepoint's roles through seeded faults, and checks every promise.");
  uint64_t first = 0;
  size_t seeds = 10'000;
  size_t threads = needlepoint::CoreCount();
  std::optional<uint64_t> replay;
  app.add_option("--first", first, "The first seed");
  app.add_option("--seeds", seeds, "How many seeds to run")->capture_default_str();
  app.add_option("--threads", threads)->check(CLI::PositiveNumber);
  app.add_option("--replay", replay, "Run one seed, and print all that happened");
  CLI11_PARSE(app, argc, argv);
  return replay ? needlepoint::sim::Replay(*replay)
                : needlepoint::sim::RunMany(first, seeds, threads);
}
