// A seeded scenario: a network, its traffic, its queries, and the attacks and changes that hit it.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "packet/source.h"
#include "query/compile.h"

namespace needlepoint::traffic {

struct QueryChange {
  Window window = 0;  // The first whose result follows the change.
  std::string name;
  std::string text;  // Self-contained source of the new or replaced query; empty removes it.
};

struct Attack {
  std::string kind;     // A stock query's name, or "surge".
  std::string query;    // The one that it is sized against; empty for the surge.
  double multiple = 0;  // Of that query's threshold, over a whole window.
  Nanos start = 0;
  Nanos end = 0;
  bool spread = false;          // Evenly over all switches.
  std::vector<Prefix> sources;  // Empty if spoofed or many.
  std::vector<Prefix> victims;
  bool abrupt = false;            // Its first window has the packets of a whole one.
  double packets_per_victim = 0;  // Of the surge: the fewest, in a whole window.
};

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

  // These keep the scenario alive. Training is the windows before the first, without attacks.
  virtual Traffic traffic() const = 0;
  virtual Traffic training() const = 0;

  // Drawn from training() without generating all of it.
  virtual TrafficSample SampleTraining(uint64_t max_packets) const = 0;

  // The queries that run from the first window.
  virtual query::SourceFile Queries() const = 0;

  // Those that start in the window, in order.
  virtual std::vector<QueryChange> ChangesAt(Window window) const = 0;

  // Those with packets in the window.
  virtual std::vector<Attack> AttacksIn(Window window) const = 0;
};

}  // namespace needlepoint::traffic
