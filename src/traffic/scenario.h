// A seeded scenario: a network, its traffic, its queries, and the attacks and changes that hit it.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "packet/source.h"
#include "query/compile.h"
#include "traffic/attack.h"

namespace needlepoint::traffic {

struct QueryChange {
  Window window = 0;  // The first whose result follows the change.
  std::string name;
  std::string text;  // Self-contained source of the new or replaced query; empty removes it.
};

// Whole windows in which a switch answers nobody. Its packets still belong to the true results.
struct Outage {
  std::string switch_name;
  Timeline::Stretch windows;
  bool keeps_counting = false;  // It is only cut off. Otherwise it is down, and loses all it held.
};

// How long after each window's close a switch seals it.
using DelayByWindow = std::function<Nanos(Window)>;

struct ScenarioOptions {
  std::optional<uint64_t> seed;        // Replaces the file's.
  std::optional<int64_t> windows;      // Replaces the file's; kNever runs without end.
  std::optional<Window> first_window;  // Shifts the scenario in time, and changes nothing else.
};

// Immutable and thread-safe. Everything follows from the file and the options. Loading is quick
// and small, as every switch process does it; the work of drawing queries is done when asked for.
class Scenario {
 public:
  static absl::StatusOr<std::shared_ptr<const Scenario>> Load(const std::filesystem::path& file,
                                                              const ScenarioOptions& options = {});
  static absl::StatusOr<std::shared_ptr<const Scenario>> Parse(std::string_view text,
                                                               const std::string& path,
                                                               const ScenarioOptions& options = {});
  virtual ~Scenario() = default;

  virtual const Config& config() const = 0;

  // Of benign traffic, at all switches together.
  virtual double PacketsPerWindow() const = 0;

  // The packets a second that each switch is expected to see in the window, attacks included.
  virtual std::vector<double> LoadsIn(Window window) const = 0;

  // These keep the scenario alive. Training is the windows before the first.
  virtual Traffic traffic() const = 0;
  virtual Traffic training() const = 0;

  // Drawn from training() without generating all of it.
  virtual TrafficSample SampleTraining(uint64_t max_packets) const = 0;

  // The queries that run from the first window.
  virtual query::SourceFile Queries() const = 0;

  // As CSV: each prefix, its customer and that customer's limits. Empty if there are no limits.
  virtual std::string CustomersTable() const = 0;

  // Those that start in the window, in order.
  virtual std::vector<QueryChange> ChangesAt(Window window) const = 0;

  // Those with packets in the window.
  virtual std::vector<Attack> AttacksIn(Window window) const = 0;

  virtual bool HasOutages() const = 0;
  // Those that hold the window. One switch may have several.
  virtual std::vector<Outage> OutagesIn(Window window) const = 0;

  // Null if the scenario has no slow switches, or none of that name. It keeps the scenario alive.
  virtual DelayByWindow DelaysOf(const std::string& switch_name) const = 0;
};

}  // namespace needlepoint::traffic
