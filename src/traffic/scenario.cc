#include "traffic/scenario.h"

#include <limits>
#include <mutex>
#include <utility>

#include "base/time_format.h"
#include "traffic/lane.h"
#include "traffic/training_sample.h"
#include "traffic/world.h"

namespace needlepoint::traffic {
namespace {

class GeneratedScenario final : public Scenario {
 public:
  GeneratedScenario(Settings settings, std::string path)
      : world_(std::make_shared<const World>(std::move(settings))), path_(std::move(path)) {}

  const Config& config() const override { return settings().config; }

  double PacketsPerWindow() const override { return settings().PacketsPerWindow(); }

  std::vector<double> LoadsIn(Window window) const override {
    const double seconds = ToSeconds(config().window_length);
    std::vector<double> loads;
    for (const Ingress::Switch& entry : world_->network.ingress.switches()) {
      loads.push_back(entry.load * PacketsPerWindow() / seconds);
    }
    for (const auto& attack : world_->attacks.In(window - settings().first_window)) {
      const double rate = static_cast<double>(attack->packets.per_window()) / seconds;
      for (const uint32_t index : attack->switches) loads[index] += rate / attack->switches.size();
    }
    return loads;
  }

  Traffic traffic() const override { return MakeTraffic(Windows()); }

  Traffic training() const override {
    const Window first = settings().first_window;
    return MakeTraffic({first - settings().training_windows, first - 1});
  }

  TrafficSample SampleTraining(uint64_t max_packets) const override {
    return traffic::SampleTraining(*world_, max_packets);
  }

  query::SourceFile Queries() const override {
    const QuerySettings& more = settings().queries;
    const QuerySet& set = world_->query_set;
    const std::string text = set.Source(set.Initial()) + set.LookupQueries() + more.text +
                             (more.file_text.empty() ? "" : "\n") + more.file_text;
    query::SourceFile file{path_ + " (queries)", text};
    query::TableTexts tables;
    for (const auto& [written, csv] : more.tables) tables[query::PathOfTable(file, written)] = csv;
    if (!settings().listed_limits.empty()) {
      tables[query::PathOfTable(file, "customers.csv")] =
          std::make_shared<const std::string>(CustomersTable());
    }
    file.tables = std::make_shared<const query::TableTexts>(std::move(tables));
    return file;
  }

  std::string CustomersTable() const override {
    std::call_once(table_drawn_, [this] { table_ = world_->query_set.CustomersTable(); });
    return table_;
  }

  std::vector<QueryChange> ChangesAt(Window window) const override {
    if (!Holds(window)) return {};
    return world_->query_set.ChangesAt(window - settings().first_window);
  }

  std::vector<Attack> AttacksIn(Window window) const override {
    std::vector<Attack> attacks;
    if (!Holds(window)) return attacks;
    const Nanos origin = settings().first_window * config().window_length;
    for (const auto& planned : world_->attacks.In(window - settings().first_window)) {
      if (planned->summary.kind.empty()) continue;
      Attack& attack = attacks.emplace_back(planned->summary);
      attack.start += origin;
      attack.end += origin;
    }
    return attacks;
  }

  bool HasOutages() const override {
    return settings().SwitchesIn(settings().outages) > 0 || !settings().listed_outages.empty();
  }

  std::vector<Outage> OutagesIn(Window window) const override {
    if (!Holds(window)) return {};
    return world_->outages.In(window);
  }

  DelayByWindow DelaysOf(const std::string& switch_name) const override {
    const auto& switches = world_->network.topology.switches;
    const auto named = std::ranges::find(switches, switch_name, &Topology::Switch::name);
    if (named == switches.end() || settings().SwitchesIn(settings().slow) == 0) return nullptr;
    const Nanos delay = std::llround(settings().slow_delay_seconds * kSecond);
    return [world = world_, index = named - switches.begin(), delay,
            last = Windows().last](Window window) {
      return window <= last && world->outages.IsSlow(index, window) ? delay : 0;
    };
  }

  absl::Status CheckOutages() const { return world_->outages.CheckNames(); }

 private:
  const Settings& settings() const { return world_->network.settings; }

  Timeline::Stretch Windows() const {
    const Window first = settings().first_window;
    return {first, settings().windows == kNever ? kNever : first + settings().windows - 1};
  }

  bool Holds(Window window) const { return window >= Windows().first && window <= Windows().last; }

  Traffic MakeTraffic(Timeline::Stretch windows) const {
    Traffic traffic = {world_->network.topology, config().window_length};
    if (windows.first <= windows.last) traffic.timeline.stretches = {windows};
    traffic.open = [world = world_, windows](uint32_t switch_index) -> absl::StatusOr<Lanes> {
      if (switch_index >= world->network.topology.switches.size()) {
        return BadInput("the scenario has no switch number {}", switch_index + 1);
      }
      return OpenLanes(world, switch_index, windows);
    };
    return traffic;
  }

  std::shared_ptr<const World> world_;
  std::string path_;
  mutable std::once_flag table_drawn_;  // That is slow.
  mutable std::string table_;
};

absl::StatusOr<std::shared_ptr<const Scenario>> Generate(absl::StatusOr<Settings> parsed,
                                                         const std::string& path,
                                                         const ScenarioOptions& options) {
  NP_ASSIGN_OR_RETURN(Settings settings, std::move(parsed));
  const Nanos length = settings.config.window_length;
  if (options.seed) settings.seed = static_cast<int64_t>(*options.seed);
  settings.windows = options.windows.value_or(settings.windows);
  if (settings.first_window == 0) settings.first_window = kDefaultStart / length;
  settings.first_window = options.first_window.value_or(settings.first_window);
  const Window last = kLatestTime / length;
  if (settings.first_window < settings.training_windows || settings.first_window > last) {
    return BadInput("{}: the first window must be from {} to {}", path, settings.training_windows,
                    last);
  }
  if (const int64_t most = last - settings.first_window + 1;
      settings.windows < 1 || (settings.windows > most && settings.windows != kNever)) {
    return BadInput("{}: the number of windows must be from 1 to {}", path, most);
  }
  auto scenario = std::make_shared<const GeneratedScenario>(std::move(settings), path);
  if (const absl::Status named = scenario->CheckOutages(); !named.ok()) {
    return BadInput("{}: {}", path, std::string(named.message()));
  }
  return scenario;
}

}  // namespace

absl::StatusOr<std::shared_ptr<const Scenario>> Scenario::Load(const std::filesystem::path& file,
                                                               const ScenarioOptions& options) {
  return Generate(LoadSettings(file), file, options);
}

absl::StatusOr<std::shared_ptr<const Scenario>> Scenario::Parse(std::string_view text,
                                                                const std::string& path,
                                                                const ScenarioOptions& options) {
  return Generate(ParseSettings(text, path), path, options);
}

}  // namespace needlepoint::traffic
