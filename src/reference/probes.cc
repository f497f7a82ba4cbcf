#include "reference/probes.h"

#include <algorithm>

#include "packet/memory_source.h"
#include "reference/evaluator.h"
#include "reference/thresholds.h"

namespace needlepoint::reference {
namespace {

using query::Column;
using query::Expr;
using query::Op;
using query::Query;
using query::Step;
using query::StepKind;

// The steps whose packets go on to something other than a filter, or to the output.
std::vector<uint32_t> PacketFeeds(const Query& query) {
  std::vector<uint32_t> feeds;
  for (uint32_t i = 0; i < query.steps.size(); ++i) {
    if (!HoldsPackets(query, i)) {
      std::ranges::copy_if(query.steps[i].inputs, std::back_inserter(feeds),
                           [&](uint32_t input) { return HoldsPackets(query, input); });
    } else if (i + 1 == query.steps.size()) {
      feeds.push_back(i);
    }
  }
  return feeds;
}

bool Excludes(const Expr& condition, const std::vector<Prefix>& destinations) {
  if (condition.op == Op::kAnd) {
    return std::ranges::any_of(condition.args,
                               [&](const Expr& part) { return Excludes(part, destinations); });
  }
  if (condition.op != Op::kIn || !condition.args[0].column.ends_with(".dst")) return false;
  return std::ranges::none_of(condition.literals, [&](const Value& member) {
    return std::ranges::any_of(destinations, [&](const Prefix& destination) {
      return destination.Overlaps(std::get<Prefix>(member));
    });
  });
}

uint32_t Append(Query& query, Step step) {
  query.steps.push_back(std::move(step));
  return query.steps.size() - 1;
}

void AppendCount(Query& query, uint32_t input) {
  Append(query, {.kind = StepKind::kReduce,
                 .inputs = {input},
                 .columns = {{"count", Type::kNumber, true}},
                 .aggregates = {{"count", query::Fold::kCount, {.literals = {int64_t{1}}}}}});
}

query::Item Copy(const Column& column) {
  return {column.name, {.op = Op::kColumn, .type = column.type, .column = column.name}};
}

uint32_t AppendDistinct(Query& query, uint32_t input, const std::vector<Column>& columns) {
  Step step = {.kind = StepKind::kDistinct, .inputs = {input}, .columns = columns};
  std::ranges::transform(columns, std::back_inserter(step.items), Copy);
  return Append(query, std::move(step));
}

uint32_t AppendJoin(Query& query, uint32_t left, uint32_t right, const std::vector<Column>& on) {
  Step join = {
      .kind = StepKind::kJoin, .inputs = {left, right}, .columns = query.steps[left].columns};
  for (const Column& key : on) join.on.push_back(key.name);
  std::ranges::copy_if(
      query.steps[right].columns, std::back_inserter(join.columns),
      [&](const Column& each) { return std::ranges::count(join.on, each.name) == 0; });
  return Append(query, std::move(join));
}

// A thresholded step with just these keys, which every row of the output has come through.
std::optional<uint32_t> ThresholdOnOutput(const Query& query, const std::vector<Column>& keys) {
  const auto is_copy = [](const query::Item& item) { return item.expr.column == item.name; };
  for (uint32_t index = query.steps.size() - 1;; index = query.steps[index].inputs[0]) {
    if (const std::optional<Thresholded> found = FindThresholded(query, index)) {
      const bool same =
          std::ranges::equal(found->keys, keys, {}, &query::Item::name, &Column::name);
      return same ? std::optional(index) : std::nullopt;
    }
    const Step& step = query.steps[index];
    const bool keeps_keys =
        step.kind == StepKind::kFilter || step.inputs.size() == 2 ||
        (step.kind == StepKind::kMap && std::ranges::all_of(step.items, is_copy));
    if (!keeps_keys) return std::nullopt;
  }
}

// Maps packets to the output's keys, as the first step that groups them so does.
std::optional<Step> MapToKeys(const Query& query, const std::vector<Column>& keys) {
  for (const Step& step : query.steps) {
    const bool groups = step.kind == StepKind::kReduce || step.kind == StepKind::kDistinct;
    if (!groups || !HoldsPackets(query, step.inputs[0])) continue;
    Step map = {.kind = StepKind::kMap, .inputs = step.inputs, .columns = keys};
    for (const Column& key : keys) {
      const auto item = std::ranges::find(step.items, key.name, &query::Item::name);
      if (item != step.items.end()) map.items.push_back(*item);
    }
    if (map.items.size() == keys.size()) return map;
  }
  return std::nullopt;
}

}  // namespace

bool MaySee(const Query& query, const std::vector<Prefix>& destinations) {
  return std::ranges::any_of(PacketFeeds(query), [&](uint32_t index) {
    for (const Step* step = &query.steps[index]; step->kind != StepKind::kPackets;
         step = &query.steps[step->inputs[0]]) {
      if (step->kind == StepKind::kFilter && Excludes(step->condition, destinations)) return false;
    }
    return true;
  });
}

std::vector<bool> AreReached(const std::vector<const Query*>& queries,
                             const std::vector<Packet>& packets) {
  std::vector<Query> counts;
  std::vector<size_t> owners;
  for (size_t i = 0; i < queries.size(); ++i) {
    for (const uint32_t feed : PacketFeeds(*queries[i])) {
      Query& count = counts.emplace_back(*queries[i]);
      for (Step& step : count.steps) {
        if (step.kind != StepKind::kPrevious && step.kind != StepKind::kEarlier) continue;
        step.kind = StepKind::kFilter;
        step.condition = {.literals = {int64_t{1}}};
      }
      count.every = 0;
      AppendCount(count, feed);
      owners.push_back(i);
    }
  }
  std::vector<MemoryPacket> window;
  window.reserve(packets.size());
  for (const Packet& packet : packets) window.push_back({.packet = packet});
  const auto results = EvaluateAll(MemoryTraffic({{{}}, {""}}, kSecond, std::move(window)), counts);
  NP_CHECK(results.ok());

  std::vector<bool> reached(queries.size());
  for (size_t i = 0; i < results->size(); ++i) {
    if (!(*results)[i].rows.empty()) reached[owners[i]] = true;
  }
  return reached;
}

std::optional<Threshold> FindThreshold(const Query& query) {
  const auto first = std::ranges::find_if(query.steps, [&](const Step& step) {
    return step.kind == StepKind::kFilter && query.steps[step.inputs[0]].kind == StepKind::kReduce;
  });
  if (first == query.steps.end() || first->condition.op != Op::kGreater) return std::nullopt;
  const std::string& name = first->condition.args[0].column;
  const std::optional<int64_t> bound = BoundOn(name, first->condition);
  if (!bound) return std::nullopt;

  Threshold threshold = {.value = *bound, .highest = *bound};
  const std::vector<Column>& output = query.steps.back().columns;
  const auto column = std::ranges::find(output, name, &Column::name);
  if (column != output.end() && column->is_value) threshold.column = column - output.begin();
  for (const Step* step = &query.steps.back(); !step->inputs.empty();
       step = &query.steps[step->inputs[0]]) {
    threshold.highest =
        std::max(threshold.highest, BoundOn(name, step->condition).value_or(*bound));
  }
  return threshold;
}

std::optional<Query> FloorQuery(const Query& query) {
  std::vector<Column> keys = query.steps.back().columns;
  std::erase_if(keys, [](const Column& column) { return column.is_value; });
  std::optional<Step> map = MapToKeys(query, keys);
  if (!map) return std::nullopt;
  map->columns.push_back({"seen at", Type::kText});  // No query can have a column of this name.
  map->items.push_back({"seen at", Copy({"switch", Type::kText}).expr});

  Query floor = query;
  const uint32_t true_keys = AppendDistinct(floor, query.steps.size() - 1, keys);
  uint32_t sightings = 0;
  if (const std::optional<uint32_t> thresholded = ThresholdOnOutput(query, keys)) {
    // The join changes nothing, but lets the threshold's sieve thin out the packets.
    map->kind = StepKind::kReduce;
    sightings = AppendJoin(floor, *thresholded, Append(floor, *map), keys);
  } else {
    sightings = Append(floor, *map);
  }
  AppendCount(floor,
              AppendDistinct(floor, AppendJoin(floor, sightings, true_keys, keys), map->columns));
  return floor;
}

}  // namespace needlepoint::reference
