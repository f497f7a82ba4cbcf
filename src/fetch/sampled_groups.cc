// A step that adds a leaf's keys up into groups, as a count by a looked-up column does.
//
// Any number of keys may have had no sample, so their bounds have no finite sum. But a group's sum
// of estimates is an estimate like a key's. So such a step runs on the estimates, and is widened
// once.
#include <optional>

#include "bounds/operators.h"
#include "fetch/keyed_reader.h"
#include "fetch/reader_set.h"
#include "split/expressions.h"

namespace needlepoint::fetch {
namespace {

using query::StepKind;

// The leaf's step, any filters, and a reduce, each of which is the only reader of the last.
std::vector<uint32_t> PathToReduce(const std::vector<query::Step>& steps, uint32_t leaf) {
  std::vector<uint32_t> path;
  for (uint32_t i = 0; i < steps.size(); ++i) {
    if (steps[i].kind == StepKind::kLeaf && steps[i].limit == leaf) path = {i};
    const auto reads = [&](uint32_t step) { return std::ranges::count(steps[i].inputs, step) > 0; };
    const bool is_done = !path.empty() && steps[path.back()].kind == StepKind::kReduce;
    if (std::none_of(path.begin(), path.end() - (is_done ? 1 : 0), reads)) continue;
    if (is_done || !reads(path.back()) ||
        (steps[i].kind != StepKind::kFilter && steps[i].kind != StepKind::kReduce))
      return {};
    path.push_back(i);
  }
  if (path.empty() || steps[path.back()].kind != StepKind::kReduce) return {};
  return path;
}

std::string SampledPartOf(const std::string& name) { return "sampled part of " + name; }

// The steps of a path as a query of their own. Each sum of a measure has one of its sampled part
// after the other aggregates.
struct Grouping {
  std::vector<query::Step> steps;
  std::vector<std::pair<size_t, size_t>> sums;  // The column and the measure of each.
};

// None if anything but such a sum reads an estimate.
std::optional<Grouping> GroupingOf(const std::vector<query::Step>& all,
                                   const std::vector<uint32_t>& path, const program::Table& table) {
  Grouping grouping;
  for (const uint32_t index : path) {
    query::Step& step = grouping.steps.emplace_back(all[index]);
    if (!step.inputs.empty()) step.inputs = {static_cast<uint32_t>(grouping.steps.size() - 2)};
  }
  grouping.steps[0].limit = 0;
  const auto measures = std::span(all[path[0]].columns).last(table.measures.size());
  query::Step& reduce = grouping.steps.back();
  split::Names read;
  for (query::Step& step : std::span(grouping.steps).first(path.size() - 1)) {
    if (step.kind == StepKind::kFilter) split::CollectColumns(step.condition, read);
    for (const query::Column& measure : measures)
      step.columns.push_back({SampledPartOf(measure.name), Type::kNumber, true});
  }
  for (const query::Item& item : reduce.items) split::CollectColumns(item.expr, read);
  for (size_t i = 0; const query::Aggregate& aggregate : all[path.back()].aggregates) {
    const size_t column = reduce.items.size() + i++;
    const size_t measure =
        std::ranges::find(measures, aggregate.argument.column, &query::Column::name) -
        measures.begin();
    if (aggregate.fold > query::Fold::kSum) {
      split::CollectColumns(aggregate.argument, read);
      continue;
    }
    if (aggregate.argument.op != query::Op::kColumn || measure == measures.size() ||
        !Adds(table.measures[measure]))
      return std::nullopt;
    grouping.sums.emplace_back(column, measure);
    const std::string name = SampledPartOf(aggregate.name);
    reduce.columns.push_back({name, Type::kNumber, true});
    reduce.aggregates.push_back(
        {name, query::Fold::kSum,
         split::ColumnExpr(SampledPartOf(measures[measure].name), Type::kNumber)});
  }
  for (size_t i = 0; i < measures.size(); ++i) {
    if (Adds(table.measures[i]) && read.contains(measures[i].name)) return std::nullopt;
  }
  return grouping;
}

// Where the reader's leaf is read only by such a step, this puts the step's bounded rows in
// `leaves`, and turns it into their leaf. `steps` are the query's, and are copied at the first
// change.
void AddUpSampledGroups(const bounds::SplitQuery& query, uint32_t leaf, KeyedReader& reader,
                        Assume assume, std::optional<std::vector<query::Step>>& steps,
                        std::vector<bounds::Relation>& leaves, bounds::Work& work) {
  const bounds::Leaf& own = query.leaves[leaf];
  if (assume == Assume::kEstimates || !reader.sampled().HasEstimates() || own.bag ||
      !own.origins.empty() || own.key_count == 0)
    return;
  const std::vector<uint32_t> path = PathToReduce(query.steps, leaf);
  if (path.empty()) return;
  const std::optional<Grouping> grouping = GroupingOf(query.steps, path, reader.map().table());
  if (!grouping || grouping->sums.empty()) return;
  std::vector<bounds::Relation> input;
  input.push_back(reader.RowsToAddUp(own, assume));
  bounds::Relation groups = bounds::Evaluate(grouping->steps, std::move(input), work);
  if (groups.too_costly) return;
  const query::Step& reduce = query.steps[path.back()];
  for (bounds::Row& row : groups.rows) {
    for (size_t part = reduce.columns.size(); const auto& [column, measure] : grouping->sums)
      row.cells[column] = reader.WidenSum(row.cells[column], row.cells[part++], measure, assume);
    row.cells.resize(reduce.columns.size());
  }
  if (!steps) steps = query.steps;
  (*steps)[path.back()] = {
      .kind = StepKind::kLeaf, .columns = reduce.columns, .limit = std::ssize(leaves)};
  leaves[leaf].rows.clear();
  leaves.push_back(std::move(groups));
}

}  // namespace

bounds::Relation ReaderSet::Answer(Assume assume, bounds::Work& work,
                                   std::span<const bounds::Relation> earlier) {
  std::vector<bounds::Relation> leaves = Leaves(assume);
  std::optional<std::vector<query::Step>> steps;
  for (uint32_t leaf = 0; leaf < readers_of_.size(); ++leaf) {
    if (readers_of_[leaf].size() != 1 || unplanned_[leaf]) continue;
    if (auto* reader = dynamic_cast<KeyedReader*>(readers_of_[leaf][0]))
      AddUpSampledGroups(query_, leaf, *reader, assume, steps, leaves, work);
  }
  return bounds::Evaluate(steps ? *steps : query_.steps, std::move(leaves), work, earlier);
}

}  // namespace needlepoint::fetch
