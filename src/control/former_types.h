// The queries' part of a plan, as releases 0.5.0 and 0.6.0 encoded it. These types never change.
// They name today's types only where those are still the same, which a test of recorded plans
// checks.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "plan/plan.h"

namespace needlepoint::control::former {

// In the plans' heads.
inline constexpr uint32_t kLayoutOf050 = 3'671'887'050;
inline constexpr uint32_t kLayoutOf060 = 2'532'427'168;

using EmptyList = std::vector<uint8_t>;

// This and the next are stored in another part, and are empty here.
struct Program {
  uint64_t secret = 0;
  EmptyList tables;
  EmptyList views;
  uint32_t spill_pool = 0;
};

struct Members {
  EmptyList names;
  EmptyList sites;
  EmptyList switches;
  EmptyList streams;
};

struct Expr {
  uint8_t op = 0;
  uint8_t type = 0;
  std::string column;
  std::vector<Value> literals;
  std::vector<Expr> args;
};

struct Step {
  struct Column {
    std::string name;
    uint8_t type = 0;
    bool is_value = false;
  };
  struct Aggregate {
    std::string name;
    uint8_t fold = 0;
    Expr argument;
  };
  uint8_t kind = 0;
  std::vector<uint32_t> inputs;
  std::vector<Column> columns;
  Expr condition;
  std::vector<std::pair<std::string, Expr>> items;
  std::vector<Aggregate> aggregates;
  std::vector<std::string> on;
  int64_t limit = 0;
};

struct Threshold {
  uint8_t measure = 0;
  int64_t value = 0;
};

struct Leaf {
  struct Following {
    uint32_t leaf = 0;
    std::vector<uint32_t> keys;
  };
  uint8_t kind = 0;
  uint32_t key_count = 0;
  bool bag = false;
  int lag = 0;
  std::vector<Field> origins;
  std::optional<Following> follows;
  uint64_t view = 0;
  uint64_t tap = 0;
  std::optional<Threshold> threshold;
};

struct SplitQuery {
  std::vector<Step> steps;
  std::vector<Leaf> leaves;
  std::pair<int64_t, int64_t> ceilings;
};

// A table without routes, regions or seats.
struct Shape {
  program::TableKind kind = program::TableKind::kReduce;
  program::Match match;
  std::vector<program::Operand> keys;
  std::vector<program::Measure> measures;
  std::vector<program::Operand> elements;
  std::vector<uint32_t> common_elements;
  std::vector<Field> carried;
  std::optional<Field> route_field;
  EmptyList routes;
  EmptyList regions;
  std::vector<uint8_t> zoom_levels;
  uint8_t zoom_key = 0;
  uint32_t spill_pool = 0;
  uint32_t switch_pool_draw = 0;
  bool anonymous = false;
  bool pin_bitmaps = false;
  uint32_t skip_entries = 0;
  EmptyList seats;
};

struct Load {
  double packets = 0;
  double volume = 0;
  double cell_share = 1;
  double keys = 0;
  double busiest_share = 1;
  double busiest_keys = 0;
  double key_sightings = 0;
  double heavy_keys = 0;
  double rows = 0;
  double row_sightings = 0;
  std::optional<double> listed;
  double crowding = 1;
  std::optional<double> spills;
  bool struggled = false;
  bool restless = false;
  bool hot = false;
  bool small = true;
};

struct Room {
  int64_t cells = 1;
  int64_t pins = 0;
  int64_t cache_slots = 0;
  int64_t spills = 0;
  int64_t burst = 0;
};

// A field that 0.6.0 added. An empty struct takes no bytes.
template <bool Is060, typename T>
using Added = std::conditional_t<Is060, T, std::monostate>;

template <bool Is060>
struct Tap {
  uint64_t id = 0;
  Shape shape;
  std::optional<Field> scope_field;
  std::vector<Prefix> scope;
  uint8_t role = 0;
  uint8_t measure = 0;
  int64_t threshold = 0;
  bool exact_counts = false;
  double origins = 1;
  Load load;
  Added<Is060, bool> late{};
  Added<Is060, bool> first{};
  Room need;
  Room kept;
  double kept_spare = 0;
  Room want;
  Added<Is060, std::optional<int64_t>> inherited_spills{};
  bool isolated = false;
  uint8_t sample_shift = 0;
  uint32_t thinning = 1;
  uint32_t parts = 1;
  std::vector<Prefix> crowded;
};

template <bool Is060>
struct Query {
  std::string name;
  int64_t version = 1;
  std::string text;
  std::map<std::string, std::string> labels;
  Window first_window = 0;
  Window last_window = kNever;
  SplitQuery split;
  uint32_t owner = 0;
  int64_t reservation = 0;
  int64_t expected_tuples = 0;
  bool coarse = false;
  std::optional<std::vector<std::optional<Threshold>>> fallback;
  uint64_t meaning = 0;
  Added<Is060, int64_t> trained_tuples{};
  bool expires = false;
  uint8_t coarseness = 0;
  std::vector<Tap<Is060>> taps;
  std::optional<int64_t> live_tuples;
  Window revised_for = 0;
};

template <bool Is060>
struct Plan {
  Window from = 0;
  Program program;
  std::vector<Query<Is060>> queries;
  std::vector<std::conditional_t<Is060, plan::Drain, uint32_t>> drains;
  uint8_t spare_cut = 0;
  Added<Is060, double> grown_share{};
  Members members;
};

}  // namespace needlepoint::control::former
