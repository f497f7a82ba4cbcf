// What an operator sets in a config file.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "config/capture_settings.h"
#include "packet/packet.h"

namespace needlepoint {

// The [switch] table; `profile = "tofino1"` or "tofino2" there changes the defaults.
struct SwitchLimits {
  int64_t stages = 16;
  int64_t stateful_per_stage = 8;
  int64_t register_bits_per_stage = 8'000'000;  // Both banks together.
  int64_t cell_bits = 128;
  int64_t metadata_bits = 4'096;
  int64_t parsed_field_bits = 512;
  int64_t tables_per_stage = 16;
  int64_t ternary_entries_per_stage = 12'288;
  int64_t exact_entries_per_stage = 65'536;
  int64_t entry_writes_per_second = 50'000;
  int64_t register_read_bytes_per_second = 32'000'000;
  int64_t mirrors_per_second = 250'000;  // From the data plane to the agent.
  int64_t agent_memory_bytes = 256'000'000;
  // Two rules of the Tofino chips, which the default switch does not have.
  bool cell_has_halves = false;   // A unit updates two fields at most, each in half of its cell.
  bool meter_takes_unit = false;  // A table's spill meter takes a stateful unit.
};

// The default, then the baselines, which are restrictions of the same planner.
enum class Strategy : uint8_t {
  kNeedlepoint,
  kAllStream,
  kFilterOnly,
  kNoRefinement,
  kFixedRefinement,
  kSonata,
  kSampling,
};

// The [levers] table: parts of the default strategy that can be turned off, to measure them.
struct Levers {
  bool share = true;
  bool local_bounds = true;
  bool standing_bounds = true;
  bool pins = true;
  bool slots = true;
  bool prefix_rows = true;
  bool host_rows = true;
  bool look_ahead = true;
  bool sampled_distinct = true;
  bool solver = true;  // Off: always plan greedily.
  bool replan = true;
};

inline constexpr double kSamplingChance = 1e-9;
inline constexpr int64_t kSparsestSampling = 1 << 24;

struct Config {
  Nanos window_length = 3 * kSecond;
  SwitchLimits limits;
  int64_t stream_nodes = 4;
  int64_t budget = 2'000'000;      // Tuples a second, whole cluster.
  bool spare_zone = false;         // Admission leaves room for the loss of a zone's stream nodes.
  int64_t spare_stream_nodes = 1;  // How many it leaves room for. No setting: see plan::ConfigFor.
  int64_t planner_nodes = 3;
  int64_t store_nodes = 0;  // etcd members; 0 leaves their number to the command.
  Nanos retention = 3'600 * kSecond;
  Nanos history_keep = 90 * 86'400 * kSecond;  // 0 keeps nothing past the retention.
  Strategy strategy = Strategy::kNeedlepoint;
  Levers levers;
  std::map<std::string, std::vector<std::string>> sites;    // Site to its switches.
  std::map<std::string, std::vector<uint32_t>> core_ports;  // By switch.
  CaptureTables captures;
  std::vector<std::string> webhooks;
  std::vector<std::string> batch_webhooks;  // Take arrays of events.
  std::vector<std::string> alertmanagers;
  std::string postgresql;  // A URL, or empty.
  Nanos alert_start_hold = 0;
  Nanos alert_end_hold = 6 * kSecond;
  bool suspected_alerts = true;
  // Draining a switch after this silence makes results exact again with nobody at hand. It is off
  // at 0, as those results leave out whatever the switch still forwards. Set it where a silent
  // switch carries no traffic. See journal/drain-policy.md.
  Nanos drain_after = 0;
  int64_t drain_most_percent = 10;
  // How long results wait for a switch that answers nothing, before they name it as missing. At 0,
  // they wait for any that is up to a window late. A short wait, such as 0.4 s, delivers results
  // sooner while a switch is slow, but none of them is exact, so it is off. Set it where a prompt
  // result matters more than an exact one. See journal/slow-switches.md.
  Nanos switch_wait = 0;
  // The CPU time that admission allows for a result, at each member of etcd and at each planner.
  int64_t result_microseconds = 150;
  // That any bound of a result fails, where it rests on sampled switches.
  double sampling_chance = kSamplingChance;
  std::map<std::string, int64_t> sampled_one_in;  // By switch.
  int64_t recording_bytes = 1'000'000'000;        // For all the switches of one host.
  // By switch: the ports of its router whose counters are not to be compared with samples.
  std::map<std::string, std::vector<uint32_t>> unsampled_ports;
};

inline constexpr size_t kMaxConfigBytes = 1 << 20;

// Applies the file's settings over `base`. An unknown key is an error that suggests the right one,
// except for the top-level keys in `foreign`, which belong to the caller.
absl::StatusOr<Config> ParseConfig(std::string_view text, const std::string& path, Config base = {},
                                   const std::vector<std::string>& foreign = {});

// Text that ParseConfig reads back to the same settings.
std::string FormatConfig(const Config& config);

absl::StatusOr<Strategy> ParseStrategy(std::string_view name);
std::string_view StrategyName(Strategy strategy);

// A switch that no site lists is its own site.
Topology MakeTopology(const Config& config, const std::vector<std::string>& switch_names);

}  // namespace needlepoint
