// List scheduling: fills one stage after another with the arrays that are ready, those with the
// longest chain behind them first.
#include <algorithm>
#include <limits>

#include "program/match.h"
#include "program/resources.h"
#include "program/zoom_rows.h"

namespace needlepoint::program {
namespace {

constexpr uint16_t kUnseated = std::numeric_limits<uint16_t>::max();

struct Policy {
  double waste;     // The share of a stage's bits that one array may waste by joining a unit.
  bool bits_first;  // Large arrays before long chains.
};

// Sharing saves units and wastes bits. Which is scarcer shows only by trying.
constexpr std::array<Policy, 6> kPolicies = {
    {{0.03, false}, {1, false}, {0, false}, {0.1, false}, {0.03, true}, {0, true}}};

struct Item {
  uint32_t table;
  uint32_t array;
  int64_t chain;  // Stages that must follow its own.
  int64_t bits;   // Of its whole table, so that a table's arrays stay together.
};

std::vector<Item> ItemsOf(const ProgramNeeds& needs) {
  std::vector<Item> items;
  for (uint32_t t = 0; t < needs.tables.size(); ++t) {
    const TableNeeds& table = needs.tables[t];
    std::vector<int64_t> chains(table.arrays.size(), table.lookups.back().is_meter ? 1 : 0);
    int64_t bits = 0;
    for (size_t a = chains.size(); a-- > 0;) {
      bits += table.arrays[a].Bits();
      for (const uint32_t before : table.arrays[a].after) {
        chains[before] = std::max(chains[before], chains[a] + 1);
      }
    }
    for (uint32_t a = 0; a < chains.size(); ++a) items.push_back({t, a, chains[a], bits});
  }
  return items;
}

class Placement {
 public:
  Placement(const ProgramNeeds& needs, const std::vector<Reach>& reaches,
            const SwitchLimits& limits, Policy policy)
      : needs_(needs),
        reaches_(reaches),
        limits_(limits),
        policy_(policy),
        stages_(needs.field_stages) {
    stages_.resize(std::clamp<int64_t>(limits.stages, 0, kUnseated));
    for (const TableNeeds& table : needs.tables) {
      seats_.emplace_back(table.arrays.size() + table.lookups.size(), Seat{kUnseated, 0});
    }
  }

  // False if something is left without a seat.
  bool Run(std::vector<Item> waiting) {
    std::ranges::stable_sort(waiting, std::greater(), [&](const Item& item) {
      return policy_.bits_first ? std::pair(item.bits, item.chain)
                                : std::pair(item.chain, item.bits);
    });
    for (stage_ = 0; stage_ < std::ssize(stages_) && !waiting.empty(); ++stage_) {
      units_.clear();
      std::vector<Item> left;
      for (const Item& item : waiting) {
        if (!SeatArray(item)) left.push_back(item);
      }
      waiting = std::move(left);
    }
    if (!waiting.empty()) return false;
    for (uint32_t table = 0; table < seats_.size(); ++table) {
      if (!SeatMeter(table)) return false;
    }
    return true;
  }

  std::vector<Seat>& seats(size_t table) { return seats_[table]; }
  std::string_view obstacle() const { return obstacle_; }

 private:
  struct Unit {
    int64_t cell_bits = 0;
    int64_t cells = 0;
    std::vector<uint32_t> tables;

    int64_t BitsAddedBy(const Array& array) const {
      return kBanks *
             (std::max(cell_bits, array.cell_bits) * (cells + array.cells) - cell_bits * cells);
    }
  };

  bool Stop(std::string_view limit) {
    obstacle_ = limit;
    return false;
  }

  // The unit of this stage to take: an index, which is past the end for a fresh one.
  std::optional<size_t> PickUnit(uint32_t table, const Array& array) {
    const int64_t room = limits_.register_bits_per_stage - stages_[stage_].register_bits;
    const bool has_fresh = stages_[stage_].units + std::ssize(units_) < limits_.stateful_per_stage;
    if (array.Bits() > room) return Stop("register_bits_per_stage"), std::nullopt;
    const auto waste =
        static_cast<int64_t>(policy_.waste * static_cast<double>(limits_.register_bits_per_stage));
    int64_t most = std::min(room, array.Bits() + waste);
    std::optional<size_t> best;
    for (size_t u = 0; u < units_.size(); ++u) {
      const auto excluded = [&](uint32_t other) {
        return other != table && reaches_[table].Excludes(reaches_[other]);
      };
      const int64_t added = units_[u].BitsAddedBy(array);
      if (added > most || !std::ranges::all_of(units_[u].tables, excluded)) continue;
      best = u;
      most = added - 1;
    }
    if (!best && has_fresh) return units_.size();
    if (!best) Stop("stateful_per_stage");
    return best;
  }

  bool Fits(const Lookup& lookup, StageUsage stage) {
    Add(lookup, stage);
    if (stage.tables > limits_.tables_per_stage) return Stop("tables_per_stage");
    if (stage.exact_entries > limits_.exact_entries_per_stage) {
      return Stop("exact_entries_per_stage");
    }
    return stage.ternary_entries <= limits_.ternary_entries_per_stage ||
           Stop("ternary_entries_per_stage");
  }

  // Takes the earliest stage from `first` to `last` that has room.
  bool SeatLookup(const Lookup& lookup, int64_t first, int64_t last, Seat& seat) {
    for (int64_t at = first; at <= last; ++at) {
      if (!Fits(lookup, stages_[at])) continue;
      Add(lookup, stages_[at]);
      seat.stage = at;
      return true;
    }
    return false;
  }

  bool SeatLookups(uint32_t table) {
    const TableNeeds& needs = needs_.tables[table];
    int64_t first = needs.first_stage;
    for (size_t i = 0; i < needs.lookups.size() && !needs.lookups[i].is_meter; ++i) {
      Seat& seat = seats_[table][needs.arrays.size() + i];
      if (seat.stage == kUnseated && !SeatLookup(needs.lookups[i], first, stage_, seat))
        return false;
      first = seat.stage;
    }
    return true;
  }

  bool SeatMeter(uint32_t table) {
    const TableNeeds& needs = needs_.tables[table];
    if (!needs.lookups.back().is_meter) return true;
    const auto arrays = std::span(seats_[table]).first(needs.arrays.size());
    const int64_t first = std::ranges::max(arrays, {}, &Seat::stage).stage + 1;
    return SeatLookup(needs.lookups.back(), first, std::ssize(stages_) - 1, seats_[table].back());
  }

  bool SeatArray(const Item& item) {
    const Array& array = needs_.tables[item.table].arrays[item.array];
    std::vector<Seat>& seats = seats_[item.table];
    const auto earlier = [&](uint32_t other) { return seats[other].stage < stage_; };
    if (stage_ + item.chain >= std::ssize(stages_) ||
        stage_ < needs_.tables[item.table].first_stage ||
        !std::ranges::all_of(array.after, earlier)) {
      return false;
    }
    const std::optional<size_t> index = PickUnit(item.table, array);
    if (!index || !SeatLookups(item.table)) return false;
    if (*index == units_.size()) units_.emplace_back();
    Unit& unit = units_[*index];
    stages_[stage_].register_bits += unit.BitsAddedBy(array);
    unit.cell_bits = std::max(unit.cell_bits, array.cell_bits);
    unit.cells += array.cells;
    unit.tables.push_back(item.table);
    seats[item.array] = {static_cast<uint16_t>(stage_), static_cast<uint16_t>(*index)};
    return true;
  }

  const ProgramNeeds& needs_;
  const std::vector<Reach>& reaches_;
  const SwitchLimits& limits_;
  const Policy policy_;
  std::vector<StageUsage> stages_;
  std::vector<std::vector<Seat>> seats_;
  int64_t stage_ = 0;
  std::vector<Unit> units_;  // Of `stage_`.
  std::string_view obstacle_ = "stages";
};

// What no placement can get around.
absl::Status CheckEachAlone(const ProgramNeeds& needs, const std::vector<Item>& items,
                            const SwitchLimits& limits) {
  if (std::ssize(needs.field_stages) > limits.stages) {
    return OverLimit(
        "the routes and tests overflow {} in all {} stages",
        needs.field_stages.back().ternary_entries > 0
            ? fmt::format("ternary_entries_per_stage ({})", limits.ternary_entries_per_stage)
            : fmt::format("exact_entries_per_stage ({})", limits.exact_entries_per_stage),
        limits.stages);
  }
  for (const Item& item : items) {
    const TableNeeds& table = needs.tables[item.table];
    if (const int64_t bits = table.arrays[item.array].cell_bits; bits > limits.cell_bits) {
      return OverLimit("a table needs {} bits in a cell, and cell_bits allows {}", bits,
                       limits.cell_bits);
    }
    if (const int64_t depth = table.first_stage + 1 + item.chain; depth > limits.stages) {
      return OverLimit("a table needs {} stages, and stages allows {}", depth, limits.stages);
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status Place(Program& program, const SwitchLimits& limits) {
  NP_RETURN_IF_ERROR(PlaceAround({}, program, limits));
  SeatZoomRows(program, limits);
  return absl::OkStatus();
}

absl::Status PlaceAround(const HostRows& hosts, Program& program, const SwitchLimits& limits) {
  NP_RETURN_IF_ERROR(CheckForm(program));
  ProgramNeeds needs = NeedsOf(program, limits);
  const std::vector<Item> items = ItemsOf(needs);
  NP_RETURN_IF_ERROR(CheckEachAlone(needs, items, limits));
  ReserveForHostRows(hosts, limits, needs.field_stages);
  const std::vector<Reach> reaches(program.tables.begin(), program.tables.end());
  std::string_view obstacle;
  for (const Policy policy : kPolicies) {
    Placement placement(needs, reaches, limits, policy);
    if (!placement.Run(items)) {
      if (obstacle.empty()) obstacle = placement.obstacle();
      continue;
    }
    for (size_t t = 0; t < program.tables.size(); ++t) {
      program.tables[t].seats = std::move(placement.seats(t));
    }
    return absl::OkStatus();
  }
  return OverLimit("the program does not fit in stages = {}: {} is used up", limits.stages,
                   obstacle);
}

}  // namespace needlepoint::program
