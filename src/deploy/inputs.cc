#include "deploy/inputs.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/byte_order_mark.h"
#include "base/file.h"
#include "capture/captures.h"
#include "packet/sample.h"
#include "packet/timeline.h"
#include "query/compile.h"

namespace needlepoint::deploy {
namespace {

std::vector<std::string> NamesOf(const Topology& topology) {
  std::vector<std::string> names;
  std::ranges::transform(topology.switches, std::back_inserter(names), &Topology::Switch::name);
  return names;
}

// Training captures are matched to switches by name; the rest stand in for switches in turn.
void AssignToSwitches(TrafficSample& sample, const Topology& trained, const Topology& topology) {
  std::vector<uint32_t> index_of;
  for (const Topology::Switch& source : trained.switches) {
    const auto same = std::ranges::find(topology.switches, source.name, &Topology::Switch::name);
    index_of.push_back(same == topology.switches.end() ? index_of.size() % topology.switches.size()
                                                       : same - topology.switches.begin());
  }
  for (const auto& batch : sample.batches) {
    batch->switch_index = index_of[batch->switch_index];
    batch->site_index = topology.switches[batch->switch_index].site;
  }
}

// LoadQueries reports what is wrong with them.
std::vector<Period> PeriodsOfQueries(const InputOptions& options, Nanos window_length) {
  if (options.queries.empty()) return {};
  const auto sources = query::ReadSources(options.queries);
  if (!sources.ok()) return {};
  std::vector<Period> periods;
  for (const Nanos length : query::WindowLengthsIn(*sources)) {
    if (length % window_length == 0) periods.push_back({length / window_length});
  }
  return periods;
}

}  // namespace

Timeline FirstWindows(const Timeline& timeline, int64_t count) {
  if (count == kNever) return timeline;
  Timeline kept{.lost = timeline.lost};
  for (const Timeline::Stretch& stretch : timeline.stretches) {
    const int64_t length = std::min(count - 1, stretch.last - stretch.first) + 1;
    if (length > 0) kept.stretches.push_back({stretch.first, stretch.first + length - 1});
    count -= length;
  }
  return kept;
}

absl::StatusOr<std::shared_ptr<const traffic::Scenario>> LoadScenario(const InputOptions& options) {
  if (options.scenario.empty()) return nullptr;
  return traffic::Scenario::Load(
      options.scenario,
      {.seed = options.seed, .windows = options.windows, .first_window = options.first_window});
}

absl::StatusOr<Config> LoadConfig(const InputOptions& options, const traffic::Scenario* scenario) {
  Config config = scenario != nullptr ? scenario->config() : Config{};
  if (!options.config.empty()) {
    NP_ASSIGN_OR_RETURN(const std::string text, ReadFile(options.config, kMaxConfigBytes));
    // A failed copy must not pass for a wish to use the defaults.
    if (std::ranges::all_of(WithoutByteOrderMark(text), absl::ascii_isspace)) {
      return BadInput("{} is empty: leave out --config to use the defaults", options.config);
    }
    NP_ASSIGN_OR_RETURN(config, ParseConfig(text, options.config, config));
  }
  if (!options.strategy.empty()) {
    NP_ASSIGN_OR_RETURN(config.strategy, ParseStrategy(options.strategy));
  }
  if (options.captures != CaptureSettings{}) {
    config.captures.try_emplace(kEveryCapture);
    for (auto& [name, settings] : config.captures) settings.Override(options.captures);
  }
  if (scenario != nullptr && config.window_length != scenario->config().window_length) {
    return BadInput("{}: a scenario's traffic is made for its own window: set `window` in {}",
                    options.config, options.scenario);
  }
  return config;
}

absl::Status CheckNamesOfSwitches(const Config& config, const std::vector<std::string>& names) {
  const auto check = [&](std::string_view table, const std::string& name) {
    if (std::ranges::count(names, name) > 0) return absl::OkStatus();
    return BadInput("[{}] names `{}`, which is not one of the switches: remove or correct it",
                    table, name);
  };
  for (const auto& [name, ports] : config.core_ports) NP_RETURN_IF_ERROR(check("core_ports", name));
  for (const auto& [name, settings] : config.captures) {
    if (name != kEveryCapture) NP_RETURN_IF_ERROR(check("captures", name));
  }
  for (const auto& [name, one_in] : config.sampled_one_in)
    NP_RETURN_IF_ERROR(check("sampling.one_in", name));
  for (const auto& [name, ports] : config.unsampled_ports)
    NP_RETURN_IF_ERROR(check("sampling.unsampled_ports", name));
  for (const auto& [site, members] : config.sites) {
    for (const std::string& name : members) NP_RETURN_IF_ERROR(check("sites", name));
  }
  return absl::OkStatus();
}

absl::StatusOr<Inputs> LoadInputs(const InputOptions& options) {
  if (options.traces.empty() && options.scenario.empty()) {
    return BadInput("there is no traffic: give --traces DIR or --scenario FILE");
  }
  if (options.windows && *options.windows < 1) return BadInput("--windows must be at least 1");
  Inputs inputs;
  NP_ASSIGN_OR_RETURN(inputs.scenario, LoadScenario(options));
  NP_ASSIGN_OR_RETURN(inputs.config, LoadConfig(options, inputs.scenario.get()));
  if (inputs.scenario) {
    inputs.traffic = inputs.scenario->traffic();
    inputs.traffic.topology = MakeTopology(inputs.config, NamesOf(inputs.traffic.topology));
    for (const Topology::Switch& at : inputs.traffic.topology.switches)
      NP_RETURN_IF_ERROR(CheckNeedsNoCapture(inputs.config, at.name));
  } else {
    NP_ASSIGN_OR_RETURN(inputs.traffic, OpenCaptures(options.traces, inputs.config,
                                                     CaptureUse::kReplay, &inputs.captures));
    const std::vector<Period> periods = PeriodsOfQueries(options, inputs.config.window_length);
    inputs.traffic.timeline =
        FirstWindows(ToEndsOf(periods, inputs.traffic.timeline), options.windows.value_or(kNever));
  }
  NP_RETURN_IF_ERROR(CheckNamesOfSwitches(inputs.config, NamesOf(inputs.traffic.topology)));
  return inputs;
}

absl::StatusOr<std::vector<query::Query>> LoadQueries(const InputOptions& options,
                                                      const traffic::Scenario* scenario) {
  std::vector<query::SourceFile> sources;
  if (!options.queries.empty()) {
    NP_ASSIGN_OR_RETURN(sources, query::ReadSources(options.queries));
  } else if (scenario != nullptr) {
    sources = {scenario->Queries()};
  } else {
    return std::vector<query::Query>{};
  }
  return query::Compile(sources);
}

absl::StatusOr<TrafficSample> LoadTraining(const InputOptions& options, const Config& config,
                                           const Topology& topology,
                                           const traffic::Scenario* scenario) {
  if (options.train.empty()) {
    if (scenario == nullptr) return TrafficSample{};
    TrafficSample sample = scenario->SampleTraining(kMaxTrainingPackets);
    AssignToSwitches(sample, scenario->training().topology, topology);
    return sample;
  }
  NP_ASSIGN_OR_RETURN(const Traffic training,
                      OpenCaptures(options.train, config, CaptureUse::kTraining));
  NP_ASSIGN_OR_RETURN(TrafficSample sample, SampleTraffic(training, kMaxTrainingPackets));
  AssignToSwitches(sample, training.topology, topology);
  return sample;
}

std::vector<traffic::QueryChange> ChangesAt(const InputOptions& options,
                                            const traffic::Scenario* scenario, Window window) {
  if (scenario == nullptr || !options.queries.empty()) return {};
  return scenario->ChangesAt(window);
}

}  // namespace needlepoint::deploy
