// A network that the rig runs in about a second.
#pragma once

#include <fstream>
#include <sstream>

#include "base/file.h"
#include "base/must.h"
#include "base/source_path.h"
#include "rig/experiment.h"

namespace needlepoint::rig {

struct Outcome {
  // How many windows had their packets counted.
  int64_t Counted() const {
    return std::ranges::count_if(stats["rig"]["windows"],
                                 [](const auto& window) { return window.value("counted", false); });
  }

  nlohmann::ordered_json stats;
  std::string results;
};

class TestScenario {
 public:
  static constexpr int kWindows = 5;

  TestScenario() {
    experiment.inputs = {.scenario = folder_.path() / "scenario.toml", .windows = kWindows};
    experiment.cache = folder_.path() / "cache";
    experiment.threads = 2;
    Write("");
  }

  // `more` is lines with dotted keys.
  void Write(std::string_view more) const {
    std::ofstream(experiment.inputs.scenario)
        << "base = '" << SourcePath("scenarios/small-storm.toml") << "'\n"
        << "network.switches = 4\nnetwork.sites = 2\nnetwork.packets_per_second = 20_000\n"
        << "network.rare_packets_per_second = 20\nnetwork.destinations = 20_000\n"
        << "network.sources = 20_000\nqueries.count = 16\nqueries.network_wide = 16\n"
        << "stream.nodes = 3\n"
        << more;
  }

  Outcome Run() const {
    std::ostringstream results;
    return {Must(rig::Run(experiment, results)), results.str()};
  }

  Experiment experiment;

 private:
  TemporaryFolder folder_;
};

}  // namespace needlepoint::rig
