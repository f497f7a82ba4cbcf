// What a run is made of: settings, traffic, training, queries and the changes to them.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "capture/capture_files.h"
#include "config/config.h"
#include "packet/source.h"
#include "query/query.h"
#include "traffic/scenario.h"

namespace needlepoint::deploy {

// The options of the same names. An empty text is an option that was not given.
struct InputOptions {
  std::string queries;  // With a scenario, these replace its queries and its changes.
  std::string traces;
  std::string train;
  std::string scenario;
  std::string config;  // Applied over the scenario's settings.
  std::string strategy;
  std::optional<int64_t> windows;  // kNever runs a scenario without end.
  std::optional<uint64_t> seed;
  std::optional<Window> first_window;
  CaptureSettings captures;  // Such as --ports, which hold for every capture.
};

struct Inputs {
  Config config;
  Traffic traffic;
  std::shared_ptr<const traffic::Scenario> scenario;  // Null for captures.
  std::vector<IndexedCapture> captures;               // By switch.
};

// A misspelt name under [core_ports] would have transit packets counted twice.
absl::Status CheckNamesOfSwitches(const Config& config, const std::vector<std::string>& names);

// Reads every capture once, to find the timeline.
absl::StatusOr<Inputs> LoadInputs(const InputOptions& options);

Timeline FirstWindows(const Timeline& timeline, int64_t count);

// The parts of LoadInputs, for those who need only one. The scenario is null without the option.
absl::StatusOr<std::shared_ptr<const traffic::Scenario>> LoadScenario(const InputOptions& options);
absl::StatusOr<Config> LoadConfig(const InputOptions& options, const traffic::Scenario* scenario);

// The queries that run from the first window.
absl::StatusOr<std::vector<query::Query>> LoadQueries(const InputOptions& options,
                                                      const traffic::Scenario* scenario);

// Empty if there is no training traffic.
absl::StatusOr<TrafficSample> LoadTraining(const InputOptions& options, const Config& config,
                                           const Topology& topology,
                                           const traffic::Scenario* scenario);

// The changes whose first result is that of `window`.
std::vector<traffic::QueryChange> ChangesAt(const InputOptions& options,
                                            const traffic::Scenario* scenario, Window window);

}  // namespace needlepoint::deploy
