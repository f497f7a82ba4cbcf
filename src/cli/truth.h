// What `reference` and `check` share: a run's inputs, in the reference evaluator's terms.
#pragma once

#include <vector>

#include "cli/inputs.h"
#include "reference/check.h"
#include "reference/schedule.h"

namespace needlepoint::cli {

struct TruthOptions {
  deploy::InputOptions inputs;
  double sample_percent = 100;
  std::vector<std::string> only;  // Patterns for query names.
  std::vector<std::string> skip;
  std::optional<bool> sieve;
  reference::EvaluationOptions evaluation;
};

void AddTruthOptions(CLI::App& command, TruthOptions& options);

// By --only and --skip.
bool IsChosen(const std::string& name, const TruthOptions& options);

struct Workload {
  Config config;
  Traffic traffic;
  double packets_per_window = 0;  // Known only for a scenario.
  std::vector<Window> windows;
  std::vector<reference::Submission> submissions;
  std::vector<reference::Injection> attacks;
  std::vector<reference::Outage> outages;
};

absl::StatusOr<Workload> LoadWorkload(const deploy::InputOptions& options);

reference::EvaluationOptions ChooseEvaluation(const TruthOptions& options,
                                              const Workload& workload);

// A share of the chosen queries, and the others around the windows in which an attack touches them.
// The choice depends only on the names, so separate runs agree.
std::vector<reference::Assignment> SampleAssignments(
    const std::vector<reference::Assignment>& assignments, const Workload& workload,
    const TruthOptions& options);

// In tuples a second.
absl::StatusOr<double> MeasureFloor(const Workload& workload,
                                    const std::vector<reference::Assignment>& sampled,
                                    const reference::EvaluationOptions& evaluation);

}  // namespace needlepoint::cli
