#include "allocate/explain.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "allocate/coarse_forms.h"
#include "allocate/shortage.h"
#include "base/time_format.h"
#include "program/limits.h"
#include "program/match.h"
#include "program/zoom_rows.h"
#include "query/format.h"
#include "query/table.h"
#include "split/expressions.h"

namespace needlepoint::allocate {
namespace {

using program::Region;
using program::Table;
using program::TableKind;

constexpr size_t kMaxListed = 12;

template <typename List, typename Format>
std::string Join(const List& list, std::string_view separator, Format format) {
  std::vector<std::string> parts;
  for (const auto& item : list) {
    if (parts.size() == kMaxListed) {
      parts.push_back(fmt::format("({} more)", list.size() - kMaxListed));
      break;
    }
    parts.emplace_back(format(item));
  }
  return fmt::format("{}", fmt::join(parts, separator));
}

template <typename List>
std::string JoinedNames(const List& list) {
  return Join(list, ", ", [](const auto& item) { return split::NameOf(item); });
}

std::string FormatTest(const program::Test& test) {
  const std::string name = split::NameOf(program::Operand{test.field, test.mask});
  const char* negation = test.negated ? "not " : "";
  if (program::TestsPresence(test)) return fmt::format("{}has {}", negation, name);
  const auto range = [](const program::Test::Range& one) {
    return one.low == one.high ? std::to_string(one.low) : fmt::format("{}..{}", one.low, one.high);
  };
  return fmt::format("{}{} in {{{}{}}}", negation, name, Join(test.ranges, ", ", range),
                     Join(test.prefixes, ", ", FormatPrefix));
}

std::string FormatMatch(const program::Match& match) {
  if (match.empty()) return "no packet";
  return Join(match, " or ", [](const program::Rule& rule) {
    return rule.empty() ? "every packet" : Join(rule, " and ", FormatTest);
  });
}

std::string FormatWork(const Table& table) {
  if (table.kind == TableKind::kMirror) {
    return "mirror " + Join(table.carried, ", ", [](Field field) { return Info(field).name; });
  }
  return (table.kind == TableKind::kDistinct ? "count distinct " + JoinedNames(table.elements)
                                             : JoinedNames(table.measures)) +
         (table.keys.empty() ? "" : " by " + JoinedNames(table.keys));
}

std::string FormatRole(const bounds::Leaf& leaf, const Tap& tap) {
  if (leaf.threshold) {
    return fmt::format("leads: switches keep quiet below their share of {} = {}",
                       split::NameOf(tap.source.shape.measures[leaf.threshold->measure]),
                       leaf.threshold->value);
  }
  if (tap.role == Role::kWhole) return "is read whole";
  if (tap.role == Role::kLeader && leaf.lag == 0)
    return "leads, with a threshold found each window";
  return "follows: read for the keys that the leader leaves in doubt";
}

std::string FormatLevels(const Table& table, const program::View& view) {
  if (table.keys.empty()) return "none";
  if (!table.region_keys.empty()) {
    return fmt::format("{} routes to {} counters, one for each outcome of the lookups",
                       table.routes.size(), table.regions.size());
  }
  if (!table.zoom_levels.empty()) {
    return fmt::format("/{}, with room to zoom into {} prefixes",
                       fmt::join(table.zoom_levels, ", /"), view.pin_quota);
  }
  return fmt::format(
      "{} region{}, {} hashed cells{}, {} pinned keys and up to {} from the table's pool",
      view.regions.size(), view.regions.size() == 1 ? "" : "s", CellsOf(table, view),
      table.anonymous ? "" : " that each name their heaviest key",
      view.pin_quota - view.pooled_pins, view.pooled_pins);
}

// Empty if the table is not refined by prefix.
std::string FormatZoom(const program::Program& program, uint32_t index) {
  const Table& table = program.tables[index];
  std::vector<std::string> parts;
  if (const program::PrefixRow* row = program::PrefixRowOf(program, index)) {
    parts.push_back(fmt::format("/{} in {} counters", fmt::join(program::LevelsOf(table), ", /"),
                                row->counters));
  }
  if (const uint32_t hosts = program::LendableTo(program, index); hosts > 0) {
    parts.push_back(program::HasIpv6Keys(table)
                        ? fmt::format("up to {} hosts in shared counters", hosts)
                        : fmt::format("every host of up to {} /24s in shared counters",
                                      hosts / program::kBlockCounters));
  }
  if (std::ranges::count(program.zoom.hosts.claimers, index) > 0)
    parts.emplace_back("a flooded /24 claims those at once");
  return fmt::format("{}", fmt::join(parts, "; "));
}

std::string FormatSpills(const Table& table, const program::View& view, const Tap& tap) {
  const uint32_t pooled = table.spill_pool + table.switch_pool_draw;
  Region sum{.cells = 0};
  for (const uint32_t region : view.regions) {
    sum.spill_quota += table.regions[region].spill_quota;
    sum.own_slots += table.regions[region].own_slots;
    sum.pool_draw =
        std::min<uint64_t>(pooled, uint64_t{sum.pool_draw} + table.regions[region].pool_draw);
    sum.cache_slots += table.regions[region].cache_slots;
  }
  std::string text = fmt::format("{} a window at each switch", sum.spill_quota);
  if (sum.pool_draw > 0) text += fmt::format(", and up to {} from pools", sum.pool_draw);
  if (sum.own_slots > 0)
    text += fmt::format("; {} slots, and {} shared ones", sum.own_slots, table.shared_slots);
  if (sum.cache_slots > 0) text += fmt::format(", behind a cache of {} pairs", sum.cache_slots);
  if (table.pin_bitmaps) text += "; a pinned key has a bitmap and needs none";
  if (tap.sample_shift > 0) text += fmt::format("; samples 1 pair in {}", 1U << tap.sample_shift);
  if (tap.thinning > 1) text += fmt::format("; thinned to 1 packet in {}", tap.thinning);
  if (!table.common_elements.empty()) {
    text += fmt::format("; skips {} common values", table.common_elements.size());
  }
  if (table.skip_entries > 0) text += "; skips the destinations of a flood";
  return text;
}

std::string FormatStages(const Table& table, const SwitchLimits& limits) {
  std::vector<std::string> parts;
  for (const program::Array& array : program::ArraysOf(table, limits)) {
    parts.push_back(
        fmt::format("{} ({})", table.seats[parts.size()].stage, program::NameOf(array.holds)));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string DescribeLeaf(const Allocation& plan, const AllocatedQuery& query, size_t index,
                         const Network& network) {
  const bounds::Leaf& leaf = query.split.leaves[index];
  const Tap& tap = *std::ranges::find(query.taps, leaf.tap, &Tap::id);
  const std::vector<program::View>& views = plan.program.views;
  const auto view = std::ranges::find(views, leaf.view, &program::View::id);
  if (view == views.end()) return fmt::format("  leaf {} is not in this plan\n", index);
  const Table& table = plan.program.tables[view->table];

  std::string text = fmt::format("  leaf {}: {}\n", index, FormatWork(table));
  const auto line = [&](std::string_view label, const std::string& value) {
    text += fmt::format("    {:<8} {}\n", label, value);
  };
  line("match", FormatMatch(table.match));
  if (tap.source.scope_field) {
    line("scope", fmt::format("{} in {{{}}}", Info(*tap.source.scope_field).name,
                              Join(tap.source.scope, ", ", FormatPrefix)));
  }
  if (!query.split.bands.empty())
    line("band", "gives #0 its rows with " + query::FormatExpr(query.split.bands[index]));
  if (!leaf.origins.empty())
    line("read", fmt::format("apart for each {}", Info(leaf.origins[0]).name));
  if (leaf.lag > 0) line("lag", fmt::format("{} windows", leaf.lag));
  if (table.period.IsLong()) {
    line("every", fmt::format("{}: {} of the cluster's windows are one window below",
                              FormatDuration(query.split.every), table.period.windows));
  }
  line("role", FormatRole(leaf, tap));
  line("levels", FormatLevels(table, *view));
  if (const std::string zoom = FormatZoom(plan.program, view->table); !zoom.empty())
    line("zoom", zoom);
  line("spills", FormatSpills(table, *view, tap));
  line("stages", FormatStages(table, network.config.limits));
  line("table", fmt::format("{}, shared with {} other views", view->table,
                            std::ranges::count(views, view->table, &program::View::table) - 1));
  line("traffic", fmt::format("about {:.0f} packets a window", tap.load.packets));
  return text;
}

}  // namespace

std::string Describe(const Allocation& plan, const AllocatedQuery& query, const Network& network) {
  std::string text =
      fmt::format("{} version {}, from window {}{}\nIn the switches:\n", query.name, query.version,
                  query.first_window, query.IsCoarse() ? ", at coarser refinement" : "");
  AllocatedQuery run = query;
  if (KeepsThreshold(query)) run.split = WithOwnThreshold(query);
  for (size_t i = 0; i < query.split.leaves.size(); ++i) {
    text += DescribeLeaf(plan, run, i, network);
  }
  text += fmt::format("On stream node {}:\n", query.owner);
  for (size_t i = 0; i < query.split.steps.size(); ++i) {
    const query::Step& step = query.split.steps[i];
    const std::string input = step.inputs.empty() ? "" : fmt::format("#{} | ", step.inputs[0]);
    text += fmt::format("  #{} = {}{}\n", i, input, query::FormatStep(step));
  }
  for (const query::TableRef& table : query.split.tables) {
    text +=
        fmt::format("Table {}: {} rows of {}\n", table.id(), table->size(),
                    Join(table->columns(), ", ", [](const auto& column) { return column.name; }));
  }
  if (const std::optional<Shortage> shortage = FindShortage(plan, query))
    text += fmt::format("Short of {}: {}.\n", shortage->resource, shortage->advice);
  return text + fmt::format("Tuples a window: {} expected, {} reserved\n", query.expected_tuples,
                            query.reservation);
}

}  // namespace needlepoint::allocate
