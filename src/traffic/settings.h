// What a scenario file says. docs/reference/scenarios.md describes each key.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "query/compile.h"
#include "traffic/kinds.h"

namespace needlepoint::traffic {

inline constexpr Nanos kDefaultStart = 1'799'145'600 * kSecond;  // 2027-01-05T10:40:00Z.
inline constexpr Nanos kLatestTime = 4'000'000'000 * kSecond;    // Captures can hold it.

// Listed ones, and again drawn ones. Each takes a place in every batch.
inline constexpr int kMaxAttacksAtOnce = 100;

inline constexpr int kMaxSurgeReplacements = 100;
inline constexpr int kMaxSurgeTimes = 100;
inline constexpr int kMaxBurstsPerWindow = 10;

inline constexpr int64_t kPulseOneIn = 5;  // Of drawn attacks.

struct NetworkSettings {
  int64_t switches = 4;
  int64_t sites = 2;
  double packets_per_second = 100'000;  // All switches together.
  double rare_packets_per_second = 0;   // Of telnet data, and again of long DNS queries.
  int64_t destinations = 200'000;
  int64_t sources = 1'000'000;
  double rank_offset = 100;
  double drift = 0.3;
  int64_t customers = 10;
  int64_t nested_customers = 0;
  int64_t customer_prefixes = 0;  // Of all customers, in both IP versions; 0 leaves it to chance.
  int64_t interleaved_flows = 100'000;
  double probe_share = 0;  // Of SYNs: single packets to random ports.
};

struct QuerySettings {
  int64_t count = 0;
  int64_t network_wide = 20;
  double report_share = 0.2;
  double threshold_scale = 1;
  double changes_per_minute = 0;
  std::string text;
  std::string file_text;     // What the key `file` names.
  query::TableTexts tables;  // Those that the two declare, by their paths as written.
};

struct AttackSettings {
  double per_minute = 0;
  double seconds = 30;
  double min_multiple = 1.2;
  double max_multiple = 20;
  double long_share = 0;
  double long_seconds = 180;
  double ramp_share = 0;
  double ramp_seconds = 60;  // Before its `seconds` at full strength.
};

struct SurgeSettings {
  Kind kind = Kind::kSynFlood;
  int64_t start_window = 5;  // Counted from the first.
  int64_t windows = 0;
  double factor = 50;
  int64_t prefixes = 500;
  int64_t hosts = 8;
  int64_t sites = 4;
  double delay_seconds = 0;    // From the start of `start_window`.
  double rate_spread = 1;      // The highest rate that a victim may get, over the lowest.
  double replace_seconds = 0;  // How often half of the nets are replaced; 0 is never.
  double ipv6_share = 0;
  double site_share = 2.0 / 3;
  double burst_seconds = 0;  // 0: it never lets up.
  double min_gap_seconds = 0.2;
  double max_gap_seconds = 3;
  int64_t times = 1;
  int64_t pause_windows = 3;  // Between those times.
  double training_share = 0;  // Of its packets and nets, for one in the last training window.
};

// Switches that are down, or slow, and that change one at a time.
struct RotationSettings {
  double share = 0;  // Of the switches, rounded up.
  double seconds = 60;
  int64_t start_window = 0;
};

// The destinations that a query watches.
struct Scope {
  std::optional<uint32_t> customer;  // Unset: the whole network.
  bool v6 = false;
};

struct ListedQuery {
  std::string name;
  Kind kind = Kind::kNewTcpConnections;
  Scope scope;
  int64_t threshold = 0;  // 0: drawn like an alert's.
};

struct ListedAttack {
  uint32_t query = 0;  // Among the listed ones.
  double multiple = 4;
  double start_second = 0;
  double seconds = 30;
  bool spread = false;
  std::optional<Prefix> victim;
};

// A column of the customers' table: each customer's own threshold for a kind of query.
struct ListedLimit {
  std::string name;  // Of the query that looks it up.
  Kind kind = Kind::kNewTcpConnections;
};

struct ListedOutage {
  bool of_site = false;  // Or of one switch.
  std::string name;      // Empty: drawn.
  int64_t start_window = 0;
  int64_t windows = 10;
  bool keeps_counting = false;
};

struct Settings {
  Config config;
  int64_t seed = 1;
  int64_t windows = 20;
  Window first_window = 0;  // 0: the one that holds kDefaultStart.
  int64_t training_windows = 3;
  NetworkSettings network;
  QuerySettings queries;
  AttackSettings attacks;
  SurgeSettings surge;
  RotationSettings outages;
  RotationSettings slow;
  double slow_delay_seconds = 2;
  std::vector<ListedQuery> listed_queries;
  std::vector<ListedAttack> listed_attacks;
  std::vector<ListedLimit> listed_limits;
  std::vector<ListedOutage> listed_outages;

  double WindowSeconds() const { return static_cast<double>(config.window_length) / kSecond; }
  double PacketsPerWindow() const { return network.packets_per_second * WindowSeconds(); }
  int64_t SwitchesIn(const RotationSettings& rotation) const;  // At any time.
  double LongestAttackSeconds() const;                         // Of the drawn ones.
};

// `path` names the text in errors, and a `base` file is looked for beside it.
absl::StatusOr<Settings> ParseSettings(std::string_view text, const std::string& path);
absl::StatusOr<Settings> LoadSettings(const std::string& path);

}  // namespace needlepoint::traffic
