#include "split/split.h"

#include <algorithm>

#include "base/wire.h"
#include "bounds/keep.h"
#include "split/chain.h"
#include "split/either_threshold.h"
#include "split/lineage.h"
#include "split/match.h"
#include "split/merge_groups.h"
#include "split/origins.h"
#include "split/push_filters.h"
#include "split/pushdown.h"
#include "split/separate_aggregates.h"
#include "split/step_list.h"

namespace needlepoint::split {
namespace {

using program::Table;
using program::TableKind;
using query::Column;
using query::Expr;
using query::Item;
using query::Step;
using query::StepKind;

Names NamesOf(const std::vector<Column>& columns) {
  Names names;
  for (const Column& column : columns) names.insert(column.name);
  return names;
}

class Splitter {
 public:
  // Every mirror carries at least `carried`.
  Splitter(Depth depth, const std::vector<Step>& steps, const Topology& topology,
           std::set<Field> carried)
      : depth_(depth), steps_(steps), topology_(topology), carried_(std::move(carried)) {
    for (const Step& step : steps_) chains_.push_back(NextChain(step, chains_));
    needed_.resize(steps_.size());
    needed_.back() = NamesOf(steps_.back().columns);
    for (size_t i = steps_.size(); i-- > 0;) {
      for (const uint32_t input : steps_[i].inputs) needed_[input].merge(NeededOf(i, input));
    }
  }

  Split Run() && {
    Build(steps_.size() - 1, 0, needed_.back());
    split_.query.steps.back().columns = steps_.back().columns;
    for (int64_t i = 0; i < std::ssize(kept_); ++i)
      bounds::AddKeepStep(kept_[i].first, kept_[i].second, i, split_.query.steps);
    return std::move(split_);
  }

 private:
  // The columns of `input` that the step needs. `top` breaks ties by the whole row.
  Names NeededOf(uint32_t index, uint32_t input) const {
    const Step& step = steps_[index];
    Names names = NamesOf(steps_[input].columns);
    if (step.kind == StepKind::kTop) return names;
    const std::vector<std::string> read = ColumnsRead(step);
    const bool passes_on =
        !DefinesColumns(step) && (step.kind != StepKind::kAntiJoin || input == step.inputs[0]);
    std::erase_if(names, [&](const std::string& name) {
      return std::ranges::count(read, name) == 0 && !(passes_on && needed_[index].contains(name));
    });
    return names;
  }

  // Returns the step of the split query that has the rows of `index`, `lag` windows back.
  uint32_t Build(uint32_t index, int lag, const Names& needed) {
    const Step& step = steps_[index];
    if (chains_[index]) return Materialize(*chains_[index], step.columns, lag, needed);
    if (step.kind == StepKind::kRows) {
      Step listed = step;
      listed.limit = lag;
      return Add(std::move(listed));
    }
    if (step.kind == StepKind::kPrevious) return Build(step.inputs[0], lag + 1, needed);
    if (const auto known = built_.find({index, lag}); known != built_.end()) return known->second;
    if (step.kind == StepKind::kEarlier) return built_[{index, lag}] = AddEarlier(index, lag);
    const std::optional<uint32_t> pushed = PushDown(step, lag);
    return built_[{index, lag}] = pushed ? *pushed : KeepOnStream(index, lag);
  }

  // Only the columns that are read are kept, so a count that is not need not be exact.
  uint32_t AddEarlier(uint32_t index, int lag) {
    Step step = steps_[index];
    const uint32_t rows = Build(std::exchange(step.inputs, {})[0], 0, needed_[index]);
    std::erase_if(step.columns,
                  [&](const Column& one) { return !needed_[index].contains(one.name); });
    step.reach = {step.reach.furthest + lag, step.reach.nearest + lag};
    step.limit = std::ssize(kept_);
    kept_.emplace_back(rows, step.columns);
    return Add(std::move(step));
  }

  uint32_t KeepOnStream(uint32_t index, int lag) {
    Step step = steps_[index];
    Names available;
    for (uint32_t& input : step.inputs) {
      const Names needed = NeededOf(index, input);
      if (chains_[input] && IsAggregate(step)) {
        Chain chain = *chains_[input];
        chain.Use(step.items);
        chain.Use(step.aggregates);
        input = Materialize(chain, steps_[input].columns, lag, needed);
      } else {
        input = Build(input, lag, needed);
      }
      if (available.empty() || step.kind != StepKind::kAntiJoin) {
        available.merge(NamesOf(split_.query.steps[input].columns));
      }
    }
    if (!DefinesColumns(step)) {
      std::erase_if(step.items,
                    [&](const Item& item) { return !needed_[index].contains(item.name); });
      for (const Item& looked_up : step.items) available.insert(looked_up.name);
      std::erase_if(step.columns, [&](const Column& one) { return !available.contains(one.name); });
    }
    return Add(std::move(step));
  }

  std::optional<uint32_t> PushDown(const Step& step, int lag) {
    if (depth_ != Depth::kAggregates || !IsAggregate(step)) return std::nullopt;
    const Step& input = steps_[step.inputs[0]];
    const bool counts_distinct =
        step.kind == StepKind::kReduce && input.kind == StepKind::kDistinct;
    std::optional<Chain> chain = chains_[(counts_distinct ? input : step).inputs[0]];
    if (!chain) return std::nullopt;

    std::vector<Item> columns;
    if (counts_distinct) {
      columns = chain->Use(input.items);
      chain->Map(input.items);
    }
    const std::vector<Item> keys = chain->Use(step.items);
    const std::vector<query::Aggregate> aggregates = chain->Use(step.aggregates);
    Filter filter = MakeFilter(chain->conjuncts, topology_);
    std::optional<Pushdown> pushdown =
        counts_distinct ? PushDistinctCount(columns, keys, aggregates, filter.residual)
                        : PushReduce(keys, aggregates, filter.residual);
    // A condition has a value also for a packet that lacks its fields, which a table would skip.
    const auto is_there = [&](const program::Operand& key) {
      return Guarantees(filter.match, key.field);
    };
    if (!pushdown || !std::ranges::all_of(pushdown->shape.keys, is_there)) return std::nullopt;

    pushdown->shape.match = std::move(filter.match);
    const uint32_t leaf = AddLeaf(std::move(pushdown->shape), false, lag + chain->lag);
    Step last{.kind = step.kind,
              .inputs = {AddFilters(leaf, std::move(pushdown->tests))},
              .columns = step.columns,
              .items = std::move(pushdown->keys),
              .aggregates = std::move(pushdown->values)};
    if (!pushdown->regroups) {
      last.kind = StepKind::kMap;
      last.items = ColumnsComputed(last);
      last.aggregates.clear();
    }
    return Add(std::move(last));
  }

  uint32_t AddFilters(uint32_t input, std::vector<Expr> conditions) {
    for (Expr& condition : conditions) {
      input = Add({.kind = StepKind::kFilter,
                   .inputs = {input},
                   .columns = split_.query.steps[input].columns,
                   .condition = std::move(condition)});
    }
    return input;
  }

  // Brings a chain's packets to the stream side, with those of its `columns` that are needed.
  uint32_t Materialize(const Chain& chain, const std::vector<Column>& columns, int lag,
                       const Names& needed) {
    Filter filter = depth_ == Depth::kNothing ? Filter{{program::Rule{}}, chain.conjuncts}
                                              : MakeFilter(chain.conjuncts, topology_);
    Step map{.kind = chain.looked_up ? StepKind::kLookup : StepKind::kMap};
    Names fields;
    for (const Column& column : columns) {
      if (!needed.contains(column.name)) continue;
      map.columns.push_back(column);
      map.items.push_back(
          {column.name, Substitute(ColumnExpr(column.name, column.type), chain.columns)});
      CollectColumns(map.items.back().expr, fields);
    }
    for (const Expr& conjunct : filter.residual) CollectColumns(conjunct, fields);

    Table shape = ShapeToCarry(std::move(filter.match), fields);
    const bool bag = shape.kind == TableKind::kReduce;
    const uint32_t last =
        AddFilters(AddLeaf(std::move(shape), bag, lag + chain.lag), std::move(filter.residual));
    if (chain.columns.empty() || map.items.empty()) return last;
    map.inputs = {last};
    return Add(std::move(map));
  }

  // Counts packets by the fields if a switch can, and else mirrors them.
  Table ShapeToCarry(program::Match match, const Names& names) const {
    std::set<Field> fields = carried_;
    for (const std::string& name : names) fields.insert(*FindField(name));
    Table shape{.match = std::move(match), .measures = {kCountMeasure}};
    const auto countable = [&](Field field) {
      return Info(field).storage != Storage::kDeep && Guarantees(shape.match, field);
    };
    if (depth_ == Depth::kAggregates && std::ranges::all_of(fields, countable)) {
      for (const Field field : fields) shape.keys.push_back({.field = field});
    } else {
      shape.kind = TableKind::kMirror;
      shape.carried.assign(fields.begin(), fields.end());
    }
    return shape;
  }

  uint32_t AddLeaf(Table shape, bool bag, int lag) {
    Step step{.kind = StepKind::kLeaf, .columns = LeafColumns(shape, bag)};
    const bounds::Leaf leaf{shape.kind, static_cast<uint32_t>(shape.keys.size()), bag, lag};
    Source source = MakeSource(std::move(shape));
    const auto [known, added] = leaf_steps_.try_emplace(wire::Encode(source, leaf, step.columns));
    if (added) {
      step.limit = std::ssize(split_.sources);
      split_.sources.push_back(std::move(source));
      split_.query.leaves.push_back(leaf);
      known->second = Add(std::move(step));
    }
    return known->second;
  }

  uint32_t Add(Step step) {
    split_.query.steps.push_back(std::move(step));
    return split_.query.steps.size() - 1;
  }

  const Depth depth_;
  const std::vector<Step>& steps_;
  const Topology& topology_;
  const std::set<Field> carried_;
  std::vector<std::optional<Chain>> chains_;  // By step.
  std::vector<Names> needed_;                 // By step: the columns that later steps read.
  std::map<std::pair<uint32_t, int>, uint32_t> built_;
  std::map<std::string, uint32_t> leaf_steps_;
  std::vector<std::pair<uint32_t, std::vector<Column>>> kept_;  // For each `earlier`.
  Split split_;
};

// Whether a threshold or a `top` lets the switches keep quiet about most of some table's keys.
bool HasLeader(Split split) {
  split.query.ceilings = bounds::Ceilings::For(kSecond);
  for (uint32_t leaf = 0; leaf < split.sources.size(); ++leaf) {
    const Table& shape = split.sources[leaf].shape;
    if (shape.kind == TableKind::kMirror || split.query.leaves[leaf].bag) continue;
    for (size_t i = 0; i < std::min<size_t>(shape.measures.size(), UINT8_MAX); ++i) {
      if (!program::Adds(shape.measures[i])) continue;
      if (bounds::QuietBound(split.query, leaf, i) || TraceMeasure(split.query, leaf, i).top) {
        return true;
      }
    }
  }
  return false;
}

Split SplitAtAggregates(const std::vector<Step>& written, const Topology& topology) {
  const std::vector<Step> steps = SeparateAggregates(written, topology);
  const std::vector<Step> merged = MergeGroups(steps, Merge::kWhole);
  Split plain = Splitter(Depth::kAggregates, merged, topology, {}).Run();
  if (HasLeader(plain)) return plain;
  Split further =
      Splitter(Depth::kAggregates, MergeGroups(merged, Merge::kPartly), topology, {}).Run();
  if (HasLeader(further)) return further;
  const std::optional<Split> either = WithOneCounterForBoth(plain);
  return either && HasLeader(*either) ? *either : plain;
}

Split SplitSteps(Depth depth, const query::Query& query, const Topology& topology) {
  if (depth == Depth::kAggregates) {
    Split split = SplitAtAggregates(PushFilters(query.steps, topology), topology);
    // A filter that is pushed down can give the answer another table than the kept rows have.
    if (query::UsesEarlier(query.steps) && !HasLeader(split)) {
      Split unpushed = SplitAtAggregates(query.steps, topology);
      if (HasLeader(unpushed)) split = std::move(unpushed);
    }
    LeaveOriginsToReaders(split);
    return split;
  }
  Split split = Splitter(depth, query.steps, topology, {}).Run();
  if (depth != Depth::kNothing) return split;
  // Unfiltered mirrors that carry the same fields are one mirror.
  std::set<Field> carried;
  for (const Source& source : split.sources) {
    carried.insert(source.shape.carried.begin(), source.shape.carried.end());
  }
  return Splitter(depth, query.steps, topology, std::move(carried)).Run();
}

}  // namespace

Split SplitAt(Depth depth, const query::Query& query, const Topology& topology) {
  Split split = SplitSteps(depth, query, topology);
  split.query.tables = query.tables;
  return split;
}

std::vector<std::string> ColumnsRead(const Step& step) {
  Names names(step.on.begin(), step.on.end());
  CollectColumns(step.condition, names);
  for (const Item& item : step.items) CollectColumns(item.expr, names);
  for (const query::Aggregate& aggregate : step.aggregates) {
    CollectColumns(aggregate.argument, names);
  }
  return {names.begin(), names.end()};
}

}  // namespace needlepoint::split
