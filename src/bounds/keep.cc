#include "bounds/keep.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

namespace needlepoint::bounds {

void AddKeepStep(uint32_t kept, const std::vector<query::Column>& columns, int64_t number,
                 std::vector<query::Step>& steps) {
  query::Step step{.kind = query::StepKind::kKeep,
                   .inputs = {static_cast<uint32_t>(steps.size() - 1), kept},
                   .columns = steps.back().columns,
                   .limit = number};
  for (const auto& [name, type, is_value] : columns) {
    const std::string own = fmt::format("{} kept as {}", name, number);
    step.columns.push_back({own, type, is_value});
    step.items.push_back({own, {query::Op::kColumn, type, name}});
  }
  step.columns.push_back({fmt::format("kept as {}", number)});
  steps.push_back(std::move(step));
}

uint32_t AnswerStepOf(const std::vector<query::Step>& steps) {
  return std::ranges::find(steps, query::StepKind::kKeep, &query::Step::kind) - steps.begin() - 1;
}

bool NeedsWholePast(const std::vector<query::Step>& steps) {
  using query::StepKind;
  const auto is_max = [](const query::Aggregate& one) { return one.fold == query::Fold::kMax; };
  std::vector<bool> by_window;  // By step: it has rows of `earlier`, still one for each window.
  for (const query::Step& step : std::span(steps).first(AnswerStepOf(steps) + 1)) {
    const auto reads = [&](size_t i) {
      return i < step.inputs.size() && by_window[step.inputs[i]];
    };
    const bool merges = (step.kind == StepKind::kReduce || step.kind == StepKind::kDistinct) &&
                        std::ranges::all_of(step.aggregates, is_max);
    const bool passes = step.kind == StepKind::kFilter || step.kind == StepKind::kMap ||
                        step.kind == StepKind::kLookup;
    if ((reads(0) && !merges && !passes) || (reads(1) && step.kind != StepKind::kAntiJoin))
      return true;
    by_window.push_back(step.kind == StepKind::kEarlier || (reads(0) && passes));
  }
  return by_window.back();
}

Relation Keep(const query::Step& step, Relation answer, const Relation& kept) {
  const size_t first = std::exchange(answer.columns, step.columns).size();
  for (Row& row : answer.rows) row.cells.resize(step.columns.size());
  ColumnSet columns;
  for (const query::Item& item : step.items) columns.push_back(kept.IndexOf(item.expr.column));
  for (const Row& row : kept.rows) {
    if (row.most == 0) continue;
    Row& added = answer.rows.emplace_back(Row{Cells(first), row.fewest, row.most, row.doubts});
    for (const uint32_t column : columns) added.cells.push_back(row.cells[column]);
    added.cells.push_back(Bound::Between(1, 1));
  }
  return answer;
}

// A row that stands for any rows at all may or may not have a mark, and goes both ways.
std::vector<std::vector<Row>> TakeKept(const std::vector<query::Step>& steps, Relation& all) {
  std::vector<std::vector<Row>> kept(steps.size() - 1 - AnswerStepOf(steps));
  for (auto step = steps.rbegin(); step->kind == query::StepKind::kKeep; ++step) {
    all.columns = steps[step->inputs[0]].columns;
    for (Row& row : all.rows) {
      const Bound& mark = row.cells.back();
      if (!mark.IsExact()) row.fewest = 0;
      if (mark.MayBePresent()) {
        kept[step->limit].push_back(
            {Cells(row.cells.begin() + all.columns.size(), row.cells.end() - 1), row.fewest,
             row.most});
      }
      if (!mark.MayBeAbsent()) row.most = 0;
      row.cells.resize(all.columns.size());
    }
    std::erase_if(all.rows, [](const Row& row) { return row.most == 0; });
  }
  return kept;
}

}  // namespace needlepoint::bounds
